# A review described another release than the request's

**Found by** an independent model tester of clients. A hospital added a third value of `sex` while a request was pending. Its data owner read that a run
releases three groups, although the request has two. The run then excluded her hospital with a text that suggested forgery.

**Cause.** The review compiled the SQL with the present schema, and did not compare the plan with the signed release, as the hospital does.

**Fix.** The review makes the hospital's comparison for every dataset, names each that fails it, and describes the release with a schema that passes.
The text of `not_integrated` names a changed schema.

**Test.** `test_a_review_names_a_schema_that_no_longer_gives_the_release` in `tests/cli/test_schema_differences.py`.
