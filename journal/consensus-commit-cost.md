# Consensus: the fixed cost of a commit

## Problem

One run is three sequential commits, and twelve hospitals commit at once. With small batches, the CPU time of a commit on
three replicas dominated the control plane. A profile showed wake-ups, socket writes and fsync, and little Python.

## Method

Timing one version after another was useless: on the shared machine the same code cost 1.5 to 2.4 ms per commit. So all
versions ran as live groups of three, taking turns in rounds of 60 commits of 1 KB, 1,500 commits each, three times. The
figures are CPU time on a shared machine, summed over the three replicas. Compare them only within a column.

| Cumulative change | µs per commit, three runs | Own gain |
|---|---|---|
| Start | 4,158; 4,781; 4,896 | |
| Extend log segments with zeros, so that fdatasync writes no metadata | 3,999; 4,946; 4,710 | -3 to 4% |
| A plain thread and queue in place of an executor | 3,835; 4,426; 4,383 | 4 to 11% |
| Followers sync small batches on the event loop | 3,323; 4,200; 3,964 | 5 to 13% |
| No commit notice unless a request on that follower waits | 2,872; 3,705; 3,572 | 10 to 14% |

A second series, at a quieter time:

| Cumulative change | µs per commit | Median latency, ms | Own gain |
|---|---|---|---|
| The last row above | 2,482; 1,516; 1,440 | 1.51; 0.83; 0.78 | |
| Append at once only to a majority, and to the rest after 30 ms | 1,945; 1,222; 1,184 | 1.48; 0.83; 0.80 | 18 to 22% |
| The leader syncs on the event loop too | 1,903; 1,151; 1,078 | 1.52; 0.78; 0.73 | 2 to 9% |

We expected the most from preallocation, since it halves a bare fdatasync here. Its gain is within the noise.

## Costs

- **Syncing on the event loop** stalls a replica when a fast disk turns slow. It is used only while the average sync takes
  under 1.5 ms, for at most 64 KiB, and for at most half of the time, so one slow sync ends it. That one sync can cause an
  election if it takes more than 0.8 s on the leader alone. When replicas that share a disk stall together, each discounts its
  own stall, and a test with 2 s syncs shows no election.
- **Deferred appends and notices** delay followers' state by up to a heartbeat. The commit also
  waits for a fixed majority in place of the fastest one, and a stalled follower costs one delay of 30 ms before the spare takes
  its place. At first only hospitals used this, because clients of the hub's followers wait for entries that others proposed.
  Such a follower now subscribes to commits.
  The spare follower now waits for the next heartbeat instead of 30 ms; see `control-plane.md`.
