# A hub restore ignored the witnessed exclusion of a hospital that was absent since a reboot

An independent model reviewer of the hub found it. One result changed from `incomplete` to `complete`. With an older backup, every such result was lost and stayed charged.

## Cause

`excluded_owners` of an expiry meant both "excluded" and "may be refunded". A hospital that was never offered the run must not be refunded, because its debit
can only stem from another admission. So the entry omitted it, and a restored hub excluded nobody.

## Fix

Such a hospital gets an entry of its own, with the subject `RUN/HOSPITAL`, as a removed one does. A new field would have changed the bytes that the logs of 0.2 replay to.
A rebuilt run now keeps every debit that no witness has refuted; after a removal it could refund one.

An independent model tester of operations found the same loss with a hospital of release 0.1, and that its reason changed from `not_upgraded` to `deadline`
once it had upgraded. The entry's outcome now gives the reason.

## Tests

`test_the_exclusion_of_a_hospital_that_was_absent_since_a_reboot_survives` in `tests/hub/test_lost_results.py`.
`hub_loss_campaign` and the history checker checked the loss of complete results only, and now check incomplete ones whose exclusions have a witness.
