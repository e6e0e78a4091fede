# Empty founders founded a group again while its later voters still named the lost leader

**Found by** a run of the scripted simulations with other random draws. One scenario failed in 4 of 30.

**How it showed.** A group had grown from three voters to five. The three founders lost power, and returned within about two seconds with empty disks. They elected a leader without
any committed entry, although both later voters ran and had connected to them.

**Cause.** Founders wait 1.3 s for the vote request of a voter that they do not know. A new connection prompts that request, but did not while the voter still named a
leader. It names a silent leader until its first campaign after the election timeout, and its campaigns are up to 1.6 s apart.

**Fix.** A new connection prompts a campaign whenever the replica is already campaigning or suspects its leader. A pre-vote cannot depose a healthy leader.

**Test.** `test_empty_founders_found_no_group_while_later_voters_run` in `tests/simulation/test_lost_histories.py` now has 30 seeds, of which 5 failed without the fix. It was
not shown on real processes.
