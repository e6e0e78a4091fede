# With default settings, healthy hospitals missed the deadline in up to half of a burst's runs

An independent model tester of the burst found it. A model tester of stress found its second symptom: after a pause of 10 s, an idle hospital kept declining a statistic.

**How it showed.** 150 to 267 of 500 runs were incomplete with `shares_cores` off, and none with it on. The benchmark had always run with it on.

**Cause.** The noised time of a scan includes its waits for a core, and the scheduler took it for the statistic's cost. A trace of every job in three bursts of 300 runs, on 8 hospitals and 6 cores, showed:

| Mean of a job at one hospital with 6 workers | Off | On |
|---|--:|--:|
| Elapsed time of the scan, ms | 81 | 554 |
| Padded duration, ms | 254 | 213 |
| Runs in its batch | 1.1 | 3.2 |
| Share of jobs that saw contention | 2% | 96% |
| Evidence that the busy pool had spent, of 0.5 | 0.42 | 0.25 |

Waits made scans overrun with narrow noise, which spent the pool and widened every margin. They also raised estimates, to which later scans were padded. A scan that had waited past
its CPU limit was discarded and split into more parts. Workers then sat in their padding while cores were idle, so no contention was detected, and wide margins kept batches at one run. A pause was the extreme
case of a wait.

**Fix.**

- Waits outside scans now have their own thresholds for contention, which do not grow with the padded time.
- Under contention and a backlog, a batch is padded to its margin alone, with noise four times as wide. It is expected to overrun, for at most a sixteenth of the evidence.
- A scan that takes several times its expected duration also gets a noised CPU time, which is charged to the same accounts. Estimates and the CPU limit follow that.
- A measurement that a deadline causes is split over the idle workers.

At full size, all 3,000 runs of three starts were complete. The first burst's p99 was 21.0 to 23.4 s, against 19.1 to 25.3 s with `shares_cores`. In two bursts the busiest hospitals spent 0.18 to 0.25 of their pool, against
0.30 to 0.38 with it. Imported files later showed two more causes, in [the nodes' memory](imported-segments-exceed-planned-memory.md) and in [hedges](hedges-overload-contended-cores.md).

**A failed attempt.** The first version had no CPU time, and took a quarter of the elapsed time for the cost. It was enough on 6 cores. At full size, on a host that withheld part of its CPU time, 209 to 310 of 1,000 runs were
incomplete. Each part waits about equally long however small it is, so more parts gave a higher estimate and that gave more parts: up to 30, where 3 suffice.

**A leak that the new test found.** On contended cores, the limit on concurrent scans rose with the age of the queue, and set no wake time. So the next job started at the next event, which could be a scan's reply, at its
exact time. The campaign had never had waits outside scans, and its replay failed at once with them. The limit now sets a wake time.

**Not built.** Letting a worker start its next job during a padding. One patient's time would then add up over a whole busy period, which the noise does not cover.

**Cost.** The noise adds about 0.3 s to a job of four runs in a contended burst. Each such burst still spends about a tenth to a third of the busy pool, less as it empties, so margins still grow during the year.
Without a backlog, scans on contended cores keep the narrow noise, since tiny scans rarely overrun it.

**Tests.** `tests/owner/test_contended_padding.py`. The timing campaign now also sees each noised CPU time, and `test_contended_cores_keep_the_documented_bound` runs all its strategies under contention.

## A regression of this fix

A second model tester ran bursts of one costly statistic on a contended core. Noise four times as wide passes the margin in 31% to 82% of batches,
however wide that margin is, and each overrun widens both. After about 80 s of bursts, a third of a burst's runs were late even on idle cores.

The wide noise now ends once the margin of one run exceeds 80 ms. The scan is then padded to its estimate again, and stops overrunning. In the model,
that removed the late runs of `test_the_margin_of_one_statistic_stops_growing_in_contended_bursts`. Narrowing the noise without padding the estimate did
not: runs were late again from the fifth burst. With 40 statistics and waits of three times the scan, a limit of 50 ms made runs late from the fifth
burst, 80 ms from the seventh, 120 ms from the tenth, and no limit from the eleventh. The tester's script passed with 60 ms and failed with 100 ms,
each once and on a machine with other load. So the limit is a compromise, and margins still grow under heavy contention.

## What remains (open)

In the model of `tests/owner/test_contended_padding.py`, each burst has 300 runs of 20 ms on three workers. Each case below has an expected failure there.

| Mean slowdown of a scan | Late runs in successive bursts |
|--:|---|
| 4 | 0, 0, 0, 0, 0, 5, 55, 56, 64, 76, 86, 87 |
| 12 | 45, 71, 25, 48 |

No fixed noise avoids the growth. N overruns within the pool's evidence E need a scale of p × √(N / E). A daily burst of 150 batches makes that 330 p, or 0.2 s at p = 0.6 ms, and the noise averages 3.3 scales for each run.
