# A restored disk counts toward a second lost majority

Release 0.5 has it: the scripted history fails there too. Seed 157 of the network simulation showed it at commit 76f21a02.

All three replicas of a hospital are restored. Replica 2 votes in the first election and loses power before its activation, so its disk stays `RESTORED`. The other two sync and confirm the ledger.
Replica 3 then gets a damaged or empty disk. The next election has the grants `ACTIVE`, `RESTORED` and `STALE`, so `Election.has_lost_majority` holds and the ledger becomes `lost` again.
If the hub has lost power meanwhile, its copy is `rebooted`, and the hospital appends a `LossEntry` although both copies are equal. That errs toward the budget, and costs a confirmation by a data owner.

Replica 2 has counted toward no commit since the restore, so replica 1 has every committed entry. But its grant is the same as if it had rejoined and had been restored again, in which case entries may be lost.
A mere power loss of replica 3 does not cause the stop.

An empty disk that had voted counted twice too. With one more lost disk, the group then waited for a vouch.

**Fix.** A `RESTORED` or `STALE` replica stores the last epoch whose first election it has voted in. Any new sign of a loss, or a new marker, clears that.
Once a vote message shows a commit of that epoch, the replica is `RECOVERING`: that election counted its loss, a majority has stored the outcome, and the replica has counted toward no commit since.

**Rejected.** The first proposal sent the first term of any vote with each grant. But a replica that is restored again can vote in an ordinary election of the same epoch, after it has counted toward commits.
The candidate's last position would not do either, since an uncommitted first entry can be lost together with the knowledge of the loss.

**Tests.** `tests/simulation/test_restored_replicas.py`. One of them restores the replica again, which must still stop the hospital.
