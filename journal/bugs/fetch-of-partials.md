# A restored hospital's fetch of its partials was late to show, and delayed runs

**Found by** an independent model tester of that fetch.

**Symptoms.** `group wait` passed in the 0.5 s between the election and the fetch, or at a transfer of leadership, and a restore of the hub then lost 300 of 300
results. On a link of 1 Mbit/s, fetching 12 partials of 750 kB had not ended after 307 s and 38 MB, and 24 of 26 runs failed. A removed hospital did not fetch at all.

**Causes.** Only a leader with a report stream reported the fetch, which was part of the hub session. Eight whole partials were requested at once, and pulls
waited behind them on the same connection.

**Fix.** Every replica derives the problem from replicated state: an unconfirmed epoch, a recovered debit without its partial, or recovered decisions whose
requests have not been asked for. A leader is also unhealthy until its session is open. The fetch is a task of the leader and needs no session.
It asks for slices of 16 KiB to 2 MiB, which shrink once a reply takes 0.1 s longer than the fastest.

**Not chosen.** One whole partial at a time still failed 5 of 18 runs in the tester's copy. Counting every debit without a verdict would keep an upgraded hospital
unhealthy until the others are upgraded, so one that still has its envelope does not count.

**Result.** On real processes, 0 of 300 results were lost, and 0 of 74 with kills during the fetch. The slow fetch ended after 81 s and 9.4 MB, and all 33 runs completed.

**What remains.** A restore of the hub while the hospital reports that problem. No disk then has the partial.

**Tests.** `test_no_replica_is_healthy_before_the_fetch_has_ended` and `test_a_fetch_keeps_a_slow_link_free_for_runs` in `tests/simulation/test_hub_copies.py`.
