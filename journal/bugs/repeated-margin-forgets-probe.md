# A repeated relative margin planned a refinement that its own probe had made too costly

**Found by** a test of another fix, which failed in some runs.

**Symptom.** The repetition ended as `interrupted` with only its probe, although a smaller refinement could be paid.

**Cause.** A repetition reads the budgets again. A report lists the use of a cap only for its 16 largest spenders, and any other was planned as 0.

**Fix.** The charges of the call's own steps stand in for a use that the report omits.

**Test.** `test_repeated_margin_counts_its_probe_in_an_unlisted_use_of_a_cap` in `tests/promises/test_wasted_charges.py`.
