"""Memberships, revocations and the roster survive a loss, and no read omits what may return."""

from unittest import mock

import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError, UnavailableError
from riverbend.protocol import hub_calls
from riverbend.protocol.network_records import NetworkRecords
from tests.hub.histories import LOSSES, ScriptedHospital, get_run_id


def list_requests(network, user=None, decision=None, datasets=None):
    call = hub_calls.ListRequests(None, None, decision, None, 9, datasets=datasets)
    return [row.id for row in network.call(call, user)]


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_delayed_copy_does_not_undo_a_later_change(network, is_removed, is_restored):
    delayed_copy = network.sign_membership("b", not is_removed)
    backup = network.hub.create_backup()
    network.set_membership("b", is_removed)
    if is_restored:
        network.restore(backup)
        network.sync("abc")
    with pytest.raises(ConflictError, match="a later removal or admission"):
        network.call(delayed_copy, network.admin)
    assert network.list_members() == ("ac" if is_removed else "abc")


def test_a_change_whose_number_the_hub_has_lost_starts_again(network):
    call = network.sign_membership("b", is_removed=True)
    network.restore("before the run")
    network.sync("abc")
    with pytest.raises(ConflictError, match=hub_calls.STALE_MEMBERSHIP_MESSAGE):
        network.call(call, network.admin)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("names", ["abc", "bca"])
def test_the_latest_change_survives_whichever_hospital_returns_first(
    network, is_removed, loss, names
):
    network.set_membership("b", not is_removed)
    backup, network.b.session = network.hub.create_backup(), None
    network.set_membership("b", is_removed)
    for restored in ("empty", backup):
        network.restore(restored, loss)
        network.sync(names)
        answers = network.submit_run(network.sign_run()).answers
        assert answers == ["pending", "removed" if is_removed else "pending"]


@pytest.mark.parametrize("absent_names", ["ac", "bc"])
def test_a_change_is_acknowledged_only_once_most_hospitals_have_stored_it(network, absent_names):
    for name in absent_names:
        network.hospitals[name].session = None
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.set_membership("b", is_removed=True)
    assert network.list_members() == "ac"


def test_a_returned_admission_does_not_undo_a_removal_since_the_restore(network):
    network.c.session = None
    with mock.patch("riverbend.hub.network_api.get_unix_milliseconds", return_value=2**45):
        network.set_membership("b", is_removed=False)
    network.restore("before the run")
    network.sync("bc")
    network.set_membership("b", is_removed=True)
    network.reboot()
    network.sync("abc")
    assert network.list_members() == "ac"


def test_a_run_waits_in_the_sync_window_for_the_holder_of_a_removal(network):
    network.b.session = network.c.session = None
    with pytest.raises(UnavailableError, match="b is removed"):
        network.set_membership("b", is_removed=True)
    network.restore("before the run", "machine image")
    network.sync("bc")
    call = hub_calls.SubmitRun(network.sign_run(), is_key_new=True)
    reply = network.hub.start_call(network.rika, call)
    network.hub.run_for(4)
    network.sync("a")
    network.hub.run_for(0.2)
    assert reply.result().answers == ["pending", "removed"]


def test_a_read_after_a_rollback_finds_a_later_result(network):
    network.a.claim(run := network.start_run(names="a"))
    expected = network.read_run(run)
    network.a.fetch_closures()
    network.restore("before the run", "machine image")
    reply = network.hub.start_call(network.rika, hub_calls.GetRunStatus(get_run_id(run)))
    network.hub.run_for(1.5)
    network.sync("abc")
    network.hub.run_for(0.2)
    assert reply.result() == expected


def test_a_revocation_is_acknowledged_only_once_most_hospitals_have_stored_it(network):
    network.b.session = network.c.session = None
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.publish_revocations("rika")
    with pytest.raises(PermissionDeniedError, match="revoked"):
        network.get_request_status()


@pytest.mark.parametrize("backup_name", ["empty", "open"])
def test_a_revoked_member_reads_nothing_after_a_restore(network, backup_name):
    run = network.start_run()
    network.backups["open"], network.c.session = network.hub.create_backup(), None
    network.publish_revocations("rika")
    network.restore(backup_name)
    calls = [
        hub_calls.GetRequestDocument(network.request_id),
        hub_calls.GetRequestStatus(network.request_id),
        hub_calls.GetRequestState(network.request_id),
        hub_calls.ResolveId("request", network.request_id[:8]),
        hub_calls.ListDatasets(["c/visits"]),
        hub_calls.GetRunStatus(get_run_id(run)),
        hub_calls.ResumeRun(get_run_id(run)),
        hub_calls.SubmitRun(network.sign_run("new"), is_key_new=True),
    ]
    for names, error_type in (
        ("", UnavailableError),
        ("c", UnavailableError),
        ("a", PermissionDeniedError),
    ):
        network.sync(names)
        for call in calls:
            with pytest.raises(error_type):
                network.call(call)


