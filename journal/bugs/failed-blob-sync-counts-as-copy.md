# A blob whose fsync had failed counted as a verified copy

**Found by** an independent model tester of histories, on ext4 over a full pool. Two hub voters restarted as healthy, two
others were removed, and a result was lost after a reboot and one lost disk.

**Cause.** After a failed sync Linux marks the pages clean and keeps them. The verification at start and before a removal
read those pages, not the disk.

**Fix.** Reading a whole blob first drops its clean pages from the cache. That also covers failed repairs, and needs no
record of the failure, which a failing disk might not store. Cost: verifications, repairs and backups read the disk.

**Tests.** `tests/consensus/test_blob_disk_errors.py`, with a model of the cache. The tester's script passes on real ext4.
