# A hospital passed `group wait` before a restored hub had its receipts

Found by an independent model tester of the operator's tools. The hospital was then restored, and `spent` fell from 8 to 1.33.

**Cause.** Health checked only that pulls were answered, which they are during a sync.

**Fix.** The leader reports a problem until the hub has confirmed its complete report.

**Test.** `tests/simulation/test_sync_health.py`.
