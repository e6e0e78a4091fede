# A restored hospital kept the changes of a revoked certificate

Found by an independent model tester of the operator's tools.

**Symptom.** Restored from a backup older than a revocation, and cut off from the hub, a hospital let the revoked certificate
set a budget of 1,000. The recovery kept it, and epsilon 20 was released.

**Cause.** The ledger did not record which certificate made a change, and the hub's list arrived only after the recovery.

**Fix.** The first session after a reboot or restore stores the hub's list. It then withdraws what a revoked certificate granted
in records that no receipt has carried: higher limits, listings, approvals, the work of any data owner whom it listed, and a new
dataset's budget above the default. After its import the dataset answers nothing until it is imported again.

**Wrong guess.** The first fix put back the earlier state, in every session. A further model tester showed that revoking an honest
operator then listed a data owner again whom she had removed, and brought back replaced rows. An undo must never grant.

**Rejected.** Refusing every change until the hub answers would also stop a lower budget or a removal after each power loss.

**Test.** `tests/owner/test_revoked_changes.py`.
