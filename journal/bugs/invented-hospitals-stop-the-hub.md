# A returned request with invented hospitals stopped a hub that had lost nothing

An independent model tester of the core had a researcher sign a request on four hospitals that do not exist, and a data owner return it. The hub then refused every user but the admin.

## Cause

The hub took each unknown hospital of a returned request for a member that it had lost, and waited for half of the members.

## Fix

It does so only while a member has not synced since a known loss. A first version also counted a removed hospital, which may never sync.
During that time the admin has to remove such names. They cannot be ignored then: a hospital that had just joined is in no returned roster, and may hold a rejection.

The same tester showed that a hospital's node can make another hospital declare a loss, by returning a false roster. That was left, since replicas are trusted not to lie,
and the effect is a refusal. Ignoring the roster of a synced hospital would not stop a liar after the next reboot of the hub, and would drop true evidence of a lost ledger that an honest hospital's own restore brings back.

## Test

`test_a_request_with_invented_hospitals_stops_no_hub_that_has_lost_nothing` and `test_a_removed_hospital_that_stays_absent_lets_nobody_invent_hospitals` in `tests/hub/test_returned_records.py`.
