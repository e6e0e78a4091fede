# Four tests failed by chance after unrelated changes

Full runs of the test suite found them. None was a fault of the product.

- Two simulated scenarios assumed the `basic` accountant and a budget for four runs, but their setup draws a policy from the seed. A change of the product moved the random draws, and they got `zcdp` and
  `budget_exhausted`. One now sets the policy that it needs, and the other compares the reserve with the debit's charge. Setting a policy in that one moved its timing, so that no envelope was lost.
  So it, and perhaps other scenarios, still depend on their seeds' draws.
- A test of the threshold secret restored a hospital without the vouch that the guide asks for. It failed if the leader's shutdown had left two disks behind their witnesses. It now vouches.
- A test of replaced founders always vouched twice. Without the membership file one vouch suffices, and the second raced the election. It now vouches once in those cases. A failure with the file
  had [another cause](test-backup-lacks-acknowledged-entry.md).

**Tests.** `check_unreachable_receipts` in `tests/simulation/test_envelope_scenarios.py`, `test_a_returned_closure_ends_the_resumed_run_and_charges_no_one`,
`test_each_dataset_keeps_its_own_threshold_secret_across_a_restore` and `test_group_is_restored_after_most_founders_were_replaced`.
