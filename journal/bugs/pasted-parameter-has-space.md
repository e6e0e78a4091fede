# A pasted parameter with a trailing space was paid for, and counted nobody

**Found by** an independent model tester of clients. `E11.9 ` in the console gave 0 for 355.

**Cause.** Import trims every text, and so does a typed list, but the console passed a single value on unchanged.

**Fix.** The console trims it, unless the parameter has listed values. The command line and Python keep a space, since there it takes quotes.

**Test.** `test_a_pasted_parameter_is_trimmed_and_a_listed_one_is_kept` in `tests/console/test_stale_pages.py`.
