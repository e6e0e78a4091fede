# Revoking again left a renewed certificate valid

**Found by** an independent model tester of the operator's tools.

**Symptom.** After 0.2 had revoked a member from a restored authority, the changelog's remedy reported 0 certificates,
and her renewal still worked.

**Cause.** A listed serial number was skipped, although 0.2's entry has no key.

**Fix.** The entry for the whole member covers it. With `--keep-newest-key`, a missing key gets an entry with a new
serial number.

**Test.** `tests/deploy/test_earlier_authority.py`: `test_repeating_a_revocation_adds_its_key`.
