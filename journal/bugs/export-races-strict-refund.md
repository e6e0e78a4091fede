# An honest ledger export failed verification if a strict debit was refunded meanwhile

Found by an independent model tester of the core.

**Cause.** An export fixes its head first. A later refund erased values that the head still showed as released.

**Fix.** The hospital refuses such a page with `ConflictError`, and `export_ledger` starts again from a new head. A download
from the console is aborted, and must be repeated.

**Tests.** `test_no_page_of_an_export_lacks_the_values_that_a_later_refund_erased` in `tests/owner/test_envelope_refunds.py`, and
`test_an_export_starts_again_if_a_refund_erases_its_values` in `tests/audit/test_exports.py`.
