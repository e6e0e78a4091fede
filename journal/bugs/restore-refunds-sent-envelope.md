# A restore without a reboot freed the reserve of an envelope that had left

Found by an independent model tester of the ledger's fixes.

**Symptom.** A late envelope of epsilon 1 left. After a restore the reserve was 0, so a colluding hub could get 11 of 10.

**Cause.** The backup named one process as the envelope's only sender, and its witness said that it had sent nothing. In the lost history
the next leader had taken the envelope over, which no receipt records.

**Fix.** In each new epoch, every unfinished envelope counts as sent. Deleting the witness in `node restore` would miss other ways to roll back.

**Cost.** After a majority's reboot, a sender whose machine stayed up no longer frees the reserve of its unsent envelopes.

**Test.** `test_an_envelope_that_a_lost_history_may_have_sent_counts_as_sent` in `tests/owner/test_envelope_refunds.py`.
