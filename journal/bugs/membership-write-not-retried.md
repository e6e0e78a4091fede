# A failed write of `NAME.membership` was neither retried nor reported

**Found by** an independent model reviewer. One founder's certificate directory was full during a growth. The node
reported no problem, its old data disk later passed as current, and the hub lost a request.

**Cause.** The replica counted the change as recorded before the write, whose error was only logged.

**Fix.** The write is retried every 0.25 s, and its error is a health problem until it succeeds. Cost: a node with a
read-only certificate directory is unhealthy after a membership change, though it serves.

That left the growth committed while the write failed. Now the leader asks each running voter to record the current commit position before it adds a fourth, and
refuses the addition if one cannot. Every backup from before `group add` lacks that position. Recording the addition itself before its commit was rejected: a failed
write would block the log, and a truncated entry would mark a current disk as old. Cost: up to two heartbeats per addition.

**Test.** `test_failed_membership_write_does_not_hide_an_old_disk`.
