"""Promises that a restore or a reboot of the whole hub still breaks. See docs/hub.md."""

import contextlib

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub.catalog import Catalog
from riverbend.hub.state import commands
from riverbend.node.store import StoreRevocations
from riverbend.protocol.hub_calls import ListRequests, LostRecords, Outcome
from riverbend.transport.identity import Identity, RevocationList
from tests.hub.harness import STORE, HubHarness
from tests.hub.test_lost_history import build_query
from tests.hub.test_lost_results import return_partial


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("only the hub's disks hold a request that no hospital has decided")
def test_an_undecided_request_since_the_backup_survives():
    hub = HubHarness()
    hub.restore(hub.empty_backup)
    for owner in "ab":
        hub.reconnect(owner)
    assert hub.get_request_state() == "pending"


@mark_known_issue("no disk tells whether the hub accepted the envelope of a held debit")
def test_a_result_survives_although_a_hospital_has_not_committed_its_verdict():
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    for owner in "ab":
        hub.answer(owner, run, partial=b"value")
    hub.restore(backup)
    return_partial(hub, "a", run)
    hub.reconnect("b", answers=build_query(run))
    assert not hub.state.verdicts.is_lost(run.id)


@mark_known_issue("no hospital keeps the document of a run to which it gave no partial")
def test_a_failed_run_since_the_backup_stays_readable():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.close_run(run := hub.admit_run())
    outcomes = hub.record_outcomes("b")
    hub.restore(backup)
    hub.reconnect("a")
    hub.reconnect("b", outcomes=outcomes)
    assert not hub.state.verdicts.is_lost(run.id)


@mark_known_issue("only the entry of its own hospital tells that an approval came too late")
def test_a_late_approval_stays_void_although_its_hospital_has_not_recorded_the_rejection():
    hub = HubHarness()
    backup = hub.create_backup()
    hub.report("a", endorsements=hub.endorse("a", "reject"))
    hub.report("b", endorsements=hub.endorse("b", "approve"))
    outcomes = hub.record_outcomes("a")
    expected = Catalog(hub.state).get_request_status(1)
    hub.restore(backup)
    hub.reconnect("a", endorsements=hub.endorse("a", "reject"), outcomes=outcomes)
    hub.reconnect("b", endorsements=hub.endorse("b", "approve"))
    assert Catalog(hub.state).get_request_status(1) == expected


@mark_known_issue("a recovery does not await a hospital that its backup has as removed")
def test_a_status_omits_no_revocation_by_a_removed_hospital():
    hub = HubHarness().integrate()
    hub.set_membership("b", is_removed=True)
    hub.record_outcomes("a")
    backup = hub.create_backup()
    hub.restore(backup)
    hub.reconnect("b", endorsements=hub.endorse("b", "revoke"))
    hub.restore(backup)
    hub.reconnect("a")
    assert Catalog(hub.state).get_request_status(1).decisions["b/visits"].state != "approved"


@mark_known_issue("an envelope whose exclusion no awaited hospital has may have been released")
@pytest.mark.parametrize("witness", ["silent", "abandoned", "unknown to every member"])
def test_an_excluded_hospital_is_not_charged(witness):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.reconnect("c")
    hub.close_run(run := hub.admit_run(datasets=("b/visits",)))
    if witness != "silent":
        hub.record_outcomes("c" if witness == "unknown to every member" else "a")
    hub.restore(backup)
    if witness == "abandoned":
        hub.set_membership("a", is_removed=True, abandons_records=True)
    else:
        hub.reconnect("a")
    hub.reconnect("b", answers=build_query(run))
    assert hub.report("b", answers=build_query(run)) == [Outcome.REFUSED]


@mark_known_issue("no ledger has a trace of a run that no hospital answered or witnessed")
def test_a_failed_run_without_a_witness_is_not_computed_again():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.close_run(hub.admit_run())
    hub.restore(backup)
    for owner in "ab":
        hub.reconnect(owner)
    assert isinstance(hub.admit_run(), ConflictError)


@mark_known_issue("a machine image looks like a power loss until a hospital shows the loss")
def test_a_removal_survives_a_rollback_that_only_an_absent_hospital_can_show():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    hub.record_outcomes("a")
    hub.restore(backup, is_history_lost=False)
    hub.reconnect("b")
    assert getattr(hub.admit_run(is_key_new=True), "answers", []) != ["pending", "pending"]


@mark_known_issue("a power loss looks like a rollback that only the absent hospital can show")
def test_after_a_reboot_an_earlier_run_excludes_an_absent_hospital_at_its_deadline():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.reboot()
    hub.reconnect("a")
    hub.apply(commands.EndGracePeriod(STORE))
    hub.close_run(run)
    assert hub.get_run(run).state == "incomplete"


@pytest.mark.parametrize(
    "synced_owners",
    ["", pytest.param("b", marks=mark_known_issue("decisions stay readable during a recovery"))],
)
def test_a_revoked_member_reads_no_request_while_the_witnesses_are_absent(synced_owners):
    hub, caller = HubHarness().integrate(), Identity("rika", "researcher", "", b"key", "1", 0)
    backup = hub.create_backup()
    hub.apply(StoreRevocations(RevocationList(number=1, serial_numbers=frozenset(["1"]))))
    hub.restore(backup)
    for owner in synced_owners:
        hub.reconnect(owner)
    with contextlib.suppress(UnavailableError):
        Catalog(hub.state).find_request(caller, hub.request_id)
        assert hub.state.store.revocations.is_revoked(caller)


@pytest.mark.parametrize(("role", "group"), [("admin", ""), ("data_owner", "a")])
def test_a_list_omits_no_request_that_an_absent_hospital_will_return(role, group):
    hub, caller = HubHarness().integrate(), Identity("user", role, group, b"key", "1", 0)
    hub.restore(hub.empty_backup)
    hub.reconnect("c")
    with contextlib.suppress(UnavailableError):
        assert Catalog(hub.state).list_requests(caller, ListRequests(None, None, None, None, 10))


@pytest.mark.parametrize(
    "is_returned",
    [True, pytest.param(False, marks=mark_known_issue("she must be able to revoke meanwhile"))],
)
def test_a_data_owner_of_a_synced_hospital_lists_its_requests_during_a_recovery(is_returned):
    hub, caller = HubHarness(), Identity("user", "data_owner", "a", b"key", "1", 0)
    hub.decide("a" if is_returned else "b", "approve")
    hub.restore(hub.empty_backup)
    hub.reconnect("a", lost_records=LostRecords(requests=((hub.request, 0),) * is_returned))
    assert Catalog(hub.state).list_requests(caller, ListRequests(None, None, None, None, 10))


@pytest.mark.parametrize(
    "backup_name",
    ["older", pytest.param("newer", marks=mark_known_issue("the backup has a lost admission"))],
)
def test_a_result_survives_a_backup_from_a_history_that_was_itself_lost(backup_name):
    hub = HubHarness().integrate()
    backups = {"older": hub.create_backup()}
    hub.set_membership("b", is_removed=True)
    hub.admit_run()
    backups["newer"] = hub.create_backup()
    hub.restore(backups["older"])
    for owner in "ab":
        hub.reconnect(owner)
    run = hub.admit_run()
    hub.restore(backups[backup_name])
    hub.set_membership("b", is_removed=False)
    for owner in "ab":
        return_partial(hub, owner, run)
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.get_run(run).answers == ["delivered", "delivered"]
