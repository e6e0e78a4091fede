# Paying the least for a margin

## Problem

A researcher knows the accuracy that she needs, but not the epsilon that gives it, so she runs at the request's maximum. A hospital must
not choose the cost from its rows, because the charge would then reveal them. So the client chooses, from public and released values.

An absolute margin of a count or sum is public, and a bisection finds its least epsilon in 2 ms. A relative margin needs a probe.

## The probe and the step

`experiments/refinement_plans.py` drives the real plan with one count and a 10% target. The least sufficient epsilon is log-uniform from
1/1,000 of the affordable one to 4 times it. Cost is the total rho over the total least rho of the affordable targets, in 10,000 trials.
The last column is the share of the limit's rho that an unaffordable target takes.

| Probe, of the limit's epsilon | Safety factor | Runs | Cost | Cost without refinement | Unaffordable |
|---|--:|--:|--:|--:|--:|
| 1/4 | 1.07 | 1.23 | 2.01 | 2.26 | 1.00 |
| **1/16** | **1.07** | 1.62 | 1.41 | 2.03 | 0.37 |
| 1/64 | 1.07 | 2.19 | 1.34 | 1.81 | 0.35 |
| 1/16 | 1 | 1.70 | 1.46 | 2.03 | 0.38 |
| 1/16 | 1.15 | 1.57 | 1.42 | 2.03 | 0.36 |

Every variant met 99.6% or more of the affordable targets, with a coverage of 94.9 to 95.1%. The first design probed at a sixteenth of the
limit's rho, which is the first row. It overpays for large cohorts, and spends the whole limit on hopeless ones. A probe of 1/64 saves
5% more, for 0.6 more runs, each of which takes time and counts toward `max_runs`.

A step that at least doubles rho bounds the number of runs and draws. It also means that a miss above half the limit's rho is final. So
such a step, and any that cannot be refined, aims at the low end of the estimate's interval.

Stored draws raise the limit, since they are free. Repeated calls can then pass the limit on one run, which the [daily cap](pacing.md) bounds.

The table has the constants that came first. The [Year benchmark](year.md) showed that unaffordable targets took half of all charges, and that many met
targets were just short of useful. These trials are 12 days at 30% novel runs, on seeds 5 to 10, which the reported years do not use.

| Plan | Useful | Charges for useless, unaffordable runs |
|---|--:|--:|
| A hidden result is refined as if its margin were 50% | 57.5% | 51% |
| It is refined to a quarter of the limit's epsilon | 58.6% | 41% |
| That, and stop as soon as the point estimate is unaffordable | 58.4% | 37% |
| A quarter, with proposals that check each filtered count and sum | 58.7% | 41% |
| That, with a safety factor of 1.2 | 60.9% | 40% |

Saved charges buy little, because costs span ten orders of magnitude. The plan now has the quarter, and a factor of 1.15, since 1.2 paid over 1.6 times
the least rho for one count. A result that is still nearly hidden at the quarter gets one doubling, since a stop there lost affordable targets.

## An epsilon for each hospital, and three changes to the plan

With one epsilon for all, the median hospital spent under half of what the largest did. A result's variance is the sum of 1 / rho over its hospitals. For a given variance,
the sum of the shares that they pay of their limits is least if each epsilon is in proportion to the square root of the hospital's largest one. So a run has `owner_epsilons`.
Its `epsilon` stays the least of them, so that code which overlooked the field would add more noise than was charged for, and never less.

These trials used the real plan and cached margins with balances in floating point: four days in the steady state, at 100% novel runs, on seeds 5 to 9.

| Plan | Useful | Steps |
|---|--:|--:|
| Before | 48.4% | 2.03 |
| **Epsilons by the square root of the limit** | 51.0% | 2.00 |
| Epsilons in proportion to the limit, up to three times the least. The rows below have this. | 51.2% | 1.99 |
| **And a target that also holds for the interval's low end** | 53.2% | 1.98 |
| That, with a probe at 1/32 | 52.1% | 2.25 |
| **That, with a probe at 1/8.** Each row below changes this one. | 54.6% | 1.78 |
| **A checkpoint at half of the limit** | 55.4% | 1.83 |
| Stop if noise hides the probe. It loses half of the targets that are just affordable. | 55.3% | 1.47 |
| Stop as soon as the point estimate is unaffordable | 54.8% | 1.74 |
| A safety factor of 1.07 | 54.0% | 1.80 |
| A limit of balance / 1,000. It would cut the limit of an idle hospital to a third. | 55.2% | 1.77 |

The tighter target takes the cost of one count from 1.5 to 1.8 times the least rho. In return, a margin that is reported as met is also within the target of the true count. The larger
probe overpays for cheap runs, so only paced Gaussian runs have it. Part of both gains is that overpaying absorbs a bias that the client cannot see.
The product uses the checkpoint only while the estimate's interval allows that the target is unaffordable.

## The relative margin of a table

The worst cell is useless as a measure, since an empty cell never meets any target. The measure is the worst margin among the largest groups
with 90% of the total. A group's size is its value over its margin, which also grows with the rows of a mean.

Groups that noise can explain are left out, or thousands of empty cells would hold most of the apparent total. But a long tail of real, small
groups would then vanish too. So their signed sum, less its margin, still counts toward the total. For a mean, that share comes from the table's counts.

## What happens on a miss

A probe has been paid for, so an unreachable target returns its result with a notice, and raises no error. A refinement that loses a hospital
is not returned, because it answers for other patients.
