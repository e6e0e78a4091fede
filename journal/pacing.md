# Pacing, and the committed day

## Problem

At 5,000 runs a day, runs that each pay for the margin they need spend the year's budget in its first days. A simulation of one year
(1,825,000 runs, 40 hospitals, zCDP, five seeds), made before this work, gave 0.2% useful runs unpaced, 7% with daily unlocking, and 43 to 45%
with a limit of balance / 300 per run. Divisors of 100 and 1,000 moved that by under 4 points, so the divisor is a constant and not a policy field.

## Decisions

**The pace is part of `BudgetStatus`.** It is five integers that follow from the ledger's records, so a restored hospital derives the same balance.
The hub already gets each budget with every report, so clients see balances without a new message.

**Two separate pools.** An unpaced run cannot take the locked part, or the forecast "lasts through the year" would be false. Each debit records its
pool, since the policy can change before its refund.

**A change of the budget adjusts the pace, and only a new share restarts it.** The first design restarted on both. Raising the budget by the reserve would then have
dropped an accumulated balance to one week's worth, and handed 30% of the paced remainder to the unpaced pool.

**The day is its own ledger entry.**

| Source of the day | Why not, or why |
|---|---|
| The hold's `recorded_at` | One leader's clock would unlock the year. |
| The uptime clock that guards the year | It lags by all downtime, and by up to an hour for each full restart. A request would run past its `expires_on`. |
| The day on which the hub and most replicas agree | Chosen. It can fall again if all those clocks are corrected, so a shared jump does not expire requests for good. |

Pacing uses the earlier of that day and the uptime plus a week, as a new year does. Runs that arrive while a new day is being committed wait for it.

## The check before a run

The hub could refuse a run from its copy of the budgets, without a round trip. But it cannot know what a hospital could reuse. The common case is the
worst for that: a run at the limit lowers the limit, so its free repetition looks unaffordable. The options were:

| Option | Outcome |
|---|---|
| Skip the check for runs with reuse | Shared requests, which are most paced ones, would have no check. |
| Report the stored questions to the hub | It grows with the ledger, and the hub would have to repeat the hospital's rules. |
| Make the whole run free-only | It fails whenever one hospital is new to the question, although that one could pay. |
| Ask only the hospitals that cannot pay, with a free-only run | Chosen. It costs one more of `max_runs`, and only when the full price does not fit. |

So the client refuses a refinement whose total passes the limit, although hospitals would accept its increment. That also keeps an ordinary
client from evading the limit in steps. Against any other client, the hospital paces the researcher's cap.
