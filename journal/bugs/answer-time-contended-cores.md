# On contended cores, answer time reveals a covered patient

Found by the model-written [second review of privacy](../second-review-of-privacy.md). It is partly fixed.

**How it showed.** A patient with 1,500 rows in a mean over pairs gave an AUC of 0.75 in 20 trials.

**Cause.** Padding hid the scan, but a job's other time was added to it unchanged. On a busy machine, that time had a median of
2.5 ms without her and 2.3 ms with her, in 100 jobs of a real worker each (AUC 0.40). The guess that a long scan lengthens the
wait after it had the wrong sign here.

**Fix.** A long job's time outside the scan is padded to 2% of its duration, which is 50 ms for pairs.

**Cost.** Those 2%.

**What remains** is open, and not shown to be unavoidable. A worker that spins through its padded CPU time was not tried. A scan that waits for a core for longer than its padding still shows its cost. So do the other [uncovered
channels](../../docs/privacy.md#answer-time): above all evidence over many statistics.

Multiplying the padded time by the scan's own ratio of elapsed to CPU time was tried on a core shared with nine busy processes, for scans of 20 and 22 ms that are padded to 84 ms.
It made the leak worse: the AUC of 60 scans each went from 0.40 to 0.01, where 0.5 hides her. Waits come in whole time slices, so the ratio shows the CPU time.

Holding a starved result until the next multiple of its padded time would pass the test, but a researcher who moves the scan's cost to such a multiple
sees the same difference. Counting the wait as an overrun would let other programs inflate the padding for the year. Evidence over statistics adds up under any
noise of finite width. One count of overruns per dataset would bound it, but then one researcher's overruns would make every statistic miss its deadline.

**Tests.** `test_waits_outside_the_scan_do_not_change_the_time_of_a_long_job` in `tests/privacy/test_large_patients.py`, which has
an expected failure for starved cores, and one for an overloaded node with `shares_cores`.

## A later attempt: noise for the slowed time

If the scheduler knew that a core is s times slower, it could widen the noise by s. The model was given that knowledge free, as a larger p. At s = 10 the best test then fell from 93% to 57%.
But bursts of 300 runs on three workers, whose scans take four times their CPU time, no longer completed:

| Factor on p | Late runs in four bursts, seed 0 | Seed 1 |
|--:|---|---|
| 1 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 4 | 6, 55, 98, 130 | 0, 66, 72, 119 |
| 10 | 105, 156, 158, 171 | 64, 91, 111, 121 |

So on shared cores this is a refusal of bursts by other means, as requiring a core for each worker would be. It was not adopted. A worker that spins through its padded time needs five to nine times
the CPU time, and the Burst already takes about two thirds of what its machine has in 30 s.

Widening the noise only for plans over pairs would spare the bursts. In the model, a lone run on cores that are 1, 2, 4 and 10 times slower then took 2.8, 5.4, 10.5 and 26 s for enumerated pairs. Sorted pairs took 12 and 24 s, and missed the default
deadline from a factor of 4, which is usual in a burst. It also needs the factor without measuring the scan, whose waits show its CPU time. A probe before or after the scan reads the same whether the core is free throughout or is taken during the scan alone.
