# A rejected request could never be read again after a hub restore

Independent model testers of restores found it on real processes. The hub lost a rejection, and another hospital of the request never returned. With an erased hub, that held for every rejected request that named it. Release 0.4 showed `rejected`.

## Cause

The veto of a withdrawal outranks a rejection, so one hospital's vote proves no outcome. Only the hub knew that there had been no veto. The arguments that called this unavoidable took the hospitals' disks as given.

## Fix

A hospital that has rejected or vetoed a request asks the hub for its outcome, stores that beside the request, and returns both. A restored hub adopts it, as it adopts an integration. Each session also asks for the outcomes
that the hospital lacks, which covers the rejections from before an upgrade or a restore. The hub takes an outcome only from a hospital that the request names, which could have ended the request by its vote.

## Cost

One call and one commit for each rejection or veto, in the background. The outcome is no ledger entry, so a restored hospital fetches it again.

## What remains

The hub is lost before any hospital has stored the outcome, usually under a second after it, or the rejection follows the loss, and a hospital of the request never returns. In one history that hospital had vetoed a withdrawal,
and `withdrawn` was read. In the other there was none. The remaining disks are equal, and either answer can reverse a final outcome. Showing an outcome only once it is stored would not help, since the veto's only holder is the hospital that is gone.
The request cannot run in either history. `tests/hub/test_restore_limits.py` has the expected failures.

An independent model tester showed a second case: the hospital that rejected is the one that never returns. Only it has stored the outcome, however old that is. An approver could store it too, but would have to poll for every
pending request that it has approved, and a hospital that has not decided keeps no copy at all. That was not built.

## Tests

`tests/hub/test_returned_outcomes.py`, and on real processes `test_a_rejection_is_read_without_the_other_hospital` in `tests/hub/test_erased_hub.py`.
