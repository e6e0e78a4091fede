# A restored hub served a delivery that its backup held uncommitted and its history had refused

An independent model tester of operations found it: a final result gained a contributor whose debit was voided.

## Cause

The restore committed the log's tail, so the run was final before the epoch. Witnesses were compared only with unfinished runs.

## Fix

During a recovery no run is shown or archived, and a witness's exclusion of a delivered owner makes the run lost. So does that hospital's voided debit.
The run is not rebuilt: after a rollback to images, the other result may have been shown too.

## Tests

`test_a_witness_refutes_an_uncommitted_claim_in_the_backup` in `tests/hub/test_recovery.py`.
