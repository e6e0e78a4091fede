# With many wide schemas, a hospital never answered after a change of leader

Found by an independent model tester of limits.

**Cause.** A session's first report had every schema. At 121 wide datasets it passed the hub's limit of 32 MiB for one command,
and each new session sent it again.

**Fix.** A report takes datasets until they fill 512 KiB, and the next reports take the rest.

**Test.** `tests/owner/test_report_size.py`.
