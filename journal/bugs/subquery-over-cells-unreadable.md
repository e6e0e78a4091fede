# A subquery over cells was charged, and its result could not be read

**Found by** an independent model tester of clients. `n / (SELECT SUM(n) FROM cells b WHERE b.year = a.year)` over age, sex and year passed the check and
was charged. Every read then raised `InvalidRequestError`, which claims that nothing was spent. 0.2 did the same.

**Cause.** The compiler limited the rows that an operator returns, and the aggregator the pairs that a join compares. For a subquery those differ.

**Fix.** The aggregator has no limit any more, and executes a subquery for batches of left rows with 250,000 pairs each. So earlier results become
readable. New requests are refused past 100 million pairs.

**Cost.** 1.8 million pairs took 27 s and 2.1 GB on a loaded machine. Refusing such SQL would have needed the exact pair count at compile time, or else
refused many small subqueries that work.

**Tests.** The tests of subqueries in `tests/aggregator/test_cell_compositions.py`.
