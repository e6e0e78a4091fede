# A hub restore lost an acknowledged request that nobody had decided

A model reviewer of the recorded faults noted that the argument for this exception overlooked the author's client.

## Cause

Only the process that had submitted the request kept it, in memory.

## Fix

The client stores each request that it submits beside its results. When the author reads one that the hub lacks, by its id or a prefix, it submits the same signed document again.

## What remains

Until that read, lists and the data owners' inboxes lack the request. Only the lost disks and the author's client ever had it, so until she connects, the hub's disks and messages
are those of a history without the request. It must answer an inbox in that history, and cannot tell the two apart. The only remedy is a further copy before the acknowledgment.
At a hospital, that would stop submissions while it is absent, and let any researcher fill its disks with requests that nobody there has accepted.

## Tests

`tests/hub/test_erased_hub.py`. The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
