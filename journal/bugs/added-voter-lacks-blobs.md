# A hub that had just grown to 4 voters lost results with 2 disks

An independent model tester of the core found it: 59 of 200 results that had been read.

## Cause

A blob is on 2 of 3 voters, and a group of 4 may lose 2 disks. `group add` succeeded once the log had enough copies, while two voters still fetched the blobs.

## Fix

The call succeeds only once a majority of the larger group has verified every blob, by the check that a removal makes. Until then it fails with
`UnavailableError`, which says that the voter is added, and can be repeated.

At first that was the only check, since 3 of 3 copies before the addition would keep a dead member from being replaced. The tester showed that a refused call
then left a group of four with two copies. Now the present voters are checked first too: the larger group's majority must have the
blobs, or all that answer if those are fewer. Cost: a paused voter delays the call by 2 s. A further tester showed that a slow voter under load always lacks the newest
blobs, and so blocked its own replacement. The repetitions within 30 s therefore check the first one's blobs, and leave the later ones to the check after the addition.

The same rule failed at a hospital, in the tester's script: the voter without the rows was still starting, so it counted as dead. There the new replica now fetches the
rows first, and is added only once the larger group's majority has them. Cost: with a dead member, a dataset that no running replica has must be imported first. That refusal,
and the same one at a removal, stay on purpose: the silent member may be cut off with the only copy, and the procedure erases it.

At the hub, if a voter is down, the new one is still added before it has fetched, and the call fails until it has. Fetching first was considered and not built: under load
the blobs that are written during the fetch again have two copies, so the check would never pass. The addition removes no copy, so it loses nothing that the three would have kept.

## Tests

`tests/hub/test_voter_additions.py` and `tests/owner/test_member_removal.py`.
