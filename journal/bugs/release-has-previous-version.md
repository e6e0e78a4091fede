# Release 0.4 called itself 0.3.0

Found by an independent model tester of operations.

**Symptom.** Installing the wheel or the git URL of 168bdbac over 0.3 changed nothing, and `group status` showed one version for both.

**Cause.** The version was to be raised when the release was cut, which never happened. The test of the current release's archive passed on that of 0.3, and the script that writes archives no longer ran.

**Fix.** The version is 0.5.0. The archives of 0.4.0 were recorded from 168bdbac, and its state machines are frozen in `migrations/format4/`, with the definitions that they reach.
A branch in the live rules for each corrected command was the alternative. It was rejected because every later correction would have had to remember it.

**Tests.** `test_each_format_and_wire_version_has_its_own_release` in `tests/formats/test_stored_releases.py`, and the cases of 0.4.0 in `tests/formats/` and `tests/deploy/test_upgrade_from_earlier_releases.py`.
