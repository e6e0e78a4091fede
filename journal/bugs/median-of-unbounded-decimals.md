# A median of decimal sums crashed the compiler, and hid a paid result of 0.2

**Found by** an independent model tester of analyses, as a regression of [the median's type](types-and-functions.md).

**Cause.** The range of the median was rounded although it was infinite. A client compiles an earlier request as version 3 too, only for a notice, and let that error through.

**Fix.** An infinite end stays. Any error of that advisory compilation is logged, and gives the notice.

**Tests.** `test_a_median_of_decimals_without_a_public_range` and `test_a_defect_of_version_3_hides_no_earlier_review` in `tests/query/test_sql_known_differences.py`.
