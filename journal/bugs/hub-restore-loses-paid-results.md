# A hub restore lost acknowledged requests and results, and their debits stayed

The documents admitted it, and a model's reading of them listed it.

## Cause

A hospital kept an integrated request but never returned it. It dropped a partial's envelope at the verdict, and never stored the signed run.

## Fix

A hospital keeps the signed run and the sealed partial of each confirmed delivery. Before it sends a syncing hub any receipt, it returns those and the decided requests
that follow the hub's last receipt, so an interrupted sync starts again at the same position. At the end of the recovery, the hub rebuilds each run whose answers are all
determined: by a returned partial, the backup, a witness, a decline, or the exclusions that a contributor pulled with the run. The bytes are those that were released.

At first only integrated requests were returned. A soak then showed that a decision on a lost pending request advised a repetition for ever. A decision now carries its
request to the hospital, and a client that decides a request which the hub has lost returns it.

Opening the run again instead was rejected: a hospital without a record could then have joined a result that had been read.

Cost: a hospital stores each delivered partial a second time, with its run and two certificates, and a hold's log entry has the signed run.

## What remains

- **A request that no hospital has decided.** A submission is acknowledged while its hospitals are down, so only the lost disks changed. Its author has the file, and
  submitting it again is free and regains its id, decisions and outcome.
- **A result with a debit that is still held.** The hub accepted the envelope and its reply was lost, or the envelope never arrived and no witness committed the exclusion.
  All disks are equal, and the two results differ.
- **A result with a hospital that was [just restored too](two-restores-lose-result.md), ran 0.2 at the time or is abandoned.** No reachable disk has its envelope. A failed run has no partial to return, and no charge.

## Tests

`tests/hub/test_lost_results.py`, `tests/faults/test_hub_restores.py`, and a rule and a mutation in `hub_loss_campaign`.
