# Values depended on how rows were divided into files or chunks

**Found by.** Independent model testers of clients and of studies.

**How it showed.** `5,125` became 5125 after a chunk without numbers. A lone 23:00 moved to the next day. `99213.0` kept
its fraction in some files, ten codes like `428.0` lost theirs, and `1,000` became `1`. A NULL marker decided the order
of day and month.

**Cause.** Each guess came from the value's own chunk, or from the first chunk with any evidence, and the absence of a
value counted as proof.

**Fix.** `evidence.py` sums facts over whole files, without NULL markers. A proof holds in its own file, and a decision
from absence or frequency considers all files of the table. Frequencies count rows, which add up, not distinct values.
The threshold of ten codes is gone, and a float proves only codes with the same zeros.

**Cost and wrong guesses.** Sharing proofs between files was rejected: an American file would settle a European one's
dates. So a part can be refused where the whole is not. A column that needs proof is read once more: 2.4 to 3.4 s
against 2.3 to 2.9 s for 2 million rows with two such columns.

**Tests.** `tests/data/test_import_invariance.py`, of whose 8 generators 6 fail on 0.2, and
`tests/data/test_import_values.py`.
