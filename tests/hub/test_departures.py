"""A removed and revoked hospital blocks nothing after a loss, and its votes stay in force."""

import contextlib

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub.state.durability import is_catalog_durable
from riverbend.protocol import hub_calls
from riverbend.protocol.network_records import Departure, NetworkRecords
from tests.hub.histories import LOSSES, ScriptedHospital


def revoke_hospital(network, name):
    network.hospitals[name].session = None
    network.authority.revoke_certificates(group=name)
    network.publish_revocations()


def retire_hospital(network, name):
    """Follow "Remove a hospital" of docs/operations.md."""
    network.set_membership(name, is_removed=True)
    revoke_hospital(network, name)
    network.backups["retired"] = network.hub.create_backup()


def restore_hub(network, backup_name, loss="node restore"):
    network.restore(backup_name, loss)
    network.sync("ac")
    network.hub.run_for(6)


@pytest.mark.parametrize("backup_name", ["empty", "before the run", "retired"])
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_runs_resume_and_keys_work_after_a_loss(network, backup_name, is_rebooted):
    if is_rebooted:
        network.reboot()
        network.sync("ac")
    retire_hospital(network, "b")
    network.a.build_claim(run := network.start_run())
    restore_hub(network, backup_name)
    network.resume_run(run)
    network.a.claim(run)
    assert network.read_run(run).answers == ["delivered", "removed"]
    assert network.submit_run(network.sign_run("other")).answers == ["pending", "removed"]


def test_a_revoked_member_that_may_have_new_keys_must_store_a_removal(network):
    network.restore("before the run")
    network.sync("ac")
    network.hub.run_for(6)
    revoke_hospital(network, "b")
    network.hospitals["c"].session = None
    with pytest.raises(UnavailableError, match="waits for b"):
        network.set_membership("c", is_removed=True)
    with contextlib.suppress(UnavailableError):
        network.set_membership("b", is_removed=True)
    network.set_membership("c", is_removed=True)
    assert network.list_members() == "a"


def test_a_revocation_after_the_loss_ends_the_wait_for_a_closure(network):
    network.a.claim(run := network.start_run())
    restore_hub(network, "before the run")
    network.set_membership("b", is_removed=True)
    with pytest.raises(UnavailableError, match="revocation of its group"):
        network.resume_run(run)
    revoke_hospital(network, "b")
    network.resume_run(run)
    assert network.read_run(run).answers == ["delivered", "removed"]


@pytest.mark.parametrize("backup_name", ["empty", "pending", "retired"])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize(
    ("steps", "outcome"),
    [
        ("retire a:reject", "rejected"),
        ("a:reject retire", "rejected"),
        ("b:approve retire a:reject", "rejected"),
        ("a:approve b:reject retire", "rejected"),
        ("a:approve withdraw retire", "withdrawn"),
        ("retire withdraw", "withdrawn"),
        ("a:approve retire", "pending"),
        ("b:approve retire a:approve", "integrated"),
    ],
)
def test_a_state_survives_a_loss(pending_network, backup_name, loss, steps, outcome):
    network = pending_network
    for step in steps.split():
        name, _, kind = step.partition(":")
        if kind:
            network.hospitals[name].decide(kind)
        else:
            retire_hospital(network, "b") if step == "retire" else network.withdraw_request()
    assert network.get_request_state() == outcome
    network.pull_work()
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    for _ in range(2):
        restore_hub(network, backup_name, loss)
        network.call(hub_calls.ReturnRequest(network.request), data_owner)
        assert network.get_request_state() == outcome


@pytest.mark.parametrize("outcome", ["rejected", "withdrawn"])
def test_a_pending_request_can_end_after_a_loss(pending_network, outcome):
    network = pending_network
    retire_hospital(network, "b")
    restore_hub(network, "pending")
    network.a.decide("reject") if outcome == "rejected" else network.withdraw_request()
    assert network.get_request_state() == outcome


def test_the_veto_of_a_departed_hospital_outranks_a_later_rejection(pending_network):
    network = pending_network
    network.a.session = None
    network.withdraw_request()
    network.a.decide("reject")
    network.sync("a")
    retire_hospital(network, "b")
    restore_hub(network, "pending")
    assert network.get_request_state() == "withdrawn"


def test_an_integration_that_no_member_has_stored_is_not_read_as_pending(pending_network):
    network = pending_network
    network.b.decide("approve")
    retire_hospital(network, "b")
    network.a.decide("approve")
    assert network.get_request_state() == "integrated"
    restore_hub(network, "pending")
    with pytest.raises(UnavailableError, match="may hold the outcome"):
        network.get_request_state()


