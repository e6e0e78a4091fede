# What a possibly restored hospital may compute and show

## Problem

Restoring one backup 13 times left 13 differently noised partials of one run, for one debit. Repeatable noise makes them
equal, but only while the secret, the software and the rows are unchanged, and a backup holds no rows, so a restore is
usually followed by an import. During a recovery, `spent` also read 0 after 0.82 had been released, and 10.0129 of 10.

## Knowing when to be careful

Receipts reveal only some restores: if the backup has every receipted record, a restore looks like a power loss.

| Treat as a possible restore | Cost |
|---|---|
| Each new hub session | A commit in every failover, and no budget read after a failover while the hub is down |
| Each start of a process without a witness | The reboot of one follower counts, and a vouch beside a lagging survivor does not |
| **Each election without an active majority, and each vouch** | Chosen. Only a reboot of a majority is a false alarm |

Such an election adds a million to the term, as a vouch already did. The quotient is the epoch, which every replica knows
and no file format had to learn. The first version also counted a unanimous election won by one rebooted replica among
two active ones, which a test caught.

## Proving that the inputs are unchanged

The lost history may have imported or upgraded, so the backup cannot say which inputs it used. Only the hub survives. Each
receipt now lists an id of the inputs per dataset, and an envelope leaves only if the hub has confirmed that id or the
debit itself. Approvals carry the id too, so only a run that directly follows an import or upgrade pays a round trip.

In a new epoch the leader binds all open runs to the ids of the hub's latest receipt, in a ledger entry that receipts carry.

- Comparing once, at the recovery, fails: the run waits for its snapshot, and the import comes later.
- A bound on the hub's sequence number is smaller than a list of run ids, but a restored hub reuses sequence numbers.
- An id derived from the rows would accept a repeated import of the same file. It would also tell the hub whether one patient's
  row had changed, so the id is random per publication.

## Accepted claims

A strict claim that was accepted just before a restore used to end as `lost`, and stayed charged. Its receipt has the
commitment, which is a stronger proof than any id: the recovery computes the run again, and delivers it if the commitments
are equal. It waits 15 s at most, since the run would otherwise stay `delivering` until somebody imports the rows.

## Budget reads

The 0 was the backup's own total. The 10.0129 included debits that had been voided, since receipts carry no verdicts and a
recovery holds each debit until the hub repeats its verdict. Reads, metrics and reports now wait until the epoch is
confirmed and those verdicts are in. The same total could decline a run as `budget_exhausted`; such a run now waits.
Ledger exports do not wait, so a hospital can always read its own records without a hub.
