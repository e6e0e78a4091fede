# One patient's integer code decided whether a whole scan used an index

An independent model tester of privacy found it.

**How it showed.** Counts over lists with the code 999 took 95 to 135 ms without the only patient who had it, and 401 to 535 ms with her.

**Cause.** An integer index has partitions only for the values that occur, and a small domain's scan dropped the index if a selected value had none. An import also dropped an index that had no partition at all.

**Fix.** Small and large domains share one rule, which reads only the predicate and the declaration. A value without rows is an empty partition, and an import keeps an index without partitions.

**Cost.** A filter that lists several absent codes now merges partitions where it used to scan a column, which can be slower. An earlier snapshot lacks an index without partitions until it is imported again.

**Test.** `tests/privacy/test_index_choice.py`.
