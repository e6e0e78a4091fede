# A restored hub opened without an acknowledged certificate revocation

An independent model tester of the core found two ways on real processes. In both, a revoked researcher then ran a request and read its result.

## Cause

A restored hub opens once half of the members that it knows of have returned. The hospitals that acknowledged the list did not have to include one of that half.

- A hospital whose last leader was revoked counted as unable to connect, although its other replicas could.
- A hospital that had just joined or been admitted counted as a holder, although a restored hub might not know of it.

## Fix

Only the revocation of a whole group takes a hospital out of the count. A first version also left out a hospital whose group had been revoked and given new keys, so the last leader's issue number now decides. An addition is uncertain until most earlier members have stored it, as a removal already was.
A hospital with an uncertain membership counts only if it lacks the change, so the holders are a majority of every set of members that a restored hub can have.

## Cost

While half of the earlier members are down, adding hospitals no longer lets the admin's changes be acknowledged. They still take effect.

## Tests

The last two tests of `tests/hub/test_departures.py`.
