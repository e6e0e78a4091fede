# A retry of excluded hospitals charged every hospital

**Found by** an independent model tester of the clients.

**Symptom.** A run with `--margin 200` charged one hospital 0.0205 and excluded the other. `run submit --retry-excluded`, as the manual gave it, then charged both
the request's epsilon of 1. The console's box did the same, since its form has the request's epsilon.

**Cause.** The option only switched reuse on. Nothing checked that the new run equals the incomplete one, and a hospital reuses no noisier values, nor those from before an import.

**Fix.** If no earlier run equals the retry, and the latest run with its parameters and datasets is incomplete, both are refused with that run's epsilon. A script that always passes the
option still gets its first run. Taking the earlier epsilon silently was rejected: the form always has an epsilon, so a wish for a refinement cannot be told from a default.

**Tests.** `test_a_retry_at_another_epsilon_is_refused` in `tests/cli/test_reuse_commands.py`, and `test_retry_at_another_epsilon_is_refused` in `tests/console/test_stated_costs.py`.
