# A lagging hub replica's timer extends a deadline when the others restart (open)

**Found by** an independent model reviewer. With correct clocks, a hospital that answered 8 s late was included and charged.

**Cause.** A follower that was cut off starts a whole deadline when it applies the admission. If the other replicas restart meanwhile, theirs are gone, and they adopt its timer instead of consulting the wall clocks.

**Fix.** Not applied. The reviewer's three lines add a late timer to `_restarted_run_ids` in `track_run`, so that it is not shared until it is confirmed. Its script and `test_hub_deadlines.py` then passed.
No campaign has run on that. Under load every replica's timer can be late, so wall clocks would then decide, and a jump of all clocks could close runs early.

**Test.** `test_a_run_closes_at_its_deadline_if_only_a_lagging_replica_keeps_running` in `tests/simulation/test_hub_deadlines.py`, as an expected failure.
