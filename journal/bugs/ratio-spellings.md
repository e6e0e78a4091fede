# Three spellings of a ratio kept different rows

**Found by** an independent model tester of analyses: 100% for 10%, from `ln(a) - ln(b)`, `a * (1 / b)` and a union joined with itself.

**Cause.** The [shared sample](ratio-of-separate-counts.md) needed a division with noised values on both sides, and skipped one whose sides had the same tables.

**Fix.** A product with a reciprocal, power or logarithm of a noised value is a ratio, and so is a sum or difference of two such terms. The skip is
deleted: ratios are listed by the branches that can meet in one row. Sharing for every expression was rejected, since it would cut off more rows of a plain sum of two counts.

**Tests.** `tests/query/test_ratio_samples.py`.
