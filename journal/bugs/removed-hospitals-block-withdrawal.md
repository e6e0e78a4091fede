# A request whose undecided hospitals had left could not be withdrawn

An independent model tester of reboots showed it on real processes. The request stayed pending, also after the rejection of the hospital that had approved it.

## Cause

A withdrawal takes effect through an undecided hospital's veto, and none was left to record one.

## Fix

The hub reopens the approvals of the remaining members, and one of them records the veto. Three rules keep the outcome final.

- The hub reopens only if every hospital of the request has synced or departed, so no lost history has integrated it, and only once the removals are stored by enough hospitals.
- A reopened approval does not count until its hospital's next sync. A veto names its session, so none can commit after that sync.
- After a loss, an absent, removed approver may hold such a veto. The hub waits for it unless more than half of the hospitals have returned their records, and one that has not approved was never removed.

At first only a new withdrawal or rejection reopened approvals, so a rejection that preceded the removal stayed pending. That tester found it. Each sync, departure and durable removal now checks the open cancellations.

A departure now also carries the veto of a hospital whose approval the hub has. The audit accepts a veto after an approval until the integration, and only one.

## Cost

By the third rule, a pending request in a network of two cannot be read if its approver disappears at a restore of the hub. It could not have been integrated before either.
An independent model tester of restores showed that the same holds for a request that the other hospital has rejected, which was readable before. In one history it was only rejected. In the other that hospital was removed, only the approver stored that, and its veto
withdrew the request before the rejection. The returned disks are equal, so showing `rejected` could reverse an outcome. The authority's statement covers revocations, not vetoes, so it does not end this wait. The request cannot run in either history.
The rejecting hospital [now stores the outcome](lost-rejection-stays-unreadable.md), which tells the two apart unless the hub is lost first.

## What remains

If every hospital of the request has left, no ledger that the hub must await can hold the withdrawal. Such a request is in no member's inbox, and cannot run. We found no safe place for it:

- **The hub alone records it.** A restore loses it, and a removed hospital can return with an approval, so `withdrawn` would become `integrated`.
- **Most hospitals store it as a network record.** A hub that later sees both that record and the removed hospital's rejection cannot tell whether the record was acknowledged,
  or only reached a hospital that was absent while `rejected` was shown. A second round of storage before each outcome with a removed hospital's vote would settle that. It was not built.
- **The veto joins the departure of a revoked hospital.** We built this in 12 lines, since a restored hub now keeps its revocations and such a hospital cannot return as it was. The withdrawal succeeded, and survived a restore.
  But a hospital can get new certificates. When it reached the restored hub before any holder of the departure, with an approval, `withdrawn` became `integrated`. A safe version must withhold such a hospital's votes
  until most members have stored the end of its departure, and rank that above any unacknowledged veto. That would delay the ordinary recovery from stolen keys for the sake of a request that cannot run, so the attempt was dropped.

## Tests

`tests/hub/test_withdrawals.py`, and `test_a_reopened_approval_gets_one_veto_from_the_current_session`. The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
