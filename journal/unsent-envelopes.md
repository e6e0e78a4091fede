# Envelopes that never left

## Problem

Five pauses of a hospital in the middle of a burst used 0.67 of its yearly escrow allowance of 1, and in another trial one
pause used 0.79. The holds were being committed when the pause began. On waking, the leader finished the commit and sent
every envelope, for runs that had closed long before. The hub refused them, and each void counted against the allowance,
correctly, because the envelope had left.

## When an envelope may leave

| Option | Verdict |
|---|---|
| After any doubt, claim without the envelope, as strict release does | No change at the hub, but an accepted claim can leave the run `delivering` past its deadline |
| Always ask first | One more round trip and hub commit in every run |
| **Send while the pulled deadline is ahead and the hub answered within a second; otherwise ask** | Chosen. A run closes only at its deadline, so the pull is the evidence, and a run without faults pays nothing |

A query changes nothing at the hub. The check is repeated before each attempt: 0.1 repeated the same bytes until the hub
answered. A first version also took the reply "open" as evidence in escrow release. That reply can be delayed while pulls
arrive in time, so it now counts only for an accepted strict claim, which has no deadline.

## Who can say that it never left

| Option | Verdict |
|---|---|
| Commit "sent" before sending | A second commit in every run, and the same window after it |
| The leader that voids the debit says so | Wrong after a failover: the old leader may have sent it |
| The hold names its session | A pause often ends the session or the leadership, which is the case that matters |
| **The hold names its process** | Chosen |

Only that process may send the envelope. Another leader first commits that it takes over, which costs one commit after a
failover and makes the envelope count as sent. When the debit is refused, the process commits that it never sent it, as
leader or as follower.

A killed process cannot. A fault test showed that this is no small window: a hospital killed while it synced a settlement
stayed charged. So before it sends, a process writes the position to a file on tmpfs, as the log does with its witness. Its
successor answers for all later positions. That is one small write per report, and only a reboot loses it.

## A removed hospital

A removed hospital could open no session, so it never got a verdict and its held debits stayed in `spent`. It may now send
queries. Its accepted, undelivered strict claims are refused, and the rule above refunds them even if they were settled.
Refunding all of them was rejected: a dishonest hub could accept, take the envelope and refuse, without limit. Waiting for
the delivery was rejected too, since a removal is how such a run is ended.

An independent check then found two more cases. A healthy hospital that was removed in a burst sent 37 settled envelopes just
too late, and stayed charged. A removal now refuses new claims at once, and waits up to 5 s for deliveries. And killing the
whole hub cost two hospitals 0.40 and 0.63 of their allowance, for envelopes that found no connection during the second
of freshness. Freshness now also needs a connection that answers pings.

Two of about 95,000 simulated histories found a fault in the refund. A backup held a voided envelope that the lost history had
refunded, and whose room it had used again. The restored hospital refunded it once more, out of the forfeited allowance. A
recovery now cancels such refunds.
