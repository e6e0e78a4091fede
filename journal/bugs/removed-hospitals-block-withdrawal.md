# A request whose undecided hospitals have left cannot be withdrawn (open)

An independent model tester of reboots showed it on real processes. A withdrawal takes effect through an undecided hospital's veto, and none is left to record one.
The request stays pending, and cannot run.

## Designs that were considered, and not built

- **The hub alone records the withdrawal.** A restore loses it, and the removed hospital can return with an approval, so `withdrawn` would become `integrated`.
- **Most hospitals store it as a network record.** A hub that later sees both that record and the removed hospital's rejection cannot tell whether the record was acknowledged,
  or only reached a hospital that was absent while `rejected` was shown. Either choice can reverse a final outcome.
- **A hospital that has approved records a veto.** This seems safe, since no integration follows without that hospital's sync. It changes the audit's rule that a dataset votes once,
  and does not help if all of the request's hospitals have left. It is the design to try.

## Test

An expected failure in `tests/hub/test_restore_limits.py`.
