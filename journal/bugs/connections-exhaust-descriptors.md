# 1,650 connected researchers stopped the hub

**Found by** an independent model tester of limits. With a limit of 1,024 descriptors, nodes exited with "Too many open
files".

**Cause.** Nothing bounded connections, and a blob store took EMFILE for a failed disk.

**Fix.** A node raises its soft limit. A listener leaves 256 descriptors free by closing the least recently used
connection that is not a node's. EMFILE fails only that write. With a hard limit of 1,024, 2,000 researchers then
completed 4,000 of 4,000 runs.

**Tests.** `tests/hub/test_descriptor_limit.py` and `test_lack_of_descriptors_is_no_disk_failure`.
