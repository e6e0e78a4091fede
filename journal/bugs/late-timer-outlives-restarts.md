# A lagging hub replica's timer extended a deadline when the others restarted

**Today.** Both the bug and the early closure that its fix caused are fixed. Both tests below pass. The rest of this entry is from the time of the bug.

**Found by** an independent model reviewer. With correct clocks, a hospital that answered 8 s late was included and charged.

**Cause.** A follower that was cut off starts a whole deadline when it applies the admission. If the other replicas restart meanwhile, theirs are gone, and they adopt its timer instead of consulting the wall clocks.

**Fix.** The reviewer's: a follower does not share a late timer until another's, or every machine's clock, has confirmed it. The leader is exempt, since its commit starts the run.
Otherwise a slow commit would make every timer late, and the wall clocks would take its duration from the hospitals' time.

**What it broke (open).** A second reviewer showed that followers take a slow leader's skew for their own lag. If that leader restarts with a corrected clock, the
runs of its last second close early. The fix stays, since the old bug charged a late hospital and this one does not. `test_the_restart_of_a_leader_with_a_corrected_clock_closes_no_run_early` is the expected failure.

**Test.** `test_a_run_closes_at_its_deadline_if_only_a_lagging_replica_keeps_running` in `tests/simulation/test_hub_deadlines.py`.

**Reverted attempt.** Commit f1ea0fa passed this bug's test. With 5f7be33 and f1ea0fa, a hub of 0.1 no longer started after its upgrade ("SQLite has rolled back the
applied state"), so both were undone. The unconfirmed suspect is the table that 5f7be33 creates in the constructor of `RunTable`.
