# A link that stalls made a large upload start again

**Found by** an independent model tester of the [fixes to narrow links](large-messages-block-narrow-link.md). Before them, the same run failed too.

**Symptom.** A link of 1 Mbit/s stalled for 2 s in every 4 s. An envelope of 1.9 MB missed a deadline of 60 s three times of three, after 3.6 MB had been sent.
At the same mean rate without stalls it took 31 to 41 s. The hospital is excluded and not charged.

**Cause.** A stall looks like a silent gateway, so the hospital's client moves to another and avoids the first for 10 s. Each gateway keeps only its own slices.

**Fix.** The hospital notes how many bytes each gateway has. A slice, and the report with the key, start at the responsive gateway that has the most. They still move on if that is silent,
so a dead gateway delays nothing further, and other calls are routed as before.

On real processes, with a stall of 2 s every 4 s, three such envelopes arrived in 37 to 42 s, after 2.4 to 2.5 MB each. Before the fix, all three missed the deadline after 3.6 to 3.8 MB.

**Cost.** A slice that a stall has delayed may be sent twice. A report with a key can overtake an earlier one, and is then repeated.

**Test.** `test_an_upload_outlasts_the_failovers_that_a_stalling_link_causes` in `tests/owner/test_narrow_links.py`.
