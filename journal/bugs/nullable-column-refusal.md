# A refusal for differing schemas gave advice that did not work

**Found by** an independent model tester of clients. With `age` nullable at one hospital, `COUNT(*), AVG(age)` was refused with "declare [keys] and [bounds]",
although both were declared.

**Cause.** A mean of a nullable column needs its own count, so the releases differ. One message served for every difference.

**Fix.** The message names the columns whose declarations differ, and advises `IS NOT NULL` where their nullability does. The SQL stays refused, since each
hospital derives the release from its own schema.

**Test.** `test_a_refusal_names_the_nullable_column_and_its_advice_works` in `tests/cli/test_schema_differences.py`.
