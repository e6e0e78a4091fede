# A data frame as a list parameter paid for its column names

**Found by** an independent model tester of clients. `{"codes": pandas.read_csv(...)}` ran with the one code `code`, and gave about 0 for 892.

**Cause.** Any iterable was a list. **Fix.** A mapping, or a value with more than one dimension, is refused.

**Test.** `tests/privacy/test_list_separators.py`.
