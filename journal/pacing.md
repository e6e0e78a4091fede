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
| Ask the hospitals that cannot pay, with a free-only run | The first design. It refused a refinement whose total passed the limit, although its increment fitted. |
| Ask them with a run that they always decline, as `affordable` or for the real reason | Chosen. It costs one more round trip, and only when the full price may not fit. |

The first check also knew each cap but not its use, so a researcher at her library cap made every other hospital pay.

| Source of the use of caps | Outcome |
|---|---|
| Always ask with a run | It doubles the hub's work and the round trips of every paced run, and a quote has no parameters to ask with. |
| Report every total | Reports grow with 2,000 researchers and 100,000 requests a year. |
| Report only the largest total | Once anyone is near a cap, everyone must ask. |
| Report the 16 largest of each cap, and a bound on the others | Chosen. A client asks only if it is unlisted and the bound leaves too little. The hub shows each user only her own totals. |

A quote for an unlisted spender assumes an unused cap, since the bound could refuse a new request that has spent nothing. The check then corrects it.

## One researcher and the balance

The limit per run did not stop one researcher from taking 99% of the balance in 1,400 runs. A yearly cap does not either, even if it unlocks daily.
Under load the balance is about one day's amount, and a tenth of what 200 days have unlocked is twenty times that.

So her charges of one day are capped at a fifth of the balance. Alone, she can still use the whole share, because the balance then grows to six days'
amount. The cap has a floor of a fifth of the daily amount, or the runs of others would shut out a busy researcher late in the day. A refund does not
lower her daily total, since the ledger does not record the committed day of a debit.

## Days and clocks in release 0.6

Days are UTC. A hospital commits a new day when the hub's clock and most of its own agree on it. Pacing is never more than a week ahead of what the
hospital's uptime confirms, so longer downtime delays it for the rest of that year. Clocks that are set back delay it only until they are corrected. A request expires as soon as either the hub's clock or most of the
hospital's have passed its last day.

A paced run that a hospital could not pay is [refused for free](../docs/researchers.md#when-a-hospital-cannot-pay), with an epsilon that would fit.
It waits if its debit could lower the paced limits below what an earlier open run needs.
