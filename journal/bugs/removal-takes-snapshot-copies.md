# `group remove` could take away the only copies of a dataset

Found by a model's reading of the hub's check of its blobs, which hospitals lacked.

**Symptom.** With two of four replicas unable to fetch a snapshot, the removal of a third left one copy. Replacing machines faster than
they fetch could leave none.

**Cause.** A new replica is added once it has the log. Only an import required a majority of copies.

**Fix.** A removal fails with `UnavailableError`, which the client retries, while fewer than a majority of the other members have a
verified copy. It passes if the removed replica answers and lacks the snapshot too.
An independent model tester then lost 2 disks of a group that had just grown to 4, and with them the rows. So an addition is acknowledged under the same condition.
Its first version ignored a snapshot that no answering member had, and so passed when the holders were slow.
It also made the replacement of a hung machine fail, since a fetch could ask that one first and wait. A fetch now asks the peers that answer first.

**Cost.** Replacing a dead machine must be repeated if the copy outlasts the client's timeout.

**Test.** `tests/owner/test_member_removal.py`.
