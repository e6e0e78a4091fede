# In a network of four or more, an exclusion had no record if two other hospitals were down

**Found by** a model reviewer of the hub, by reading.

**Cause.** If none of a run's hospitals had answered, only two outside hospitals were asked to witness a removal or an expiry. A restore of the hub then lost
the result of a hospital that contributed later, or computed a failed run again.

**Fix.** Whenever fewer than two have answered, the run's pending hospitals are asked too.

**Cost.** A hospital that is absent gets one more notice for each such run, and commits them when it returns.

**Tests.** The cases with `absent_owners` in `tests/hub/test_lost_results.py`.
