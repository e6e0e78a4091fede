# Tests that depended on the machine's speed

**Found by** an independent model audit of the test suite, by reading and from the durations of two full runs on a loaded machine. Only one of the soaks, the test of a pause and the browser test of the catalog were seen to fail.

| Test | Dependence | Fix |
|---|---|---|
| `test_pair_statistic_is_padded_and_a_shorter_deadline_costs_nothing` | The hospital's decline had to reach the hub within the run's deadline of 0.9 s. | It repeats the run while the reason is `deadline`. The first other reason must be `needs_deadline_5s`, and none of the runs may be charged. |
| `test_a_result_names_its_contributors_and_the_reason_for_each_exclusion` | A closure within 1 s of the deadline, like the tests of pauses | It is `serial`, as those are. Its limits stay. |
| `test_the_hospitals_return_every_result_and_an_absent_one_blocks_only_its_own` | A delivery within 2 s | It is `serial`. Its limits stay. |
| `test_every_run_completes_when_a_hospital_and_then_the_hub_lose_their_leader` | Each run has 30 s, and on a loaded machine a new leader's first scan was seen to take 10 to 25 s. | It is `serial`. Its limits stay. |
| The two soaks of `test_total_losses.py` | Their backlog and the final reads have 123 s. One exceeded that, while still progressing, at a load average of 190 with 25 ms added to each sync. | They are `serial`. Their limits stay. |
| `test_a_paused_hospital_is_named_not_charged_and_stalls_nothing` | With syncs of 85 ms on a loaded machine, the test submitted a run 6.3 s into a pause of 35 s. The hospital returned within that run's 30 s and held a debit, which it then voided. | The pause grows by the test's own lateness. A first version counted from the hub's reply, which would have excused a stalled admission. The assertions stay. |
| The two tests that refresh the starter catalog | Its 228,096 cells have the default deadline of 30 s. At a load average of 130 the hospital had not answered by then, and logged no error. The whole browser test takes 22 s when it has its cores. | They are `serial`. Their limits stay. |
| Six tests that only compute | They took 204 to 292 s, against pytest's timeout of 600 s. | Their timeout is 1,800 s. None asserts anything about real time. |

**Not changed.** With the durations of those two runs and 16 workers, the best order of files would shorten the parallel pass by 6%. It has no long tail.
