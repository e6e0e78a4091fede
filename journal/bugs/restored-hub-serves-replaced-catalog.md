# After a hub restore, a catalog's replaced cells were served as complete

An independent model tester of the core found it. The author read her refresh while its contributor was down, and the one other hospital stored its key. That hospital was down at a restore,
and queries then counted about 100 in place of 5,000, without an exclusion.

## Cause

One holder confirmed a publication, but any half of the members reopens a restored hub.

## Fix

More than half of the members must store the key, or all that the request names. So either the reopened hub has the key, or every hospital with cells is absent, and a query excludes it as `unknown`.
The hub serves no partial of a refresh before that, so no reader sees cells that a restore can take back. It stores the version that each such publication waits for, and forgets it once that is durable.
A first publication is served at once, since no earlier cells exist. A returned one waits, since an absent hospital may hold an earlier one.

While a member is absent after a loss, the hub also refuses a query if it has a later result without its key.

## What was tried

- **Confirmation by the run's contributors.** A refresh of only some datasets was then lost with them, and the other hospitals' earlier cells came back.
- **Refusing every query while a hospital of the request is absent after a loss.** It is safe too, but one paused hospital of forty would stop the starter catalog.
- **Refusing queries until the refresh is durable.** That was the first fix, and [a regression](refresh-stops-its-catalog.md).

## Cost

A refresh takes no effect while half of the hospitals are down and one of those is in its request. In a network of two, one outage suffices.

## Tests

`tests/hub/test_lost_publications.py`, and
`test_a_catalog_is_confirmed_by_most_hospitals_or_by_all_of_its_request` in `tests/hub/test_departures.py`.
