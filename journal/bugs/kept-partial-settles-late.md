# After a resumption, a hospital learned only minutes later that its partial was read

An independent model tester of the core rebooted the hub before a hospital had committed its verdict. After the resumption, the result listed that hospital, whose own budget did not count the debit as spent.

## Cause

A resumption keeps the partials that the hub has, and does not offer the run to their hospitals. They learned of the closure only by polling, with a delay of up to 300 s.

## Fix

The run records whose partials it has kept. Its closure puts it among those hospitals' missing runs, which they fetch at once.

## Cost

Each of them sends that partial once more.

## Test

`test_the_hospital_of_a_kept_partial_is_told_of_the_closure` in `tests/hub/test_resumption.py`.

## What remains

The hospital still learns of the closure after its reader: 0.2 and 1.2 s later in two trials on a loaded machine, and for as long as its link is down. Until then a budget read
shows that epsilon as reserved. Asking the hospital again instead of keeping its partial would close this, but a resumption would then wait for an absent hospital that has
already answered. `tests/simulation/test_kept_partials.py` is the expected failure.