def test_a_new_certificate_cancels_a_departure(pending_network):
    network = pending_network
    retire_hospital(network, "b")
    network.b.credentials = network.issue_credentials("b-2", "owner", "b")
    network.sync("b")
    network.pull_work()
    network.b.decide("reject")
    restore_hub(network, "retired")
    with pytest.raises(UnavailableError, match="b has not connected"):
        network.withdraw_request()
    network.sync("b")
    with pytest.raises(ConflictError, match="already rejected"):
        network.withdraw_request()


def test_no_hospital_can_return_the_departure_of_an_unrevoked_one(pending_network):
    network = pending_network
    departure = Departure(1, negative_votes=[(network.request_id, "b/visits", "rejected")])
    records = NetworkRecords(departures={"b": departure})
    network.c.call(hub_calls.ExchangeNetworkRecords(network.c.session.number, records, False))
    assert network.get_request_state() == "pending"


def start_withdrawal(network):
    network.a.session = network.b.session = None
    with pytest.raises(UnavailableError, match="did not answer"):
        network.withdraw_request()


def test_a_rejection_does_not_wait_for_a_hospital_removed_before_the_withdrawal(pending_network):
    network = pending_network
    network.set_membership("b", is_removed=True)
    start_withdrawal(network)
    network.restart_process()
    network.sync("b")
    network.b.pull_work()
    network.b.session = None
    network.a.decide("reject")
    network.sync("a")
    assert network.get_request_state() == "rejected"
    network.restore("empty")
    network.sync("bca")
    assert network.get_request_state() == "rejected"


def test_a_removed_hospital_is_asked_for_its_veto_once_no_member_is_undecided(pending_network):
    network = pending_network
    network.set_membership("b", is_removed=True)
    start_withdrawal(network)
    network.a.decide("approve")
    network.sync("ab")
    assert network.get_request_state() == "withdrawn"


def test_a_revocation_ends_the_wait_for_the_veto_of_a_withdrawal(pending_network):
    network = pending_network
    start_withdrawal(network)
    network.a.decide("reject")
    network.sync("a")
    assert network.get_request_state() == "pending"
    retire_hospital(network, "b")
    assert network.get_request_state() == "rejected"


def remove_absent_majority(network):
    network.b.session = network.c.session = None
    for name in "bc":
        with contextlib.suppress(UnavailableError):
            network.set_membership(name, is_removed=True)


def test_no_change_is_acknowledged_while_removed_hospitals_could_reopen_the_hub(network):
    remove_absent_majority(network)
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.set_membership("c", is_removed=True)
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.publish_revocations("rika")
    network.sync("b")
    network.set_membership("c", is_removed=True)
    network.publish_revocations()


def test_a_change_is_acknowledged_once_the_absent_majority_is_revoked(network):
    remove_absent_majority(network)
    network.authority.revoke_certificates(group="b")
    revoke_hospital(network, "c")
    network.set_membership("c", is_removed=True)
    assert network.list_members() == "a"


def test_a_warning_names_the_generation_while_users_are_refused(network):
    network.restore("before the run")
    network.sync("a")
    remove_absent_majority(network)
    (warning,) = network.hub.get_warnings()
    assert "--generation" in warning
    network.authority.confirm_revocations(int(warning.split()[-1].strip("`")))
    with contextlib.suppress(UnavailableError):
        network.publish_revocations()
    assert network.hub.get_warnings() == []


@pytest.mark.parametrize("was_group_revoked", [False, True])
def test_one_revoked_node_does_not_take_its_hospital_out_of_the_count(network, was_group_revoked):
    if was_group_revoked:
        revoke_hospital(network, "b")
        network.b.credentials = network.issue_credentials("b-3", "owner", "b")
        network.sync("b")
    network.set_membership("c", is_removed=True)
    network.b.session = None
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.publish_revocations(network.b.credentials.identity.name, "rika")
    network.b.credentials = network.issue_credentials("b-2", "owner", "b")
    network.sync("b")
    network.publish_revocations()


@pytest.mark.parametrize("is_new", [False, True], ids=["admitted again", "first sync"])
def test_an_added_hospital_counts_only_once_most_earlier_members_know_it(network, is_new):
    network.set_membership("c", is_removed=True)
    network.a.session = None
    if is_new:
        network.hospitals["d"] = ScriptedHospital(network, "d")
        network.sync("d")
    else:
        with pytest.raises(UnavailableError, match="too few hospitals have stored"):
            network.set_membership("c", is_removed=False)
    with pytest.raises(UnavailableError, match=r"too few hospitals have stored.* waits for a$"):
        network.publish_revocations("rika")
    network.sync("a")
    network.pull_work()
    network.a.session = None
    network.issue_credentials("other", "researcher", "consortium")
    network.publish_revocations("other")


