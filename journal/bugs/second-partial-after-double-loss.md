# One run got a second, different partial after restores of both groups

Found by an independent model tester of the test suite.

**Symptom.** The hub and a hospital were restored to a time at which a run was open. After the budget's confirmation and an import, resuming
the run released other values than the first time.

**Cause.** A run without a debit counted as new. Equal rows and an equal noise secret repeat the value, and the design relied on that.

**Fix.** At a loss of both copies, the ledger lists the runs that await the hospital's answer in a `LostRunsEntry`. They are declined as `restored`.

**Rejected.** Declining only after a later import. The lost history may have had the import, or another noise secret.

**Cost.** A run that was open at such a loss excludes the hospital, even if it had never answered.

**Test.** `test_a_run_whose_debit_both_copies_lost_gets_no_second_partial`, and `test_a_hospital_declines_a_run_that_both_copies_may_have_answered`,
which replaces a test that required the repetition.

## A run that returned later

That list missed a run which the hub had lost too, and which another hospital returned after the sync. Resuming it gave a second partial.
Now no run that is resumed after a known loss of the hub gets a new debit; [the fix for lost closures](resumption-replaces-lost-closure.md) has the rule.
It needs no order between the return and the sync, and also covers a later restore of the hub to another backup that has the run.
The test is `test_a_returned_run_gets_no_second_partial_from_a_hospital_that_lost_its_debit`.

## A run that only its client remembered

A model reviewer of the exceptions noted that the argument below overlooked the client, which knew that it had submitted the key. On real processes, repeating it gave a second debit and partial.

A client now leaves a file for each run that the hub has admitted, and tells the hub of it at a repetition. If the hub lacks that run after every hospital of the run has synced,
and one of them has a `LossEntry`, it refuses the key. The test is `test_the_key_of_a_run_that_both_groups_have_lost_starts_no_run` in `tests/hub/test_erased_hub.py`.

The cost is one file for each run. The first version [deleted it](full-disk-deletes-admission.md) with the result, and [counted an earlier loss of both copies too](old-loss-refuses-fit.md).
Writing the file before the submission was rejected, since every repetition of a call that never arrived would then be refused at such a hospital.

## What no fix can remove

It takes all of these: the hub has lost the run, every hospital with a debit has lost that debit, and the client that submits the key again has no trace of the admission. Either the hub's reply was lost,
so that no researcher saw the first partial, or the client lacks its result directory. If any other hospital has a debit, the hub refuses the key until that hospital has returned the run.

Take two histories with the same backups. In the first, the researcher submits a request and a run with the key `k` after the backups, from a machine that is then lost, and the hospital answers.
In the second, she submits nothing. Both groups are then restored, the data owner confirms the budget, and the researcher submits that request and the key `k`.
Every disk and every message is now equal. The run must be answered in the second history, and must not be in the first.

Refusing in both means refusing every chosen key for good, and so every fit. Refusing only for the requests from before the loss does not help, since the request
can be lost too, and has the same id when it is submitted again. A time or a generation in the signed run does not help either: the client signs it anew.
The data owner who confirms the budget knows no more than the disks do.

The new partial has its own debit, from the budget that the data owner has confirmed, so it reveals no more than a run under another key. The case of
`test_a_run_whose_debit_both_copies_lost_gets_no_second_partial` without a trace at the hub is the expected failure.
