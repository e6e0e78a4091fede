# After a hub restore, one lost run or absent hospital made catalogs and the library fail for everyone

An independent model tester of recovery found three cases.

| Case | Cause | Fix |
|---|---|---|
| `catalog list` failed with `NotFoundError`. | Any hospital returns a catalog's key, but only a contributor its run. | A list omits a catalog whose run the hub lacks. |
| Renewing an approval made every query of a catalog fail. | Each approving contributor counted as served, even if both copies had lost its partial. | It is excluded as `restored`. |
| `catalog list` and `library list` timed out while one hospital was absent. | Neither had `allow_omissions`. | Both have it. The commands and the console show the usual warning. |

## Tests

`test_lists_survive_an_absent_hospital_and_its_lost_run` and `test_a_partial_that_both_copies_have_lost_excludes_only_its_hospital` in `tests/hub/test_catalogs.py`.
