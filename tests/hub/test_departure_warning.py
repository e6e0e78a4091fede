"""The hub names a removed hospital without a known leader, as after an upgrade from 0.2."""

from tests.hub.test_departures import restore_hub, revoke_hospital


def test_a_removed_hospital_without_a_leader_is_named_until_its_group_is_revoked(network):
    network.set_membership("b", is_removed=True)
    assert network.hub.get_warnings() == []
    network.b.session = None
    restore_hub(network, "empty")
    (warning,) = network.hub.get_warnings()
    assert "certificate revoke --group b`" in warning
    revoke_hospital(network, "b")
    assert network.hub.get_warnings() == []
