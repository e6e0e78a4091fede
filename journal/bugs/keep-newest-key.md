# `revoke --keep-newest-key` revoked the new key

**Found by** an independent model tester of limits.

**Symptom.** After `sign --new-key` and a `renew` of the old certificate, the old key worked and the new one was refused
for good.

**Cause.** Three places took the last issued certificate for the newest key: `revoke`, `sign` and `list`.

**Fix.** A renewal is recorded beside its key's other certificates, so the last one has the newest key, and `sign` refuses to
return to a replaced key. Ordering keys by their first certificate was the first attempt: a second model tester showed that
the keys A, B, A in a record of 0.2 may also be a deliberate return to A. `--keep-newest-key` refuses such a record.

**Test.** `tests/deploy/test_revocation_finality.py`: `test_renewing_a_replaced_key_does_not_make_it_the_newest`.