def test_the_admin_lets_users_in_without_most_hospitals_by_a_list_of_this_generation(network):
    network.restore("before the run")
    network.sync("a")
    with pytest.raises(UnavailableError, match="only 1 of 3"):
        network.get_request_state()
    network.confirm_revocations()
    assert network.get_request_state() == "integrated"
    with pytest.raises(UnavailableError, match="b is removed"):
        network.set_membership("b", is_removed=True)
    network.set_membership("c", is_removed=True)
    network.reboot()
    network.sync("a")
    assert network.get_request_state() == "integrated"


def test_a_revoked_admin_admits_nobody_after_a_restore(network):
    former_admin = network.issue_credentials("former", "admin", "consortium")
    network.set_membership("b", is_removed=True)
    backup, network.b.session = network.hub.create_backup(), None
    network.publish_revocations("former")
    network.restore(backup)
    network.sync("b")
    with pytest.raises(UnavailableError):
        network.set_membership("b", False, former_admin)
    network.sync("ac")
    assert network.list_members() == "ac"


def test_a_removal_outlives_the_revocation_of_its_admin(network):
    network.set_membership("b", True, network.issue_credentials("former", "admin", "consortium"))
    network.publish_revocations("former")
    network.restore("empty")
    network.sync("abc")
    assert network.list_members() == "ac"


def get_copy_state(hospital):
    return hospital.call(hub_calls.OpenSession(b"nonce")).copy_state


def test_the_state_of_a_ledgers_copy_lasts_until_its_hospital_syncs(network):
    assert get_copy_state(ScriptedHospital(network, "d")) == "new"
    assert get_copy_state(network.a) == "confirmed"
    network.reboot()
    assert get_copy_state(network.a) == "rebooted"
    network.restore(network.hub.create_backup())
    network.sync("bc")
    network.reboot()
    assert [get_copy_state(network.a), get_copy_state(network.b)] == ["lost", "rebooted"]


def test_one_hospital_shows_a_rollback_to_those_that_have_not_synced(network):
    network.restore("pending", "machine image")
    network.c.open_session()
    assert network.c.session.copy_state == "rebooted"
    network.sync("a")
    with pytest.raises(ConflictError, match="session"):
        network.c.report(is_complete=True)
    assert get_copy_state(network.c) == "lost"


def test_a_hospital_that_has_synced_reports_no_loss_in_the_same_generation(network):
    records = NetworkRecords(roster={"d": []})
    network.a.call(hub_calls.ExchangeNetworkRecords(network.a.session.number, records, True))
    assert list_requests(network) == [network.request_id]
    assert get_copy_state(network.a) == "confirmed"


def test_an_erased_hub_learns_from_the_roster_that_a_hospital_is_not_new(network):
    network.restore("empty")
    network.sync("a")
    assert get_copy_state(network.b) == "lost"


def test_a_hospital_that_joined_an_erased_hub_as_new_learns_of_its_earlier_ledger(network):
    network.restore("empty")
    session = network.b.call(hub_calls.OpenSession(b"nonce")).number
    network.b.call(hub_calls.Report(session, 1, is_complete=True, ledger_origin=b"second"))
    network.sync("a")
    work = network.b.call(hub_calls.PullWork(0, 0, 0, 0.01, session))
    assert work.network_records.roster["b"] == [b"b", b"second"]


def test_no_read_omits_what_an_absent_hospital_may_return(network):
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    network.restore("empty")
    network.sync("ac")
    for user in (network.rika, network.admin, data_owner):
        with pytest.raises(UnavailableError, match="b has not connected"):
            list_requests(network, user)
    unknown_ids = [hub_calls.GetRunStatus("0" * 32), hub_calls.GetRequestStatus("0" * 64)]
    lists = [hub_calls.ListRuns(None, None, None, 9), hub_calls.ListDatasets()]
    for call in (*unknown_ids, *lists, hub_calls.ListDatasets(["b/visits"])):
        with pytest.raises(UnavailableError, match="b has not connected"):
            network.call(call)
    assert list_requests(network, data_owner, decision="approved") == [network.request_id]
    assert list_requests(network, data_owner, decision="pending") == []
    assert network.call(hub_calls.ListRuns(network.request_id, None, None, 9, True)).rows == []
    assert list_requests(network, datasets=["a/visits"]) == [network.request_id]
    assert list_requests(network, datasets=["a/visits", "c/visits"]) == []
    assert network.call(hub_calls.ListDatasets(["a/visits"]))[0].publication_id == "first"
    network.sync("b")
    for call in unknown_ids:
        with pytest.raises(NotFoundError):
            network.call(call)
