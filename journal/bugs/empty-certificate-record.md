# An empty record crashed the list of members and every revocation of a group

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a first `certificate sign` of 0.2 had failed on a full disk, both commands ended with an
`IndexError`.

**Cause.** Each record was assumed to hold a certificate.

**Fix.** A record without one is no member.

**Test.** `tests/deploy/test_earlier_authority.py`: `test_an_empty_record_is_no_member`.
