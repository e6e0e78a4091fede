# A hospital that declined every run after a restore was healthy

Found by an independent model tester of the operator's tools, who restored a backup of 0.1 and skipped the import as the manual allowed.

**Cause.** Such a backup lacks the secret that decrypts a receipted import, so the hospital cannot tell whether its rows were replaced, and
declines. No health check reported that state.

**Fix.** It is a health problem that names the import, so `group wait` fails. The manual requires the import after such a restore.

**Test.** `test_a_hospital_is_unhealthy_while_a_recovered_import_lacks_its_rows` in `tests/simulation/test_sync_health.py`.
