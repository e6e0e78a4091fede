# An honest result export of 0.1 failed `audit verify`

Found by an independent model tester of the operator's tools.

**Cause.** Verification required the export's intervals to equal today's, although releases have corrected how they are computed.

**Fix.** In an export of an earlier version, whose signed request is of an earlier version too,
the signatures and values must still match. A different interval is named in a note,
and the report has the recomputed one. Keeping each release's aggregator would certify intervals that are known to be wrong.

**Test.** `test_an_earlier_result_verifies_with_a_note_on_its_intervals` in `tests/audit/test_earlier_intervals.py`.
