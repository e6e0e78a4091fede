# A cancelled call released the reservation of a concurrent call with its `fit_id`

**Found by** an independent model tester of the core.

**Symptom.** A hospital had 1.05 left. Two calls with one `fit_id` were in round 1, and a margin of 0.3 waited. One call was cancelled, and the margin was answered at once.
The other call left out that hospital, after it had paid 0.1. In one such history the calls also disagreed on the datasets of round 2, and one raised `ConflictError`.

**Cause.** Reservations are stored by run id, which the calls share, and a call releases its reservation however it ends.

**Fix.** Each call has a random id. A reservation lists its latest 32 callers, and ends with the last release. The tester's script then had whole fits in 3 of 3 trials, against none before.

**Cost.** `ReserveDebits`, the log's command and the stored row have one more field, and a second caller takes a commit. Each caller commits its own renewals. For 15 s a killed caller counts as live, so if its repetition fails in that time, the reservation lasts until its lease ends.

**A regression of this fix.** An independent model tester of the fix killed a fit, and repeated it every 5 s under a cap that refused it. Each repetition renewed the lease and left the dead caller listed, so another researcher's margin waited until it failed.
A replica now times each caller, and a release ends the reservation unless another has renewed within 15 s. `test_only_a_live_caller_keeps_a_reservation_that_others_release` shows it.
At first the replica decided that before the commit, and so missed a caller whose own commit was under way: 2 of 60 joining calls were refused in the tester's script.
The release now names the expired callers, and the log decides. `test_release_keeps_a_caller_whose_reservation_is_being_committed` shows it.

**Rejected.** A cancelled call could leave its reservation to expire. Near a limit, every interrupted fit would then delay the next check by 15 s, which is far more common than two calls with one id.

**What remains.** A call reserves only when it starts a round. One that has joined during the current round has no reservation yet, so the failure of the first call still ends the only one.
By reading, reserving at the join would mark the fit as unchecked until the first call's next renewal, and runs that allow reuse pass an unchecked fit. A whole check at the join would make a call wait, or fail, for a round that is already paid. Neither was built.

**Tests.** `test_failed_call_keeps_the_reservation_of_a_concurrent_call_with_its_fit_id` in `tests/promises/test_wasted_charges.py`, and `test_shared_reservation_ends_with_its_last_caller` in `tests/hub/test_reservation_gaps.py`.
The test after the first is the expected failure.
