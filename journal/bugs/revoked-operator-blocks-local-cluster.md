# A revoked operator made a local cluster's nodes look unreachable

An independent model tester of side channels found it, as a regression from [the status for members only](status-shows-hash-of-rows.md).

**How it showed.** `cluster status` called healthy nodes unreachable, and `cluster up` failed after 120 s, while runs completed.

**Cause.** The cluster asked a hospital's nodes only as that hospital's operator.

**Fix.** It asks as the admin if the operator is refused, or her profile cannot be read. The admin does not see a fetch of rows, so `cluster up` then does not wait for one.

**Test.** `test_status_is_available_without_the_key_of_an_operator` in `tests/deploy/test_local_cluster_keys.py`.
