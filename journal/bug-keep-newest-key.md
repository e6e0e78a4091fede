# `revoke --keep-newest-key` revoked the new key

**Found by** an independent model tester of limits.

**Symptom.** After `sign --new-key` and a `renew` of the old certificate, the old key worked and the new one was refused
for good.

**Cause.** Three places took the last issued certificate for the newest key: `revoke`, `sign` and `list`.

**Fix.** Keys are ordered by their first certificate, which also repairs existing directories. `sign` refuses to return
to a replaced key, whose rank would be ambiguous.

**Test.** `tests/deploy/test_revocation_finality.py`: `test_renewing_a_replaced_key_does_not_make_it_the_newest`.
