# A removal just after a deadline gives an exclusion two records (open)

**Found by** an independent model tester of histories. A later restore of the hub lost 12 of 80 results, or changed 14 reasons from `removed` to `deadline`.

**Cause.** `_exclude_removed_owner` announces `removed` for a run whose expiry is already announced. A rebuild gives up at the tie, and an open run adopts the first.

**Fix.** None was tried. The tester suggests excluding such an owner as late, without a second announcement.

**Test.** `test_a_removal_between_an_expiry_and_its_closure_survives` in `tests/hub/test_lost_results.py`, as an expected failure.
