# A removal just after a deadline gave an exclusion two records

**Found by** an independent model tester of histories. A later restore of the hub lost 12 of 80 results, or changed 14 reasons from `removed` to `deadline`.

**Cause.** The hub announced `removed` for a run whose expiry it had already announced. A rebuild gave up at the tie, and an open run adopted the first.

**Fix.** A removal first excludes the hospital as late from the runs whose expiry is announced, so the result has the reason that the witnesses commit.
The tester's script now keeps 80 of 80 results, with the runs in the backup and without.

**Test.** `test_a_removal_between_an_expiry_and_its_closure_survives` in `tests/hub/test_lost_results.py`.
