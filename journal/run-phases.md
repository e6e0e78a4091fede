# The waits of a run between sites

## Problem

With 30 ms between sites, one run took 0.23 s, of which four round trips are 0.12. In Burst a verdict took 80 ms instead of 30, and
a hold waited 27 to 49 ms before its commit.

## Evidence

The owners' traces from [separate machines](comparison-on-separate-machines.md) showed two things:

- **The report window was often full.** It equalled the pull window, which follows the network's round trip: 6 or 7 calls. A report
  also waits for the hub's disks. At five busy hospitals, 31 to 58% of the reports were the sixth or seventh outstanding. No hold is
  proposed while the window is full, so some of the supposed wait for the escrow allowance was a wait for the window.
- **Adding a scan's parts is cheap.** Of 109 split scans that ran alone, the median spent 5.0 ms outside its longest part's CPU
  time, 6.7 ms in padding, and 2.8 ms in the task that adds the parts. That task stays.

A local cluster with delayed frames could not rank the variants: on a shared machine, one variant's p99 ranged from 0.22 to 0.56 s.
So `experiments/run_phases.py` runs the production code in simulated time. It has no CPU time, handshakes or scans, and its
fsyncs of 8 ms at the hub and 5 ms at an owner stand in for load. It ranks variants, and predicts no wall time.

## Options

`--seeds 3 --window 1.05`: 420 runs on three hospitals, with an allowance of 36 holds at the first. Phases are means, in ms. Each row
after the second adds one change to the second.

| Variant | Pull | Wait for the hold | Commit | Verdict | p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 51.1 | 7.1 | 9.4 | 61.2 | 145 | 170 |
| **A report window of twice the pull window, less one** | 50.9 | 4.3 | 8.6 | 61.2 | 140 | 156 |
| The feed sends new runs without a period | 50.2 | 4.2 | 8.8 | 61.0 | 139 | 157 |
| No batch period at all | 49.9 | 4.5 | 8.7 | 62.3 | 140 | 166 |
| Two chunks in flight per gateway | 51.0 | 4.9 | 8.8 | 65.8 | 143 | 162 |
| 12 hub batches in flight instead of 4 | 50.8 | 4.1 | 8.6 | 61.0 | 139 | 159 |
| Appends to every follower at once | 50.8 | 3.6 | 7.8 | 61.4 | 139 | 156 |

We expected the periods of the gateway, the proposer and the feed to add up. Removing them gained nothing even with free CPU time,
probably because a batch that starts earlier waits for the fsync in progress instead.

The window is also the hub's back-pressure, so it returns to the pull window after a reply that took over 0.15 s. That limit was not
tuned. On one machine both windows are 1, as before.

## Retries in order

In one history a store's fence failed a single chunk, and verdicts then took up to 0.39 s. The hub refuses the reports after a gap.
Each was repeated 50 ms after its own failure, so they kept their wrong order for several rounds. Now a failed report is repeated as
soon as its predecessor is sent again or answered. The table has p99 in ms, with `--seeds 3`.

| The hub's leader | Before | Ordered retries | Wider window | Both |
|---|--:|--:|--:|--:|
| `--fault crash` | 498 | 498 | 548 | 507 |
| `--fault pause` | 500 | 500 | 480 | 480 |

## One run

A new client now creates its TLS context while its socket connects. That takes 1.0 ms of CPU time in a process that has made one
before. Nothing else was found to overlap: signing takes 0.3 ms, verifying and opening 0.3 ms per partial, and combining 0.8 ms on average.

With `--seeds 3 --runs 20 --window 6 --hub-sync 0.0018 --owner-sync 0.0018`, a connected client's run takes 92 ms without any CPU time or
scan, and so a new client's 152. Four quorum writes are in series: the admission, the hold, the chunk and the claim. Only removing one
would gain much, about 5 ms each, and none was tried:

| Option | Obstacle |
|---|---|
| Small envelopes in the hub's log, without a chunk | A refused envelope could not be erased. |
| Proposing the claim while its chunk is written | An accepted claim could lack its envelope. |
| Computing a run before its admission commits | A run that the hub then refuses would still occupy workers and raise slots. |
