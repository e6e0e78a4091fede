# An old double loss made a fit impossible to continue after a restore of the hub

**Found by** an independent model tester of the fixes to the hub. It was a regression of [refusing lost keys](second-partial-after-double-loss.md).

**Symptom.** A hospital had lost both copies of its ledger before the request existed. Later only the hub was restored, and lost a fit's fourth round. Every `fit_model` with those arguments was then refused, with a message about an
idempotency key, even after a new fit. Half of the epsilon was paid in vain.

**Cause.** Nothing ordered the admission against the `LossEntry`, so any such entry counted. The client also kept choosing the refused fit.

**Fix.** Each hospital reports the hash of its last `LossEntry`. The reply to a submission has a digest of those hashes, which the client stores with the admission. The hub refuses the key only if that digest has changed.
A position would not do, since two restores from one backup put their entries at the same one. If a round is refused, the error names the fit and `fit_id`, and that fit is no longer open.

**What remains.** The digest covers all hospitals, so that it costs nothing for each run. If another hospital's double loss follows the admission, or such a hospital is absent from an erased hub, an old loss counts again. So it does if the client could not write the digest.

**Test.** `test_only_a_loss_of_both_copies_after_its_admission_bars_a_lost_run` in `tests/hub/test_changes_after_loss.py`, and `test_fit_whose_lost_round_is_refused_gives_way_to_a_new_one` in `tests/cli/test_run_recovery.py`.
`test_a_later_loss_of_an_unrelated_hospital_does_not_bar_a_lost_run` in the first file is the expected failure.
