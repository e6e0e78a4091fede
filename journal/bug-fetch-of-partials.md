# A restored hospital's fetch of its partials is late to show, and delays runs (open)

**Found by** an independent model tester of that fetch.

**Symptoms.** `group wait` passed in the 0.5 s between the election and the fetch, and a restore of the hub then lost 300 of 300 results. On a link of
1 Mbit/s, fetching 12 partials of 750 kB failed every run for 100 s.

**Causes.** `HubSession.is_fetching_partials` needs a report stream, and skips debits in the outbox. The fetch shares the link with the pulls.

**Fix.** None yet. In the tester's copy no result was lost once an unconfirmed epoch and any missing partial before the complete report counted too.

**Test.** The expected failure in `tests/simulation/test_hub_copies.py` shows the loss. Neither the gap nor the slow link has a test.
