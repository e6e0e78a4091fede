# Buckets of patients in DuckDB

## Problem

[Deleting the interpreter](deleting-the-interpreter.md) moved some plans to DuckDB, whose p counted only one patient's own rows and one more planning.
But DuckDB skips a join's probe side if its build side is empty, and folds operators by a table's minimum and maximum. A statement had up to 2 million rows.
So a patient with one row added 67 p through a semi-join, and 16 p through `HAVING max(...)`. The fit of p had missed that, since it measured her alone.

## The argument

It assumes nothing about which work DuckDB skips. A **bucket** is a set of patients whose rows are copied to temporary tables, and executed in statements of their own.

1. A part has a fixed range of each segment's seeds. A seed depends on no other patient, so she moves nobody between parts.
2. Each patient has a **weight**: the estimated time of her row count if nothing is skipped, over the plan's capacity C. Her share of the memory counts if it is larger.
3. A patient with a weight above 1/8 has her own bucket. She changes no other, and adds the planning time F and the time of her rows.
4. Any other bucket is the shortest prefix of seeds with a total weight of at most 1. She changes only the weights of her own prefixes, and so only one bucket, which may split.
5. The buckets that replace it have a weight of at most 9/8. Both the old and the new ones take between 0 and their estimate, so she changes the time by at most 4F + 9/8 C, if there are at most four.
6. A fifth needs patients with a weight above 7/8 to share three more bits with her. No weight exceeds 1/8, so Chernoff's bound for uniform seeds is exp(-8 KL(7/8, 1/8)), or 8.5e-6. That is not shown for a bucket that a part's boundary cuts, which happens unless the part count is a power of 2. Each further bucket adds F, which is at most 0.16 p.

So p is 4F + 9/8 C, and C is large enough that this covers step 3 too.

The times are still fitted estimates, and a bucket that takes twice its estimate can give 2 p. The error no longer grows with the number of rows.
Seeds have 16 bits. If more than eight patients with one seed exceed a weight of 1, they are split by index, and she can change all buckets of that seed.
A segment of 8 million rows has about 120 for each seed, so that takes a plan whose average row costs over 200 µs.

## The capacity

A part whose rows take T is scanned in about T + F T / C, and padded by 86 p. For an F of 20 ms, the sum is least at C = 0.7 F if T is 1 s, and at 2 F if T is 8 s.
Only scans grow with the data, so C is 2 F, and p is 6.25 F. If the largest patient takes longer, as over pairs, C grows until p is her time, and so p is unchanged.

These are for 1.9 million synthetic rows. Each time is the lesser of two alternating scans, on a saturated machine. "Before" is the present code without weights for time.

| Plan | p in ms: before and now | CPU time in s: before and now | Buckets |
|---|---|---|--:|
| `total_cost::VARCHAR LIKE '%9'` | 27, 146 | 0.81, 1.19 | 32 |
| A group with a distinct count of such texts | 30, 161 | 1.13, 1.35 | 32 |
| A semi-join with four such texts | 42, 198 | 2.04, 3.40 | 64 |

If the compiler fails, the median p of the 41 examples is 124 ms in place of 31, and the same 40 fit the default deadline.
A usual margin is then about 12 s in place of 3. A plan whose F exceeds 0.1 s, as with about 6,000 values, no longer fits, and is declined with the deadline that it needs.

The five neighbouring pairs that had shown up to 67 p now differ by -1.0 to 1.0 p. Repeated scans of one snapshot differed by more, so that measures no bound.
The tests count the rows of DuckDB's operators, which differ in one bucket.

## Options that were not built

| Option | Reason |
|---|---|
| Disabling optimizers, and keeping build sides non-empty | It needs a complete list of DuckDB's shortcuts, for each of its versions. |
| Padding each statement to its estimate | It keeps p, but every row takes its worst time. A low estimate would leak its error times the number of rows. |
| Small statements of consecutive patients | She shifts all later boundaries, and so which statements contain the patients that a condition selects. |
| A fixed number of buckets by hash | No bucket's size has a bound, and their number would have to follow from a private row count. |
