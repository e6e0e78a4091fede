# Early debits

## Problem

An envelope leaves only after the hub has its debit's receipt. With 30 ms between sites, that put 50 ms between the end of a scan and its envelope, and 70 ms in a burst.
The charge is known before the scan, so the receipt need not wait for it.

## Design

A hold without a partial makes a debit with `inputs_id` and no commitment. The ordinary hold follows the scan. If it finds an early debit, it takes the path that a
resumed run already took to attach a recomputed partial, and appends a `CommitmentEntry`. So the leader never has to know whether its early hold was committed, and a
refused or withdrawn one changes nothing.

- **One value.** The commitment's receipt travels with the envelope, so a restore can lose it although the value has left. `inputs_id` is a keyed hash of the signed run, the publication
  id and the engine's version. With the noise secret they fix the value, and no other inputs are accepted. The publication id is random, so the ledger shows nothing of the rows.
- **Refunds.** An early debit has no sender until it has a partial. If the hub refuses it then, the state machine refunds it, even if its leader is gone for good. A restore or a power loss
  forgets every sender, as before, which makes it reserved instead.
- **No reuse.** A run that repeats a stored draw mostly needs no scan. A refinement does, but its source could be revoked meanwhile, so it is debited after its scan.
- **When.** The hub must be 8 ms away, the run expected within 0.25 s, and the window have room. Long scans would fill the window and gain little. On one machine no debit is early.
  Nor is one while replicas differ in their engine's version, since a worker's value would then be refused.

| Rejected by argument | Why |
|---|---|
| Put the commitment in the verdict's record | A reserved partial would have none, and could not be taken over or recomputed against it. |
| Leave the commitment out of the ledger | An audit could not check the values. |
| Let the second record change the pinned inputs | The envelope would have to wait for that record's receipt, which is a second rule for sending. |

## Gain and cost

The method is that of [the escrow window](escrow-window.md), with and without `--no-early-debits`.

| Traffic | p50, p99 in ms: late | Early | Commits per run: late | Early |
|---|---|---|---|---|
| One run a second | 207, 218 | 164, 173 | 3.25 | 4.15 |
| 20 runs a second | 216, 242 | 173, 199 | 1.16 | 2.00 |
| 400 runs within a second | 247, 302 | 202, 254 | 0.27 | 0.32 |

There are two new ways to be excluded, both uncharged. A new leader cannot compute an early debit if an import has replaced its rows and that leader has no copy of them.
At first it always scanned the current rows, so any import together with a failover excluded the hospital, and with a power loss also reserved the debit.
It now finds the pinned import in the ledger and scans its snapshot, which is retained for ten minutes. And a run that was
scanning when the hub was interrupted is refunded after 10 s like any held run, so a later resumption omits that hospital.

## What the tests taught

The random simulations at first made almost no early debits, since their hospitals measure the round trip before the faults lengthen it. Every odd seed now makes them.

## The rules in release 0.6

A hospital that is at least 8 ms from the hub debits a run when its scan starts, so that the receipt does not add a round trip. It does so if the
run should take at most 0.25 s, reuses nothing and fits in the escrow window. The debit pins the run, the publication and the engine's version,
which together fix the value. The hold after the scan checks revocation and those inputs again, and records the value's commitment.

An early debit whose scan fails or is late is refunded. After a restore or a power loss it is reserved instead, since a lost history may have sent its value.
For five minutes, a new or restarted leader scans the pinned rows even after an import. Later it declines the run as `failed`, and after a restore as `restored`,
uncharged. No debit is computed again from a later import, since the outcome would show whether that had changed a patient.

### Deadlines

A deadline counts from the call of `submit_run`, but a wait for admission takes only a small share of it. Each hub replica
times a run on its own monotonic clock, and any of them may propose its closure. So neither clock skew nor a failover closes
a run early.

### Batching

An owner commits one log entry of verdicts and holds at a time. Entries with holds are a quarter of a report's duration apart, up to 10 ms, so a lone run is debited
at once and batches grow with the load. Reports are pipelined, but only two deep while the hub takes over 0.15 s for one. The hub refuses a
gap, and the owner repeats the refused reports in order. The [hub](../docs/hub.md#batches) and the [scheduler](../docs/scheduling.md) form their own batches.
