# A refresh made its catalog unavailable while half of the hospitals were down

It was a recorded cost of [the fix for replaced cells](restored-hub-serves-replaced-catalog.md), which a model reviewer of the known issues listed as a regression from 0.4. In a network of two, one outage and one refresh refused every query.

## Cause

The hub replaced the earlier publication at once, and could serve the new one only after most hospitals had stored it. A restored hub also waited again for a key that had long been durable.

## Fix

A publication takes effect when it is confirmed to its author. Until then the hub keeps the earlier one and serves that. We had rejected this because the author has read later cells by then, but the same holds between
the closure of any refresh and its publication, and her call says that it is not confirmed.

A known loss deletes the kept publication, since the lost history may have served its successor. For the same reason, none is kept while a member is absent after a loss.
The network records now name the catalogs whose key is not durable, so a restored hub serves any other returned key at once.

## Cost

Each refresh changes the network records twice. If the hub is restored while a refresh is unconfirmed, or before any returning hospital has learned of the confirmation, queries are still refused until enough hospitals have the key.
In one history the refresh was served, and the earlier cells would undo it. In the other only this hospital has the key, and a second restore without it would undo the refresh.

## Tests

`tests/hub/test_lost_publications.py`, from `test_the_earlier_cells_are_served_while_a_restore_could_lose_a_refresh` on. That one replaces a test which required the refusal. The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
