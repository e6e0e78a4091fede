# Long code lists missed every deadline, and an 8 GB node refused short ones

Found by an independent model tester of the fixes of [answer time](answer-time-large-patient.md) and [memory](memory-failure-reveals-patient.md), which caused both.

**How it showed.** A new request that joined 400 codes was padded to 59 s, where 150 codes took 1.7 s. A node with 7.6 GiB and four workers failed
every run of a join with 20 codes that DuckDB executes.

**Cause.** An aggregation with any row limit got no limit on stored rows. But over 167 constant rows get a limit of millions of rows, which bounds only
memory. And every plan in DuckDB was taken to need its full 4 GiB, whatever its patient needed. Neither bound on memory used the limit on stored rows.

**Fix.** A limit on stored rows replaces the other limits if it implies them and the padding is over 4 s, so the 400 codes are padded to 5.7 s. Both bounds use that limit. DuckDB's
statements and its memory limit shrink with the worker's share, down to 2 GiB. A node's default worker count leaves one worker 6 GiB if it can.

A second model tester showed that the lower bound then omitted the list of constant rows that each stored text matches: 889 MiB, where 660 were admitted. It is now counted
(`tests/privacy/test_table_memory.py`).

**Cost.** A node with 8 GB starts two workers by default, where it started up to seven.

**Test.** `tests/privacy/test_code_lists.py`.
