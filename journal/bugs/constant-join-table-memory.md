# The bound on memory omitted the lookup tables of each constant row

Found by an independent model tester of the [memory bound](memory-failure-reveals-patient.md).

**How it showed.** A join with 100 prefixes and ten comparisons took 1.7 GiB for a patient with 100,000 codes of her own, several times
its bound. A worker that ran out of memory would have revealed her, uncharged.

**Cause.** The kernels bind such a condition once for each constant row, and kept every intermediate table. The bound counted one row's.
It also counted a table over a text and a second column as one entry per text.

**Fix.** The bound counts each table's entries for 100,000 texts. The first guess was that this would refuse ordinary code tables. That holds
only for tables of texts, at 1.1 KiB per entry, so the kernels now discard those after each row. 400 prefixes need 236 MiB, where the bound was 45.

**Cost.** The bound is up to 27 times the measured memory for long sums of doubles, so DuckDB executes those sooner. A request from 0.1 or 0.2
keeps its executor, on which its release can depend, and is refused on any data if no worker has the memory.

**Test.** `tests/privacy/test_table_memory.py`.
