# Tiles

## Problem

Compiled scans need one patient in each SIMD lane. The layout has to keep one patient's effect on time small, serve several tables,
and reach snapshots of 0.5 without their source files, within 1.25 times their disk, memory and import time.
The figures are for one synthetic segment of 7 million rows, on a saturated machine.

## The order of patients

In plain order of row counts, one more patient shifts all later ones to other lanes. Any tile can then skip other steps.
So each class of similar row counts starts a new tile, and has a secret order. `arrangement.py` has the argument that two tiles change.
Classes of equal counts would leave an estimated 2 million slots empty if all 512 occurred. With four leading bits, 4% of the slots are empty.

The first plan was a key that each node draws. Replicas divide a segment by ranges of tiles, so that would have counted patients twice. The key is now
the manifest's digest, which its salt makes secret. A snapshot without a salt has an order that someone who knows all its rows can compute.
The order is drawn for each layout and partition, since the argument exchanges other patients in each.

Tables share one order, by the total row count. For `omop` that gives 1.47 slots per row. Finer classes did not help: 1.44 by which tables a patient has, 1.44 to 1.70 by their shares,
and 1.98 by a power of two for each table, since each class has a partly filled tile.

## Heavy patients

A patient with over 128 rows of a table is in tiles that take a fixed time. With limits of 512, 256, 128 and 64, the median p of 130 compiled statistics was counted as 39, 20, 9.9 and 5.1 µs,
and 0.4, 2.0, 6.8 and 17.7% of the synthetic rows were heavy. The other figures in this entry are for 512.

[heavy-tiles.md](heavy-tiles.md) has their capacity. The first one was `patient_row_limit` steps plus the heavy rows over 32, rounded up at secret thresholds that lie
524,288 rows apart. Up to 786,432 heavy rows in a segment pass none. A fixed share that refuses further rows was rejected, since 0.5 accepts them.
The thresholds come from the hospital's secret. With the salt, every import would draw them again.

## Indexes

A scan can read only one partition, because a patient's bound needs all her rows in one lane. Each index of the schema gives one layout.

| Layout of `visits` | Slots per row | Bytes per row with the index's columns | With all columns |
|---|--:|--:|--:|
| Base | 1.04 | | **19.8** |
| First letter of the diagnosis | 1.17 | 13.5 | **22.8** |
| Three characters, hashed to 64 partitions | 1.39 | 16.3 | |
| Emergency and inpatient together | 1.07 | 2.4 | **3.8** |
| Each of the two | 1.06 | 2.4 | |

The bold ones have 46.4 bytes, and 44.5 with the limit of 128 rows, which is 1.20 times the stored 37.0. Tiles have no row numbers, and a plan that read a column outside its index took 10 ms on the base layout, where the interpreter takes 0.4 to 3.
So all columns were worth more than finer partitions. A layout for each nullable column was rejected: 77% of the rows have a blood pressure and 9% an HbA1c, and no public fact tells them apart.

The 15 `omop` statistics of the examples and benchmarks read 15.5 bytes per row, against 21.7 stored. If every column were read in every layout, it would be 102 against 48.

## Stored or derived

| | Disk | Import | Load of a segment, CPU s | A snapshot of 0.5 |
|---|---|---|---|---|
| Stored arrays, for comparison | 1 | 1 | 0.3 to 0.7 | |
| **Derived at load** | 1 | 1 | about 3, padded to 7 | Keeps its id and its publication |
| Derived once, into a second file (estimated) | 2.25 | 1 | 0.4 to 0.9 | The same |
| A stored format of tiles alone (estimated) | 1.25; 2.1 for `omop` | 1.06 | 0.4 to 0.9 | Gets another id, and so a publication in the ledger and other noise |

Tiles are derived at load. It is the only option within the disk target that the interpreter can still read, and old snapshots need it in any case.
Two thirds of the time are NumPy's gathers. The price is a cold load that is 12 times slower after padding, and about 0.5 GB for each concurrent one.
That rules out a quick restart and data beyond memory, so new imports should store tiles once the interpreter is gone.

