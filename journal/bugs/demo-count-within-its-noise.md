# The demo's catalog count was sometimes within its noise

**Found by** an independent model audit of the test suite. `test_demo_prints_an_answer_that_is_signal_and_leaves_nothing` read an interval that began at -988 patients.

**Cause.** The starter catalog's bound rose from 64 to 128 conditions per patient, which doubled its noise. The demo's count of diabetes patients from age 60 is 16,075,
and its 36 cells at 12 hospitals have noise with a standard deviation of about 4,180. So its 95% interval included 0 in 3% of demos, by the normal approximation.

**Fix.** The demo counts from age 30: 38,133 patients against a standard deviation of about 5,910. That interval includes 0 in about 4 of a million demos. The test is unchanged.
