# Fault tests with an allowance of 0 needed a fast disk

**Found by** CI, in which `test_crashes_with_queued_runs_leave_one_debit_and_value_per_run[no_window]` failed. The power-loss test had once taken 500 s of its 600.

**Symptom.** The history of the failed run shows a hospital that delivered one run every 0.3 s without a pause. Five of its 400 queued runs passed their deadline of 120 s, and no checker's rule was broken.
Later in the same history, a run took 0.06 s.

**Cause.** With `escrow_allowance` 0, a run takes four consecutive syncs: the debit, the hub's log for the receipt, the envelope's blob, and the hub's log again. The next debit awaits the verdict.
This is one such cycle on real processes, as the mean of 222, with 10 ms added to a sync of about 7 ms and six busy loops on six cores:

| Step | ms |
|---|---|
| The debit's commit | 44 |
| The receipt's report | 81 |
| The envelope's report | 119, of which 14 in the gateway's batch period and 34 for the blob |
| Between the steps | 17 |

It is no regression. These are the milliseconds per debit for a queue of 100 runs in simulation, whose syncs take 0.5 to 1.5 times the stated time:

| Commit | Sync of 2 ms | 10 ms | 60 ms |
|---|---|---|---|
| 168bdbac | 56 | 89 | 390 |
| 7c84d4dd | 56 | 86 | 429 |
| The failed one | 56 | 85 | 406 |

**The part that was the system's.** The envelope's report [waited for two batch periods](envelopes-waited-at-zero-allowance.md). That explains a sixth to a third of a cycle on a fast disk, and nothing on a slow one.

**The part that was the tests'.** No sync can be dropped. An envelope leaves only after the hub has synced its receipt, the hub accepts only a partial that it has stored, and a second debit in flight would let a power loss [reserve two runs](../escrow-window.md#the-capacity-of-an-allowance-of-0).
So no correct system delivers 400 runs in 120 s once a sync takes 75 ms, or keeps up with 15 runs a second once it takes 17 ms. No guarantee promises either rate.
CI's disk was not quite that slow: the envelope's two syncs took a median of 118 ms, and the test missed by 1.3%. Its outcome depended on the machine's speed.

- The crash test keeps its 400 runs, its deadline of 120 s, its faults and its assertions. With an allowance of 0 it now runs alone, and in CI on a disk of a known speed: in memory, with 5 ms added to each sync after the crash.
  `test_an_allowance_of_zero_delivers_its_queue_in_time_after_a_crash` in `tests/simulation/test_escrow_reserve.py` also allows only 0.15 s per run, at a sync of 10 ms.
- CI now keeps the files of the other tests in memory, so that their writes do not stall the syncs of the fault scenarios.
- The open-loop load retries each refused run without limit, so its backlog at such a hospital grew for as long as a test lasted. In one power-loss test, 1,028 runs were refused 20,129 times.
  The load now goes to the other datasets, at the same rate, while 50 refused runs of that dataset are being retried. The deadlines, faults and assertions are unchanged, and pytest's own timeout of the power-loss test is 1,800 s.

**Rejected.** A deadline of 1,800 s was the first replacement. An independent model reviewer found it weaker, since no test on real processes then limited the rate. The reviewer also showed that a sync in the failed run took under 60 ms, so a faster system could have passed it.
Running the crash test alone on the real disk would still fail on the disk of the table above.
A limit on the plain runs alone left the runs of the races, which raised the backlog to 137 and the longest wait to 167 s.
A limit from the start of a test also acted on a fast disk, and an independent model reviewer showed that the power-loss test could then no longer find [missing admission control](zero-allowance-falls-behind.md).
A limit of 50 open runs from the first refusal on was quicker, but later faults then seldom reached admission control.

**Result.** With 10 ms added to each sync and a load average near 170 on 32 cores, a cycle took about 0.5 s.
At a load average of 95, the power-loss test passed in 507 s. Each of its five rounds waits for a backlog of half a deadline.

**What remains.** With 25 ms added and a load average near 190, `test_restores_of_one_group_at_a_time_lose_no_record` exceeded its limit of 123 s for the operations after the last repair.
With the load limited from the start, its refusals fell from 6,387 to 236, but it exceeded that limit again, in the final reads of its results.
