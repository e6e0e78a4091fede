# Tests that failed by chance

**Found by** an independent model audit of the test suite, which ran it on a loaded machine and simulated the tests that draw noise.

| Test | Cause | Fix |
|---|---|---|
| A paused hospital, and an owner that goes silent | The limit of 1 s after a deadline included the recorder's own backlog. It decrypts every researcher's results in one thread, and once started no call for 0.95 s. | A separate process, which opens no result, records when the closure arrives. The limit stays, and the tests run alone. |
| Provisional results, slow networks, and padding against CPU time | Limits on elapsed or CPU time, beside 11 other test processes | The mark `serial`: `make test` runs them one at a time after the others. The limits stay. |
| Padding of one scan | The difference of two minimums of 20 scans followed a single fast scan. With reopened snapshots it reached 1.57 times the limit. | The median of 20 paired differences, at most 0.75 of the limit in 50 trials at a load average near 80 |
| `test_implied_ranges` | 15 trials missed a tolerance in 2.8% of new draws. | 150 trials for 15, and 600 for 150. The tolerances stay. |
| `test_accuracy_first.py::test_commands` | Noise raised a probe's count by a third in 4 of 150,000 plans, which ends the plan as `no_progress`. | A request whose probe has an eighth of the noise, and a target that still needs a refinement |
| Overlapping syncs | A sleep ordered two threads. | The fault library counts the syncs that have started. |
| Overlapping restores | A run had to arrive before a poll confirmed the budget. | The first confirmation waits for a declined run. |
| A shown partial after a restore | The test cut a link at the first claim, which on a loaded machine was a query that the envelope had not yet followed. | It waits for the envelope. |
| The short soak | Unknown, since the failed run kept no history. | See below. |

The short soak has two false alarms that can explain its failure. One is [the date of an epoch](checker-dates-an-epoch-at-its-fault.md). The other
is `budget_reads_cover_releases`: the debit of a resumed run is reserved until its hospital gets the verdict, and the researcher can have the result
before that. The rule now counts that debit, if the read shows it in the reserve. Neither is proven to be the cause. So a failure now names its rules
in its first line, and a seed now fixes whether a fault hits the leader.

**Considered.** Subtracting measured scheduling delays from a run's time would have let a late hub pass during any stall. Scaling a CPU limit by a
reference kernel would have hidden that the product's constants are too small for a machine.

**Cost.** The serial tests add about three minutes to `make test`.

## Failures of a full run beside other load

A full run at 554fc039, at load averages of 100 to 200 on 32 cores, had five failures.

| Test | Cause | Outcome |
|---|---|---|
| The deliberate bug of a recomputed partial | A new guard stopped it before the one that it disabled | It disables both. |
| `test_a_jump_of_every_wall_clock_opens_no_year` | The checker did not know the new reason `year_not_open` | That reason needs the cause of `budget_exhausted`. This test requires it, and the one with a minority of wrong clocks forbids it. |
| `test_a_fault_during_the_commit_of_holds_costs_no_allowance[pause]` | By reading, no hold had begun 0.4 s after the submissions | It runs alone, with its timing unchanged. It passed 2 of 2 at a load of about 35. |
| `test_fit_equals_the_pooled_fit_and_costs_one_epsilon[cox]` | A hospital missed a round's deadline of 30 s, as in earlier runs at such loads | The first round waits for the statistic's compilation, which takes 2.7 s of CPU time, against 0.3 s for a logistic model. At a load average of 65 that round took 11.4 s, and each other one 0.5 to 0.7 s. The test checks estimates and charges, so it now gives its rounds 300 s. |
| The deliberate bug "keeping an unreferenced chunk" | None of its 1,000 seeds exposed it at that commit | Each change of the product draws the histories again. It now has a scripted scenario, as have the bugs below. |

A later run at a load average of 150 had two more.

| Test | Cause | Outcome |
|---|---|---|
| `test_large_commands_keep_the_leader` | The logs show a leader that its followers did not hear, not even by probes, while it took 200 MiB of commands. | It runs alone, with its workload and assertions unchanged. |
| `test_a_lost_disk_and_a_lagging_replica_form_no_majority` | By its history's times, one status probe outlasted its timeout of 1 s, which is meant for polling. | It and two other tests that need a status wait for the first one, and assert the same of it. |

## Deliberate bugs that few seeds exposed

Each bug of the network's campaigns was run until two seeds had exposed it, unless one of the first few did, or for 70 seeds and more. These have a scripted scenario now.

| Bug | Seeds that exposed it |
|---|--:|
| Ignoring the escrow window | 0 of 100 |
| Counting unconfirmed votes, showing an approval that an unsynced hospital may have revoked | 0 of 70 each |
| Forgetting the removals of a lost history | 1 of 70 |
| Keeping a refused envelope, opening a year on wall clocks alone | 1 of 100 each |
| Reading an unreachable receipt as none | 2 of 100 |
| Counting the copy of an earlier incarnation | 3 of 148 |
| Closing runs late | 3 of 88 |
| Keeping an unreferenced blob or chunk, collecting without a fence | Not measured |

The required paths had the same weakness. No seed of 200 reached a dropped recomputation or a reference to a blob of a replaced disk, and none of 100 a run with
two closures. `test_scripted_paths.py` and `test_lost_closures.py` now reach these and four more.
