# Results that are stored during `group remove` can have too few copies (open)

**Found by** an independent model tester of the core. While the hub shrank from 5 voters to 4, two stores stalled. The removal succeeded, 2 of the 4 disks
were lost, and with them 5 of 5 results that had been read.

**Cause.** The copies are counted only before the removal. A write after that count can use the removed voter for its majority. A hospital's import has the same race.

**Unfinished attempt.** The client had the copies counted again after the commit, in a call of its own, since the removed replica may have served the removal
and then cannot read the state. An import counted again if the members had changed. The tester's script then got an error in place of the success, but one new test failed
and the membership tests had not run, so the change is not in the code. It looks like the right fix.

**Tests.** The expected failures in `tests/hub/test_removal_races.py` and `tests/owner/test_member_removal.py`.
