# A confirmed catalog could not be queried after a restore of the hub

**Found by** an independent model tester of the fixes to the hub. Open.

**Symptom.** The only contributor was killed just after a refresh was confirmed, and the hub was restored. Queries then raised "has no closure" until the author read her result again.

**Cause.** A publication is confirmed once hospitals have stored its key. A contributor stores the closure of a complete run up to about a second later.

**Options, none of them built.** A hospital could acknowledge the key only with the closure. But it acknowledges all of the network's records by one version, so a missing closure would delay the confirmation of revocations.
The key could carry the closure. But every hospital stores all keys in one command, and a closure grows with its hospitals, which would [shrink the limit](catalog-keys-unbounded.md) to a few hundred catalogs in a large network.
Serving the earlier cells would undo a confirmed refresh. The refusal gives no wrong answer and charges nobody, and `riverbend run wait` by the author ends it.

**Test.** `test_a_confirmed_catalog_is_served_although_the_hub_has_lost_its_closure` in `tests/hub/test_restore_limits.py` is expected to fail.
