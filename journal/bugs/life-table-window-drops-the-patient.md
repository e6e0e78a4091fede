# A window that drops the patient passed as censoring

An independent model tester of estimates found this regression of 0c400dbd and 334b90b6 on real processes. With `WHERE admit_date - start < 1095` below `max(admit_date - start)` of a patient's
deaths and transfers, survival was 0.616 (0.595 to 0.636) for 0.783, without a notice. The same held below the row number of the last date, for `max(last - admit_date)`, and for the end of an OMOP observation period.

**Cause.** The check of the syntax took any filter below the last of several rows for censoring. A window only censors a patient who keeps an earlier row, and these rows did not include her start.

**Fix.** `inference/time_filters.py` accepts the window only if the start's own row passes it: both dates are of one stored column, the filters read no other column of the row, and they hold at the start.

**Cost.** A window beside another filter of the same rows, such as a visit type, is refused again, as before 0c400dbd. `least(last, start + 1095)` is accepted.

**Tests.** The windows of exits in `OTHER_LIMITS` of `tests/inference/life_tables.py`.
