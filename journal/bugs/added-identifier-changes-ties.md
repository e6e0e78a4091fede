# An added identifier changed which tied row is first

**Today.** Fixed. A dataset now keeps its order of ties when its schema changes, and `tests/data/test_tie_order.py` has no expected failure. The rest of this entry is from the time of the bug.

**Found by** an independent model tester of clients. After a hospital added `provider_id` above `visit_id`, an approved count of first visits fell from 1,000 to 0.
Every patient had two visits on one day. Plain SQL allows both answers, but the documented order of ties allows one.

**Cause.** Ties follow the stored order, which sorted by the identifiers in the schema's order.

**Fix.** Identifiers that belong to a patient come first.

**What remains.** A second such identifier above `visit_id`, or any added column of a table without one, still takes part in the order. Nothing in a
schema says which column identifies a row, and one stored order serves every request. An `ORDER BY` that names `visit_id` has no ties.

**Tests.** `tests/data/test_tie_order.py`, with an expected failure for what remains.
