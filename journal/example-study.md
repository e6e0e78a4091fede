# The price of a study, and the example

**Problem.** A researcher who reproduced a published study needed 20 approvals, learned each request's cost separately, and got no adjusted effect.

**`study check`** applies each request's debits to a copy of each budget, in the order of the files' names, with the client's one copy of the hospital's rule.
Adding the requests' own charges and comparing them with `remaining` was not built: it ignores the paced share and the caps, and under the consortium preset only 30% of the budget is open to such requests.
A directory is the study, in place of the requests' `study` key, because nothing has been submitted yet.

**The example** has four requests with Gaussian noise, which take 1.97% of a year under the preset. The comparison has two thirds of that.

These are simulated releases of the example's requests. Each hospital had the same synthetic snapshot, so only the noise differs between trials. The effect is the risk difference of an outcome that about 17% have.

| Hospitals, and rows of each | New users | Share of a year | Fits with an estimate | Median half width | Without noise | Covered the value without noise |
|---|--:|--:|--:|--:|--:|--:|
| 12 of 30 million | 633,000 | 1.97% | 40 of 40 | 0.0022 | 0.0019 | 40 |
| 12 of 30 million | 633,000 | 0.1% | 40 of 40 | 0.0053 | 0.0019 | 37 |
| 4 of 3 million | 21,000 | 1.97% | 40 of 40 | 0.023 | 0.011 | 40 |

The synthetic data makes this an easy case: a tenth of its patients are new users, and the two drugs are assigned at random, so nothing confounds. A real cohort is more like the last row.
[Adjusted comparisons](comparisons.md) measures coverage with confounding.

On a local cluster of 4 hospitals and 12 million rows, the notebook took 31 s under Jupyter's `nbclient` on a busy machine, and R Markdown rendered it to HTML.
The tests run the notebook's cells without Jupyter, and knit the document without Pandoc, which would both add dependencies to every installation of the test tools.
