# Padding excluded an idle hospital from costly runs

**Today.** Requests of 0.1 no longer run, so their expected failure is gone. A hospital that declines for its padding now names the deadline that it needs. The rest of this entry is from the time of the bug.

Found by the [soak](../histories-under-mixed.md) of seed 920007, and by an independent model tester of histories. It is partly fixed.

**How it showed.** A hospital answered 3 of 12 equal runs over sorted pairs. The others waited until their padding of 16.4 s no
longer fitted the deadline.

**Cause.** Only runs that were queued at a scan's start shared it. On contended cores, a long job also waited for its own
duration, whatever its deadline.

**Fix.** Equal runs that are queued when a long scan ends get their partials from its exact values, each with its own noise. A
long job waits for cores only while twice its duration remains. [Noise no longer inflates](inflated-padding.md) the padding.

If the default deadline is too short even at an idle hospital, a request's warnings state the one that it needs
(`tests/privacy/test_needed_deadline.py`).

Runs with distinct parameters each held a worker for 12 s, on a quarter of the workers, so six workers answered 2 of 12. The scheduler
now predicts which queued runs would be late. If nothing shorter is queued, they use the two thirds of the long jobs, and as short a
margin as they need, down to 9 scales. The bound on answer time counts only overruns, so it holds for any margin. Six workers answer all 12.

**Cost.** A long scan's reply also carries its exact values. At the shortest margin, noise alone causes an overrun in 1 of 500 scans. On three
workers, a job of up to 4 s that finds the two thirds taken uses the last worker, and short runs wait for it.

**What remains.** One patient can add her cost to each run, so a shared scan needs the sum of the margins, and a hospital
answers at most two distinct runs over sorted pairs per worker in 30 s. A request from 0.1 that sorts pairs needs 65 s even with the shortest
margin. A deadline that a statistic needs because of one hospital's data is only in that hospital's log: the other hospitals have answered
before its first scan ends, and a researcher who is told sooner would be told the same for a dataset on which the scan is short.

**Tests.** `tests/owner/test_worker_shares.py`, with an expected failure for requests from 0.1, and
`tests/owner/test_padding_recovery.py`. The soak of seed 920007 ran twice, unchanged, with no violation; the second time at c111797.
