# In a burst over imported files, one hospital missed the deadline

A model developer found it in the first full-size Burst over imported files.

**How it showed.** With `benchmarks/evaluation`, 80, 131 and 152 of 1,000 runs were incomplete in three starts. The listed exclusions were all of one hospital, and not the largest. With `benchmarks/unseen`
every run was complete.

**Wrong guess.** That imported rows cost more to scan. On 8 million rows, the burst's mix took 2% to 7% longer than on generated ones.

**Cause.** A local cluster gave each node the memory for its preferred segments, and computed their number from the rows before the import. But an import has up to a quarter more segments, by a
secret factor, and each counts at the size of a full one. That hospital had memory for 4 segments on each replica, and 13 to 15 segments need 5 or 6. So its scans kept loading arrays. By calculation, 6 to 9
of the 40 hospitals were short. `cluster up --from-files` also took a row for 50 bytes of a file, and synthetic Parquet has 14.

One such hospital alone, with 12 segments and two bursts of 300 runs, on a machine with other load. The two settings alternated:

| Segments that a replica can hold, of its 4 | p99 of four bursts, s | Incomplete runs | CPU s of the replicas in a burst |
|--:|---|--:|---|
| 3 | Infinite, 28.4, 20.4, 18.3 | 73 | 5.6 to 8.7 |
| 4 | 10.5, 12.2, 5.3, 6.3 | 0 | 1.4 to 2.0 |

**Fix.** Once its snapshots exist, a local cluster sizes its nodes again from their real row and segment counts. Sizes that somebody has edited are kept.

**Cost.** By calculation, the Burst's arrays take about 71 GB, against 64 GB with the wrong sizes. A later, larger import still gets only the memory that remains.

**Test.** `test_nodes_hold_their_segments_of_a_snapshot_with_more_than_its_rows_need` in `tests/deploy/test_provisioning.py`.
