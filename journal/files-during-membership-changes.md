# Files that are stored while the members change

## Problem

Blobs and datasets are stored beside the log, on a majority of the voters. `group remove` counted their copies and then removed
the voter. A write between the two could use that voter for its majority. While the hub shrank from 5 voters to 4 with two stalled
stores, 5 of 5 results had two copies, and were lost with 2 of the 4 disks. A slow write could overtake an addition in the same way.

## Options

| Option | Outcome |
|---|---|
| Count again after the removal | Tried earlier. The command fails, but the result has been confirmed and the voter is gone. |
| A `leaving` command in each state machine | Not built: the same rule twice, and the leader could not tell that it still holds at the removal. |
| The leader checks each proposal's holders | Not built: the hub's batches mix the blobs of several gateways with admissions, and one stale blob would fail all. |
| **A mark in the consensus membership** | Chosen. `consensus/file_quorum.py` has the three steps. |

The mark alone does not suffice, because a gateway can count copies before it and commit afterwards. So a blob names the
membership entry under which it was counted, and is refused under any other. The hospital sends its report again, as after a
fence. The names of the holders could not be checked instead: the founding members are in no log entry, so a replica that joined
later would apply the command differently. A backup replays the log by itself, and so has to pass the membership as well.

An import is confirmed only by its reply, so the replica counts again after the commit if the membership has changed.

## Cost

Only a removal from an odd number of voters changes the quorum: 3 of the 4 others, in place of 3 of 5. A removal that fails keeps
its mark, since clearing it would make the client's next attempt look like a delayed call. `group status` warns, and `group add`
clears it.
