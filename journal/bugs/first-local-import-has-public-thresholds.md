# The first import of a local cluster had public storage thresholds

Recorded as a known issue. An independent model reviewer proposed the fix.

**How it showed.** `cluster up --from-files` imported with an empty secret. Anybody could compute the row counts at which a column's stored form or the number of segments
changes, and `dataset import` of the same files could give another snapshot.

**Cause.** The secret derives from the hospital's replicated state, and the files were imported before any node had started.

**Fix.** The cluster starts its nodes, asks each hospital for the secret as its operator does, stops them and then imports.

| Not adopted | Why |
|---|---|
| A random secret for the first import | A later import would draw other thresholds, and each draw is another chance that one patient crosses one. |
| Importing while the nodes run | They delete a snapshot that stays unpublished for 70 minutes, which a long import could pass. |

**Cost.** Such a cluster starts its nodes twice when it is created, and reports an invalid file only after the first start.

**Test.** `test_first_import_of_a_local_cluster_has_the_secret_of_later_ones` in `tests/cli/test_import_schema.py`.
