# Every CSV import was refused under Python 3.11.2

Found by an independent model tester of operations.

**Symptom.** Under Debian 12's own Python, which the deployment guide uses, each CSV file failed with "a quote is not closed in or above the header".

**Cause.** Before 3.11.5, a possessively repeated group keeps the characters that its failed last repetition consumed. CI ran only under 3.11.7.

**Fix.** Each such group is atomic, which both versions match alike. The same form was in the checks of TOML keys and of SQL patterns.

**Tests.** `tests/test_regular_expressions.py` finds the form in any source file. `.ci/test-debian-python` runs the import tests under `/usr/bin/python3`.
