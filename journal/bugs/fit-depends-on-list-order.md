# A repeated fit paid again if a list parameter had another order

**Found by** an independent model tester of the clients.

**Symptom.** A script passed `list(codes)` of a set, and was killed after round 4 of 5. With another hash seed its repetition started a second fit, and spent 3 for a fit of 2.

**Cause.** Runs compare lists as sets. The search for an open fit, and that for a margin's refinements, compared them as sequences.

**Fix.** Both normalize the parameters as runs do.

**Test.** `test_repetition_of_a_fit_may_reorder_a_list` in `tests/cli/test_interrupted_spending.py`.
