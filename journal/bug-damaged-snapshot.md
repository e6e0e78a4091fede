# One running replica's damaged snapshot gave wrong, charged results

Found by three independent model testers, of storage, of histories and of operations.

**How it showed.** Part of a segment file was zeroed on one replica of three. Runs stayed `complete` and were charged, with a sum
of 15 for 989,960. No replica reported a problem.

**Cause.** A snapshot was hashed once per process. Workers then read the mapped files unchecked.

**Fix.** The pass that checks a file's SHA-256 also stores the CRC-32 of each prefix of whole 4 KiB pages. One call then verifies any
range, at 21 GB/s with zlib-ng. After every scan, also one that raised or was interrupted, the worker verifies all that it may
have read. On a mismatch it drops its plans, the job runs elsewhere, and the replica withdraws the snapshot and fetches it again.

| Option | Why not |
|---|---|
| Equal values from two replicas | Twice the padded time on the workers, no answer with one replica down and one damaged, and no protection where replicas share files |
| A verified copy in memory | 40 GB for Burst, and 120 GB unless unrelated processes share it. A snapshot could no longer exceed the memory. |
| Verify whole segments | 34 bytes per row, against 9 |
| Verify exactly what the scan read | The engine skips columns in blocks without selected rows, so one patient could cause milliseconds of verification |
| XXH3 per chunk | 9 to 15 GB/s from Python, for chunks of 16 to 256 KiB |

**A wrong guess.** The selected index partitions were first recorded only when a filter is bound. A filter without parameters is
bound once, so later scans verified none of its partitions. The test that randomizes every unverified byte showed that.

**Cost.** On 16 million rows and a busy machine, the examples' mean scan took 1.8 ms for one run and 5.0 ms for four. Verification
adds 5.2 ms to either. The checksums take a thousandth of the snapshot's space.

**What remains.** Damage that appears and disappears again within one scan is noticed only if it changes the file's times. No
check before or after a scan can tell that history from one without damage, so the scan would have to read a private, verified copy. That was measured on 144 MiB: 6 ms to
verify in place, 180 ms with a private mapping, and 25 ms with a reused buffer, which the engine's fixed addresses do not allow. A burst of 500 runs reads
up to 3 TB, so with private mappings 32 cores would need about 110 s for a deadline of 30 s. An expected failure shows it.

A disk can cause that history only if one page is read wrongly without an error, evicted, and read correctly, all before its scan is verified.
These ways to exclude it were considered, and not built:

| Option | Why not |
|---|---|
| Scan again if a page fault occurred | A worker cannot tell its mapping's minor faults from its allocator's. Major faults alone miss a page that another worker has read in. A second scan also doubles one patient's time, past what padding covers. |
| Lock the snapshot in memory | It needs a privilege, and memory that the workers' shares assume to be free. Running out of that reveals a patient. |

If memory itself changes and changes back, as in the test, a private copy can do so too. Only computing everything twice detects that.

**Tests.** `tests/owner/test_snapshot_damage.py`, whose first case changes neither size nor times, and
`tests/owner/test_scan_verification.py`.
