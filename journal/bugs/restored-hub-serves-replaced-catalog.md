# After a hub restore, a catalog's replaced cells were served as complete

An independent model tester of the core found it. The author read her refresh while its contributor was down, and the one other hospital stored its key. That hospital was down at a restore,
and queries then counted about 100 in place of 5,000, without an exclusion.

## Cause

One holder confirmed a publication, but any half of the members reopens a restored hub.

## Fix

More than half of the members must store it, or all of its contributors. So either the reopened hub has the key, or every contributor is absent, and a query that names one excludes it as `unknown`.
Requiring a majority alone would leave every refresh unconfirmed in a network of two while one hospital is down.

An unconfirmed publication is served too, so the tester's script still showed the earlier cells. While a member is absent after a loss, the hub therefore refuses a query if it has a later result without its key.
That also refuses a catalog whose author has not read her refresh yet, until she does or the hospital returns.

## What remains

If every contributor and every holder is absent, the hub knows of no later result. The other hospitals' cells are those of the earlier run, with its time, until one returns. Refusing every query while a hospital is absent would close this, but would stop all catalogs for one paused hospital.
Requiring a majority for each confirmation would narrow it to unconfirmed publications.

## Tests

`tests/hub/test_lost_publications.py`, and
`test_a_catalog_is_confirmed_by_most_hospitals_or_by_its_contributors` in `tests/hub/test_departures.py`.
