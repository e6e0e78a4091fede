# Sharing a scan

Background and method: [Workers](workers.md).

A large hospital gets 300 to 400 runs in a second, of 40 statistics.

| Option | Gain | Decision |
|---|---|---|
| Advance the runs of one statistic block by block, so that only the first reads from memory | 10% of the scan, in batches of up to 6 | Kept |
| Also share equal kernel calls between those runs | At most 16 to 20% of kernel time in three traffic mixes; 11 to 24% in four, after the kernels were rewritten. About half was the copying of unaligned bitmaps. | Dropped |

The second was measured by memoizing every kernel call within a block. Most statistics filter on a parameter first, and
the per-patient bound depends on the rows that pass, so nearly all later work differs between runs. The guess that
scans wait for memory, and that a batch of ten would be several times faster, was wrong.

Batches form only from runs that are already queued, so a lone run never waits. One rule sizes every job: it should take
one worker's share of the outstanding work, within 10 ms and 0.15 s. A shorter run is batched and a longer one split.

| Risk | Guard |
|---|---|
| One invalid or failing run fails its batch | The runs are repeated one by one |
| A run needs DuckDB, which takes seconds | The batch fails instead, with the same effect |
| A statistic costs far more than its default estimate | It is not batched until it has run once |
| A busy researcher's runs overtake others in batches | Only within 0.5 s of virtual time |
| A long scan's parts occupy every worker | Each part has a later position in the queue |

A run whose parameters make it much slower than its statistic's mean still delays the others of its batch.
