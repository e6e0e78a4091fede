# After a return to 0.4, a leftover `NAME.membership` made intact disks stale at the next upgrade

**Found by** an independent model tester of upgrades.

**Symptom.** An upgrade, a `group add`, a restore under 0.4, and a second upgrade with a reboot. The group called all of its disks old, and needed a vouch.

**Cause.** 0.4 cannot read the longer file, and never rewrites it in a group of founders. 0.5 then found the position of a discarded history in it.

**Fix.** A file with members says nothing about a disk whose last entry is of a later epoch, since that disk was written after it.

**Test.** `test_file_of_a_discarded_epoch_makes_no_disk_stale` in `tests/consensus/test_restored_members.py`.
