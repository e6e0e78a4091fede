# Workers

Everything in a worker except the operators and kernels. Times are CPU time on a shared machine, unless stated.
A **slice** is a quarter of Burst on 8 cores: every fourth hospital by size, with the runs that it gets in the whole
burst. Two slices stay up and take bursts alternately. Single bursts differ by 10%, so smaller gains were measured as
shares of a profile, or outside the cluster.

## Problem

Workers took 117 to 127 CPU s of a full burst, against a roofline of 17. `perf` of the workers alone:

| Where | In a full burst | The same runs, in 8 processes without a cluster |
|---|--:|--:|
| Kernels | 68 s | 49 s |
| Interpreter, `malloc` and NumPy | 39 s | 18 s |
| Operating system | 7 s | 0 |
| OpenDP | 5 s | |
| Signatures and HPKE | 4 s | |

So the first guesses (page faults, TLB misses, allocator churn) could explain at most 6%. Most of the excess is cold
caches: a partial on 5 million rows takes 1.6 ms warm and 2.6 ms cold, of which binding is 0.6 and 1.2 ms.

## Each change's own gain

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Batches, and a preference for the leader's own workers | Slice, mean of 4: workers; owner replicas | 18.5; 4.0 s | 17.3; 3.4 s |
| Noise is drawn only while a timer fires on time | OpenDP's share of the workers' samples: a full profile that includes the gaps between bursts, then a slice's burst. Not like for like. | 3.7% | 0.6% |
| The reserve is an array of 64-bit integers | Memory per worker, computed | 1.6 MB | 0.26 MB |
| Segments are written in aligned 2 MiB pieces | A copy written in aligned pieces: MB mapped as huge pages; scan time | 786; 10.0 s | 1,042; 9.8 s |
| The memory limit keeps `/proc/self/statm` open | One execution, cold | 119 µs | 68 µs |

Workers of small hospitals finish first, and used to refill their noise reserves while the others were still busy.

Batching raised the slice's p99 from 2.63 to 2.82 s, while its p50 fell from 2.05 to 1.82 s. One hospital has half of a
slice's work, so its last jobs end the burst. A model of the whole machine was therefore built: the real dispatcher,
measured costs per statistic, processor sharing on 32 cores, and an assumed gain of up to 20% from a batch. It gives the
mean p99 of four bursts, at two engine speeds.

| Policy, in the model | Slow engine | Fast engine |
|---|--:|--:|
| No batches | 5.09 s | 2.67 s |
| Overtaking by 1 s, jobs of 0.25 s (the slice above) | 4.49 s | 2.50 s |
| 0.5 s, 0.25 s | 4.46 s | 2.45 s |
| 0.5 s, 0.1 s | 4.54 s | 2.39 s |
| 0.5 s, 0.05 s | 4.79 s | 2.44 s |
| 0.12 s, 0.25 s | 4.62 s | 2.41 s |

0.5 s and 0.15 s were chosen. The prefetch depth, the shortest part and more workers each moved p99 by under 5%. Giving
large hospitals more of the workers or a higher priority made it worse, because those of middle size then finish last.

With those limits and the rewritten kernels, batches were switched off and on in six alternating pairs of slices:

| | Workers, CPU s | Owner replicas, CPU s | p50, s | p99, s |
|---|--:|--:|--:|--:|
| Without | 18.3 (16.6 to 19.5) | 3.5 | 2.07 | 2.62 (2.43 to 2.80) |
| With | 15.2 (14.5 to 16.9) | 2.9 | 1.77 | 2.42 (2.24 to 2.74) |

The engine alone, on all cores of an idle Zen 3 machine with blocks of 3 MB, took 17.2 ms per 30 million rows singly and
12.9 ms in batches of four. Before the kernels were rewritten, batches had saved that machine's workers only about 3%.

## What failed

- **Huge pages for the scratch heap** (commit 5dcc5f0). Two processes time-sliced on one core showed 1 to 4% less CPU, and
  3 to 7% with `glibc.malloc.hugetlb=1`. A slice's page faults fell from 67,000 to 24,000. But the operating system's
  share of the workers' time rose from 3.7% to 5 to 8%, and to 14% with selective counts, in clearing huge pages.
  Probably the hypervisor takes free huge pages back within seconds, which a loop that reuses them at once never sees.
- **Never releasing scratch memory** did not move that share (3.2 to 3.7%).
- **Blocks of half or twice the size in a batch** were 2% slower.

## A partial of 100 rows

| µs | In a burst | A lone run |
|---|--:|--:|
| Verify the run | 120 | 240 |
| HPKE | 120 | 300 |
| Sign | 40 | 60 |
| Noise | 15 | 50 |
| Execute | 50 | 430, before the `statm` change |
| All, with the instrumentation | 430 | 1,280 |

In a burst two thirds is cryptography. A lone run finds every cache cold. Generating HPKE's ephemeral key ahead of need
would save about half of its time, but the library takes no such key, and HPKE is not to be assembled by hand.

## The tests for reused samples

They compared outputs at scale 2e11 for equality. That scale is sound: it is the reserve's path, and two of 2,000
magnitudes are equal by chance in about 5 of a million test runs. But the tests were not strict enough. Of six deliberate
bugs they missed four:

| Bug | Before | Now |
|---|---|---|
| A fork keeps the reserve | Found | Found |
| A vector's last sample is put back | Found | Found |
| A sample is read and then removed, not atomically | Missed | Found |
| A sample is reused with the other sign | Missed | Found |
| The idle refill duplicates samples | Missed | Found |
| A fork keeps the reserve, and the test's scale bypasses it | Missed | Found |

A new test numbers the samples and accounts for each one, across cells, components, scales and threads that switch every
microsecond. The fork test now asserts that it draws from the reserve.

## Related decisions

- [Sharing a scan](shared-scans.md)
- [The order of work in bursts of many mixes](worker-order.md)

## Quotas, core dumps and metrics

A CPU quota is rounded down to whole cores, because padding assumes a core per worker. Clearing the dumpable flag closes a child's
`fd`, `environ` and `smaps_rollup` to a parent without root. So the metrics read only `stat` and `statm`, and cannot count a gateway's
descriptors or divide shared pages. Exact CPU time of idle workers would give one scan's time to whoever scrapes twice, so a
hospital rounds it. That hides an ordinary scan, but is not differentially private over many.
