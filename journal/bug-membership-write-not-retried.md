# A failed write of `NAME.membership` was neither retried nor reported

**Found by** an independent model reviewer. One founder's certificate directory was full during a growth. The node
reported no problem, its old data disk later passed as current, and the hub lost a request.

**Cause.** The replica counted the change as recorded before the write, whose error was only logged.

**Fix.** The write is retried every 0.25 s, and its error is a health problem until it succeeds. Cost: a node with a
read-only certificate directory is unhealthy after a membership change, though it serves. A growth still does not wait
for the write; see [what remains](bug-grown-group-refounds-itself.md).

**Test.** `test_failed_membership_write_does_not_hide_an_old_disk`, whose case `unwritable` is an expected failure.
