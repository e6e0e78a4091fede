# One added or reordered column excluded a hospital from every request

**Found by** an independent model tester of the clients. After a re-import with a column that no request read, the
hospital was excluded as `invalid_run`, and a joint request was refused.

**Cause.** The release holds internal column names from a counter that also counts the schema's columns, and
`columns_read` is in schema order. Both were compared for equality. An unread table with an identifier of the same
name could also make that identifier no patient key.

**Fix.** `has_same_release` compares releases after renumbering their columns, which serves approved requests too.
Version 3 stores the renumbered release. Only the tables that the SQL names decide whether an identifier belongs to a
patient.

A second model tester found that a schema of one table could still not gain another: `columns_read` then qualifies
each name and adds the privacy unit. The comparison now accepts either form for a request that reads one table.

**Cost.** One pass over the output plan per compilation.

**Tests.** `tests/query/test_unread_columns.py`.
