# A query on a full disk rolled back the applied state

**Found by** an independent model tester of storage. One `list_debits` on a full disk made a replica forget 40 debits.
It stayed healthy, and its hospital released epsilon 20 on a budget of 10.

**Cause.** All applied commands share one open SQLite transaction. A query that needs a cache slot writes a dirty page,
and if that fails SQLite rolls back the transaction. The call handler answered "internal error", and the next apply
opened a new transaction. The hub shares this code.

**Fix.** The replica's connection now uses APSW. Its VFS ends the process at any failed read or write, inside the
statement, and its rollback hook does so at any other rollback. No handler can swallow either. Wrapping `sqlite3`
cursors would have fixed this bug, but not [damaged pages](damaged-state-pages.md). Cost: a dependency, which brings
its own SQLite, so the check of Python's SQLite version is gone.

**Tests.** `tests/consensus/test_running_storage_faults.py`, and `test_random_storage_faults.py`, which fails a random
disk call.
