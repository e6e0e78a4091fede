# A restored authority's revocation spared a key that it had no record of

**Found by** an independent model tester of the clients' fixes.

**Symptom.** After the authority's directory was restored from before `sign --new-key`, `certificate revoke` reported
success, and the new key still worked. So did a hospital's later members after `revoke --group`.

**Cause.** A list named only the certificates and keys in the directory.

**Fix.** Each revocation also adds an entry for the member or group, which covers every certificate issued before it.
The issue time is in the serial number, and never below the last limit, so a clock that was ahead cannot invalidate the
next key. The validity period could not carry it, since a late start makes a certificate unusable. Putting the limit on
a certificate's own entry fails when the lost history had already revoked that certificate, because lists are compared
by their serial numbers. So repeating a revocation now adds an entry.

A further model tester found that `--keep-newest-key` wrote no limit, and that a clock 10 minutes behind spared the key. A rotation's limit is now the
kept key's first issue time, and any other limit is a day ahead. Cost: if the authority is restored from before a revocation and signs a new key for that
member within that day, the key is refused; revoke and sign again.

**What remains.** A clock that is over a day behind, or for a rotation behind the lost signature at all. A rotation must spare what follows the kept key,
and only time orders a key that the authority has never seen. Both are expected failures.

**Test.** `tests/deploy/test_revocation_finality.py`:
`test_a_restored_authority_revokes_a_key_that_it_signed_after_its_backup` and the two after it.
