# The hub's packed run path

## Problem

In 0.5 the leader's thread needed 0.65 to 1.1 ms per run, so one group ended near 1,200 runs a second, for a target of 12,500 (0.08 ms).
A run waited for five to seven of the hub's syncs, and left 46 kB at each replica.

## Method

`benchmarks.hub_thread` runs the production node as one voter, and feeds it the calls of its gateways. It includes the log, the state on disk, admission control and the feed, but no
follower and no socket. Each claim follows a query, as a hospital's does. "Large" is `--runs 10000`: 1,000 hospitals, 250 runs per step and 1.3 reports per run. "Small" is
`--runs 2000 --hospitals 40 --step 3 --report-steps 6 --gateways 7`, as in Burst. The machine was an AMD EPYC with about three runnable processes per core, so trust the ratios.

## Each change

Microseconds per run, in three alternating starts. Each row includes those above it.

| Change | Large | Small |
|---|---|---|
| 0.5 | 522, 611, 678 | 1,217, 1,232, 1,358 |
| The feed encodes a run once, and gateways pick their owners | 530, 597, 699 | 1,106, 1,191, 1,350 |
| One signature per batch, and no stored closure document | 432, 463, 518 | 1,148, 1,179, 1,334 |
| Gateways pack deliveries and budgets; unfinished records wait for a checkpoint | 260, 311, 326 | 757, 843, 868 |
| Shorter loops in admission control and the silence monitor | 243, 259, 427 | 797, 851, 945 |

A later series of three pairs gave 462, 527 and 551 for 0.5, and 245, 290 and 352 for the final code. Small gave 1,472 to 1,586, and 780 to 1,075.

**The gain is 1.8 to 2.4 times with large batches, and about 1.5 with small ones. The target of 80 is missed.** The first and the last change are within the noise. The first is what
lets gateways build closures, and it raised the bytes to eight gateways from 22 to 31 kB per run.

An intermediate version passed each answer as one struct with six fields, which the replica copied into five lists. A profile showed no line above 9%, and about 15 µs for each
encoding of a run: the likely cause was cache misses on about 70 small objects per run. So a delivery is now one opaque string, and only signing, reads and recovery decode it.

What remains of Large, by a sampling profile before the last row:

| Part | Share |
|---|--:|
| For each owner: its inbox, query and claim | 23% |
| SQLite's rows and pages, with the encoding of each final record | 14% |
| Phases, deadlines and their callbacks | 10% |
| Admission control | 9% |
| The feed | 9% |
| Decoding calls and commands | 7% |
| Signing: the documents and their tree | 6% |
| The rest of each report | 5% |
| The log, replies, timers and freeing objects | 17% |

## On real processes

`benchmarks.hub --preset thousand --runs 5000` ran with two gateways per replica, and everything on four shared cores. At load averages of 80 to 100, the leader's thread took 0.96 and 1.05 ms per run
before, and 0.56 and 0.58 after. Each follower took nearly as much. The machine's load matters as much as the code: 0.5 took 0.51 ms at a load of 20, and the new code 0.50 at 40. Three further starts, of both versions,
did not end within 120 s at loads above 110.

With `--preset burst`, seven gateways per replica, and a batch period that follows only the replica's thread, each version ran six bursts at a load of about 100. The leader's thread took 0.57 to 0.84 ms per run before, and 0.51 to 0.76 after.
The p99 from an envelope to its verdict, without network delay, was 0.17 to 0.38 s, and then 0.14 to 0.24. An earlier series, before the two repairs below, showed no clear difference.
Those latencies are mostly waits for a core, so the target of 0.08 s needs separate machines.

A profile of Thousand's backlog had **24% of the thread in the silence monitor**. Reports took over 2 s, so many hospitals seemed silent. Their runs were scanned every 50 ms, and each report made the
monitor announce every stalled run again. The interval now grows with the items scanned, and a report affects only its own runs.

Exchanges of deadlines took 4% more, since every admission of a backlog looks late. Their cost grows with the open runs and the square of the machines, so by calculation it would fill the thread
with eight machines and 20,000 runs. Late admissions now start an exchange at most once per 0.5 ms for each open run. Meanwhile the replica with the earliest timer still closes each run.

## Why not NumPy arrays

A prototype kept one array row per run and owner, with one SQLite row per command. It had no feed, admission control, deadlines, archives or recovery. On three replicas, its leader's thread took:

| Runs per batch | 0.5's state machine, µs per run | Prototype | Ratio |
|---|--:|--:|--:|
| 1,250 | 355 to 502 | 31 to 48 | 11 |
| 50 | | | 4 |
| 3, as in Burst; one start | 1,043 | 695 | 1.5 |

So Burst gains no more from arrays than from packing: there the cost is per commit and per call. Arrays alone would remove about half of what remains of Large. Reaching about 100 µs, by estimate,
also needs closures whose hash is built from opaque parts, numbered owners, and no row per final run. Recovery, reservations and the simulation's checkers would then need a second
representation of a run. NumPy itself would cost each process 10 MB and 0.17 s of its start, which is no obstacle.

Packing kept one `Run`, and one rule for each verdict. Build the arrays if Thousand on separate machines shows the leader's thread as its limit. At 250 µs that thread needs 6 s for
25,000 runs on this machine, so it probably will be. Gateways need 2 to 6 ms per run, most of it for TLS and sockets, and so at least 25 cores.

## Decisions

- **A closure stays a `Signed` document.** Its signature is that of the root, followed by its path. Hospitals, clients, exports and stored results therefore did not change, and closures of 0.5 verify as before.
  A path shows only hashes of other runs' closures. Gateways rebuild the document from the run, so its encoding must never change; the differential test pins it.
