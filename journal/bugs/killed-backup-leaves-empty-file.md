# A killed `node backup` left an empty backup, and copies of secrets

**Found by** an independent model tester of interrupted procedures. The repeated command refused to overwrite the empty file, as it does a complete one.

**Cause.** The command reserved the name with an empty file, and then renamed the archive onto it. Nothing removed a killed command's staging directory.

**Fix.** The archive gets its name by one hard link, or by a rename on a file system without those. A restore, or the node's next backup to the same directory, removes the
earlier staging directories. Keys and configuration files are created the same way, since a failed `certificate request` could leave an empty
`.partial-key` that its repetition kept.

At first the staging directory was named after the file, so a backup under another name, such as a dated one, did not remove it. It is now named after the
node. A shared lock on the data directory tells a running command from a killed one, so this needs no locks on a network share. Until that next backup the
directory stays, with mode 0700, where the operator had asked for the same secrets.

A closed terminal killed any command in the same way, so an import left patient rows in its work directory. SIGHUP now runs the cleanup, as SIGTERM does.

**Test.** `tests/deploy/test_killed_backups.py`.
