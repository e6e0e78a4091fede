# A grown group re-formed from its earlier members, and lost data

**Found by** independent model testers of storage and of operations. hub-3 was down while hub-4 and hub-5 were added.
hub-1 and hub-2 then lost their disks and rebooted, and the three elected hub-3 unanimously.

**Cause.** An empty disk without a witness counted as possibly current, in whatever membership the candidate had.

**Fix.** Four rules:

- A voter whose disk started empty is stale once any candidate has entries.
- A voter's addition commits only on a majority of the previous voters too. Otherwise two of four could miss a fifth.
- A file beside the certificate records the last membership change, so an older data disk is stale after a reboot too.
- A unanimous election waits 1.3 s after the start, and yields to a running voter with a longer log that it does not
  know.

The first rule alone was not enough: a model reviewer broke it with one old and one empty disk, and with three empty
founders that started together.

Cost: a group that starts without witnesses elects 1.3 s later. A restore on rebooted machines needs a vouch unless a
majority has backups from after the last membership change. The systemd unit makes the node's directory writable.

**What remains.** Two founders return to whole-machine images from before the growth, the third missed it, and no new
member is reachable. The three then have exactly the bytes of a power failure before the growth, after which they must
resume by themselves. Only refusing every addition while a voter is down would prevent that, and then a dead machine
could not be replaced. Refusing only a fifth voter would leave the same loss with four; it was not built.

**Tests.** `tests/simulation/test_lost_histories.py`, whose expected failure is the remainder, `test_growing_groups.py`,
and `test_rebooted_disks_from_before_a_growth_do_not_refound_the_group`.
