# Rows cut off from a few patients move a total beyond its interval (open)

**Found by** a model's review of the project's own records.

**Symptom.** Rows cut off from a few frequent patients bias a total while their cut-off count stays within its noise.
The report's other parts are fixed: [noised filters](noised-order-intervals.md) and [empty cells](empty-cells-in-aggregates.md).

**Cause.** An interval covers the noise-free value of what hospitals release, which is the total after the limits.

**Why no fix exists** (checked by an independent model reader). Let D have 1,000 patients with one row each, and let D' differ only in that one of them has
100,000 rows, which a schema without `patient_row_limit` admits. The default limit of 16,384 gives the same conclusion. That is one removal and one addition. So under any release with epsilon 0.1, no
outcome is more than e^0.2 = 1.22 times as likely for D as for D'. If 95% of results for D' state a bias or reach
100,999, then at least 1 - 0.05 x 1.22 = 93.9% of those for D do, whose true total is 1,000. Every count of rows would be
called biased, or have an interval 100,000 wide for each patient whom noise can hide. Privacy comes before that, and no
choice of cut-off counts changes it. What can be said truthfully is said: each result states how many patients may have
been cut off. A `max_rows_per_patient` that no patient exceeds, or an aggregate per patient, has no such bias.

**Since 0.6,** intervals [pay that width](../row-limit-intervals.md) up to the kept total, or as far as a row histogram allows. What remains is a total of which
hidden patients supply over half, as in D', and a mean or quotient.

**Test.** `tests/aggregator/test_result_claims.py`, as an expected failure:
`test_rows_cut_off_from_few_patients_are_covered_or_detected`.
