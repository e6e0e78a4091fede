# An import without --schema could switch to the default schema

**Found by.** An independent model tester of clients.

**How it showed.** A hospital that refreshed its data while it was removed got another privacy unit, and approved
requests excluded it.

**Cause.** The command read the current schema from the hub, and took an unlisted dataset for a new one.

**Fix.** An operator's command asks the hospital, with `GetDatasetSchema`. After a restore, the hospital's schema may be
the backup's, so the command needs `--schema` until the hospital has reached the hub.

**Cost and wrong guesses.** One new call. A dry run with an operator's profile and no `--schema` needs the hospital in
place of the hub.

**Tests.** `tests/cli/test_import_schema.py`.
