# Two excuses of the simulator outlasted the sync, and the tap accepted a key without its upload

**Found by** an independent model review of [the checkers' excuses](history-checker-excused-too-much.md).

**How it showed.** A hub that forgot a request's new outcome, or that stopped a hospital without a reason, passed the simulator if any earlier double loss had
taken a vote or gone undeclared. On real processes, a claim whose key decrypted no upload passed if it was the run's only envelope.

**Cause.** Both excuses were flags that nothing cleared. The tap only counted such a claim as one more envelope.

**Fix.**

| Rule | It used to excuse | It now excuses |
|---|---|---|
| A request's outcome and reads | Everything after a lost vote | Calls that began before the sync. The outcome that the hub then has, or else its next one, is final. |
| A `LossEntry` for a proven rollback | Any origin of 8 bytes after any undeclared loss | The id of a generation that got the proof before every hospital had synced |
| `keys_follow_their_upload` | The rule is new. | Nothing |

One excuse needs a further fault. An outcome that has outlasted its vote may be only at the hub, so the hub's next loss can take it. That outcome, if it is an
integration, may also stand beside a later rejection.

**False alarms.** Seeds beyond those of the suite showed two older ones, which any change of the product could have moved into the suite.

- The reply to a receipt arrived after the double loss that had taken that receipt, and the checker then required the record.
- A restored hospital settled a debit whose partial only the hub had. The hub was rolled back before the run closed, and the hospital revoked the request. The
  resumed run excluded it, and it stayed charged. Every copy of the partial was lost, and it may have been read provisionally, so the charge must stay.

**Further finds.** Two of about 750 seeds of `hub_loss_campaign` at fbc65026 failed rules that did not change. In seed 419, a waiting read omits a returned closure from
`other_generations`. In seed 734, a hospital that has not yet committed its sync logs a second `LossEntry`, after a power loss of the hub and another hospital's
return to an ended history. [The first](waiting-read-hides-closure.md) and [the second](abandoned-backup-repeats-confirmation.md) were faults of the product, and are fixed.

**Tests.** The deliberate bugs "counting no vote again after a lost vote has been synced" and "applying a proof to a rollback that every hospital has synced" in
`tests/simulation/test_recovery_scenarios.py` pass the earlier checker and fail this one. `tests/faults/test_tap.py` and `test_checker.py` have the unknown upload.
