# A restored hospital gave up an accepted strict claim before its rows were imported again

Found by a model's review of the excuse that a hospital restored without its rows stays charged.

**Symptom.** A hospital lost its disks after the hub had accepted a strict claim. Following the documented restore, the operator imported the same file 25 s after the start.
By then the run listed the hospital as `lost`, and its debit stayed. A statistic padded to over 15 s met the same end with its rows present.

**Cause.** A recovery waited 15 s for the partial to be computed again, because every report waited with it. A backup has no rows.

**Fix.** The computation of a strict claim continues in the background for up to a day. Meanwhile the debit is settled and asked about, and budgets stay readable, which the import needs.
The same rows give the same partial. Other rows, or a revocation, end the wait as `lost`.

At first every later session also waited those 15 s, which a model reviewer showed to stop the hospital's other datasets at each change of leader. Only a held debit now delays a session.

**Cost.** The run stays `delivering` until the import, or the hospital's removal. Not charging an excluded hospital ranks above that.

That wait at first [gave up a refund](restored-claim-stays-charged.md).

**What remains.** The import of a mistaken file also ends the wait.

**Test.** `test_an_accepted_strict_claim_waits_for_its_rows_after_a_restore` in `tests/simulation/test_hospital_scenarios.py`. On real processes the run is now `complete`.
