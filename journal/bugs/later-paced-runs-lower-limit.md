# Later paced runs lowered the limit of one run below a fit's last round

**Found by** an independent model tester of the core.

**Symptom.** A fit's last round was 90% of `paced_run_limit`. After 60 later paced runs, the hospital declined it. That hospital had paid 0.413, and the other 0.826.

**Cause.** A check asked only whether the later run fits after the earlier ones. That suffices for a sum, but the limit of one run is a share of the balance, and so depends on the order.

**Fix.** The hub states the largest price among the earlier paced runs that fit now. A later paced run waits if it could lower the limit below that.

**What remains.** A researcher's daily cap also falls with the balance. To protect it, the later check would need her use of that cap, which the hub shows to nobody else. Stating the least balance that her run needs would reveal that use too.
Each paced run lowers the cap by at most a three-hundredth, so she must be close to it. `test_paced_run_waits_if_it_would_lower_the_daily_cap_below_an_earlier_run` shows the gap, and is expected to fail.

**Test.** `test_paced_run_waits_if_it_would_lower_the_limit_below_an_earlier_run` in `tests/hub/test_reservation_gaps.py`.
