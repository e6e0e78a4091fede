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
