# After a hub restore, an outcome that was never shown replaced the final one

An independent model tester of histories found it: `rejected` became `integrated`.

## Cause

A hospital committed a tentative outcome while it was being removed, so the hub did not show it. A reboot forgot it, and another was decided. A restored hub adopted whichever it heard first.

## Fix

An epoch still suspends a tentative outcome, but announces the same one again unless a hospital reports another. A removed hospital is sent no tentative outcome.

Soaks then showed two wrong orders. The repeated outcome must precede the decisions that it deferred, and any other outcome must follow them.

## Tests

`test_an_outcome_that_only_a_removed_hospital_has_recorded_is_never_replaced` in `tests/hub/test_recovery.py`.
