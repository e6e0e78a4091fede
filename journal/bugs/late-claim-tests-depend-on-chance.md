# The late-claim tests failed in about a quarter of their runs

**Found by** CI: `no voided envelope of hospital-01 after 300 s`. It repeated in 2 of 8 runs.

**Cause.** The test was wrong, not the system. It repeated randomly timed outages until one delayed an escrow envelope beyond its deadline.
An envelope leaves only after the hub has confirmed its debit's receipt, so the cut had to start between that receipt and the envelope.
In those 8 runs, 6 of 258 outages did (2.3%). At that rate, all of the 59 outages in 300 s miss with a probability of 25%.

We ruled out a hospital that can no longer send escrow envelopes. Both failed runs sent 307 to 411 of them in each of their five minutes,
and the hub accepted all but one, which had no verdict yet when the test ended.

**Fix.** The proxy cuts the hospital's links to the hub when it decodes an escrow envelope, before it forwards the end of that frame
(`FaultInjector.delay_next_envelope`). The soak heals them once the run has ended, and waits for the refusal.
Three random outages precede this and one follows, where one outage in all was the minimum. The load, seed, deadline, checker and assertions are unchanged.

**Tests.** The three `test_late_claims_*` cases of `tests/faults/test_changed_nodes.py` each passed 21 of 21 runs, in 28 to 34 s.

**Independent check.** A model reviewer found the new soak as strict, and one more race: after a takeover, an envelope that never left could use up the allowance
(1 of 28 soaks with injected leader pauses, 0 of 72 without). The soak now makes room for one envelope in that case.
