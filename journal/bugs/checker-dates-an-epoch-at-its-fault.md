# The history checker dated an epoch at its fault

**Found by** an independent model audit of the test suite, after `interruptions_follow_an_epoch` had failed a full test run.

**How it showed.** Both followers of the hub lost power under load. All 100 runs completed, and the checker reported 36 violations.

**Cause.** `may_have_epoch` needed a fault between a run's submission and the read. But the surviving leader still logs submissions after
the fault, and the epoch that rightly interrupts them starts seconds later. The same rule was too lax elsewhere: the power loss of one
follower counted as an epoch, and in a history without recorded faults the rule could not fail.

**Fix.** `RecoveryMonitor` polls a group after a disk loss, and records when all its replicas are active under one leader. An epoch is possible
from the fault that leaves no active majority until that record. Each scenario records its groups at the start, so one without faults allows no
epoch. For a deployment whose faults come from outside, a run must not be resumed in a generation that had closed a run before its submission.

**Cost.** Four status calls a second for each replica of a recovering group. The product is unchanged.

**Considered.** A fixed allowance of seconds after each fault would have been either flaky or lax. An acknowledged write shows that a majority
is active again, but not that a single replica is, so losses of single replicas would have added up over a soak.

**Tests.** `test_an_epoch_lies_between_the_loss_of_a_majority_and_the_next_recovery` in `tests/faults/test_restore_excuses.py`, and three bad
histories in `tests/faults/test_checker.py`.
