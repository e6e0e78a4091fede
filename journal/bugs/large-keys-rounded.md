# Keys of 17 or 18 digits came back as other numbers

**Found by** independent model testers of the clients and of studies.

**Symptom.** With any `ORDER BY`, mean or window, 10939881000119105 became 10939881000119104, and partitions by such
keys merged.

**Cause.** The output plan held every value as a double.

**Fix.** Public integers and decimals are long doubles, which on Linux hold every 64-bit integer, and have exact
arithmetic and casts. NaN is still NULL, so sorting, joins and windows needed no second implementation.

**Cost.** A platform whose long double is a double would still round. An earlier export with rounded keys is not what
its partials combine to.

**Test.** `tests/aggregator/test_large_keys.py`, against DuckDB.
