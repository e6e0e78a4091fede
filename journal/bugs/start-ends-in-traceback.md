# A start under disk faults ended in a traceback

**Found by** an independent model tester of the core, in five starts under injected disk errors.

**Cause.** The entry point logs Riverbend's and the system's errors, but SQLite's errors and a failed checksum are neither.

**Fix.** `Replica.start` reports both as an error that names the directory, so the node logs one JSON line and exits.

**Test.** `test_storage_error_at_a_start_is_one_log_line` in `tests/consensus/test_unreadable_database.py`.
