# Damage in a running replica's database or WAL was read, and spread

**Found by** an independent model tester of storage. A bit that flipped in the WAL became part of the verified state,
and a peer downloaded it. Damage in the database was read until the next start.

**Cause.** The checkpoint computed the file's checksum from what it read back, and SQLite verifies no page.

**Fix.** The VFS keeps the CRC of each page's last write in memory and checks every read against it; a mismatch ends the
process. Two wrong guesses: the frames' own checksums do not suffice, since a commit recomputes them from the file; and
a first version with checksums per file location missed a damaged WAL index, which leads to an intact but outdated page.
Cost: a Python call and a CRC for each page that is read or written, and 1 MiB of memory per GiB.

**Tests.** The `test_damaged_*` tests of `tests/consensus/test_running_storage_faults.py`, and
`test_random_storage_faults.py`.
