# A restored hub replayed a removal that had been undone, and excluded the hospital from runs

An independent model tester of operations found it.

## Cause

A witness sends its ledger in several reports, and runs were admitted between the removal and the later admission.

## Fix

During a [recovery](absent-hospital-after-hub-restore.md), the hub admits no run and lists no datasets.

## Tests

`test_a_removal_that_was_undone_excludes_nobody_during_its_replay` in `tests/hub/test_recovery.py`.
