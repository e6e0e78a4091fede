# An allowance of one run is as serial as 0, but limits no admission

**Found by** an independent model tester of the core. Release 0.6 ended it with [a least window](../escrow-window.md#a-least-window-replaces-the-serial-mode). The rest describes 0.5.

**Symptom.** A hospital with a round trip of 100 ms had an `escrow_allowance` of one run's charge. It missed 188 of 300 runs, for which the other hospital paid 1.88 of its 10. With an allowance of 0, the hub refused 231 without a charge, and none was missed.

**Cause.** A window below two charges holds one debit at a time. But the hospital measures that queue, and the hub [limits it](zero-allowance-falls-behind.md), only if the window is 0.

**Attempt.** The hospital reported its estimate for any window, and both sides took a window below twice the run's charge as serial. These are simulated bursts:

| | Now | With the attempt |
|---|---|---|
| 60 paid runs, an allowance of one run | 12 delivered, 48 late | 17 delivered, the rest not admitted |
| 40 free runs of a twentieth of the budget, the default allowance | 40 admitted within 0.3 s | 14 |

The default window is a twentieth of the budget, so every run above a fortieth would count as serial, and the hub cannot tell which are free. That brings [the throttling of free runs](free-runs-throttled-at-zero-allowance.md) to the default policy, so it was not kept.
Limiting the rule to allowances that a data owner has set was not built. It would throttle their free runs too, and still leave a window of two or three runs without a limit.

**Test.** `test_an_allowance_of_one_run_counts_as_a_hundredth_of_the_budget` in `tests/simulation/test_escrow_reserve.py`.
