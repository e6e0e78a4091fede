# A repeated submission computed a stored result again

**Found by** the history checker, once its [rule on second closures](history-checker-excused-too-much.md) was strict: in 3 of 8 soaks with overlapping restores.

**How it showed.** A researcher had read a result that excluded a hospital for its deadline. She repeated the submission with the same key while the hub
was restored again. The run got a second closure, and the excluded hospital was charged.

**Cause.** `submit_run` returned the stored result to the hub, and then submitted the run, expecting the hub to find it. A restore between the two calls lost
the result again, and the hub admitted the submission as a new run.

**Fix.** With a stored result, the client returns it to the hub and sends no submission. It compares the question with the stored one itself, and
raises `ConflictError` if they differ.

**Cost.** None. The repetition takes one call less.

**Test.** `test_a_restore_during_a_repeated_submission_does_not_compute_a_stored_run` in `tests/faults/test_hub_restores.py`.
