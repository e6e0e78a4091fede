# A hospital that left under 0.1 or 0.2 got no departure

An independent model tester of the operator's tools found it. After an upgrade and a restore of the hub, a request that such a hospital had rejected was unreadable.

**Cause.** Those releases revoked a group as a list of certificates. A departure needs the authority's revocation of the whole group: the hub cannot know that a list has all of a hospital's keys, and it must not take a departure on another hospital's word. Only a new signature can supply that, and the upgrade guide lacked the step.

**Fix.** The guide repeats `certificate revoke --group` for such a hospital. The hub names the command in a warning for as long as a removed hospital's last leader is revoked or unknown, and its group is not revoked. A first version required a known leader, and stayed silent after a real upgrade from 0.2, which stored none.

The same tester saw "most hospitals have not stored it yet" when two of three had, since a new hospital does not count at once. The message now says "too few", and names the hospitals that lack the change.

**Tests.** `test_a_hospital_whose_nodes_were_revoked_by_name_departs_by_the_advised_step` and `test_an_added_hospital_counts_only_once_most_earlier_members_know_it` in `tests/hub/test_departures.py`, and `tests/hub/test_departure_warning.py`.
