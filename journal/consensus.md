# Consensus: the core, recovery and failure detection

Timings are from a shared 32-core VM that other jobs kept at a load average of 20 to 110. They guided decisions
and are not figures for the docs.

## Problem

A debit must survive a replica that returns with an old or empty disk. In a restore test, etcd 3.4 lost an
acknowledged write in 6 of 6 trials. Of four Python libraries, none handles such a disk, and two do not fsync before
they acknowledge. The fix changes how votes and commits are counted, so it cannot wrap an existing core.

We wrote one core without I/O, so that the simulator runs the production code. The recovery rule and the witness
came from a small randomized model that had no reads, snapshots, pre-vote or membership change.

## What the full protocol added to the rule

| Gap | Rule |
|---|---|
| X votes for L in a unanimous election, then leads a later term with B and commits. B loses its disk and grants L's delayed request. L wins without X's entry. | A unanimous vote counts only from the nonce that answered the pre-vote. A scripted test shows L elected without this check. |
| A leader loses its disk and campaigns for the same term. Raft's voters repeat their vote. | A vote is never repeated, and each election has a random id. |
| Replacing a dead member of three makes four. The new one's rejoin needs three active members, and two exist. | The new replica rejoins as a learner, before the membership changes. |
| A snapshot can be newer than the stored term, and an old leader could then contradict it. | A snapshot records the term in which it was taken. |
| After vouching, a forgotten index and term can be used again for another entry. | Vouching raises the term by a random multiple of a million. A replica whose commits conflict exits; wiping it automatically would destroy the only copy. |
| A witness on a real disk comes back with a restored machine image. | It includes the kernel's boot id. |

The leader tells a replica when it is active. The alternative, a replica finding its own rejoin entry in the log,
fails when a snapshot skips that entry.

## Failure detection

A timeout short enough for a 300 ms failover would fire on any busy machine. So a closed connection starts the
pre-vote at once, and the timeout of about a second covers only pauses and partitions. It stretches with observed
scheduling delay.

| Measurement | Result |
|---|---|
| SIGKILL of the leader to the next commit, 15 trials | 18 to 42 ms |
| SIGTERM, 8 trials | 4 to 18 ms |
| SIGSTOP, 8 trials | 590 to 684 ms (the signal came late in a heartbeat interval; the worst phase adds 250 ms) |
| 39 replicas under write load and 39 busy loops on 2 cores, 40 s, twice | 0 elections |
| 25 commands of 8 MiB, 3 trials | 1.5 to 2.2 s, no election |

The first extension was 4 times the delay with a half-life of 10 s. Some seconds after 600 MB of writes and five
restarts it still made a paused leader cost 1.9 s, so it became 3 times and 5 s.

123 idle replicas first used 0.58 to 0.60 cores (CPU time on a shared machine), nearly all of it for waking up. Three
changes together gave 0.45 to 0.50 in alternating runs: a heartbeat every 250 ms in place of 200, followers that tick
on the heartbeat in place of their own timer, and pings only on connections in use. They were not timed separately.

## What the simulator taught us

- **A passing campaign proved little at first.** The first 2,000 seeds passed, but power loss kept the groups down so
  often that only 180 logs were ever truncated. After rebalancing the faults, 500 seeds still missed 7 of 21 deliberate
  bugs, and "acknowledge before sync" needed 190 seeds, because the checker waited for an entry to be lost. It now checks
  at each commit and each recovery that a majority of disks holds the entry, and aims faults at the moments after an
  election, a vote or a recovery. That bug then failed the third seed.
- **The stricter checker was wrong once.** It failed 14 of 4,000 seeds by judging a commit under a membership that the
  leader had appended just after it. Those false alarms also made several deliberate bugs look caught.
- **Random faults rarely build an exact history**, such as figure 8 of the Raft paper or the first row above. Each such bug has
  a scripted scenario, and the suite checks that the scenario fails with the bug injected. Two scenarios did not at first.
- **One real bug, at seed 28,259.** A replica restarted with one record beyond its witness, compacted the witnessed record
  before its first sync, crashed again, and took its intact disk for a stale one. With one truly lost disk that stopped the
  group. Nothing was lost. Compaction now waits for the first sync, and the checker rejects any intact disk that is called stale.

On the final code, seeds 0 to 39,999 passed. They reached 223,842 elections, 108,924 lost disks, 33,848 snapshot installs,
26,855 membership changes, 16,360 log truncations and 2.4 million acknowledged writes. The simulator models files as lists of
records, so the real storage has its own crash tests. It does not vouch; scripted tests do.

## The rule of recovery in release 0.6

A restored backup looks like an ordinary crash, so a starting replica must prove that its disk is current.
After each fsync it writes the record's digest to its **witness**, a file outside the data that is valid for one boot.

| At start | State | Meaning |
|---|---|---|
| The log has the witnessed record | `active` | It resumes as a follower, as after a pause. |
| There is no witness | `recovering` | The disk may be old. This is also the first start. |
| The log lacks the witnessed record or the last membership change, a file is damaged, or the disk is empty and a candidate has entries | `stale` | It recovers, and its disk is known to be old. |

Until it is active, a replica stores entries but serves no client and counts toward no majority. It draws a
new nonce, and becomes active in one of three ways:

1. **Rejoin.** The leader sees the nonce, appends an entry, and commits it on a majority of the group,
   counting active replicas only. Once the replica has synced through that entry, the leader activates it.
   That majority intersects every quorum that could use a vote or an acknowledgement that the replica forgot.
2. **Unanimous election.** Without an active majority, a candidate needs the vote of every member, so its log
   is at least as complete as each intact one. Fewer than a majority may be stale, and no voter may restart
   between the pre-vote and the vote. Each voter waits 1.3 s after its start, and refuses while a voter that it does not know
   has a more complete log. Each voter is active once it has synced the leader's first entry.
3. **Vouching.** An operator declares the disk current with `riverbend node vouch`. The replica records this in
   `vouch.log` and in its process log. The most complete log among the running voters is then elected, whichever
   were vouched for, and whatever it lacks is lost. A replica that later returns with a more complete log exits and leaves
   its data untouched, even if it does not know whether those entries were committed. If a voter with newer data fails
   after a vouch, the group waits for it until the next vouch, which a waiting replica accepts too.

A replica whose log ends before the membership in its `NAME.membership` campaigns among those members, and as leader appends them with its first entry.
Vote messages carry that record, and each of its members whose log ends before it does the same. A machine that it omits gets no vote from that replica, even after a vouch.
So one current file keeps the members through a restore, whatever the age of the backup. The hub refuses a vouch while a running majority, or every running voter, shows no loss, since an empty
replacement for each absent voter then elects a leader, and voids no hospital's approvals.

The last two start an **epoch**, a range of a million terms. Its number is the Unix time or else higher than the last one,
and its first term is random. So a restored group does not reuse the terms of the history that it has lost. Every snapshot
lists where each epoch starts. A replica with a committed entry of another epoch at that index exits in the same way, and its
vote does not count. An epoch's terms also tell the state machine whether history is known to be lost: after a vouch, or if most
disks were stale or came from `node restore`. Such a disk counts as `recovering` once an epoch that it voted for has a commit.
