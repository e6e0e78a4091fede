# Replacing a dead hub voter by a machine with too small a disk stopped the hub

Found by an independent model tester of membership and disks.

**Symptom.** Seconds after `group add`, the hub had no leader, and it had none after the disk was enlarged either.

**Cause.** The machine became a voter before it had any blob. Its fetch filled the disk, a write of the state failed, and that deleted its witness.
With one voter dead, two active voters of four could never activate it again.

**Fix.** `group add` first asks the new machine whether its disk holds all blobs and the [reserve](import-fills-every-disk.md), and refuses it otherwise.
No fetch of a blob takes that reserve, so a disk that shrinks afterwards leaves the replica running and unhealthy.

**Not built.** Fetching the blobs before the addition, as a hospital fetches its rows. A joiner has no open store, and the check covers the same fault.

**Cost.** A hub machine fetches no blob into the last 256 MiB of its disk.

**Tests.** `test_a_machine_without_space_for_the_blobs_is_not_added` and `test_a_fetch_leaves_half_of_the_reserve_of_the_log` in `tests/hub/test_voter_additions.py`.
