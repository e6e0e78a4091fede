# A shared scan revealed whether it had finished by its deadline

Found by an independent model tester of the fix that [shares long scans](costly-runs-exclude-hospital.md). No release had it.

**How it showed.** In the scheduler's model, three runs of one statistic told every time whether a patient was there.

**Cause.** A scan whose padded time had passed its run's deadline gave its values to queued equal runs, unless the deadline had
really interrupted it. Their wait then showed its unnoised time.

**Fix.** Such a scan's values are discarded either way, as they already were past the CPU limit. The queued runs repeat it.

**Test.** `test_equal_queued_run_does_not_show_whether_a_scan_finished_by_its_deadline` in `tests/owner/test_padding_growth.py`.
