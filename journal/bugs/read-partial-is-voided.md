# After a hub restore, the debit of a partial that had been read was shown as voided

Found by independent model testers of regressions and of reboots.

**Symptom.** A hospital died just after a delivery, and the hub was restored. The debit became `voided` and `reserved`. The guide lets a data owner
who trusts the hub raise her budget by `reserved`, and she then released 11 partials for a budget of 10.

**Cause.** One amount held two things: envelopes that an honest hub never passed on, and envelopes whose acceptance the hub had forgotten.

**Fix.** When the hub is known to have lost records, a `LostVerdictsEntry` lists the debits that await a verdict. While reserved, such a debit is
`unresolved`, and its charge is in an amount of that name and not in `reserved`. So is an accepted debit that a second closure omits, a takeover
of either, and what a data owner's confirmation takes from the budget. An acceptance, or a closure that lists the partial, settles the debit.

**Rejected.** Counting it as spent. The lost history may as well have excluded the hospital, and an earlier design charged excluded hospitals that way.

**Cost.** The advice no longer returns these amounts, although some of their envelopes reached nobody. Debits that 0.4 reserved after a restore of
the hub stay in `reserved` unless they had been settled, since its ledger does not record that restore.

**Test.** `tests/owner/test_unresolved_debits.py`.
