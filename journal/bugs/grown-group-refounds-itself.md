# A grown group re-formed from its earlier members, and lost data

**Found by** independent model testers of storage and of operations. hub-3 was down while hub-4 and hub-5 were added.
hub-1 and hub-2 then lost their disks and rebooted, and the three elected hub-3 unanimously.

**Cause.** An empty disk without a witness counted as possibly current, in whatever membership the candidate had.

**Fix.** Five rules:

- A voter whose disk started empty is stale once any candidate has entries.
- A voter's addition commits only on a majority of the previous voters too. Otherwise two of four could miss a fifth.
- A file beside the certificate records the last membership change, so an older data disk is stale after a reboot too.
- A recovering voter votes only 1.3 s after its start, and not while a running voter that it does not know has a longer
  log. At first only the candidate checked this, but the later voters do not contact a candidate that they have removed.
- A fourth voter's addition is provisional until all three earlier voters have stored it, or the missing one is removed. A
  second log entry records that. No fifth voter is added meanwhile. At first any removal ended that state, and an independent model
  tester re-formed the group from the missing voter, the removed one and one empty disk.

The first rule alone was not enough: a model reviewer broke it with one old and one empty disk, and with three empty
founders that started together. The first four failed with a restored home directory. With the fifth, three disks of each
earlier membership know of its successor, so one is intact after any two losses, also of whole machines.

Cost: a group that starts without witnesses elects 1.3 s later. A restore on rebooted machines needs a vouch unless a
majority has backups from after the last membership change. The systemd unit makes the node's directory writable. A
group cannot grow from three to five while a voter stays down.

**What remains.** A dead machine of a group of three must be replaceable, and it never learns of its replacement. If it
is started again, the other two have lost their disks, both also lack their current `NAME.membership`, and no new member is
reachable, the three elect a leader. We first claimed this for one lost file too. [That was wrong](one-membership-file-is-ignored.md).

No rule can prevent that loss. The two had to acknowledge writes while the third was down. The three then have the same
bytes as after a power failure before the replacement, from which they must resume. That holds whether the replacement
adds first, removes first or swaps atomically. Two other designs were considered and not built:

- The fourth voter stays a learner until the dead one is removed. The same history loses the same data, and two empty
  disks, which are survived now, would lose data too.
- An empty disk votes only after a vouch. Two old disks still elect, and replacing one disk during a power failure would
  need the command that gives up data.

That tester found the argument sound for a replaced voter, given that the group may later grow to five. It does not cover a provisional group of four
whose missing voter merely returns: two lost disks then break the promised "2 of 4". The learner design would avoid that only by not being a group of four, and
loses data with the same two disks. So the promise is one disk while the addition is provisional, and `group add` says so.

The two histories for that case: (1) the three lose power while no addition was ever made; (2) a fourth is added while the third is down, entries commit, and the two machines
return to images from the moment of (1), with the fourth unreachable. The three have the same bytes and get the same messages. They must resume in (1), and must not in (2).
Only never having a fourth voter while one is down avoids (2), and then a dead voter could not be replaced by `group add`. We weighed the learner design again, and
it loses data in every history that this one does, and also in the tester's original one with two empty disks. A growth under release 0.2 is never provisional, but the
upgrade's `group wait` passes only once the missing voter has caught up or is removed, which is the same condition.

A later review proposed to refuse `group add` while a voter is down, unless the operator names it as the one to be replaced. That saves no data, and was not built.
After the refusal the group stays three and goes on acknowledging writes on two disks. The same two machines then return to the same images, the same
voter starts, and the three elect a leader without those writes. `test_the_same_faults_lose_the_write_without_any_addition` in `tests/simulation/test_lost_histories.py` runs that history.

`NAME.membership` stays, since it covers this case whenever only the data disks are old. It is [written before the addition](membership-write-not-retried.md).

**Tests.** `tests/simulation/test_provisional_growth.py`, whose random histories return two machines to images of any age;
`test_growing_groups.py`; `test_rebooted_disks_from_before_a_growth_do_not_refound_the_group`; and
`tests/consensus/test_membership_witness.py`. `tests/simulation/test_lost_histories.py` has expected failures for
the remainder.
