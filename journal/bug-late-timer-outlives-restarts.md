# A lagging hub replica's timer extended a deadline when the others restarted

**Found by** an independent model reviewer. With correct clocks, a hospital that answered 8 s late was included and charged.

**Cause.** A follower that was cut off starts a whole deadline when it applies the admission. If the other replicas restart meanwhile, theirs are gone, and they adopt its timer instead of consulting the wall clocks.

**Fix.** The reviewer's: a follower does not share a late timer until another's, or every machine's clock, has confirmed it. The leader is exempt, since its commit starts the run.
Otherwise a slow commit would make every timer late, and the wall clocks would take its duration from the hospitals' time.

**What it broke.** A second reviewer showed that followers took a slow leader's skew for their own lag. If that leader restarted with a corrected clock, the
runs of its last second closed early. A follower now withholds a timer only if no read barrier that it started in the last 1.5 s has completed, which bounds its lag on the monotonic clock.
Cost: if only a lagging follower keeps running, a run can close 1.5 s late instead of 0.5 s.

**Tests.** `test_a_run_closes_at_its_deadline_if_only_a_lagging_replica_keeps_running` and `test_the_restart_of_a_leader_with_a_corrected_clock_closes_no_run_early`
in `tests/simulation/test_hub_deadlines.py`.
