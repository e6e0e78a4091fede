# Which aggregates share a sample

Background and method: [Bias that a result did not show](cut-off-counts.md).

One sample per aggregate turns 3 readmissions in 30 stays into 100%. One sample for all aggregates, as before, makes
a filtered count depend on its neighbours in the `SELECT`. So the compiler traces the measures through the output plan,
and those that meet in an expression share a sample. A ratio that the researcher computes afterwards from two separate columns
is not covered, nor one of two different aggregations; the denominator's cut-off count then shows the bias.
