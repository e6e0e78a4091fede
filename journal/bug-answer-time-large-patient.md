# Answer time reveals a patient whom an import admits

Found by the model-written [second review of privacy](second-review-of-privacy.md). It is partly fixed.

**How it showed.** Padding covered 4,096 rows, and an import admits 100,000. Such a patient was told apart with an AUC of 1.00.

**Cause.** The estimate p was for 4,096 rows. Covering more was thought to need 0.25 s for every linear plan.

**Fix.** That was a wrong guess: only the costliest plan of a class scales so. Five patients of 100,000 rows, each concentrated on
other filters, were added to 111 example and benchmark statistics. The costliest added 0.19 ms on average, and more than p in 36.
The estimate is now also made for 100,000 rows, plus 0.4 ms to read them, and counts up to 0.6 ms. She then exceeds p in 7
statistics, by a factor of at most 4.8, where it was 12.

**A failed attempt.** A limit of 2 ms left 5 statistics and a factor of 2.8, and a mixed burst on 12 workers met its deadline. But
an independent model tester found that 63 to 80 of 500 runs of one example then failed on three workers.

**Cost.** The mean p of those statistics rose from 0.17 to 0.53 ms. The shortest padded time rose from 2.6 or 11 ms to between 17
and 25 ms.

**What remains.** A plan with a sort or a costly function still reveals her. Without a limit, one text function per row would be
padded for seconds, and a burst of 500 runs would miss its deadline even on 24 workers. Refusing her at import rejects supported
data, and leaving her out changes approved results. Padding by the snapshot's largest patient would show her to everyone.

**Tests.** `tests/privacy/test_large_patients.py`, in which `test_padding_covers_the_largest_patient_in_a_costly_function` is an
expected failure.
