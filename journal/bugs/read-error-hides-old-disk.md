# One read error at a start hid that a disk was old

**Found by** an independent model reviewer of the storage fixes, by reading.

**Cause.** An I/O error may be that of a sync, so it deletes the witness. The second attempt then had no digest to compare, and a rolled-back disk
started as `recovering`, not `stale`. A majority of such disks would have elected a leader without a vouch.

**Fix.** The start keeps the digest in memory. It can still prove the disk old, but no longer current. If the process ends before its first write, the
evidence is gone, as after a reboot.

**Tests.** `test_single_read_error_hides_no_old_disk` and the next in `tests/consensus/test_unreadable_database.py`.
