# A cancelled call releases the reservation of a concurrent call with its `fit_id` (open)

**Found by** an independent model tester of the core.

**Symptom.** A hospital had 1.05 left. Two calls with one `fit_id` were in round 1, and a margin of 0.3 waited. One call was cancelled, and the margin was answered at once.
The other call left out that hospital, after it had paid 0.1. In one such history the calls also disagreed on the datasets of round 2, and one raised `ConflictError`.

**Cause.** Reservations are stored by run id, which the calls share, and a call releases its reservation however it ends.

**Options.** These were judged by reading, and neither was built.

- The reservation could name its callers, and end with the last. That is the likely fix. It adds a field to the call, the log's command and the stored row.
- A cancelled call could leave its reservation to expire. Near a limit, every interrupted fit would then delay the next check by 15 s, which is far more common than two calls with one id.

**Test.** `test_failed_call_keeps_the_reservation_of_a_concurrent_call_with_its_fit_id` in `tests/promises/test_wasted_charges.py` is the expected failure.
