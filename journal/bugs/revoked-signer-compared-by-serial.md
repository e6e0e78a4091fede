# Two checks saw only a revocation's serial numbers

**Found by** independent model testers of consensus and of the operator's tools, by reading.

**Symptoms.** A certificate that a restored authority has no record of is revoked by its key or by an issue limit. A wholly dishonest hub could pass such a
signer's partial, even for a run with a generated key. And a node that got its list from a state of release 0.2, without its own `revocations.crl`, accepted it.

**Cause.** The client looked the signer up among the serial numbers that the run's key names. Release 0.2 stores only serial numbers beside the PEM text.

**Fix.** Both read the entries from the PEM text. The replicated state of 0.2 is left as it is, since its commands must replay as they first applied.

**Tests.** `test_generated_key_covers_a_signer_without_a_listed_serial_number` in `tests/transport/test_revocation_clocks.py`, and
`test_a_list_that_release_0_2_stored_is_enforced_with_its_issue_limits` in `tests/deploy/test_revocation_finality.py`.
