# Scale: one hub, with gateways

## Problem

A burst's handshakes and signature checks alone cost the hub seconds of CPU, and every partial passes through its
log. The hub could be split into Raft groups by request id, or stay one group and shed stateless work.

## Decision

One group. Gateway processes terminate TLS and check signatures, and every replica serves calls, so the leader only
orders. Splitting was not built, so that side of the comparison is on paper: each owner would hold one session, one
pull and one receipt chain per group, and recovery after a restore would have to hear from all of them.

## Measurements

`docs/performance.md` has the waits. These are the hub replicas' CPU seconds in the 8 s from a burst's start, on the
609-machine deployment, whose idle owners keep pulling throughout:

| Hospitals read | Runs | Leader | Followers |
|--:|--:|--:|--:|
| 12 | 300 | 1.7 | 1.9, 2.6 |
| 40 | 1,000 | 3.2 | 2.5, 3.0 |
| 100 | 2,500 | 3.6 | 3.2, 3.8 |
| 200 | 5,000 | 9.0 | 8.6, 9.0 |

At 200 hospitals all three replicas are saturated, and the leader is no busier than its followers. So more replicas
would not help: each applies every answer. No election occurred in any burst.

The first burst at 200 hospitals took 15 s, and 1,563 of its 62,650 partials waited so long for escrow that they used
strict release. Its cause was not isolated. Candidates are the first traffic between machines, which that network
delays, and cold processes.

The plan was to try 200 hospitals on one machine first. That step was skipped, and the deployment was the first test
above 40.

## What did not work

- A first power-loss test left two replicas unable to start. Their configuration files had been unpacked and never
  synced, so the power loss emptied them. The logs and snapshots, which the nodes sync, were intact.
- A second one hit the three replicas 0.8 s apart, so the burst ended before the quorum was lost. The recorded one
  freezes all three at one instant and then cuts their power.
