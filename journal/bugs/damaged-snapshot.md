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

**Second fix: damage that vanishes.** The check read the bytes again, so damage that was gone by then passed. With another process that zeroed and restored one page
through a dirty mapping, 39 of 600 real runs were wrong; now none is. The bytes under a mapping can change in two ways, and each now leaves a trace:

- A write changes the file's times, unless it goes through a mapping to a page that is dirty already. So a worker flushes each file after it has read those times, and
  after the clock's tick has passed. If a read lease shows that the file has no writer, it skips that, and so waits for no slow disk.
- The kernel evicts a page and reads it again. That unmaps it everywhere, also from a second mapping that no scan reads. After the checksums, the worker
  reads a byte of each page there. Without a page fault, the page has been the same since before the scan. With one, the scan is repeated.

An earlier attempt counted the scan's own page faults, and failed because the allocator's cannot be told from the mapping's. A C function that only reads has no others.

| Option | Why not |
|---|---|
| A private, verified copy | On 144 MiB: 6 ms to verify in place, 25 ms with a reused buffer, and 180 ms with a private mapping. A burst of 500 would miss its deadline. |
| Equal values from two scans | Damage that comes and goes can hit both alike, and it doubles one patient's time and so all padding |
| Lock the snapshot in memory | It needs a privilege, and memory that the workers' shares assume to be free |
| Refuse a file that gets no read lease | NFS refuses one with the error that also means "open for writing" |

On the same 16 million rows, the two passes over the second mapping add about 2 ms to 18 ms for a scan and its checksums. A worker's address space and page tables for a snapshot double.
Memory that changes and changes back by itself is not detected, nor would it be in a private copy. On tmpfs, which is no durable storage, a write through a mapping need not change the times.

**Tests.** `tests/owner/test_snapshot_damage.py`, whose first case changes neither size nor times, and
`tests/owner/test_scan_verification.py`.
