# Composition

## Problem

The consortium expects 5,000 runs a day, each reading about 12 of 40 datasets: 547,500 runs per
dataset-year against a budget of 10. Under basic composition that is epsilon 0.000018 per run, and a
count over 12 hospitals is then off by ±530,000. The stated load and useful answers are incompatible.

## Options

| Accountant | Epsilon per run at that load | 95% error | Valid when epsilon is chosen adaptively |
|---|--:|--:|---|
| Basic: sum of epsilon | 0.000018 | ±530,000 | Yes |
| Classical advanced composition | not computed | | No: it fixes every epsilon in advance |
| Optimal composition of pure DP | 0.002078 | ±4,700 | No, for the same reason |
| zCDP filter at (10, 1e-9), rho = 1.09 | 0.001995 | ±4,900 | Yes |
| The same with the bound rho + 2 sqrt(rho ln(1/delta)), rho = 0.98 | 0.001893 | ±5,100 | Yes |

The filter gives up 4% against the optimum and is valid for researchers who look at one answer before
asking the next. It loses to basic above epsilon 0.218 (2 runs at epsilon 1 against 10), and it adds a
delta that the consortium did not ask for. So basic is the default, and a data owner may choose zCDP
before a year's first debit. Admitting a run when either filter passes has no proof, so it is not offered.

## Integer arithmetic

A replica applies debits in a state machine, so costs and caps must be the same integer everywhere.

- The first design charged e² for e in units of 1e-9. The cap for a budget of 10 is then 2.18e18, which fits
  in 63 bits, but a single run at epsilon 4 (1.6e19) or a budget of 100 (8.5e19) fits neither SQLite nor
  MessagePack. Costs are now ceil(e² / 1e6). At epsilon 0.002 the rounding wastes under 3e-7 of a run.
  The cap is limited to 4e18 and a cost saturates just above that, so every sum fits.
- Budgets other than 10 need the conversion itself, which has logarithms and a maximum over Renyi orders.
  `math.log` can differ between C libraries. `decimal` is correctly rounded, so the cap is a maximum over a
  fixed grid of 220 orders, rounded down to three digits. Any grid is sound. It is within 2% of OpenDP's
  conversion for budgets from 0.01 to 500, and takes 15 ms once per process (CPU time on a shared machine).
- Converting the rho spent so far into an epsilon looks natural for display, but a filter does not
  justify it, and a fifth of the capacity would read as nearly half the budget. The display is the linear
  share of the cap.

## Not done

A run with m equal components is (epsilon² / 2m)-zCDP, so it could be charged m times less. That would make
the cost depend on the plan, and an auditor could no longer recompute it from the debit alone.
