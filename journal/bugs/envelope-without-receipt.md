# An envelope left before any receipt recorded its debit

**Today.** Fixed for today's envelopes. Those of 0.1 and 0.2 are [the seventh exception](../unavoidable-exceptions.md), whose test is now in `tests/formats/test_second_upgrade.py`. The rest of this entry is from the time of the bug.

**Found by** the network simulation, in 2 of 3,000 seeds, and excused as an exception; see [claims in flight](../claims-in-flight.md).

**Symptom.** A hospital was restored while a report was in flight. Its envelopes had left, and no debit recorded them. If the backup
had every receipted record, not even the escrow allowance covered them.

**Cause.** The envelope and its debit's receipt travelled in one report.

**Fix.** An envelope leaves only after the hub has confirmed that receipt. A recovery therefore finds every envelope that can have left,
and no longer counts the whole allowance as used, which had also let an undone policy leave `escrow_used` at 1e9. Reports no longer wait for the receipts of a new allowance or of new noise inputs.

**Cost.** One more round trip and one more commit of the hub in every run. A run whose debit is receipted but not accepted at a restore is
declined as `restored`.

**Wrong guess.** The earlier entry took this for strict release. It is not: the hub accepts nothing until it has the envelope, so no run waits.

**What remains.** An envelope that 0.1 or 0.2 had in flight at a restore has no debit and no receipt, so every disk is as if the run had never been answered. Reserving a whole allowance for each
earlier recovery was tried, and [left a reserve above the budget](collusion-exceeds-budget.md). `test_an_envelope_of_0_2_that_was_in_flight_at_a_restore_is_reserved` is the expected failure.

**Tests.** `test_a_restore_reserves_exactly_the_envelopes_that_left` in `tests/simulation/test_escrow_reserve.py`. The simulator's
checker requires the receipt of every envelope, and catches the deliberate bug "sending an envelope before its receipt".
