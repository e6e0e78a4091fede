# A year of history at the hub

## Problem

A year has 1,825,000 runs and 110,000 requests. That is 4.2 GB of state and 36 GB of archives, and copying it all takes about 7 minutes.
A replica should vote within 60 s. Lists run on the replica's thread, so a slow one also stalls runs.

`benchmarks.hub_history` writes such rows and archives directly. All figures are from 8 oversubscribed cores, loopback and the page cache.

## Lists

These have a whole year's rows, with `--document-bytes 1`. Each range is three calls.

| List | Before, ms | After | Change |
|---|--:|--:|---|
| A frequent user's runs of one request | 718 to 961 | 4 to 5 | An index by request and researcher |
| A hospital's requests by decision | 236 to 442 | 3 to 4 | A partial index, without approvals |
| The preview's 109,480 approvals | 1,600, without its arithmetic | 921 to 1,017, with it | A call with five columns, and one computation per distinct charge |
| The inbox, a search, and a page of requests or runs | 8 to 94 | 10 to 108 | None |

The preview's figure omits the hospital's spending by request, and 100 documents. Sums at the hub would be faster, but
a request cap needs each request's spending, which only the hospital has.

## Catch-up

A vote needs only the state, and did before. It cannot endanger a result: a new blob counts only the stores that have synced it, and the replica
stays unhealthy until it has the old ones. A recent blob may have been on two disks only, so the repair now starts with the smallest.

| Runs | State, MB | Archives, MB | Restart, s | Votes from an empty disk, s | Healthy, s |
|---|--:|--:|--:|---|---|
| 182,500, under the heaviest load | 416 | 490 | 3.3 | 15.0 | 25.8 |
| 1,825,000, without documents | 1,196 | 490 | 2.6 | 14.0 | 19.8 |
| 365,000 | 832 | 196 | 3.2 | 16.5, 12.4, 9.9 | 21.3, 15.6, 11.9 |
| The same, alternately, with three chunks outstanding | | | | 14.0, 9.3, 7.1 | 17.4, 12.3, 9.5 |

**Extrapolated,** five times the last row gives a vote after 35 to 70 s, which counts the process's start five times. A link of 1 Gbit/s needs 34 s
for the state. The archives still take about 7 minutes, at 85 MB/s.

Documents and approvals are 3 of the 4.2 GB. Moving them into archives would give the target a real margin, and was not built.

The benchmark's first version showed 0.3 s, because the empty replica replayed a log that had never been compacted, and got no history.
It now fills the log, and prints the size that the replica has.

## Backups that copy an archive once

Archives are nine tenths of a year's backup, and never change. With `node backup --archives DIRECTORY`, they are kept in that directory, and the tar file lists their ids and sizes.

- **Each backup still reads every archive there.** Trusting a name and a size would let one damaged file spoil all later backups unnoticed. The items' checksums need no further hash, and a damaged copy is replaced.
- **It is an option,** since a tar file of 0.5 restores by itself, and scripts depend on that.
- **Only archives without an erasure are shared.** Small blobs are extended and deleted within minutes, so they would fill the directory with files that nothing collects.
- **A restore keeps the intact archives that the disk has.**

## A preview that lists no old approval

The preview read every approval with unused runs, in pages of 10,000. The hub now lists the newest 1,000, and groups the older ones by epsilon and unused runs.
For a group, the request cap is applied without its requests' spending, so the total stays an upper bound. SQLite still reads each approval once, in ranges between which the replica applies commands, since one query held its thread for 0.48 s; a running total would have to follow every vote, run and loss.

## A whole year, measured

At commit f01a59d3, one virtual machine with 8 cores held all three replicas, each with 4,168 MB of state and only 98 MB of archives. A restart took 3.0 s, and **an empty replica voted after 18.8 s.**
Lists took 4 to 116 ms. The preview had 1,200 rows and took 0.49 s, before its query was divided into ranges. So documents and approvals stay in the state: moving them would shorten each backup and catch-up by about two thirds, but no target needs it.

## Archives, repeated calls and deadlines in release 0.6

Once 1,000 runs are final (`archive_run_count`), they move with their partials and the receipts into one compressed blob. One command
then replaces their rows, and the small blobs are deleted. The state keeps each run's id, researcher, fingerprint, location
and contributors, so idempotency and verdicts never depend on a blob. A run of over 8 MiB gets an archive of its own. While 50 runs are open, and for the last runs of such a burst, archiving waits for a backlog
of 30 archives.

### Repeated calls

A client repeats a slow call at another replica, and a paused replica can apply its copy much later.

| Change | Identity | A late copy |
|---|---|---|
| A request | The hash of its document | Finds the request |
| A withdrawal | The request | Finds its outcome |
| A run | The researcher, request and idempotency key | Finds the run. It is refused if any submission of that run has been refused since it was sent. |
| A removal or admission | A number that the client draws first, and signs | Changes nothing after a higher number |
| A revocation list | Its serial numbers | Adds nothing |

A client raises a refusal only if it holds for every copy, or if every attempt was refused. Otherwise it raises `UnavailableError`.
It does not repeat a call whose message is still being transferred. A hospital's call and `wait_for_result` also await that transfer, for up to 1,024 s.

Some refusals of a run depend on state that can change: a pending request, an accountant, or a [ballot](../docs/hub.md#ballots). The hub
commits each of these under the run's id, and from then on admits only an **attempt** with a higher number. A restore can lose that record,
so an attempt also holds only in its [generation](../docs/hub.md#generations-and-interrupted-runs). A first attempt has the generation in which its connection
opened. A client that still waits sends a stale attempt again under a new number, which costs two round trips.

### Deadlines

Each replica times a run on its monotonic clock from the moment that it applies the admission. No wall clock affects a deadline.
After a restart, a change of leader or a late admission, a replica asks the others for their remaining times, and all adopt the shortest.
After a late admission that waits 4 ms for each open run, until a third of the deadline at most. With over 1,000 open runs, only the leader then answers.

If every process has restarted, the machine that admitted a run still knows its time, unless that machine has rebooted.
When no replica knows the time, or the only one that does applied the admission late, the run closes late by at most its deadline. It never closes early.

Deadlines stop while the hub has no quorum for over 3 s. Each replica extends its timers by the time in which it saw none, and the exchange undoes that if another replica saw one.
A restarted machine forgets a time that would end within 3 s. After such a gap in its replies, a hospital lists its open runs, and serves the extended ones again.