- **Answers name runs by id.** Slot numbers would save one lookup, but hold for one generation only, and a report can arrive at a gateway that has not seen the run.
- **Only the latest 8,192 attempts wait for a checkpoint.** The first version chose between a run's record and a batch of answers by whether the record had been flushed. The network simulation
  found replicas with different tables. Writing only whole records would rewrite every run of a backlog at each checkpoint, for about 0.4 s with 20,000.
- **Reports go first.** A group of reports waits a fifth of a period at the replica, and at most 512 admissions of its machine precede it. In simulated time, with 340 runs a second,
  that shortened a verdict from 46.1 to 44.6 ms. The bound matters only when the leader's thread is full, which was not measured.
- **A blob grows to 4 MiB, not 256 KiB.** By calculation, about one chunk in ten of a Burst started a file, which takes two syncs in series and so set the p99.
  A store syncs a blob's chunks in order, so a blob also ends once 16 of its writes are unfinished.

`tests/hub/test_differential.py` gives random histories to the state machines of formats 5 and 6, with restarts, conversions, epochs, returns and lost blobs. It detects twelve deliberate bugs.

## Storage

`benchmarks.burst --rows 2e5 --hospitals 12 --runs 150 --request-directory benchmarks/holdout`, with archives of 50 runs. The figures are the growth of one replica's blobs over three bursts, per 12 partials.

| | 0.5, kB | Compressed archives |
|---|--:|--:|
| Partials, of which 3.7 kB are envelopes and 5.0 kB certificates | 11.2 | 7.1 |
| The run's record | 4.1 | 2.1 |
| Receipts, as the remainder | 7.2 | 3.2 |
| **Measured total** | **22.5** | **12.4** |

The first two rows are from the stored runs of another start. The total is under a third of the 46 kB that a whole replica held per run at full size, but only 55% of 0.5's on this workload.
That replica also had its retained log, and probably more receipts per partial. A table of certificates would save 2.4 kB more, but a run would then depend on a second item or on a new table.

## Syncs

**A run still waits for five of the hub's syncs, for a target of three:** its admission, the receipt, the envelope's blob, the claim and the closure. A receipt that shares its report with
envelopes waits for their blob too. In simulated time a lone run takes 132 ms with syncs of 3 ms, and 222 ms with 23, both before and after these changes.

| Option | Saves | Judgment |
|---|---|---|
| Commit a claim while its blob is written | 1 | A verdict could charge a hospital for a partial that no disk has. |
| Envelopes in the log, under keys that are stored in advance and erased on a refusal | 1 | Every envelope would pass through the leader, and stay in the state. |
| Offer a run before its admission is committed | 1 | A hospital could debit a run that the hub then refuses. |
| Show a complete result at its close, before the signature's commit | 1 | After a power loss the hub cannot tell that close from one that was never committed. A result that a client has seen would become `interrupted`, or one generation would have two closures. |
| **Store each envelope early, under an upload key that only its claim brings** | 1, of the verdict's 2 | Safe, since large envelopes already travel that way, and erasing the ciphertext voids a logged key. It needs a change at the hospitals, and a lifetime for unclaimed uploads. Not built. |
| Envelopes in unnumbered reports, so that no receipt waits for a blob | 1 under load | The state machine allows it. It doubles a busy hospital's reports, and puts all receipts in the log. Not built. |

## Rejected designs

- **Run groups.** Commit 01d45d39 has a governance group and up to 64 groups of runs, in 2,094 lines. Thousand took 7.7 to 9.0 s on 12 machines, against 11 to 12 s for one group on eight.
  On one machine, four groups used over twice the CPU time. Runs lost early debits, every receipt still passed through one group, and restores had further open bugs. At 0.5's cost the target
  would need 8 to 14 saturated groups. One log keeps every invariant in one place, so shards come only after arrays.
- **Sending an envelope with its receipt.** It saved 25 ms of a lone run, and 7 to 10% of the CPU time at ten runs a second. But a hub that leaks envelopes, together with a restore of the hospital,
  could then pass the budget by one escrow window. A lease does not repair that, since a return to machine images looks like a power loss. The budget comes before speed.

## Room for votes and costs

This was the plan; [ballots](ballots.md) and [admission by cost](admission-by-cost.md) have what was built. Each record is an array whose later fields have defaults, so it changes no stored run.

| Need | Field | Rule |
|---|---|---|
| A run's price | `Admission` and `Run` get its epsilon, its rho and `min_contributors` | The gateway computes them from the request, so no replica decodes a document. |
| A hospital's balance | `LoggedReport` gets, beside each opaque budget, the integer amount that remains and whether a cap or pacing may bind | The state keeps the last one for each dataset. |
| Open runs against a balance | None | Entering an inbox adds a run's price to its dataset's total, and `record_answer` subtracts it. The total is rebuilt on opening. A debit counts twice between its receipt and its claim, which only causes a vote. |
| A vote | A further kind of `LoggedAnswer`; `Run` gets its awaited voters, and `OpenedRun` a flag | A refusal is an ordinary decline. The run closes for free once fewer than `min_contributors` can remain. The last agreement offers the run again under a new sequence, as a resumption does. |
| A silent voter | `ApplyBatch` gets the silent owners, beside its expired runs | The proposer's clock decides, as for a deadline. |
| A fit's unpaid rounds | A row of `reserved_runs` for each fit, with their price | It counts in the same totals until the fit ends, stops early or passes its deadline. It replaces ranks and leases. |
| Admission by cost | `OwnerLoad` gets the cost of recent requests | It decides nothing that is committed. Admission control sums those costs in place of counting runs. |
