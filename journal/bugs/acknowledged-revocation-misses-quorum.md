# A restored hub opened without an acknowledged certificate revocation

An independent model tester of the core found two ways on real processes. In both, a revoked researcher then ran a request and read its result.

## Cause

A restored hub opens once half of the members that it knows of have returned. The hospitals that acknowledged the list did not have to include one of that half.

- A hospital whose last leader was revoked counted as unable to connect, although its other replicas could.
- A hospital that had just joined or been admitted counted as a holder, although a restored hub might not know of it.

## Fix

Only the revocation of a whole group takes a hospital out of the count. A first version also left out a hospital whose group had been revoked and given new keys, so the last leader's issue number now decides. An addition is uncertain until most earlier members have stored it, as a removal already was.
A hospital with an uncertain membership counts only if it lacks the change, so the holders are a majority of every set of members that a restored hub can have.

An independent model tester of restores then found two neighbours on real processes.

- A revoked group left the count at once, but a restored hub took its certificates, and it made half of the members together with a valid hospital that lacked the list. It now counts as absent until it is removed, unless every other member has the change.
- A restore forgot that a first connection, an admission or a removal was uncertain. The network records now name those hospitals, and get a new version when one becomes certain. Treating every returned name as uncertain would let one absent hospital stop all acknowledgements of an erased hub.

## Cost

While half of the earlier members are down, adding hospitals no longer lets the admin's changes be acknowledged. They still take effect.

## Tests

`tests/hub/test_departures.py`, from `test_one_revoked_node_does_not_take_its_hospital_out_of_the_count` on.
