# Synthetic data

**Problem.** Benchmarks need 1.2 billion rows in four minutes on 32 cores, which allows about 6 CPU
microseconds per row with the snapshot. The rows must be skewed and correlated, or indexes and
per-patient bounds look better than they are. Dry runs need rows for any schema.

**Model.** NumPy generates independent blocks of 131,072 rows of whole patients, each from its own random
stream, so the rows do not depend on the number of cores. Weighted draws are one lookup in a table of
65,536 entries per age band and sex. On 2 million rows: visits per patient have median 5, p99 84 and
maximum 1,263; the top category, E11, has 5.2% of rows; 15.6% of stays are followed by another within 30
days. The list of common ICD-10-CM codes was written by a model and not checked against the official list.

A wrong guess: each patient's visits lie in a window that may overhang the period and is then cut.
With an overhang of 80% of the window, the yearly counts formed a U (184,000, 141,000, 205,000 in 2015,
2020, 2026); with 50%, an arch (122,000, 192,000, 135,000). We use 60% (138,000, 173,000, 153,000).

**Threads or processes.** We expected threads to scale, since NumPy, Arrow and hashlib release the
interpreter lock. They did not. Six hospitals of 5 million rows, on a shared machine:

| Option | Wall time | CPU time |
|---|--:|--:|
| One hospital alone, for reference | 4.2 s | 4.1 s |
| Six threads (two runs) | 16.4 s, 16.1 s | 52 s |
| Six unrelated processes, with start-up | 6.7 s | 39 s |
| Six workers, as shipped (one run, with start-up) | 8.0 s | about 49 s |

A profile found the lock held for about a fifth of one thread's time, which alone would be 200 s for 1.2
billion rows. Workers are plain subprocesses that exchange JSON lines; `multiprocessing` would need
pickle and a main guard in the caller's script. A worker takes most of a second to start, so small jobs
stay in the calling process, where 100 rows take 25 ms after the first call.

**Cost.** One segment of 8 million rows took 8.4 s of CPU time on a shared machine (1.05 microseconds per
row): 2.9 s to generate, 1.5 s to encode, 4.0 s to reorder, index, hash and write. It peaked at 740 MB and
takes 35.4 bytes per row on disk. That is well within the budget, so we wrote no C for it.

## The generated data in release 0.6

Columns of the default schema come from a hospital model: a median of 5 visits per patient with a long
tail, 2,000 diagnosis and 500 procedure codes, recurring chronic conditions, readmissions, deaths, and
measurements and costs that follow age, diagnosis and visit type. The 236 common diagnoses have ICD-10-CM
codes; the rare ones only have their form. All rates are invented, and support no medical conclusion.
The tables of `omop` come from the same model: drugs and results follow the diagnoses, eras merge events within 30 days, and every event lies
within its patient's life and observation period. With several tables, `row_count` is that of all together,
and `table="person"` chooses one. Other columns are drawn from their public domain. Each `variant` has other frequencies and rates.
