# A list from a restored authority had no effect, or undid a revocation

**Found by** an independent model tester of operations.

**Symptom.** After the authority's directory was restored, `publish` succeeded and the revoked researcher was still
accepted. The next list readmitted the researcher who was revoked first.

**Cause.** Nodes and clients kept the one list with the highest CRL number, and a restored authority repeats numbers.

**Fix.** A member keeps the union of all verified lists, as their concatenated PEM blocks without the redundant ones.
The number that peers compare is the count of revoked certificates. Refusing a list that is no superset was the other
option; it leaves the second member valid until somebody repairs the authority. A stored command with a list of format 1
still replaces, so old logs replay as before.

The first fix called it inherent that a restored authority misses a renewal of which it has no record. A second model tester
showed otherwise: an entry now also has the key, which a renewal keeps. Only a key signed after the backup stays unknown.

**Test.** `tests/deploy/test_revocation_finality.py`: `test_lists_of_a_restored_authority_add_to_the_published_ones` and
`test_a_member_keeps_the_union_of_diverged_lists`.
