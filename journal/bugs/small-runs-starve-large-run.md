# A stream of small runs kept a larger one from being sent

Found by an independent model tester of [the reserve](collusion-exceeds-budget.md), which had introduced it.

**Symptom.** Beside 40 runs a second at epsilon 0.0001, a run at 0.6 missed its deadline of 30 s on a healthy hospital.

**Cause.** An envelope above half of the window leaves only when no other is on its way, and later envelopes overtook it.

**Fix.** No envelope first leaves ahead of an earlier one of its dataset that waits for the window.

**Test.** `test_no_envelope_overtakes_one_that_waits_for_the_window` in `tests/owner/test_report_stream.py`. A first test on the simulator
passed without the fix too.
