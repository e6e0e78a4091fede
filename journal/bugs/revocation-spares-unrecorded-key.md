# A restored authority's revocation spared a key that it had no record of

**Today.** [A counter](../revocation-counter.md) replaced the clock in release 0.4, and `tests/deploy/test_revocation_finality.py` has no expected failure. The rest of this entry is from the time of the bug.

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

That still spared the key if the clock was over a day behind, or for a rotation behind the lost signature at all, and a restored authority could renew such a key
a day later. So a limit is now 20 years ahead and above every known one, and a rotation's limit names the one key that it spares. A renewal keeps at least its
certificate's issue time. At first a lost rotation then made the next key invalid, which the tester's script showed, so a later rotation overrides an earlier one's limit. Keys from
before the kept one stay revoked by a limit of the present time. Cost: the refusal above no longer ends after a day. It admits nobody, and copying the published list
into the restored directory, as the procedure now says, prevents it. Without that step it is an expected failure: a key signed after a lost revocation has the same bytes
as one signed before it under another clock, and access control ranks above availability.

A further tester found that `--keep-newest-key` then revoked the key in use if the directory had no record of it. So a rotation's limit is written only once, and only if the record
has an earlier key and the kept one is not revoked. Otherwise only the keys from before the kept one are covered, by the clock; omitting that limit too had spared the old key of a
member without any record. If the only recorded key was signed at a limit, no clock orders it, and the command is refused. A backup from within an unfinished rotation still takes that rotation's key for the newest. A renewal also
records the certificate that it was given, which the kept key's limit would otherwise revoke.

If the copy of the list is skipped, the lost history has both revoked and signed again, and the clock is behind that revocation, the key is still spared. The authority then has
no byte that tells how high the lost limit was. That case, and a slow clock at the rotation of a member without a record, are expected failures.

**Test.** `tests/deploy/test_revocation_finality.py`:
`test_a_restored_authority_revokes_a_key_that_it_signed_after_its_backup` and those after it.
