# A removed hospital's approval integrates a request (not a bug)

**Found by** a model reviewer of the hub. The approval's call failed with `UnavailableError`. It reached the hub with the hospital's next change of policy.

**Why it stays.** That error means that the call may still apply. A data owner did approve that code, and runs exclude the hospital while it is removed. An approval
that precedes a removal by a moment has the same effect. The receipt acknowledges the approval too, so withholding it would make a status omit an acknowledged decision.
To silence a hospital, revoke its certificates. `docs/hub.md` now states the rule.

**Test.** `test_the_approval_of_a_removed_hospital_counts_and_gives_it_no_run` in `tests/hub/test_lost_results.py`.
