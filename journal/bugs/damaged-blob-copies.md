# Damaged copies of a blob counted as good, and were never repaired or dropped

**Found by** an earlier model review of the blob stores. A removal could take away a needed copy. A blob without any
whole copy kept every store unhealthy, and backups were refused.

**Cause.** The removal compared sizes. A repair needed one whole copy, and a loss needed every copy to be short.

**Fix.** A removal reads the copies. A repair merges copies item by item, and a range that no machine has becomes an
erasure, which loses only its runs. The first attempt dropped the whole tail, and a model reviewer lost 11 of 12 results
to one bit. Cost: a removal reads every blob, so on a large hub it must be repeated until that is done.

**Tests.** `tests/hub/test_blob_copies.py`, and `test_an_archived_item_that_is_damaged_everywhere_loses_only_its_run`.