## Faster loads

These are for all 42 chunks of a segment of 7 million rows, on a saturated machine.

| Change | Before | After |
|---|---|---|
| The process is forked from the workers' template, and so imports nothing | 0.25 CPU s for each load | A load of 5,000 rows takes 20 to 60 ms in all |
| It keeps freed memory, as that template does, and verifies the files' ranges itself | About 3 CPU s | 1.5 to 2.1, and up to 3.6 on pages that the host had taken back |
| Padding for that | 7 s | 3.3 s |
| A size class for snapshots below a secret threshold of 0.5 to 1 million rows | The same 3.3 s | 0.44 s, and 0.87 s with the filled pool below |

A smaller class would pad the tests' datasets to milliseconds, but the highest patient would pass its threshold with a probability of over 1/32.
Half of the remaining time is gathers, mostly cache misses in the index of diagnoses. Its order takes 0.45 s, again in each load that adds a column.
With whole huge pages, all tiles take 49 bytes per row, which is 1.33 times the stored arrays. **That misses the aim of 1.25** if plans read every column in every layout.

## Restarts

A restart would derive all tiles again. They now stay in another process's descriptors.

| Holder | Verdict |
|---|---|
| **systemd's descriptor store** | It survives the kill of the whole unit, and is freed when the unit stops. Only its protocol is tested, against a stand-in. |
| **A keeper process in its own session** | For nodes without systemd, with the same messages. It ends by a timeout, since nothing tells it of a stop. |
| The workers' template | It is killed with its node. |
| One socket with the descriptors in flight | The holder would need only one descriptor. But the limit on descriptors in flight is for each user, and workers get their chunks the same way. |
| Tiles in files | They would also survive a power loss, but take 2.3 times the disk while the interpreter needs the stored arrays. |

On a machine of 32 cores, one hospital of 150 million rows was killed in a burst of 200 runs of `validation`, and restarted after 1 s. The commits alternated three times, with two bursts each, and no value was checked.

| p99, s | Without a fault | With the restart |
|---|---|---|
| 517ed22c, which derives again | 0.84 to 1.48 | 24.7 to 28.8, and twice 175 or more runs were incomplete |
| 49fb0ed7 | 0.59 to 1.38 | 5.1 to 6.2 |

**It adds about 5 s, and the aim is 3.** The runs are pulled 3.1 to 3.3 s after the kill, which is the outage, the imports, the election and the hub's session.
The backlog then takes 1.8 to 2.7 s, since each new worker spends about 0.9 CPU s more than a warm one. Emitting the 20 plans' IR again is 0.25 s of that; the rest was not profiled.
The workers' CPU time without a fault hardly differed, at 0.66 to 0.88 against 0.64 to 0.82 ns per row. The earlier commit left plans with costly heavy tiles to the interpreter.

## One patient in a load

An independent test found that one pooled patient of 16,384 rows adds 524,288 slots to each layout, and so 13 to 28 ms. In a snapshot of 500,000 rows, a load was then late with a probability of 0.61 to 0.72, against 0.05 to 0.07 without her.
The pool is now derived with empty steps up to its capacity. The same four loads then differ by 0.2 to 8 ms, on a saturated machine, and are shorter with her.
A small snapshot keeps those steps, up to 60 MB for `visits`, so that mappings are equal too. A load of 5,000 rows now takes 30 to 40 ms for one column, and 0.25 s for all tiles.
Those figures precede the [thresholds at 1/80](heavy-tiles.md#thresholds-at-180), which make the filled pool 1.75 times as large and the small class end at up to 1.8 million rows.

At the default limit of 100,000 rows, the same filling took 3 GB and 4 s for 3,000 rows of `omop`, so such schemas still have the leak.
The cause is that a lone patient occupies 32 lanes. Storing the highest tile without its empty lanes would remove both that and the filling. [That was built later](heavy-tiles.md#capacities-without-thresholds).
