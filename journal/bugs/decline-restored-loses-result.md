# A hub restore lost a result that listed a hospital as `restored`

Seed 349 of `hub_loss_campaign` found it at c435179, once that campaign checked incomplete results.

## Cause

A hospital declines as `restored` both without a debit and for a recovered debit without a value. The second can follow a contribution, so the rebuild trusted neither.

## Fix

Only the second has `may_have_left`. The first now counts like any other decline.

Seed 186 failed the same rule, and is a listed exception: the only witness of a hospital's admission was restored with the hub, which then did not await that hospital.
The checker excuses a lost result for that only if a witness of one of its hospitals' admissions was restored.

## Tests

`test_the_decline_restored_is_rebuilt_unless_an_envelope_may_have_left` in `tests/hub/test_lost_results.py`.
