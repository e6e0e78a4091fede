# A NULL that inference had excluded skipped the clamp

**Found by** an independent model tester of SQL. For `DATE '9999-12-31' + COUNT(*)`, one patient moved a sum of
sensitivity 1 by 2, and a centered sum by 3.

**Cause.** Inference took a sum with an unbounded operand for never NULL. The plan passed that on as
`Contribution.is_nullable`, so the kernels dropped the NULL test. They also dropped a clamp that the encoding made
redundant, and so added the code of NULL, which is the maximum plus 1.

**Fix.** `is_nullable` is deleted. Each value is tested for NULL, by the condition of its sample if the plan spells that
test out, and otherwise by the component. The kernels always clamp the code and its square. The
bound on rows and cells had the same flaw, since it was skipped if the operators promised few rows: it now always applies.
From [version 3](../statistic-version-3.md), inference also knows that such a date, or a position past 32 bits, can be
NULL, so counts and means skip it.

**Cost.** Included in [that of the deleted shortcuts](latest-match.md).

**Tests.** The last three of `tests/engine/test_patient_isolation.py`, which each falsify one inference.
