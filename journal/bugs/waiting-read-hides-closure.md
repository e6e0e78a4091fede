# A waiting read did not name a run's other closure

**Found by** seed 419 of the simulator's hub loss campaign.

**Symptom.** The hub lost a run, which was submitted again and closed. Its first closure was then returned. A later `wait_for_result` showed the right result, but an empty `other_generations`.

**Cause.** A gateway answers one waiting read from the final run that the feed has brought, without the replica. It excluded resumed runs from that, but not resubmitted ones.

**Fix.** The feed names each run that gets a closure of another generation, and the gateway then reads that run from the replica.

**What remains.** That one read passes no read barrier, so it can omit a closure that its own replica has not applied yet. It shows the same result either way.

**An attempt.** A read barrier before that reply passes the test of a lagging replica. It adds a round within the hub to the result of every run, and makes that result wait during an election.
It was not adopted, since the harm needs a restore, a resubmission and a lagging replica, and changes no figure. Its latency was not measured.
A barrier only for some runs is not exact, because a hub that was restored from empty disks cannot tell which runs had an earlier closure.

**Test.** `test_a_waiting_read_names_a_closure_that_was_returned_after_its_run_ended` in `tests/hub/test_closures.py`. The test after it is the expected failure.
