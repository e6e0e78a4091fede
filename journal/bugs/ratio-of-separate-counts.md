# A ratio of two separately bounded counts was biased

**Found by** a model's review of the project's own records.

**Symptom.** With `max_rows_per_patient = 3`, 3 events in 30 visits gave a ratio of 100% for 10%, if the counts came from
two `SELECT`s, or are two columns that the reader divides.

**Cause.** Only aggregates of one `SELECT` that meet in an expression shared a sample (shared-samples.md). Here the
numerator kept all 3 of its rows, and the denominator 3 of 30.

**Fix.** The bound keeps rows by their rank in a sample, so two aggregations keep the same rows if they sample the same
set. From version 3, `query/ratio_samples.py` gives both sides of a division the union of their filters as that set. This
needs `SELECT`s that differ only in their last filters. Any other ratio of two aggregations that can
both be cut off is refused, with the advice to use one `SELECT`. None of the 150 shipped statistics is refused.

**What remains.** Two columns that meet in no expression are each bounded alone. Here the first, 3,000, is exactly right,
and the second is 3,000 for 30,000, with the notice "biased". Their ratio is right only if the first becomes 300. 0.1 did
that, and gave 19,010 deaths for 35,635 (cut-off-counts.md). The same SQL serves a reader who needs the count and one
who divides, so no compiler can choose for them. Scaling the second up to 30,000 would exceed its sensitivity.

**Cost.** A count that is also the numerator of such a ratio loses rows as its denominator does.

**Tests.** `tests/query/test_ratio_samples.py`, and `test_ratio_of_separate_counts_is_unbiased` in
`tests/aggregator/test_result_claims.py`, whose case `columns` is an expected failure.
