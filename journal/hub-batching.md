# The hub's batch period

## Problem

At bdc28d6 the period was 0.2 ms per open run, from 3 to 25 ms. That was too long on separate machines, where a report's verdict
took 52 ms more than its round trip. It was too short on one machine, where the hub used 13 CPU s per Burst.

A Burst on the hub alone, spread over 4 s, made about 1,650 handshakes, 3,000 pulls, 1,800 reports, 590 blobs and 1,000 commits.
A commit costs the three replicas 4 ms whatever its size, and a blob as much. Applying was only a fifth of a replica's samples.

## Options

| Rule | Judgment |
|---|---|
| No period, one batch in flight | Not built. Workers have a lower priority, so the hub would stay fast and take their cores. |
| A share of the open runs' age | Not built. By calculation it makes more batches than before in the first second. |
| **The ratio of busy to idle CPU time** | It tells the two deployments apart. The count and the age of the open runs limit it. |

## Each change

| Change | Measurement |
|---|---|
| The period, a feed per gateway and deferred archives, together (fa374ab to d8d1466) | Burst with 600 million rows on 32 cores, three alternating starts of two bursts: the hub's CPU s from 10.1–12.9 to 9.3–12.2, medians 11.3 and 10.5. p99 4.5–5.7 s, then 4.4–5.7 s. |
| The same, on separate machines | From admission to the owner 55 ms, then 42 to 47. From a report to its verdict 82 ms, then 76 to 93. The network takes 15 and 30. |
| Sessions and budgets written at checkpoints | Applying 25,000 runs with 123,000 reports: 7.0 CPU s, then 6.3 |
| A binary search for the owner, and one sync check per batch | Then 5.4 |
| A page cache of 64 MB | Then 4.8 |

The next figures are two bursts each, of 500 counts on 24 real hospitals and 4 shared cores. The machine's speed drifted, so each
is the hub's CPU time divided by the owners'.

| Variant | Ratio |
|---|---|
| Four, two and one gateway per node | 0.60, 0.64; 0.52, 0.55; 0.40, 0.47 |
| Later, with two | 0.53, 0.59 |
| With the old period | 0.60, 0.62 |
| With a file per chunk | 0.67, 0.63 |
| Without urgent reports | 0.53, 0.57 |

A local cluster now has two gateways per node. With one, a single process would serve every owner.

## What went wrong

- **Longer periods cap the busiest hospital.** Its escrow allowance admits about 36 holds in flight, so its throughput is 36 per
  verdict. A report is therefore urgent once half of the allowance is held.
- **The latency hardly fell on separate machines.** A lone report already takes 17 to 20 ms, for a chunk and then a commit, each
  a hop and a sync. The rest is not explained; the leader's thread, busy with three machines' batches, is the suspect.
- **Thousand did not get faster.** The hub alone had a p99 of 10.2 s on 8 machines and 15.6 s on 3 at d8d1466. Then gateways
  stopped waiting for commits between chunks, which had been their only back-pressure: 13.8 and 14.4 s, 18.5 and 29.7 s. With a
  period of at least a quarter of the last commit's duration: 13.0 and 13.9 s, 16.1 and 17.7 s. The first figures are from other
  machines and fewer statistics, so a regression is possible and not shown. The later profiles have repeated reports. Perhaps
  owners leave a gateway whose replica is applying one large batch; a local trial of a longer health timeout was inconclusive.
- **Admission control took the hub's backlog for a slow hospital**, and refused 6 of Thousand's runs. It now distrusts a measurement
  during which a commit took 1 s. Three were still refused in one of four later bursts.

Writing runs only at checkpoints was not built: in Thousand most are open at a checkpoint, which would then stall the replica.
Every replica applies every answer on one thread, and that thread is full on 8 machines. Only shards by run would remove this limit.

## The rules of the run path in release 0.6

### The life of a run

1. The hub admits a signed run of an integrated request, and offers it to the run's hospitals. One pull of a hospital streams runs for up to 0.5 s.
2. Each hospital answers with a partial or a reason to decline. Its first answer counts.
3. The run closes with the last answer, or at its deadline without the hospitals that have not answered.
4. The leader signs a **closure**, which lists the commitment of each partial and the reason for each exclusion. One signature covers a [batch of closures](../docs/formats.md#messages-documents-and-replicated-state).
   The run is final, and its result is shown, once a second commit has stored that signature.

The researcher's client keeps the closure with the result, and each contributor gets it with its next runs, or at once if the closure has an exclusion. A hospital polls for a
closure instead if it may have missed one, if its link is narrow, or if the closure excludes its debit.
`state/run.py` has the table of transitions, and `state/verdicts.py` has the rules of this path.

### Batches

A batch starts at once when none has for one period. The period is 1 ms times the ratio of busy to idle CPU time, of the
machine or of the replica's thread. It is at most 0.15 ms per open run, a tenth of the oldest run's age, and 150 ms. A report
waits that long at its gateway, or a fifth as long if its hospital holds or queues more debits than its escrow window lets it send.
At the replica it always waits a fifth, and passes the admissions that exceed 512 uncommitted ones. Pulls get new runs once per period.
The signature of closures shares the next batch's append. A batch of several inputs has at most 4 MiB.

### The feed

The replica sends each gateway the new and the ended runs of the owners that pull from it, their session changes, and the end of the runs that the
gateway has submitted or read. The gateway builds inboxes and closures from those. New runs and closures without an exclusion can wait for a later message. Any other change precedes
the replies that depend on it. A gateway whose feed is older than 0.2 s asks its replica before it answers from memory.
While the feed is active, a researcher who waits gets a keepalive every 0.7 s, which replaces her client's health checks.
A gateway answers health checks and sends progress notices only while its replica commits. With over 1,000 open runs it tolerates a pause of 0.3 ms for each further one, up to 3 s, since a failover would add load.
Once the replica has known no leader for 0.5 s, its gateways fail the calls that need the log with `UnavailableError`.
