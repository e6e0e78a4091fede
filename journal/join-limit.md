# The rows that count against a join limit

Background and method: [Bias that a result did not show](cut-off-counts.md).

The limit is now on the product of the rows on the two sides of a join. Testing it inside the join would be cheapest, but the
engine narrows patients and pushes filters according to the dataset's selectivities. Whether a patient reached the test would then
depend on other patients. Instead the join's inputs are evaluated separately, and only for patients whose stored rows could
pass the limit. One limit per plan replaced a limit of n rows per input: a code list joined to visits would otherwise have
inherited the 4,096 rows of a self-join elsewhere in the plan.
