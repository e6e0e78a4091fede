# A restore charged a refunded strict debit again, and refunded a settled one

Network seed 73018 found the first, and an independent model tester of histories the second.

**Symptom.** `spent` was 10.05 of 10 after a restore. In the mirror case it fell from 0.502 to 0.002.

**Cause.** Receipts carried debits but no verdicts, so a recovery asked the hub again. After a removal the hub refuses both an
envelope that left, whose debit stays, and one that never did.

**Fix.** Receipts carry every refund and every settlement of a strict debit, in ledger order. So a refund is receipted before
the debit that uses its room. A strict envelope [waits for that receipt](strict-envelope-precedes-receipt.md), and a void can cost one more report.
Plain escrow settlements stay out, since they would add a report to every lone run.

**Backups from before the upgrade.** Release 0.2 had reported no refund, and a zCDP debit got its charge from the budget at the upgrade.
So such a backup still recovered another amount. The first session after the upgrade now records the earlier verdicts and charges for
the receipts. It does so after its recovery, or a restored ledger would overwrite the true charges with its own.
If the hospital is restored before that session, no disk and no receipt differs from a history without the refund, so no fix exists.
That argument was at first extended to zCDP charges, wrongly: the receipts have the budget that 0.2 last had. A recovered policy that precedes the list of charges now
converts the earlier charges again. Without any backup, they follow the budget of their time, as under this release; the filter counts rho, and is exact either way.
`test_a_backup_from_before_the_upgrade_restores_the_amount_spent` has both cases.

**Test.** `test_a_refunded_strict_debit_is_not_charged_again`, which is the seed's history, and
`test_a_strict_debit_whose_envelope_left_is_not_refunded`, in `tests/owner/test_repeated_restores.py`.
