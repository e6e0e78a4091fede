# After a hub restore, a hospital was excluded from a run whose strict debit it had settled

Seed 500017 of `hub_loss_campaign` found it, as "a refusal became a charge".

## Cause

The hub lost its acceptance of a strict claim. The hospital had settled the debit and not yet sent the envelope, so its query looked like that of a held debit.
The hub excluded it at the deadline. The hospital, for which an accepted claim has no deadline, sent the envelope late and stayed charged.

## Fix

A query says whether its debit is settled. The hub then treats the claim as one that a lost history accepted, and the run awaits its delivery.
Setting `may_have_left` instead would have charged an unsent envelope of a lost run.

## Tests

`test_a_strict_claim_that_a_lost_history_accepted_has_no_deadline` in `tests/hub/test_restored_answers.py`.
