# Huge pages, and the load after a restart

## Huge pages

`MADV_COLLAPSE` gives a memfd huge pages even with `shmem_enabled=never`. These are CPU seconds per GB on Linux 7.3, in a virtual machine:

| Method | Load | Map | Free |
|---|---|---|---|
| Small pages | 0.7 to 1.1 | 0.15 to 0.20 | 0.15 to 0.19 |
| Copy, then collapse | 3.5 to 4.6 | 0.002 | 0.006 |
| **Write one byte in each 2 MiB, collapse, then copy** | 0.26 to 0.48 | 0.002 | 0.006 |

The last load time was luck, since it reused pages that had just been freed. This machine returns free blocks of 2 MiB to its host, and touching one again
costs about 3 s per GB. Small pages pay that only once the fragments run out. A whole snapshot of 1 GB loaded in 1.4 to 4.4 s, against 1.2 to 2.5.
So on such a machine the first loads are more often late.

By themselves, huge pages cut the mean CPU time of the 20 statistics in `benchmarks/validation`, on 27.7 million rows, from 7.29, 8.40 and 7.88 ms
to 6.48, 7.22 and 6.80. Both mappings alternated in one process. Mapping took 12 to 30 ms instead of 116 to 171, and memory grew by 4 to 6%.

A chunk's end needs a rule. If it is rounded down, one patient can move 2 MiB into a huge page, which saves an estimated 60 µs in each scan. Rounding up
would waste an estimated 11% of the memory for `visits` and 30% for `omop`. A secret rounding point wastes a third of a megabyte per chunk, and makes the expected time linear in the size.
Its 60 µs are within the interpreter's p, which was at least 136 µs even with a limit of 16 rows. At a p of a few microseconds they are no longer negligible, so tiles should round up, or share fewer and larger chunks.

## A restart

When all of the largest hospital was killed in a burst and restarted after 1 s, 0.5 added 17 s. The first job loaded all its segments in one thread, and the others waited for it.
Segments now load on all cores, and a node starts to load its last selection before the group has a leader.

These are the p99 of 150 runs, in seconds, at a load average of 70 to 90 on 32 cores, but 30 for 0.5 on 20 segments. Without a fault it was 2.2 to 4.0.

| | 20 small segments, 8 workers | 5 real segments, 2 workers |
|---|---|---|
| 0.5 | 15.7, 20.1 | 9.2, 9.5 |
| Loads on all cores | 12.6, 14.1 | |
| And the stored selection | 10.3 to 11.4; 8.9 and 10.0 at a load of 40 | 9.0 to 11.5 |

**The target of 3 s more is missed.** The nodes were down for 1 s, loaded their first segment 1.5 to 3 s after their start, and had a planning leader after about 4 s.
A segment took 0.3 to 0.9 s to load, but earlier late loads had raised its padding from 0.6 s to between 1.4 and 2.6. Workers then map, which is padded to 0.15 s per nominal GB
and takes a tenth of that with huge pages.

| Not built | Reason |
|---|---|
| Less padding for mappings | It would save up to 1.3 s on 20 segments. A node whose memory is too fragmented for huge pages would have more late mappings, each of which is evidence. |
| Chunks in the workers' template | It dies with the node, and a fault that kills the whole hospital kills it too. |
| Chunks in systemd's descriptor store | It would survive a crash of the service, and is the next step. It could not be tested without systemd. |
| Chunks as files in `/dev/shm` | They cannot be sealed. |

## Rounding up, for tiles

The secret rounding point did not survive a p of 10 µs. A pooled patient lengthens a column by up to 1 MB, so she moved the last light tiles into a huge page about half of the time.
Chunks are now rounded up. Whether a chunk has huge pages follows from its nominal size and from the snapshot's size class, so small datasets and bitmaps waste nothing.
