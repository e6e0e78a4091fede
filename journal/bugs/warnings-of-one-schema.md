# Warnings used only the first hospital's schema

**Found by** an independent model tester of the clients.

**Symptom.** `sex = 'F'` counted 1,000 of 2,000 women without a warning, since the second hospital declares `female`.

**Cause.** `check_request` and `review_request` each compiled one schema.

**Fix.** Both add the warnings of every other schema, and name the dataset.

**Test.** `tests/cli/test_paid_runs.py`: `test_warnings_cover_the_schema_of_every_hospital`.
