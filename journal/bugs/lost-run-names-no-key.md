# A fit or margin whose run the hub had lost raised `NotFoundError`

**Found by** an independent model tester of the core, in histories with restores of the hub.

**Symptom.** `fit_model`, `execute_run` and the check of `submit_run` raised "no run has the id", which reads as if nothing was paid. It named no `fit_id` or idempotency key, although earlier rounds or steps had been charged.

**Cause.** A restore loses an open run that no hospital has debited, and only `UnavailableError` got the advice for a repetition.

**Fix.** A call or command that awaits a run of its own reports that loss as `UnavailableError`, with the argument that makes its repetition free. `wait_for_result` still raises `NotFoundError`, since repeating it would not help.

**Test.** `test_fit_whose_round_the_hub_has_lost_names_its_fit_id` in `tests/cli/test_run_recovery.py`.
