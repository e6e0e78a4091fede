# A hospital's rebooted majority elected a leader that lacked committed entries

Found by an independent model tester of reboots and old disks. A model reviewer also showed that the election's wait could be skipped.

**Symptom.** One replica of three was down while the other two committed. After a power loss one of those two had an older disk, and the
intact one booted over 10 s late. The hospital then released a value for a request that it had revoked "for good", lost the rows of an
acknowledged import, or, with images of the hub, spent its budget a second time. The intact replica exited as diverged, and its message
advised emptying its disk.

**Cause.** Release 0.4 let a hospital's majority elect a leader 10 s after a reboot, if no disk showed a loss. The argument was that the hub's
receipts hold everything that the hospital has acknowledged. They do not hold a revocation made while the hub is down, a refusal, or any
rows, and the hub can itself be rolled back. [The earlier argument](rebooted-majority-waits.md), that two rebooted replicas cannot tell
this history from a plain power loss, was right for hospitals too.

**Fix.** That election is deleted. A hospital waits for every replica or for its operator, as the hub does.

**Rejected.** A diverged replica could hand its later records to the leader. That leaves the time until it returns, during which the
hospital releases values.

**Cost.** Availability gives way to approval, budget and confirmed data. A hospital whose majority has rebooted while another replica is down
stays unavailable until that replica runs, an empty replacement runs under its name, or the operator vouches. In 0.4 it resumed after 10 s.
The same holds if one replica of three is down and another reboots, or exits after a failed write. Runs exclude the hospital meanwhile, uncharged.

**Test.** `test_silent_rollback_in_a_hospitals_majority_loses_no_commit` in `tests/simulation/test_majority_resumption.py`. Its predecessor
asserted that the committed write was lost.
