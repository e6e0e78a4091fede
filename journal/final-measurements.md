# The last measurements of 0.4

[Performance](../docs/performance.md) has the figures and commands. This entry has what they suggest, and what was not finished. A cause without a link was not profiled.

## Burst on statistics that nobody had seen

Tuning on `benchmarks/validation` [did not carry over](validation-burst.md) to `benchmarks/acceptance`. Workers used 1.3 to 1.6 times the CPU of 0.2, and 8 to 16 runs missed the deadline.
Each start printed eight of them: 20 were of `pressure_change_across_infection`, and 4 of `post_acute_episode_cost`. So once more a few statistics set the p99.
A node's private memory reached 1.1 to 1.3 GB, against 0.35 GB in 0.2.

The burst is bound by CPU: about 810 CPU s on 32 cores take 25 s. Even 0.2's 490 to 606 take 15 to 19 s. A p99 of 2 s allows about 60.
[Those two statistics were then profiled](acceptance-burst.md).

On `benchmarks/validation`, with seeds 53 and 531, commit 0dab5c07 took 11.9 and 11.1 s without another release beside it. Its workers used 289 and 284 CPU s.
On a busy host, the earlier 2a78bb90 took 23.3 s in its first burst and 15.3 to 15.7 s later, against 14.6 s for 0.2's first.

## A start that failed

In the last of three starts of 45035a28, the first burst was complete, and the benchmark then ended with `hospital-01 is unavailable after 120 s`, on a refused connection.
The nodes' logs were not kept. The disk held both releases' data and probably had little free space, but that was not recorded, and a crash is not excluded.

## A killed leader on one machine

In three of three bursts, 192 to 285 runs excluded the busiest hospital at their deadline, and the ledgers were reconciled. Its leader refused runs whose padded time no longer fitted.
Workers used no more CPU than without a fault, but the hospitals' replicas used 101 s against 49 to 54. The next burst, with the node back, was normal.
That fits [repeated loads](sealed-memory.md): `cluster up` gives such a node memory for about a third of the segments, and each survivor needs half.
Loading the dead node's 6 segments once takes about 6 s. Ordering jobs by segment, or memory for half of the segments, was not tried.

## The other misses

| Target | Bottleneck | Limit that the target sets |
|---|---|---|
| Growth on one machine | About 810 CPU s, half of them in the hospitals' replicas | 10 s on 32 cores allow 320 |
| Large results beside counts | 78 to 87 CPU s on 10 cores, of which the hospitals' replicas take 44 to 51 | 5 s allow 50 |
| An increment | A merge rewrites every segment, and the result is then replicated | Not computed |

Overhead's burst takes 1.24 times as long as in 0.3, and an idle node has 19 MB more. The causes were not examined.

## What was not finished

- The partitions need `nft`, which the machine lacked. `benchmarks.burst` fails only when it reaches that burst.
- Large hospital's killed node at 40%, `--rate-multiplier 10` and `--fsync-delay 0.5` were stopped by timeouts of 440, 240 and 200 s, which included generating the data and starting the nodes.
  They gave no figure. That delay applies to every node, and the target only to the hub's.
- Large hospital was faster with 40% of the arrays than with all. It ran once on a busy host, so this may be noise.
- Burst with `--schema omop` did not run.
