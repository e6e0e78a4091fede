# The undo of a revoked operator's change repeated the change that it had replaced

Found by an independent model tester of the operator's tools. The undo itself had introduced it.

**Symptom.** With the hub down, one operator imported rows or listed a data owner, and a second replaced them or removed her. The second was
revoked, and the hospital rebooted. Runs used the replaced rows, and the removed data owner approved a request.

**Cause.** The undo withdrew the revoked changes, and then repeated every valid one on top.

**Fix.** A change that precedes a withdrawn change of its subject is not repeated.

**Test.** `test_the_undo_repeats_no_change_that_a_revoked_one_replaced` in `tests/owner/test_revoked_changes.py`.
