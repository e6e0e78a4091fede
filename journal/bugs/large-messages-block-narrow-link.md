# One researcher's large results or parameters exclude a hospital with a narrow link from other runs (open)

An independent model tester of stress found both.

**How it shows.** On a link of 1 Mbit/s, counts miss their deadline behind six envelopes of 15 s each, or behind 220 runs with 2,000 codes each.

**Cause.** An envelope is one message on the connection that also carries pulls and receipts. Pulls carry runs strictly in the order of their admission.

**What a fix needs.** Both need a change of the protocol, and neither was attempted. The hub has to collect an envelope from slices, and a pull's cursor has to allow gaps.

**Tests.** `tests/owner/test_narrow_links.py` has an expected failure for each.
