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

**What remains.** One founder missed the growth, a second has an old or empty disk, and no new member is reachable. The
third has an old data disk and no record of the growth: its `NAME.membership` was restored too, with its home directory
or a machine image, or had not been written yet. The three then elect a leader.

This is avoidable, and was not fixed for lack of time. Once reached, the state looks like a power failure before the
growth, but it need not be reached. The group could refuse to increase its voters while one is down, or until the others
have stored the record. We first argued that a dead machine could then not be replaced. A model reviewer refuted that:
a replacement can remove first, or swap the two voters atomically.

**Tests.** `tests/simulation/test_lost_histories.py` and `tests/consensus/test_membership_witness.py`, with expected
failures for the remainder, `test_growing_groups.py`, and
`test_rebooted_disks_from_before_a_growth_do_not_refound_the_group`.
