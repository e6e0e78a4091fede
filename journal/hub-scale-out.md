# Scaling the hub out

## Problem

In 0.1 every replica applied every partial on one thread, 77 µs each, so a further machine added nothing. Results stayed in
the state for ever, a refused envelope stayed in the log, and 200 unread copies of a 9 MB result took a replica to 2.4 GB.

## Design

Small prototypes, which are not in this repository, gave the busiest replica's CPU time for 25,000 runs:

| Design | CPU s | Cost |
|---|--:|---|
| 0.1 | 24 | |
| 8 shards by request, by run, by owner | 7; 3.5 to 3.9; 6.9 | 8 sessions and receipt chains per owner, or most runs in every shard |
| Only hashes in the log | 14 | The cost per call remains |
| **Batches of metadata, blobs on a quorum** | 2.0 to 2.3 | Repair and collection |

Choices within it:

- **A file per blob**, not appended segments. Repair, backup and collection are then a copy and an unlink. It costs two syncs
  per blob on three machines. [Appended blobs](appended-blobs.md) later replaced it.
- **Erasure in place**, with a checksum per item. Rewriting a blob needs a second commit, and an open run can pin one for a day.
- **Receipts follow their envelopes.** In the log they would be about 1 GB from a leader to seven followers in Thousand. One
  without envelopes stays in the log, so a decision needs no blob.
- **An index row per archived run stays in the state.** Idempotency and verdicts then never read a file. A year is 2.5 GB of
  state, three quarters of it approvals, which are not archived.
- **A store commits a new incarnation at every start**, so it needs no witness of its own. The same command fences a collection.

## Measurements

Growth's traffic on one busy machine: the busiest replica used 2.1 to 2.2 CPU s against 4.1 in 0.1, and p99 was 0.9 and 1.2 s
against 3.2 s. Total CPU time rose from 17 to 23 s, because gateways now write and copy files. These are single bursts.

On machines of 8 cores with scripted owners and a new connection per run, the slowest load machine's p99 in seconds, one burst each:

| Hospitals, runs | 3 machines | 5 | 8 |
|---|--:|--:|--:|
| 40, 500 | 0.38, then 0.32 | 0.39 | 0.28 |
| 200, 5,000 | 2.4, then 2.7 | 2.1 | 1.6, then 2.0 |
| 1,000, 25,000 | 32, then runs missed their deadline | 22 | 18.6, then 17.1 |

Single and second figures are after the last change below. The aims for Thousand, 2 s and twice as fast on 8 machines, are missed.

## What went wrong

- With a fixed period of 10 ms and owners spread over 24 gateways, nearly each report became a blob. The periods now grow with
  the open runs, and up to 50 owners use the leader again. The price is about 50 ms more per report in a burst.
- The first guess for the gateways' CPU time was blobs. Counting messages in a contended Burst showed 220 blobs, but 1,500
  handshakes for 500 clients: each dials two machines, and a third when one is slow. In Thousand handshakes were half of the
  gateways' samples, and they starved the owners' reports until admission control refused runs. Handshakes now queue, and a few
  runs may again wait out a slow start.
- Thousand looked like a collapse under hedged pulls, each of which read a whole inbox. Paging inboxes and backing off hedges
  gained 8% there and nothing in Growth, within the noise. The hub is simply limited to about 1,400 runs a second on those 64
  cores: some 40 ms of CPU time per run, over 40% of it in the kernel, and the network's tunnel took up to a core. With open connections
  p99 was 12.9 s.
- The prototype's 2 s per replica left out the feed, the gateways' calls and checkpoints. A replica used 13 CPU s on 8 machines
  and 21 on 3, archiving included. Applying alone takes 4.4 s on a busy core.

So 2 s needs three things that are not built: one handshake per client, fewer bytes (a run on 1,000 hospitals sends its list of
datasets to each of them), and shards by run.
