# The fault tests did not see an envelope whose slices and key used different connections

**Found by** an independent model tester of the fixes to narrow links, who also mutated the uploads.

**Symptom.** The tap recorded such a claim as a query, so no rule on envelopes applied to it. Eight mutations passed every test, such as a key that is sent after a revocation.

**Cause.** The tap kept slices for each connection, and a gateway keeps them across connections. No test ended a run between its upload and its claim.

**Fix.** The proxy keeps all slices, and a key without them counts as an envelope. New tests cover the key's secrecy, a revocation, a deadline, the reserve, the escrow window and the turns.

**Test.** `tests/faults/test_tap.py` and `tests/owner/test_narrow_links.py`.
