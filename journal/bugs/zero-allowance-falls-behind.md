# A hospital with an allowance of 0 admitted more runs than it could commit

An independent model tester of the test suite found that this fails the power-loss test.

**How it showed.** The test offers such a hospital about 15 runs a second. On 32 cores with a load of about 100, 421 runs missed their deadline of 120 s, and the other hospitals paid for them.

**Cause.** An allowance of 0 promises that one fault reserves one run. So each run takes three commits before the next is debited, and a loaded machine made 2 to 7 such cycles a second.
Admission judged only the time of scans, and the rate of answers only past 900 open runs.

**Fix.** Such a hospital reports how many runs await their debit, and the median of its last five cycles. The hub refuses a run, uncharged and with a time to retry, if the
runs before it need over half of its deadline. In simulation, 300 runs with a deadline of 10 s arrived within 15 s, and each report took 0.1 s:

| | Delivered | Missed their deadline | Refused |
|---|---|---|---|
| Before | 64 | 236 | 0 |
| After | 83 | 0 | 217 |

**Sudden bursts.** A burst that arrived before five cycles were measured was still admitted whole. Until then, the hospital now reports the time of its last commit and two reports.
Runs beyond that estimate wait at the hub, and are refused only once the hospital has measured its queue, since they may be free. Each hub machine assumes that the others
have proposed as many runs as itself. Without that, 70 of 80 simultaneous runs were admitted in simulation, and 31 of them missed their deadline. With it, 31 were admitted, and all were delivered.
That [throttled free runs](free-runs-throttled-at-zero-allowance.md). The hospital's other datasets are no longer refused for this queue.

**What remains.** A hospital that becomes over twice as slow as its estimate or measurement misses deadlines. The rate itself cannot be fixed: if a fault may reserve one run, the
next envelope must await the verdict on the last, so no design passes one run per round trip. Debiting the next run meanwhile would at most double
the present rate, and a restore could then reserve two runs. A least window gives up the same promise for small runs. Budget comes before availability.
The power-loss test still runs alone, with its limits and workload unchanged.

**Test.** `test_an_allowance_of_zero_gets_only_the_runs_that_it_can_commit` in `tests/simulation/test_escrow_reserve.py`. `test_an_allowance_of_zero_gets_only_the_part_of_a_sudden_burst_that_it_can_commit` covers a burst. The test of twenty runs a second beside it is an expected failure.
