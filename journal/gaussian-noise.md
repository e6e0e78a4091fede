# Gaussian noise and partials of several draws

## Problem

Under zCDP, a Laplace count at epsilon costs a rho of epsilon² / 2, and has the variance 2 / epsilon². A Gaussian count has half that
variance for the same rho. Independent Gaussian draws also add up without loss, so a more precise run can pay only the difference.
The sampler had to be exact, repeatable from a key, free of new C, and quick for 250,000 values.

## The sampler

| Option | Outcome |
|---|---|
| OpenDP's `make_gaussian` | It takes no key, so a repeated job would draw other noise. It is also slow; see the table. |
| Rejection with a loop of Bernoulli trials for exp(-x), or Karney's method | Not built. In NumPy, their nested loops make hundreds of calls even for one value. |
| Rejection in powers of q = 1 - 1/T | Chosen. |

The Laplace sampler already gives exact geometric variables G with P(G >= n) = q^n. If the target is q^(a y²) instead of
exp(-y² / 2 sigma²), the acceptance test is one integer comparison with a third such variable. That target is itself a discrete Gaussian,
with a sigma at most 0.05% above the requested one. Centering the proposal between two integers keeps its rate positive for a sigma below 1.

CPU milliseconds for one call, the best of several, on one core of a shared machine:

| Values | 1 | 1,000 | 250,000 |
|---|--:|--:|--:|
| Laplace, scale 2^30 | 0.04 | 0.13 | 28 |
| Gaussian, sigma 1,000 | 0.08 | 0.42 | 79 |
| Gaussian, sigma 2^30 (128-bit words) | 0.20 | 2.0 | 548 |
| OpenDP, sigma 1,000 | 0.16 | 20 | 4,883 |

Because sigma is squared, 64-bit words end at a sigma of 3 million, which sums of money pass. Wide words were therefore changed from Python
integers to rows of 64-bit limbs, and only accepted ones become integers. That alone took 250,000 wide Laplace values from 914 to 186 ms. Each
component uses the narrowest words that suffice, on its own key stream.

The largest sensitivity, at the least epsilon and the least weight, gives a sigma near 2^76, which needs 192-bit words.

## One unit of cost

A run keeps its one `epsilon`, and a Gaussian run costs epsilon² / 2. A `rho` field would have changed every signed run, limit and
page. The price is that the same epsilon costs more than under Laplace for several components, so the docs compare at equal margins.

## Draws

A refined partial lists its draws instead of their mean. An auditor can then match each one to the debit that paid for it, and a
researcher can see which results are correlated. The list is limited to 8 draws, and to what keeps a result within one message: otherwise a
run of many hospitals could be paid for and unreadable. Merging two draws of 250,000 values takes 148 ms, in exact integers.

With reuse, hospitals have different scales. A sum of unequal Laplace samples is treated as fewer equal ones with the same variance and
at least the largest scale, whose tails are no lighter. Matching the fourth cumulant instead would be closer at 95%, but can understate the
far tails that detections use. For five mixes of 1 to 12 hospitals, the coverage of 40,000 counts lay between 94.5% and 96.2%.

## Refusal under the basic accountant

Each hospital declines a Gaussian run by its own policy, which is what privacy rests on. The others would still pay for an incomplete result.
A client can submit before it has the request, so the hub makes the earlier check, from the reported policies.

## The argument in release 0.6

| Component | L2 sensitivity D | Why |
|---|---|---|
| Patients, counted in up to G groups | √G | She adds at most 1 to each group. |
| A cut-off count | 1 | She counts once. |
| Any other | Its L1 sensitivity, K × M | All her K rows can be in one group, and each adds at most M in magnitude. |
| Any other, with `max_row_norm` = C below K | C × M | See [Clipping](#clipping). |

If two integer vectors differ by d, the Rényi divergence of order a between their noised copies is at most a × Σ d² / (2 sigma²)
for discrete Gaussian noise, as for continuous noise. Each component adds at most a × r to that sum, so the partial is rho-zCDP.

The number of [patients whom errors left out](../docs/privacy.md#one-patients-evaluation) gets noise for D = 1 and the share of all aggregates together, at no further charge.
The same sum bounds both kinds of patient. One who is not left out does not change that number, so its term is 0. One who is left out
changes it by 1, but changes no aggregate, so their terms are 0. Either can change each cut-off count by at most 1.

### Clipping

Let n be the vector of a patient's kept rows by group, and let c = floor(256 × C). Her factor f is the largest integer up to 256 with
f² × |n|² ≤ c². It depends only on her own rows. The engine multiplies each of her contributions by f, in integers.

In a group with n rows she then changes a sum by at most f × n × M. In a histogram, those rows divide among bins, which cannot lengthen
the vector. So she moves a component by at most f × |n| × M ≤ c × M in L2 norm. The noise is drawn for that sensitivity and added to
these integers. Only then are they divided by 256 and rounded, which is post-processing. Aggregates that are
[bounded separately](../docs/sql.md#rows-per-patient) have their own n and f.
