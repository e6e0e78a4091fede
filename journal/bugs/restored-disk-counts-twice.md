# A restored disk counts toward a second lost majority

It is open, and release 0.5 has it: the scripted history fails there too. Seed 157 of the network simulation showed it at commit 76f21a02.

All three replicas of a hospital are restored. Replica 2 votes in the first election and loses power before its activation, so its disk stays `RESTORED`. The other two sync and confirm the ledger.
Replica 3 then gets a damaged or empty disk. The next election has the grants `ACTIVE`, `RESTORED` and `STALE`, so `Election.has_lost_majority` holds and the ledger becomes `lost` again.
If the hub has lost power meanwhile, its copy is `rebooted`, and the hospital appends a `LossEntry` although both copies are equal. That errs toward the budget, and costs a confirmation by a data owner.

Replica 2 has counted toward no commit since the restore, so replica 1 has every committed entry. But its grant is the same as if it had rejoined and had been restored again, in which case entries may be lost.
A mere power loss of replica 3 does not cause the stop.

**Proposed fix.** Store in `HardState`, and send with each grant, the first term in which a `RESTORED` disk has voted since its marker was written. A new marker clears that term.
Count the grant as `RECOVERING` if an active voter has a committed entry of that term's epoch, and the epoch's cause is `RESTORE`: that loss has then been handled.
This changes a stored record, a message and the rule that detects lost debits, so it needs the consensus and recovery campaigns. It has not been tried.

**Test.** `tests/simulation/test_restored_replicas.py`. It passes if replica 2 was activated or replica 3 keeps its disk, and is otherwise expected to fail.