def test_a_catalog_is_confirmed_by_most_hospitals_or_by_all_of_its_request(network):
    owners = network.hub._node.state.owners
    owners.advance_records_version()
    version = owners.get_network_records().version
    owners.records["a"].records_version = version
    assert is_catalog_durable(owners, version, ["a"])
    assert not is_catalog_durable(owners, version, ["a", "b"])
    owners.records["c"].records_version = version
    assert is_catalog_durable(owners, version, ["a", "b"])


def test_a_hospital_whose_nodes_were_revoked_by_name_departs_by_the_advised_step(network):
    """Releases 0.1 and 0.2 revoked a group as a list of its certificates."""
    network.set_membership("b", is_removed=True)
    network.b.session = None
    network.publish_revocations(network.b.credentials.identity.name)
    (warning,) = network.hub.get_warnings()
    assert "certificate revoke --group b`" in warning
    revoke_hospital(network, "b")
    assert network.hub.get_warnings() == []
    restore_hub(network, "before the run")
    assert network.submit_run(network.sign_run("other")).answers == ["pending", "removed"]


def test_a_revoked_hospital_counts_as_absent_unless_all_others_have_the_change(network):
    network.hospitals["d"] = ScriptedHospital(network, "d")
    network.sync("d")
    network.pull_work()
    network.a.session = None
    with pytest.raises(UnavailableError, match=r"too few hospitals have stored.* waits for a$"):
        revoke_hospital(network, "d")
    network.sync("a")
    network.publish_revocations()
    network.a.session = None
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.publish_revocations("rika")
    network.sync("a")
    network.set_membership("d", is_removed=True)
    network.a.session = None
    network.publish_revocations()


@pytest.mark.parametrize("change", ["first sync", "admission", "removal"])
@pytest.mark.parametrize("backup_name", ["empty", "before the change"])
def test_a_change_that_was_not_durable_is_not_after_a_restore_either(network, change, backup_name):
    if change != "removal":
        network.set_membership("c", is_removed=True)
    network.pull_work()
    network.backups["before the change"], network.a.session = network.hub.create_backup(), None
    names = {"first sync": "bd", "admission": "bc", "removal": "b"}[change]
    if change == "first sync":
        network.hospitals["d"] = ScriptedHospital(network, "d")
        network.sync("d")
    elif change == "admission":
        with pytest.raises(UnavailableError, match="too few hospitals have stored"):
            network.set_membership("c", is_removed=False)
    else:
        network.c.session = None
        for name in "ac":
            with pytest.raises(UnavailableError, match="too few hospitals have stored"):
                network.set_membership(name, is_removed=True)
    network.pull_work()
    network.restore(backup_name)
    network.sync(names)
    network.pull_work()
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.publish_revocations("rika")
    network.sync("ac")
    network.publish_revocations()


def test_an_erased_hub_takes_durable_memberships_for_certain(network):
    network.pull_work()
    network.restore("empty")
    network.sync("bc")
    network.publish_revocations("rika")


def test_a_removal_that_is_not_durable_does_not_lower_the_quorum(network):
    network.pull_work()
    network.backups["before the removal"] = network.hub.create_backup()
    network.b.session = network.c.session = None
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.set_membership("c", is_removed=True)
    network.pull_work()
    network.restore("before the removal")
    network.sync("bc")
    network.publish_revocations("rika")
    network.restore("empty")
    network.sync("a")
    assert "only 1 of 3 hospitals" in network.hub.get_warnings()[0]
    network.sync("b")
    assert not any("of 3 hospitals" in warning for warning in network.hub.get_warnings())


@pytest.mark.parametrize("restored_names", ["a", "abc"])
def test_a_restored_hospital_does_not_count_toward_the_quorum(network, restored_names):
    network.pull_work()
    network.restore("empty")
    for name in restored_names:
        network.hospitals[name].is_restored = True
    network.sync("ab")
    # A later session returns only the records that the hub has sent since the restore.
    network.a.is_restored = False
    network.sync("a")
    assert "of 3 hospitals" in network.hub.get_warnings()[0]
    network.sync("c")
    assert network.hub.get_warnings() == []
    network.b.is_restored = False
    network.restore("empty")
    network.sync("ab")
    assert not any("of 3 hospitals" in warning for warning in network.hub.get_warnings())
