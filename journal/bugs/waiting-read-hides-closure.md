# A waiting read did not name a run's other closure

**Found by** seed 419 of the simulator's hub loss campaign.

**Symptom.** The hub lost a run, which was submitted again and closed. Its first closure was then returned. A later `wait_for_result` showed the right result, but an empty `other_generations`.

**Cause.** A gateway answers one waiting read from the final run that the feed has brought, without the replica. It excluded resumed runs from that, but not resubmitted ones.

**Fix.** The feed names each run that gets a closure of another generation, and the gateway then reads that run from the replica.

**What remains.** That one read passes no read barrier, so it can omit a closure that its own replica has not applied yet. It shows the same result either way.

**Test.** `test_a_waiting_read_names_a_closure_that_was_returned_after_its_run_ended` in `tests/hub/test_closures.py`.
