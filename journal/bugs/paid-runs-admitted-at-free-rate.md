# Paid runs were admitted at the rate of the free runs before them

**Found by** an independent model tester of the core. It was a regression of [ending the delay of free runs](free-runs-throttled-at-zero-allowance.md).

**Symptom.** 100 runs with `reuse=False` arrived amid 400 free ones. All were admitted, and a hospital with `escrow_allowance` 0 missed 80 of them, for which the other hospital paid.

**Cause.** The hub applied the rate of all of a hospital's answers to any run, until the hospital reported its queue of debits.

**Fix.** That rate applies only to runs that allow reuse. In 8 of 9 bursts none was then late, and 81 to 84 were refused without a charge. In the ninth, 3 were late, while the cluster shared 3 cores with three other test runs.
By itself, that slowed 500 runs without reuse that named a hospital with a budget of 0 from 3.2 s to 14.3 s, since its window is 0 too. Such a hospital debits nothing, so it now delays no run, and they took 4.3 s.

**Cost.** Runs without reuse that a hospital with `escrow_allowance` 0 declines are delayed as if it debited them.

**What remains.** A run that allows reuse can still need a debit, and only the hospital knows. A burst of those after a burst of free runs is admitted too fast.
Withholding the rate from them too is the earlier code, which failed 31 of 500 free runs. Asking the hospital first was [rejected](free-runs-queue-behind-fit.md), as it doubles the burst.

**Tests.** `test_charged_runs_are_not_admitted_at_the_rate_of_free_runs`, whose case with reuse is the expected failure, and `test_a_budget_of_zero_delays_no_run` in `tests/hub/test_admission_control.py`.

Release 0.6 ended this with [a least window](../escrow-window.md#a-least-window-replaces-the-serial-mode), and deleted the admission rule.
