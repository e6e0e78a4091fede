# A bound key named its failed check for good

**Found by** an independent model tester of the fixes to charges.

**Symptom.** On a second machine, a [bound key](keyed-reuse-charges.md) was tried with a relative margin. From then on it gave a failed run there, in place of the bound result. Nothing was charged.

**Cause.** A read by the key's run id stored the check, and `submit_run` returned a stored run before it looked for a binding.

**Fix.** A stored check is followed like one that the hub returns.

**Test.** `test_bound_key_outlasts_a_read_of_its_check` in `tests/cli/test_interrupted_spending.py`.
