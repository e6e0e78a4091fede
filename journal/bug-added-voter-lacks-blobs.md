# A hub that had just grown to 4 voters lost results with 2 disks

An independent model tester of the core found it: 59 of 200 results that had been read.

## Cause

A blob is on 2 of 3 voters, and a group of 4 may lose 2 disks. `group add` succeeded once the log had enough copies, while two voters still fetched the blobs.

## Fix

The call succeeds only once a majority of the larger group has verified every blob, by the check that a removal makes. Until then it fails with
`UnavailableError`, which says that the voter is added, and can be repeated.

At first that was the only check, since 3 of 3 copies before the addition would keep a dead member from being replaced. The tester showed that a refused call
then left a group of four with two copies. Now the present voters are checked first too, at the hub and at a hospital: the larger group's majority must have the
files, or all that answer if those are fewer. Cost: a running replica that cannot store them must be stopped before its replacement, and a paused one delays the call by 2 s.

If a voter is down, the new one is still added before it has fetched, and the call fails until it has. Fetching before the addition was considered and not built: a
hub machine that is no member cannot list the blobs, and files that are written during the fetch would again have two copies. The addition removes no copy, so it loses nothing
that the three would have kept.

## Tests

`tests/hub/test_voter_additions.py` and `tests/owner/test_member_removal.py`.
