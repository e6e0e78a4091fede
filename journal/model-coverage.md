# An independent measurement of the intervals' coverage

An independent model tester, which had written no fix, measured the models and estimators on cohorts of its own at 6d13f4e0, and the models also at 168bdbac.

## Method

Each trial drew a new sample and new noise. It ran in one process with the product's compiler, sampler, aggregator and estimators, and NumPy gave the exact sums. Only failures were repeated on real processes.
The models had 17 cohorts, 12 hospitals, and Laplace noise at epsilon 1 or Gaussian noise at 0.3. Their sizes were the minimum and the recommendation of `request check`, and 2 million patients, which made 73
cases of 400 trials. The expected coefficients came from statsmodels or lifelines, and one term was exactly null. The estimators had 16 cohorts of 1,000 trials.

A case fails if its worst term covers significantly less than 93%, or its null test rejects significantly more than 6%, by a one-sided binomial test at 0.05.
Text covariates with several levels, `by_hospital` and estimators on catalogs were not measured.

## Results

| Family | Trials | No estimate, at 168bdbac | At 6d13f4e0 | Failing cases, at 168bdbac | At 6d13f4e0 |
|---|--:|--:|--:|--:|--:|
| Linear | 6,000 | 8.1% | 8.1% | 1 of 15 | 1 of 15 |
| Logistic | 6,800 | 28.1% | 27.9% | 2 of 17 | 0 |
| Poisson | 6,800 | 0.8% | 0.8% | 2 of 17 | 0 |
| Cox | 9,600 | 32.4% | 32.5% | 4 of 24 | 0 |

The failing linear case had a variance that differs by group, and covered 74%. Every estimator passed, except among the few rows that were shown although noise nearly hid their denominator: those covered 58 to 61%.
Both have their entries in [bugs](bugs/README.md).

The shares without an estimate are high because the cases include the minimum size and common outcomes. At the recommended size, two Cox cohorts with a very common event gave none in 55 to 93% of
fits, against 50 to 87% before. One with a rare level of hazard ratio 7 gave none in 45%, at both commits.
