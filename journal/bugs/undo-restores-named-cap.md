# The undo brought back a named cap that a revoked data owner had removed

Found by an independent model tester of the operator's tools. The cap of 8 replaced a researcher cap of 1 again, and a run of epsilon 5 was released.

**Cause.** Only a number counted as a restriction.

**Fix.** The removal of a named cap counts as setting it to the researcher cap.

**Test.** `test_the_removal_of_a_named_cap_stands_if_it_restricts` in `tests/owner/test_revoked_changes.py`.
