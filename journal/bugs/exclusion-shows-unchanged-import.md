# After a restore, a run's exclusion showed whether an import had changed a row

Found by an independent model tester of privacy.

**Symptom.** A restored hospital had a debit without its value. After an import of the same rows it answered the run, and after one with a
further patient it declined, at an epsilon of 1e-9.

**Cause.** It computed the value again from the current import, and compared commitments. An early debit asked whether its pinned
snapshot was still stored, which is always so if the rows are equal.

**Fix.** A value is computed again only under its debit's own `publication_id`. A debit from before a restore is declined at once if the leader
lacks those rows, since the upload of equal rows precedes their publication. An early debit reads replaced rows only for five minutes, and never
after a restore.

**Cost.** Importing the same file again no longer rescues a run that was open at a restore. Its debit stays reserved.

**Test.** `test_the_outcome_of_a_recovered_debit_shows_nothing_of_a_later_import`, `test_a_recovered_debit_waits_for_its_rows_until_any_import`,
and the restores of `tests/simulation/test_early_debits.py`.

## The first fix was incomplete

A second model tester showed the same for a new run. It waited for the lost snapshot, so equal rows answered it under the old data version, and
other rows under the new one. The cause of both is that an upload could supply the rows of an earlier publication, since their hash is their name.

Before a replica accepts the manifest of any upload, it now checks each published snapshot. If neither it nor an answering peer has one, and a
majority has answered, it commits `AbandonPublication`. No run reads rows under that publication again, whatever the upload holds, and also if the
import is then refused. Waiting runs continue under the next publication.

A random salt in each snapshot's id was rejected, because equal rows must give an equal id. A check in the waiting run alone would have missed a run
that arrives between the upload and the publication. The cost: an upload needs a synced ledger to finish, and a dataset whose only copy is down
during any import has to be published again.

At first that command changed only a setting, so a restore brought the publication back, and it then ran exactly if an unpublished upload had equal rows.
It now appends a ledger entry, and the upload waits for its receipt.

The tests are in `tests/owner/test_lost_rows.py`.
