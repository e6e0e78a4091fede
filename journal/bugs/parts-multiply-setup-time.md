# A scan of under a second was padded to 29 s, and padding never recovered

Found by an independent model tester of SQL, whose count over an index of 150,000 values still missed its deadline about 3 times in 4.

**Cause.** Each part of that scan took 0.6 s, however few its rows, mostly to list and verify the partitions. The scheduler assumed that
parts divide all of a scan's time. So it multiplied each overrun by the part count, split the scan further, and met the same time in
each of up to 64 parts. A slot only rose, and a run that it refused could not show that it was too long.

Profiling showed a second cause. The memory per block was also independent of its rows, so the engine shrank its blocks from run
to run, down to one patient: 463 blocks of 0.1 s for 1/64 of the rows.

**Fix.**

- Before a long scan is split, a padded job on 1/1,024 of the rows measures its setup time, which the slot keeps apart.
- A long slot is halved after 4 batches without an overrun, and lowered if it would refuse a run on an idle hospital. An overrun restores
  it, with exponential backoff. The noise level never falls, so the bound on answer time is the same.
- In a scan of over 8 parts, each overrun adds half a margin. Without that, 300 modelled runs of a 20 s scan overran 63 times; with it, 20 times.
- A block's target size grows with the selected partitions.

| Option | Why not |
|---|---|
| The worker reports its time for binding | A quarter of the setup time was within blocks, and a second measured time needs noise of its own |
| Never raise the part count after a split scan overran | Scans that are really long would become a few jobs of over 4 s, on a quarter of the workers |

**Cost.** One short job per calibration, and one noise level per failed lowering.

**Tests.** `tests/owner/test_padding_recovery.py` and `tests/owner/test_many_partitions.py`.
