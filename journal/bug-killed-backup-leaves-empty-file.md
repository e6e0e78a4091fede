# A killed `node backup` left an empty backup, and copies of secrets

**Found by** an independent model tester of interrupted procedures. The repeated command refused to overwrite the empty file, as it does a complete one.

**Cause.** The command reserved the name with an empty file, and then renamed the archive onto it. Nothing removed a killed command's staging directory.

**Fix.** The archive gets its name by one hard link, or by a rename on a file system without those. A restore, or a backup to the same file, removes the
earlier staging directories. Keys and configuration files are created the same way, since a failed `certificate request` could leave an empty
`.partial-key` that its repetition kept.

A backup under another name, such as a dated one, does not remove them. That is open, and was not tried.

**Test.** `tests/deploy/test_killed_backups.py`.
