# A catalog's replaced run was shown as its published one

**Found by** an independent model tester of the clients.

**Symptom.** An author refreshed with one parameter, then with another, and then asked for the first again. She got the stored run and "The catalog is published", with a count of 4,792, while readers got 324.

**Cause.** The client offered the earlier run as a free answer. Reading it publishes nothing, since a later run outranks it, and the hub's confirmation does not tell the two apart.

**Fix.** A replaced run is no earlier run, so `--reuse` and the console start a new one with the stored values, which is free. A replaced result says that it is. `is_published` still confirms only
the key, because a program may read again until it is true.

**Cost.** Reading a catalog's result takes one more call, and the new run takes one of `max_runs`.

**Test.** `test_replaced_catalog_run_is_published_again_at_no_charge` in `tests/cli/test_interrupted_spending.py`.
