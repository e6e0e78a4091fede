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

The median hospital spends under half of what the largest does, because one epsilon serves all. An epsilon for each hospital should save the largest about
45% of its rho. That was not built.

## The relative margin of a table

The worst cell is useless as a measure, since an empty cell never meets any target. The measure is the worst margin among the largest groups
with 90% of the total. A group's size is its value over its margin, which also grows with the rows of a mean.

Groups that noise can explain are left out, or thousands of empty cells would hold most of the apparent total. But a long tail of real, small
groups would then vanish too. So their signed sum, less its margin, still counts toward the total. For a mean, that share comes from the table's counts.

## What happens on a miss

A probe has been paid for, so an unreachable target returns its result with a notice, and raises no error. A refinement that loses a hospital
is not returned, because it answers for other patients.
