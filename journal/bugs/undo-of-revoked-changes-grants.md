# The undo of a revoked certificate's changes left grants, and raised a budget

Found by an independent model tester of histories, on a hospital that was restored from before a revocation.

**Symptoms.** A revoked data owner's named cap of 1,000 stood, and overrode a later `researcher_cap`. A revoked import's budget of
1,000 stood once a revoked data owner lowered it to 999. A valid data owner's budget of 1 was undone because a revoked operator
had repeated her listing, and epsilon 5 was released.

**Causes.** A limit counted as a restriction by its present effect alone. The first budget was lowered after the later changes, and
only if they had left it unchanged. All changes of a data owner whom the undo unlisted were refused.

**Fix.** A new named cap or a first explicit `escrow_allowance` is a restriction only if it is 0. The first budget is reset before
the later changes are repeated. The restrictions of a data owner whom the undo unlists stand, as those of a revoked certificate do.

**Cost.** An intruder whom a revoked operator listed can leave a lower limit, which a data owner must raise again. An unacknowledged
new named cap or first allowance above 0 is undone even if it was meant to restrict.

**Later fix.** That also happened to a valid data owner whose listing a revoked operator had only repeated. A listing that equals the
valid one before it grants nothing, and is no longer undone.

**Rejected.** Keeping a new named cap that is below the budget: it still overrides a later, lower `researcher_cap`.

**Test.** `tests/owner/test_revoked_changes.py`.
