# After a revocation, the same margin was paid again without the offer of its stored result

**Found by** an independent model tester of the clients' fixes.

**Symptom.** One of three hospitals revoked. The console's same form then charged the other two, although a complete result was stored.

**Cause.** A quote [leaves out a hospital that has revoked](payable-runs-are-refused.md), so the search for an earlier run used another epsilon.

**Fix.** The search also tries the epsilon of each larger number of hospitals, as a used key already did, and prefers a complete run.

**Test.** `test_revoked_hospital_counts_in_no_quote` in `tests/promises/test_wasted_charges.py`.
