# Four tests failed by chance after unrelated changes

Full runs of the test suite found them. None was a fault of the product.

- Two simulated scenarios assumed the `basic` accountant and a budget for four runs, but their setup draws a policy from the seed. A change of the product moved the random draws, and they got `zcdp` and
  `budget_exhausted`. Both now set the policy that they need. The second lost every report, so that an earlier one held its envelope back in 5 of 8 draws. It now loses only
  the envelope, and waits for it.
- A test of the threshold secret restored a hospital without the vouch that the guide asks for. It failed if the leader's shutdown had left two disks behind their witnesses. It now vouches.
- A test of replaced founders always vouched twice. Without the membership file one vouch suffices, and the second raced the election. It now vouches once in those cases. A failure with the file
  had [another cause](test-backup-lacks-acknowledged-entry.md).

Every scripted scenario was then run with four other draws. Only the draws after a simulation's construction were replaced, since a change of the product moves no earlier one.
Three more tests failed.

- A loaded leader sent no keepalive in 16 of 30 draws, because its appends replaced them. The test now ends with a second without load.
- The 60 seeds of `test_seeds_catch_a_growth_that_a_voter_has_missed` missed one deliberate bug in one draw. It now searches as many seeds as the other bugs do.
- One showed [a bug of the product](suspected-leader-delays-contact.md).

A scenario that fails in a tenth of its draws passes four of them with a probability of 66%, so others may remain.

**Tests.** `check_unreachable_receipts` in `tests/simulation/test_envelope_scenarios.py`, `test_a_returned_closure_ends_the_resumed_run_and_charges_no_one`,
`test_each_dataset_keeps_its_own_threshold_secret_across_a_restore` and `test_group_is_restored_after_most_founders_were_replaced`.
