# On a slow hub, the receipts of expired runs starved every new hold

Found by a model while it followed up a simulated overload test, whose result had changed with an unrelated timer. Another seed showed it on the earlier code.

**Symptom.** With reports of 0.8 s and two runs a second, a hospital delivered 6 of 50 runs, and none of the last 29.

**Cause.** A hold is proposed only when a report can follow. When a report ended, the report loop woke before the holds, and used the free slot for the receipts of the
runs that had expired meanwhile. Each starved run then expired too, so that never ended.

**Fix.** The holds wake first. The same load delivers 14 runs, evenly, in each of four seeds.

**Test.** `test_the_receipts_of_expired_runs_do_not_starve_new_holds` in `tests/simulation/test_escrow_reserve.py`.
