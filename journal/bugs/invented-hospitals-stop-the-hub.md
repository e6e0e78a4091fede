# A returned request with invented hospitals stopped a hub that had lost nothing

An independent model tester of the core had a researcher sign a request on four hospitals that do not exist, and a data owner return it. The hub then refused every user but the admin.

## Cause

The hub took each unknown hospital of a returned request for a member that it had lost, and waited for half of the members.

## Fix

It does so only while it knows of a loss. After a real loss, the admin can remove such names.

The same tester showed that a hospital's node can make another hospital declare a loss, by returning a false roster. That was left, since replicas are trusted not to lie,
and the effect is a refusal.

## Test

`test_a_request_with_invented_hospitals_stops_no_hub_that_has_lost_nothing` in `tests/hub/test_returned_records.py`.
