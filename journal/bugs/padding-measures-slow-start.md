# A distant hospital on a fast link never sent a large result

Found by an independent model tester, who checked the fix that assumes a slow link until it is measured. It was a regression of that fix.

**Symptom.** With a round trip of 200 ms and a proxy that emulates TCP's slow start, every run with a result of 1.9 MB missed a deadline of 10 s.
Release 0.4 completed them in 1.9 s.

**Cause.** Padding had at most 128 KiB, so it measured the round trips of slow start as the link's rate. Each later padding gave the same estimate.

**Fix.** Padding may also be as large as the estimated upload of 2 s, and the next follows at once while that size at least doubles.

**Cost.** On a link of over 0.5 Mbit/s, one padding can take 2 s.

**Test.** `test_padding_grows_past_slow_start_but_not_on_a_slow_link`.
