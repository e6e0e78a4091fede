# An edited interval in an export of 0.1 or 0.2 passed verification

**Found by** an independent model tester of the ledger's fixes.

**Symptom.** `audit verify` gave only a note for a count's edited interval. 0.2 refused it.

**Cause.** The fix for honest exports of 0.1 excused every interval of an earlier export.

**Fix.** Unfiltered counts and sums have had the same margins in every release, so theirs must match again. Other
intervals stay open: telling an edit from an earlier release's output needs that release's simulation, which is known to
be wrong. The report says that they are unverified, and has the correct ones.

**Test.** `tests/audit/test_earlier_intervals.py`, on an export that 0.2 wrote.
