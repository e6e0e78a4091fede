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

## Replacing a machine in release 0.6

Without the removal, the same steps grow a group, up to 5 replicas. A removal that would leave fewer than 3 is refused. So is a
fifth replica, or the removal of another of the first three, while one of them has been down since the fourth was added: start or remove that one first.
`group add` and `group remove` succeed only once a majority of the resulting voters has the rows of each dataset, or the hub's blobs. If the copy takes
over 30 s, repeat the command. A hospital's new replica fetches the rows before it is added, and the hub's waits until the running voters have the blobs.
A hub machine whose disk cannot hold the blobs is refused. The new machine may have the dead one's address.
Stop a machine that is too slow to catch up, or cannot write beside its certificate, before you replace it. Import a dataset that no running replica has before you replace a dead one. Make a new [backup](../docs/operations.md#back-up) after each change.

A `group remove` that fails while it counts copies leaves the replica marked as leaving, which is also a change. New data then needs a
majority of the other voters, and `group status` warns. Repeat the command, or cancel it with `group add` for that replica.

## The rules of membership in release 0.6

A new replica starts with `joining = true`. The leader replicates to it until it is active, and only then adds
it, so a dead member can be replaced while it is down. A voter's addition commits only once a majority of the previous voters has it too.
A fourth voter's addition is **provisional** until all three have it, or the missing one is removed. It votes meanwhile, and
`group status` names the voter that is missing. A leader transfers leadership before it is removed. These are refused:

- a fifth voter, or the removal of an earlier voter that has stored the addition, while the fourth is provisional;
- a fourth voter while a running voter cannot write `NAME.membership`, which each does before the addition and after it;
- a removal that would leave fewer than 3 voters, or no active majority;
- a new replica that does not answer under its name within 6 s;
- a change whose call started before another change, so that a delayed call cannot undo a later one.

No log records such a refusal, so a client raises it only if every copy of its call was refused, and otherwise reports an unknown outcome.
The addition of a current member commits the same members again, which cancels a removal that has begun or is still on its way.

A removal first commits a membership in which the member is **leaving**. It still votes, but a new blob or dataset then needs a
majority of the other voters. Their copies are counted next, and the member is removed only if the membership has not changed
meanwhile. A blob or an import is confirmed only under the membership in which its copies were counted.

A **learner** is a member that applies the log and serves proposals and reads, but never votes, leads or counts toward a
majority. Only the hub has learners.

The log says who is a member. A member's addresses are those that it announces when it connects, or else those in the local
configuration, or else those in the log. A replacement may have the address of a dead member, and never answers or counts for it.
