# A restored hospital kept the changes of a revoked certificate

Found by an independent model tester of the operator's tools.

**Symptom.** Restored from a backup older than a revocation, and cut off from the hub, a hospital let the revoked certificate
set a budget of 1,000. The recovery kept it, and epsilon 20 was released.

**Cause.** The ledger did not record which certificate made a change, and the hub's list arrived only after the recovery.

**Fix.** A session first stores the hub's list. It then undoes each policy change, listing, import and approval of a revoked
certificate that no receipt has carried, and the work of any data owner whom it listed. Acknowledged changes stand.

**Rejected.** Refusing every change until the hub answers would also stop a lower budget or a removal after each power loss.

**Test.** `tests/owner/test_revoked_changes.py`.
