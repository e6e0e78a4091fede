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
