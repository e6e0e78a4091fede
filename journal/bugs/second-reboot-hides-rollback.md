# A second reboot of the hub erased the evidence of its rollback

**Found by** an independent model tester of the fixes to the hub. It was a regression of [the kept revocation list](revocation-lost-with-data-directories.md).

**Symptom.** The data directories of the hub and of one hospital returned to images, and the hub rebooted once more before any hospital connected. Another hospital had a revocation that the images lacked, but that showed no rollback.
The first hospital released epsilon 16 from a budget of 10.

**Cause.** The hub noted which revocations it had only from `NAME.crl`, since a hospital that has one of those proves a rollback. It cleared that note at the end of each generation.

**Fix.** Each hospital's record has the note, which is cleared when that hospital returns its records. Only from then on can it have got those entries from this history.

**Test.** `test_a_second_reboot_does_not_hide_a_rollback_of_the_data_disks` in `tests/hub/test_kept_revocations.py`.
