# A `CASE` of 200 branches took seconds to submit

An independent model tester of the life table's check measured 6 s.

**Cause.** For each filter, that check printed the whole `CASE` again, evaluated it at each threshold in Python, and compared the filter with each branch's copy of the same difference.

**Fix.** It computes a term's identity and a key's NULL terms once, evaluates all thresholds as one array, and compares each distinct difference once.

| CPU time to build the request | Before | After |
|---|--:|--:|
| 200 weekly bins without `ELSE`, and one filter | 2.6 s | 1.5 s |
| The same with the difference in each branch, and five filters | 4.9 s | 1.7 s |

Each is one run on a shared machine. Most of the rest is the binding of the SQL, once for each check.

**Test.** `test_a_long_case_is_examined_once` in `tests/inference/test_estimator_inputs.py`.
