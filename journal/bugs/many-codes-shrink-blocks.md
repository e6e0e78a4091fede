# With over 8,192 codes, blocks shrank to one patient

Found by an independent model tester of SQL and the kernels.

**How it showed.** Distinct diagnoses per patient, by decade and visit type, took 0.4 s on 2 million rows. With one more patient and her one new code, the first
run took 19 s and the second missed its deadline.

**Cause.** Two kernels allocated and cleared a table with an entry for every combined key, of up to 64 MB, in each block. A block's size follows its bytes, as if all
grew with its rows. Once the table alone passed the target, each block was smaller than the last.

**Fix.** A worker keeps one table of zeros, which counts for no block. A call with few rows clears only the entries that it wrote. Only leaving the table out of the count
would have kept its cost per block, which one selected row can cause. The scratch of a long formula over doubles had the same effect, and no longer counts either.

**Cost.** A worker keeps up to 64 MB after such a plan.

**Tests.** `tests/engine/test_block_sizes.py`.
