# A replica was healthy too early

Background and method: [Independent checks](independent-checks.md).

Once nodes started faster, the test of a damaged dataset failed once: it ended before the replica had fetched its copy.
A restarted follower reported no problem as soon as it knew its leader. Its state was then still empty, so it knew of no
dataset that could be missing, and a rolling restart could have moved on to the next replica. A node is now healthy only
after one read barrier since its start (f5845e9). The new test saw an applied index of 0 without that change, in the hub too.

The simulation of the whole network ran seeds 1,000,000 to 1,023,999 on 95b44d3 without a failure.

## What health checks report in release 0.6

`/health` answers 200, or 503 with a list of problems: an expired certificate, a nearly full disk, no leader, a replica that is catching up, a log entry that has waited
5 s to be synced and applied, a snapshot that is being verified or fetched, a dataset that must be imported again, no worker, a silent hub,
a link or hub that is too slow for the default deadline, a learner whose `members` lacks its unreachable voters,
a ledger that is not yet compared with its receipts, a leader without a hub session, receipts, partials or requests that are being sent or fetched, runs that have made no progress for 5 s, or
a run that has waited a minute for a worker. A restarted replica answers 503 until it has applied its group's log and, after a reboot or a change of their files, hashed its snapshots.
Both also warn, without failing, once refused envelopes [reserve](../docs/guarantees.md#the-reserve) a twentieth of a budget.
They also warn if the link and the hub alone take 6 s of each run, and name the measured times.
A replica needs space for two snapshots of a dataset during an import. No upload or fetch takes the last 256 MiB of its disk, or the last quarter
of a disk under 1 GiB, and a disk with less than half of that free counts as nearly full. Only a hub's fetch of missing blobs may use the other half. A replica that lacks the space keeps running and says so.
It fetches the new rows once it has deleted the replaced ones. If a majority lacks the space, the import fails and changes nothing.
`node check` exits with 1 if any check failed. It reads every snapshot in full to verify it.
