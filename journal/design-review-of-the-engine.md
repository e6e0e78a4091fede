# Design review of the engine

Background and method: [Design review](design-review.md).

It read the changes since 4e38fe4, about 5,700 added lines of `src` and 2,000 of tests, and most of `engine/native`
and `engine/operators`. Of the older kernels it did not read `selection_kernels.h` or most of `bitmap_kernels.h` and
`typed_kernels.h`, nor the operators in `unions.py` and `constants.py`. It did not read the benchmarks.
`owner/release.py` and `privacy` did not change.

| Check, on commits between the start and the end of that work | Cases | Differences |
|---|--:|--:|
| Generated statistics against the engine of 4e38fe4, on about 100,000 and 400,000 rows, alone and in batches, in three instruction sets | 1,421 | 0 |
| Generated statistics against DuckDB and in batches, on about 27,000 and 70,000 rows | 1,688 | 0 |
| A snapshot's values against the sum over three snapshots that split its patients, one of them a single patient. This shows that the bound ignores the other patients. | 661 | 0 |
| Batches of statistics that use the indexes, against separate runs | 7,577 | 0 |

Nearly half of the cases in the second and third rows were all zeros.

**What it missed.** Runs of a batch shared the entries of several partitions, which are not in row order. Once one
run had cached their patients, the next could count the wrong ones. The review read that commit and ran the first
two checks on it; a separate check found the defect. The general generator rarely combines such an index with a
parameter that filters nothing. The last check was written afterwards, and with the fix undone it fails on 11 of 766
batches. `tests/engine/test_engine_batches.py` is a short form of it.

| Found | Now |
|---|---|
| Under contention, one stuck job limited its hospital to one round of jobs per 0.5 s: 14 jobs of 20 ms took 3.6 s on a simulated clock | A job counts against the limit for only 0.5 s |
| Verification added a narrow array's base with wrapping and the cell kernel without, so a crafted snapshot could pass with a value beyond the public range | An overflowing code is refused |
| A refusal while closing an overdue run would have ended the hub's process | It fails that batch of reports |
| A verification in progress could list a snapshot that had just been removed | Removal takes the installation lock |
| A node did not start if the slab allocator's range could not be reserved | It starts without slabs |
| `bound_runs` took any mask and had its own AVX-512 form, but its one caller passed all ones | One scalar kernel |
| Two functions each chose and built a lookup in registers | `lookup_functions.h` serves both |

| Changed test | Verdict |
|---|---|
| Consensus scenarios subscribe their followers instead of setting `announces_commits` | As strict. The campaign now draws that per replica, which changes what each seed does. |
| The test of NumPy's share of a block uses remainders instead of doubles | As strict: doubles no longer use NumPy |
| The test of `bound_runs` has no masks | As strict: the argument is gone, and `bound_patients` is tested with masks |
| The test of projections names their arrays by column | As strict: it also decodes packed arrays |
| The check of lost envelopes keeps them over a second restore | Stricter |
| The fault tests' proxy ignores a broken pipe or a reset during its own `CONNECT` exchange | As strict for the nodes: tunnels, the tap and the nodes' logs are checked as before |

**Left.**

- The hub confirms a revocation list after waiting for two heartbeats, not for each follower's answer. A follower
  that is paused or cut off accepts the certificate until it applies the list, as it did before.
- `node/_allocator.c` is a hand-written allocator. `footprint.md` compares it with ready-made ones.
- `accumulate_cells` takes eight positional arguments for each key or value.
- A replica hashes replaced snapshots at its start too, and a damaged one twice before it fetches a copy.
- The stored release has no trees or packed arrays. It shows that snapshots without them still open.

A further reading covered the selection, bitmap and typed kernels, unions, constants and the changes to the benchmarks. It found no
wrong result and no dead code. Left as they are: `engine_traffic.py` repeats one constant of the kernels, `constants.py` computes
its offsets twice, and two kernels have a similar batching loop. With `--batch-size` above 1, `benchmarks.engine` does not check
the batched results and keeps the roofline and DuckDB's time unbatched; no figure in `docs/` uses that option.
