"""Promises that a restore or a reboot of the whole hub still breaks. See docs/hub.md."""

import pytest

from riverbend import ConflictError
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import Outcome
from tests.hub.harness import STORE, HubHarness
from tests.hub.test_lost_history import build_query


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("only the hub's disks hold requests and sealed partials")
def test_a_request_since_the_backup_survives():
    hub = HubHarness()
    hub.restore(hub.empty_backup)
    for owner in "ab":
        hub.reconnect(owner)
    assert hub.get_request_state() == "pending"


@mark_known_issue("only the hub's disks hold requests and sealed partials")
def test_a_result_since_the_backup_survives():
    hub = HubHarness().integrate()
    backup, run = hub.create_backup(), hub.admit_run()
    for owner in "ab":
        hub.answer(owner, run, partial=b"value")
    hub.restore(backup)
    for owner in "ab":
        hub.reconnect(owner, verdicts={run.id: True})
    assert not hub.state.verdicts.is_lost(run.id)


@mark_known_issue("an envelope whose exclusion no awaited hospital has may have been released")
@pytest.mark.parametrize(
    "witness", ["silent", "removed after the restore", "newer than the backup"]
)
def test_an_excluded_hospital_is_not_charged(witness):
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.reconnect("c")
    hub.close_run(run := hub.admit_run(datasets=("b/visits",)))
    if witness != "silent":
        hub.record_outcomes("c" if witness == "newer than the backup" else "a")
    hub.restore(backup)
    if witness == "removed after the restore":
        hub.set_membership("a", is_removed=True)
    else:
        hub.reconnect("a")
    hub.reconnect("b", answers=build_query(run))
    assert hub.report("b", answers=build_query(run)) == [Outcome.REFUSED]


@mark_known_issue("a run with a witness of its own waits only 20 s for an outside one")
def test_a_result_stays_although_its_only_witness_reconnects_late():
    hub = HubHarness().integrate()
    hub.reconnect("c")
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    backup = hub.create_backup()
    hub.close_run(run)
    outcomes = hub.record_outcomes("c")
    hub.restore(backup)
    hub.reconnect("a")
    hub.reconnect("b", answers=build_query(run))
    hub.apply(commands.EndGracePeriod(STORE))
    hub.close_run(run)
    hub.reconnect("c", outcomes=outcomes)
    assert hub.get_run(run).answers == ["delivered", "deadline"]


@mark_known_issue("no ledger has a trace of a run that no hospital answered or witnessed")
def test_a_failed_run_without_a_witness_is_not_computed_again():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.close_run(hub.admit_run())
    hub.restore(backup)
    for owner in "ab":
        hub.reconnect(owner)
    assert isinstance(hub.admit_run(), ConflictError)


@mark_known_issue("the lost runs of a hospital count only once it has reconnected")
def test_max_runs_holds_while_the_hospital_of_the_lost_runs_is_absent():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    for key in ("first", "second"):
        hub.answer("b", hub.admit_run(key, datasets=("b/visits",)), partial=b"value")
    hub.restore(backup)
    hub.reconnect("a")
    assert isinstance(hub.admit_run(datasets=("a/visits",), is_key_new=True), ConflictError)


@mark_known_issue("a lost removal applies only once a hospital that recorded it has reconnected")
def test_a_removed_hospital_gets_no_run_while_its_witnesses_are_absent():
    hub = HubHarness().integrate()
    backup = hub.create_backup()
    hub.set_membership("b", is_removed=True)
    hub.record_outcomes("a")
    hub.restore(backup)
    hub.reconnect("b")
    assert hub.admit_run(is_key_new=True).answers == ["pending", "removed"]


@mark_known_issue("the absent hospital may hold the only record of the request's outcome")
def test_the_removal_of_an_absent_hospital_unblocks_its_pending_request():
    hub = HubHarness()
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    assert hub.get_request_state() == "pending"


@mark_known_issue("the absent hospital may have contributed to a result that the hub has lost")
def test_the_removal_of_an_absent_hospital_makes_its_earlier_run_final():
    hub = HubHarness().integrate()
    hub.answer("a", run := hub.admit_run(), partial=b"value")
    hub.restore(hub.create_backup())
    hub.reconnect("a")
    hub.set_membership("b", is_removed=True)
    assert hub.get_run(run).state == "incomplete"


@mark_known_issue("a run without an accepted claim has its witnesses among the other hospitals")
def test_an_unanswered_run_does_not_wait_for_an_absent_outside_witness():
    hub = HubHarness().integrate()
    run = hub.admit_run(datasets=("b/visits",))
    hub.restore(hub.create_backup())
    hub.reconnect("b", answers=build_query(run))
    hub.apply(commands.EndGracePeriod(STORE))
    hub.close_run(run)
    assert hub.get_run(run).state != "running"


@mark_known_issue("a restored hub would not know that other hospitals witnessed the withdrawal")
def test_a_request_whose_hospitals_were_absent_at_their_removal_can_be_withdrawn():
    hub = HubHarness()
    hub.reconnect("c")
    for owner in "ab":
        hub.set_membership(owner, is_removed=True)
    hub.apply(commands.StartWithdrawal(hub.request_id))
    hub.record_outcomes("c")
    assert hub.get_request_state() == "withdrawn"
