# A slow link reserved the budget, run after run

Found by an independent model tester of [the reserve](collusion-exceeds-budget.md), which had introduced it.

**Symptom.** A partial of 800 kB needed 6.5 s on a link of 1 Mbit/s, and had 5 s. Eleven runs gave no result and reserved 5.94 of 10.

**Cause.** The margin before the deadline was twice the last report's duration, and that report was the small receipt.

**Fix.** The leader also measures seconds per byte, and counts the bytes ahead of an envelope. A pause inflates that measurement, and no envelope
would then correct it. So a query for a withheld envelope carries padding of its length, for at most a tenth of the link's time.
Runs that may be late are held last, since serving the oldest first made every run late under overload.
At first padding needed an empty link. A further model tester showed that a stream of small runs then kept a stale estimate, and with it every large run, from passing.

**Limit.** A session's first large envelopes leave without a measurement.

**Tests.** `test_a_slow_link_loses_one_envelope_and_is_measured_again` and `test_an_overloaded_hospital_keeps_delivering`.
