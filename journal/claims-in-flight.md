# Claims in flight during a restore

Background and method: [What a restore may undo](restores.md).

Take two histories. In one, the hospital commits a hold, sends its envelope, and is restored before the hub commits
the report. In the other it loses power just before the hold. If the backup has every receipted record, the disks and
the hub's log are equal in both. So no rule can treat them differently, and there are three choices:

| Choice | Cost |
|---|---|
| Send the envelope only after the hub has committed its receipt | One more round trip and hub commit in every run. This is strict release, which `escrow_allowance = 0` already gives |
| Decline every open run and forfeit the allowance after any reboot | A power loss would exclude the hospital from its runs and end escrow for the year |
| Derive the noise from the run id and a secret | The noise would have a seed, and a new snapshot would reuse it on other data |

None was taken, so such a run can still be noised twice, and only the second partial is ever handed over. What matters
for privacy is the first envelope, also when its run has closed. Whenever receipts show that a restore took place,
the recovery now counts the whole allowance as used, which bounds what can have been in flight. Asking the hub for the
runs that the hospital had not answered would forfeit less, but the allowance exists to limit trust in the hub.
