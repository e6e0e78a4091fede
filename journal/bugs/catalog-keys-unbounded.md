# The keys of catalogs had no bound

**Found by** a model's reading of the code.

**Symptom.** None was seen. A hospital commits all of the network's records as one command of at most 32 MiB. At about 40,000 published catalogs, no hospital could have started a session.

**Cause.** Each catalog adds about 800 bytes, and none is ever deleted.

**Fix.** Once 10,000 catalogs are published, the hub refuses a new request with `catalog = true`, before any approval or charge. Refreshes go on. The requests that were submitted earlier can still publish, for which the limit leaves room.

**Test.** `test_no_new_catalog_is_submitted_past_the_limit_of_publications` in `tests/hub/test_lost_publications.py`.
