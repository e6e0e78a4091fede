# A status call showed the admin a hash of a hospital's rows

Found by two independent model testers, of privacy and of access.

**Symptom.** While a replica fetched or verified its rows, its status named the first 48 bits of the snapshot id. The consortium's admin may
make that call, and `/health` has the same text. She imported candidate exports on her own computer, and the one with the same prefix showed
whether a patient was in the hospital's data. Nothing was charged.

**Cause.** The snapshot id is a hash of the rows. The ledger encrypts it for that reason, but the health check predates that rule.

**Fix.** The problem names the dataset. Every other message with a snapshot id was traced: each goes to the hospital's own operator, to its
other replicas or to its log, and a declined run gives the hub only a fixed reason.

**Cost.** None.

**Test.** `test_the_problem_of_a_missing_snapshot_does_not_depend_on_its_id` in `tests/simulation/test_sync_health.py`.

## The first fix was incomplete

A replica that was down during an import reports that problem only if a row has changed, since it otherwise has the snapshot already. So an admin who
polled it learned that bit. A status now has the problem, and `is_preparing`, only for the hospital's own members. The local cluster and the fault tests
ask with each hospital's operator. `/health` still has it, since it is the hospital's own readiness check.

That replica also [took jobs later](missed-import-shows-changed-rows.md) if a row had changed, which is fixed too.

**Tests.** `tests/privacy/test_missed_import.py`.
