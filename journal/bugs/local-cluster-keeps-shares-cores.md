# A local cluster of synthetic rows had no bound on answer time for real rows

An independent model reviewer of the recorded limits found it.

**How it showed.** `cluster up` without `--from-files` wrote `shares_cores = true` for every node. A later `dataset import` of real rows left it on, so a scan that waited
for a core showed its exact time.

**Cause.** The setting was chosen once, from the rows with which the cluster was created.

**Fix.** No cluster gets the setting unless somebody writes it. It was there for bursts, which [now complete without it](burst-spends-timing-evidence.md).

**Not adopted.** Refusing such an import. The node cannot tell real rows from synthetic ones, nor this default from an operator's own choice. For the same reason,
a cluster that 0.4 created keeps its line until somebody deletes it.

**Cost.** On an overloaded machine, a synthetic cluster's margins grow as a real one's do. The shared fixtures of the tests set `shares_cores` themselves, so their conditions are unchanged.

**Test.** `test_no_cluster_gives_up_the_bound_on_answer_times` in `tests/deploy/test_provisioning.py`.
