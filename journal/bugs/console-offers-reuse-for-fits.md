# The console offered reuse for a model, and charged in full

**Found by** an independent model tester of the clients.

**Symptom.** A researcher ticked "Reuse released values, and retry excluded hospitals" for a fit. A hospital that had paid 2 then had paid 4.

**Cause.** The form showed the box for every request with a run, but no round of a fit reuses values.

**Fix.** A model's form has no such box, and says that each new fit is charged. A fit [retries a missed round](missed-round-wastes-fit.md) itself.

**Test.** `test_started_fit_is_previewed_and_continued` in `tests/console/test_stated_costs.py`.
