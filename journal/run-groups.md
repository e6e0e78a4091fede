# Runs in several consensus groups

## Problem

Every replica of the hub applied every answer on one thread, so the hub alone needed 11 to 12 s for Thousand on 8 machines, and
14.5 s on 3 ([scaling the hub out](hub-scale-out.md)). Only a partition of the runs divides that work.

## Design

The first group, `governance`, keeps requests, members, catalogs and receipts. A run's slot is the first byte of its id. A run group is
the same program and the same state machine, so deadlines, closures, blobs, archives, backups and generations needed no second version.
`docs/run-groups.md` has the rules. The options below were compared by argument, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who splits a hospital's traffic? | The hospital has one session per group, on one connection. Gateways only forward. | A gateway that splits reports and merges pulls must answer while one group is down. It would invent "no verdict" for envelopes that it has passed on, and could not ask for one group's records after its restore. |
| Where are receipts? | In the governance group | With a home group per hospital, one group's outage stops that hospital in every group, and so nearly every run. |
| How does a hospital find a run's group? | The debit names it, in the ledger | By the slot, a restored group would get runs of the slot's other groups, and two groups could resume one run. |
| What does a slot move copy? | The ids of its runs. The runs stay. | Copying results takes a year's 36 GB, and must wait for deadlines of up to a day. Asking the earlier groups at each admission copies nothing, but their outage would then stop the new group. |
| Who decides the routing table? | It is a union of signed, numbered documents, which hospitals and run groups return | A versioned table could be forked by a restore of the governance group. |
| What is a lease of `max_runs`? | The count that a group may reach | Blocks that add up need exactly-once delivery. |
| How does a run group learn requests? | With its first lease | Copying all 110,000 requests of a year to each group costs 4 GB each, for requests that mostly never run again. |

## On separate machines

One machine could not show whether groups add throughput: its 18 free cores were oversubscribed five to ten times. The question for a
cluster was whether the hub alone does Thousand three times as fast on 12 machines in four groups as on 3, and faster than on 12 in one group.

`docs/run-groups.md` has the figures: 29.7 s and then missed deadlines on 3 machines, and 7.7 to 9.0 s on 12. That is 3.3 times as fast in the one
pair of first bursts, against a baseline that an earlier release had at 14.5 and at 31.3 s. Twelve machines in one group were not measured.
The 60,000 approvals before the bursts took 95 s, since each vote reads all of its request's votes. Two of the three starts skipped part of that reading.

**2 s is missed.** Sampled each second, three machines had all cores busy for the first 4 to 7 s, which is when clients connect, and then
the replica's thread for 25 s. With 12, a machine had 4 to 7 cores busy, and the busiest replica 0.6 to 1. A run then costs the hub's processes about
13 ms, and about as much again in the kernel and the tunnels. So 96 cores need over 3 s without any network, and **the target of 5 ms is missed too**.

| Remedy | Result |
|---|---|
| Count reports toward the batch period, which followed only the group's own open runs | Growth on one machine: 9,100 reports and 105 CPU s, against 10,800 to 20,100 reports and 88 to 243 s. The machine's load varied too much to credit a gain in CPU time. It stays, since a group without slots had no period at all. |
| No slots for the governance group | 6.6 s in the first burst, but 10.2 s in the third, when a run group's replica was saturated. So `balance` includes that group by default. |

In Growth with four groups, a profile of the gateways had a tenth of its samples in handshakes, a sixth in blob writes and their threads, and a third in
the event loop's own system calls. No function of the router reached 1%. The gateways forwarded 27,600 pulls and 11,000 reports for 5,000 runs.

With one group, `benchmarks.hub --preset burst` took 4.6 to 5.7 CPU s before this work and 4.4 to 6.0 after it, in three alternating starts on an overloaded machine.

## What the first design got wrong

- A request's `run_count` showed its last report as current while a group was down. The history checker found that. It is now marked as a lower bound.
- The escrow window stayed filled by the envelopes for a dead group, which would have stopped all others. A group that no longer answers now leaves the window.
- A slot's refused submissions did not move with it, so a late copy was admitted and charged.
- After a loss of all groups, a run group declared its counts complete before its hospitals had returned their runs. The hub admitted 12 runs of 10.
- A removal ended the wait of a handover. The removed hospital later returned a result that the slot's new group did not know of.
- A hospital's new leader counted the debits of a dead group toward its window, and so answered no run of any group.
- The simulator's checker learned of a receipt only from the reply to its own report. With a second stream, an envelope can follow the reply to a later report.

## Refusals that outlast their call

A client that has not read its request sends a random `attempt_id`, and the log stored that id with a refusal for a pending request. That had two holes.

- A call ended in `UnavailableError`, its repetition was refused as pending, and the first call's copy was admitted after the approval. The ids differed.
  This failed 2 of 25 starts of the fault test with moving slots, on a machine at a load of 300. Forwarding keeps a copy alive for 8 s more, but one group has the same hole.
- A restore deleted the row while a paused node of another group held a copy. One group needs a paused minority and a vouch for that.

| Option | Verdict |
|---|---|
| Bind a copy to the group's generation | A new client knows none, and a paused gateway cannot tell the age of the bytes in its socket. |
| Store refusals in the governance group too | Its own restore loses them. |
| Read the request first, or never forward such a call | Sound, but every new client pays a round trip. |
| **Store the refusal by run id. Such a run then needs a call without `attempt_id`, which a live client sends at once.** | Chosen. A dead call cannot answer. |
| **After a known loss, treat every run as refused in that way.** Handovers pass the flag on. | Chosen. Only a restored hub pays the round trip. Setting it at every epoch would charge each hub that has rebooted. |
| **Raise a pending refusal only if every attempt of the call was refused** | Chosen, for rollbacks that leave no trace. By itself it only moved the hole to the repetition. |

The list of refusals that hold for every copy is now explicit, since a reused key and a basic accountant were wrongly on it.

A source that had lost runs used to refuse a handover until a removed hospital returned, which left a restored group's slots pending. It now names that
hospital. The next group refuses chosen keys on it, and repeats the handover once the source no longer names it and it is no longer removed,
since a second erasure made the source forget it.

That left the time between the hospital's admission and its sync. The cause was in the source: an erased group marked only the members as lost, and took a
readmitted hospital for a new one. It now marks the removed hospitals too, which also covers a removal before the erasure. Keeping the name in the next group
while the hospital is unsynced would not do, because each group has its own sync state, and only the source's counts.

## What remains

- Each hospital pulls from and reports to every group, so a group's message count does not fall with more groups. A gateway could merge its hospitals' calls into one per group and period.
- Clients could dial their slot's group, which would save two forwarded calls and a copy of the result.
- Receipts without envelopes are in the governance group's log, about 110 MB in Thousand. They could go to blobs.
- A group cannot be removed, and `run_locations` keeps one row per moved run.
- A run in a run group has no early debit.
- No deployment with real hospitals has been timed with run groups, and no move of a year's run ids.
