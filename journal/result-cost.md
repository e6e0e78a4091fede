# First-use and per-result costs

## Problem

A burst of 500 runs on 40 hospitals with only 4 million rows took 100 to 118 CPU s on a loaded machine, so nearly all of that is fixed cost.
A sampled profile gave 42 s to the hospitals' replicas, 33 to workers, 13 to the hub and 12 to clients. In a separate profile of 200 results
with 10,000 groups, the client's garbage collector dominated.

## Changes

The machine's load varied by more than any of these gains, so none is established as a change of the p99.

| Change | What it removes |
|---|---|
| Decoders are prepared before a node serves, and before its children fork | 12 ms in each process of a first burst |
| A curve's isotonic regression is ten lines, tested against SciPy | The import of `scipy.optimize`: 0.5 s of the first curve's wait, and 1.1 to 1.4 of the clients' 12 s |
| A result keeps tuples by column and its partials as bytes, and builds rows on first use | Two dicts per row and an integer per value, until they are read. The benchmark reads the rows within the wait. |

## What lost

SQLite spills changed pages past its 2 MiB cache through a file layer in Python, which took 1.7 of the replicas' 42 s. With `cache_spill`
at 16 MiB that vanished from the profile. But the median node then held 172 MB after the burst in place of 140, and six tests of storage faults
failed, probably since they rely on spilled pages. The gain was too small to pursue.

We expected prepared decoders to remove most of the 1.7 s that replicas spent decoding. It stayed at 1.6 s, so that time is per message.
