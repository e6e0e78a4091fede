# A rebuilt result included a partial whose debit was voided

An independent model tester found it in the first version of the hub's [recovery](absent-hospital-after-hub-restore.md).

**Cause.** The backup's uncommitted delivery outranked the hospital's report of the refusal.

**Fix.** A voided debit rules a delivery out, so the run stays lost.

**Test.** `test_no_result_is_rebuilt_from_an_uncommitted_delivery_whose_debit_is_voided` in `tests/hub/test_lost_results.py`.
