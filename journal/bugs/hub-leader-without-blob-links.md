# A hub leader that reached no other blob store stalled all runs

**Today.** Fixed. Such a machine also reports a problem, which `test_a_machine_that_reaches_no_other_blob_store_reports_a_problem` checks. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of histories. With only the links to its peers' first port cut, 17 of 60 runs with a deadline of 5 s excluded healthy hospitals.

**Cause.** A write waited up to 15 s for the other stores. Health checks and progress notices followed only the log, so they kept callers from trying another machine.

**Fix.** A gateway withholds both from hospitals and researchers once no majority of the stores has answered for 1 s. It still attempts every call.
The threshold is above the 0.3 s of a suspicion, so that load alone causes no hedges. The tester's script now completes 60 of 60 runs.

**What remains.** The machine itself reports no problem, unless it lacks blobs that the others have stored meanwhile. If all such links are cut, runs fail while every node is healthy. That is open, and no fix was tried.

**Test.** `test_a_gateway_without_a_quorum_of_blob_stores_withholds_health_checks` in `tests/hub/test_health_checks.py`, and the expected failure after it.
