# What a restore may undo

## Problem

After a restore of all of a hospital's disks, three things could go wrong: an acknowledged change of a policy or a
data owner was undone, a change that had timed out applied over a later one, and a claim in flight left an
envelope outside the escrow allowance.

## Acknowledged changes

A change is now acknowledged once the hub has its receipt, as a decision is. It takes effect at the local commit, so
a hospital that is cut off can still lower a budget or remove a data owner; the caller gets `UnavailableError` with
that explanation. Removing a removed data owner now succeeds, so that the call can be repeated. Publishing a dataset
does not wait: no receipt carries it, and a restore is followed by an import.

Two more holes of this kind appeared on paper:

- Between the restore and the recovery, a removed data owner is listed again. The recovery repeated her changes on
  top, and forwarded her approvals. It now undoes both. Refusing all changes until the hub has answered was
  rejected, because a hospital cannot tell a restore from a restart and would always need the hub.
- A recovery reported its copies of old policies again. A receipt that ended between two copies made a second
  recovery end with the older one. Receipts now carry only the repeated changes.

## Delayed changes

A nonce held the ledger position at which its caller began. That cannot work across a restore: a change that began at
the backup's last position before the loss looks the same as one that began there afterward. The first must lose
against the recovered changes, and the second must win.

| Option | Verdict |
|---|---|
| Let the recovered change always win | A budget lowered after the restore would be raised again |
| Keep the stricter value | A delayed lowering still overrides a later raise, and an accountant has no stricter value |
| Take a token from the hub | No change would be possible without the hub |
| **Start each change with a ledger record** | Chosen. It costs one more commit for a rare operation |

Receipts carry a prefix of the ledger. If a later change was receipted, so was this one's start. If the start has no
receipt, it follows every recovered change. The nonce is the record's position and hash, so a start in a lost history
matches nothing. One case cannot be decided: restoring an old backup, making a change, and then restoring a newer
backup that holds an unreceipted change. The disks and the hub are then as they would be had that change been made last.

## Checks

The simulation records every change with its start and end, and requires at each new debit that no field has a value
whose write ended before an acknowledged write started. Calls that time out are delivered again later, often just after a restore. It also
adds the envelopes that no receipt records to the allowance, and restores backups of uncommitted entries. Each fix has a
deliberate bug that the seeds must catch.

3,000 seeds then failed 5 times:

- Twice, the first receipt after a recovery ended with a record that the backup also had, so a second restore of that
  backup recovered nothing. Leaving the copies out of receipts had exposed this. A receipt now names the last
  receipt that its ledger recovered, and covers only a ledger that has recovered it too.
- Once, the envelopes were those of a new year whose opening was lost with them. A receipt now ends at a policy or a
  year, so the hub has it before any envelope under it leaves. This costs a round trip only after such a change.
- Twice, the new check counted envelopes of a restore that no receipt could reveal, which is the stated exception.

A later seed restored a backup with an uncommitted opening of a year, and the recovered policy stayed in the old year.
It now continues in the open one.

One older check changed. It required the last committed budget to hold, even that of a delayed change which the
recovery now undoes. It now skips a change whose start is receipted and which a receipted policy followed.

## A restored hub

Following the hub's procedures for the first time showed that a hospital did not notice a restore of the hub, if the
backup held its session. Its cursor was ahead of the hub's runs, so it missed as many runs as the hub had lost. It also
never sent the lost receipts and decisions again, so a later restore of the hospital would have given budget back.

Each pull and report now names the last receipt that the hub confirmed, and each pull its last run. A hub that lacks
either refuses, and the new session starts from the hub's latest receipt. Ending all sessions when a hub process
starts would be simpler, but misses a vouch with a survivor that lags and has never restarted.

A restored hub also forgets certificate revocations and removed hospitals. The procedure now repeats both.

## Related decisions

- [Claims in flight during a restore](claims-in-flight.md)

## Recovery in the architecture of release 0.6

Apart from the [exceptions](../docs/guarantees.md#exceptions), every fact that a user has seen has a signed copy outside the group that produced it. A group that has lost its disks
takes the union of the copies that it gets back, and concludes nothing from a copy that is missing.

An owner's leader opens a numbered **session**, and the hub ignores reports of earlier ones. Each report carries a signed
**receipt** with the new records of the hash-chained ledger, so the hub has a second copy of the whole ledger. After a power
loss or a restore, the hospital compares the two before it answers, and adopts the hub's copy if its own is behind.
[`owner/state/recovery.py`](../src/riverbend/owner/state/recovery.py) has those rules.

In the other direction, hospitals and researchers [return ledgers, requests and closures](../docs/hub.md#recovery) to a restored hub.
[Guarantees](../docs/guarantees.md#restores) says what users see in each case.
