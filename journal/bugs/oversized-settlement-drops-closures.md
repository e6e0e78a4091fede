# Closures above the command limit were dropped, and a hub restore then lost results

An independent model tester of the core found it.

**How it showed.** 700 runs of 60 KB ended together. After the hub lost its disks 30 s later, 663 results that had been read came back as `interrupted`.

**Cause.** The debit queue put all waiting closures into one log entry, and forgot them before the commit. The log refused the entry, and nothing asked the hub for them again. Any other failed commit lost them too.

**Fix.** An entry takes about 256 KiB of closures. They stay queued until they are committed, or their session ends.

**Cost.** None was measured.

**Test.** `test_run_records_are_committed_in_bounded_entries_and_survive_a_failed_commit` in `tests/owner/test_debit_queue.py`.
