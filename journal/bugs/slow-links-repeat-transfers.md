# On a slow link, pulls, reports and results were repeated without end

A model reviewer and two independent model testers found them: no answer after 17.6 MB of pulls, a result of 2.4 MB that could not be read, and reports that failed runs.

## Cause

A hospital discarded any pull's reply that took 1 s. A client hedged and timed out a call whose bytes were still moving, so the copies shared the link.

## Fix

A late reply is used, since its deadlines count from its earliest possible time and envelopes need a fresh answer anyway. A receiver reports a slowly arriving
call, and progress in either direction postpones the hedge and the timeout.

Cost: a call can outlast its timeout while its connection transfers.

## Tests

`tests/transport/test_slow_links.py` and `tests/simulation/test_late_pull_replies.py`.
