# A large dictionary could make a run exceed its memory

A model reviewer of the guarantees found it by reading.

**How it showed.** The bound counted 100,000 texts in a column, and an import accepts 250,000. Peaks with 16,000 codes, scaled to 250,000, in MiB:

| Plan | Peak | Worker's share, before | After |
|---|--:|--:|--:|
| A join with 300 prefixes | 295 | 460 | 777 |
| The same with three `strpos` terms | 5,132 | 5,268 | 11,292 |
| `lpad` to 900 wide characters | 882 | 705 | 1,476 |
| A join with 400 unequal codes | 2,010 | 1,991 | 4,405 |

**Cause.** The analysis took the texts of the largest patient for the whole dictionary.

**Fix.** The share that a plan needs also covers the tables and matches of the other 150,000 texts. The choice of the executor and the row limits still use the old sum, so no
approved release changes. The real dictionary is not read, since one patient could move it past a threshold.

**Cost.** Of 126 examples and benchmark statistics, four need more than the 384 MiB that every worker has, where two did. A plan whose tables were counted at over about 2 GiB
now needs more than a worker's 8 GiB. The first worker therefore also gets the memory that remains after all shares, and such a plan fails, uncharged, until `worker_count` is low enough.

**Tests.** `tests/privacy/test_table_memory.py`, of which five failed before.
