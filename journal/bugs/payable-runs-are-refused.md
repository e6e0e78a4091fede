# Runs that could be paid, or were free, were refused

**Found by** independent model testers of budgets and of the researcher's console.

**Symptom.** A used-up cap refused a relative margin that stored values met. A hospital that had revoked still raised
the price of a margin, and its budget refused runs. The console advised leaving out a hospital, and had no control for
it. Each refusal left a failed run in the list. With a relative margin, the console ignored its box for reuse and paid
again.

**Cause.** A relative margin stopped at a limit of 0 without asking. Quotes did not read the decisions. Checks are runs,
and lists did not tell them apart.

**Fix.** With reuse, the probe goes through the check. Quotes and checks leave out revoked datasets; a key that was used
before the revocation keeps its epsilon. The run form can leave out hospitals, and has one rule for reuse. The client's
lists skip checks, so `find_earlier_run` cannot return one either.

**Cost.** A quote reads the request's status.

**Test.** `tests/promises/test_wasted_charges.py` and `tests/console/test_stated_costs.py`.
