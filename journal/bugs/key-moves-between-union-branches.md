# An interval missed if noise moved its key between a union's branches

A search for neighbors of [the full join's bug](full-join-fills-empty-cells.md) found it. One branch had the cells above a threshold, through a join, and the other had 0 for all other keys.
A cell near the threshold was in either, with only that branch's interval.

**Cause.** A union widens such rows from its branches' masks. A join, a subquery or a group applies its input's mask, so the rows that it might have had were gone.

**Fix.** If a branch has uncertain rows, the union executes its branches twice more, selecting the rows that certainly and that possibly pass each condition
(`aggregator/moved_rows.py`). An uncertain row then covers every uncertain row with its keys. Opening the intervals of all rows of such a branch was rejected, since one cell near the
threshold would open hundreds.

**Cost.** Such a union's branches are executed three times. Stored results get the new intervals when they are read.

**Tests.** `test_a_union_covers_a_key_that_noise_moves_between_its_branches` in `tests/aggregator/test_full_join_bounds.py`, and the seeded unions of
`tests/aggregator/test_selection_properties.py`. A search with 150 seeds for equality with the branches, and 120 for coverage, found no further case.
