# A hospital that had left blocked a restored hub for good

An independent model tester of the hub's fixes found both cases on real processes. A hospital was removed, stopped and revoked, and the hub was later restored.

- A run that had excluded it as `removed` could never be resumed, although the other hospitals were charged.
- A request that had been read as `rejected` was listed as `pending`, and could not be read. With an erased hub, that held for every rejected request that named it.

## Cause

Two earlier fixes made a restored hub wait for every hospital that may hold a closure or the veto of a withdrawal, removed or not. Nothing ended that wait
for a hospital that can never connect again.

## Fix

The hub no longer waits for the closures of a hospital that is removed and whose group is revoked, since it cannot return them.

Votes need more. The first idea was to ignore such a hospital there too. But it can hold the only rejection or veto of a request, which would then read as
`pending`, or get the other outcome. Exempting only a hospital that the backup shows as revoked fails for older backups and erased hubs. So the command that
revokes a removed hospital also adds a `Departure` to the network records, with its votes against requests and the pending requests that it had not decided.
It has the revocation's version, so a hospital that has stored the one has the other. A hub adopts a returned departure only for a group that the authority has revoked.

## Cost and limits

The network records grow by about 100 bytes for each such vote. Approvals are left out, because they are far more numerous and cannot be verified once their signer
is revoked. The list of undecided requests tells the hub which missing votes were approvals, and it refuses to call such a request pending if they would integrate it.

A run that only the revoked hospital knew is lost with it, so its idempotency key starts a new run.

A hospital that disappears with the hub's loss has no departure, so a rejection by another hospital stays unreadable, unless [that one has stored the outcome](lost-rejection-stays-unreadable.md). In one history the vanished hospital had vetoed a withdrawal, and `withdrawn` was read.
In the other there was no withdrawal, and `rejected` was read. The remaining disks are equal, so either answer reverses a final outcome in one of them, and the hub refuses.
`tests/hub/test_restore_limits.py` has the expected failure.

## Hospitals that left under 0.4

Their departures were recorded at the next epoch. An independent model tester of upgrades showed that an upgrade by the guide starts none, so a later restore lost their votes.
The conversion of the tables now records them.

## Tests

`tests/hub/test_departures.py` and `tests/formats/test_departure_conversion.py`.
