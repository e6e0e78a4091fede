"""What no hub can know after a loss. journal/recovery-by-signed-records.md has the arguments."""

import contextlib
from unittest import mock

import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError, UnavailableError
from riverbend.protocol.catalogs import PublishCatalog
from tests.hub.test_closures import finish_run
from tests.hub.test_departures import restore_hub, retire_hospital
from tests.hub.test_lost_publications import (
    get_served_number,
    integrate_catalog,
    publish_run,
    start_refresh,
)
from tests.hub.test_network_records import list_requests


def mark_limit(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


NO_HOLDER = "only the lost disks had the record"
ABSENT_HOLDER = "every holder of the record is absent, and may not block the others"


@mark_limit(NO_HOLDER)
def test_an_undecided_request_since_the_backup_survives(pending_network):
    pending_network.restore("before the request")
    pending_network.sync("abc")
    assert list_requests(pending_network) == [pending_network.request_id]


@mark_limit(NO_HOLDER)
def test_a_failed_run_that_nobody_has_read_or_debited_is_not_computed_again(network):
    run = network.start_run()
    network.pass_deadline()
    network.restore("before the run")
    network.sync("abc")
    assert network.submit_run(run).state == "failed"


@mark_limit(NO_HOLDER)
def test_a_resumed_run_has_the_contributors_of_a_closure_that_nobody_has_stored(network):
    """The envelope of b was late, and b has no verdict on it."""
    run, expected = finish_run(network, "deadline")
    network.restore("answered")
    network.sync("abc")
    network.resume_run(run)
    network.b.claim(run)
    assert network.read_run(run).answers == expected.answers


@mark_limit(ABSENT_HOLDER)
def test_a_removal_survives_while_the_only_other_member_is_absent(network):
    network.set_membership("c", is_removed=True)
    backup, network.b.session = network.hub.create_backup(), None
    network.set_membership("b", is_removed=True)
    network.restore(backup)
    network.sync("b")
    assert "b" not in network.list_members()


@mark_limit(ABSENT_HOLDER, pytest.fail.Exception)
def test_the_hub_counts_the_lost_runs_of_a_removed_hospital_toward_max_runs(network):
    for key in ("first", "second"):
        network.b.claim(network.start_run(key, names="b"))
    network.restore("before the run")
    network.sync("ac")
    network.set_membership("b", is_removed=True)
    with pytest.raises((ConflictError, UnavailableError)):
        network.start_run("third", names="a")


@mark_limit("without a hospital, a rollback looks like a power loss", NotFoundError)
def test_a_read_after_a_rollback_finds_a_result_although_no_hospital_returns(network):
    run, _ = finish_run(network)
    network.restore("before the run", "machine image")
    with contextlib.suppress(UnavailableError):
        network.read_run(run)


@mark_limit(ABSENT_HOLDER, UnavailableError)
def test_a_request_whose_hospitals_were_absent_at_their_removal_can_be_withdrawn(pending_network):
    pending_network.a.session = pending_network.b.session = None
    for name in "ab":
        with contextlib.suppress(UnavailableError):
            pending_network.set_membership(name, is_removed=True)
    pending_network.withdraw_request()
    assert pending_network.get_request_state() == "withdrawn"


@mark_limit("the lost history may have had its veto", UnavailableError)
def test_a_rejection_without_a_stored_outcome_is_read_although_a_hospital_is_gone(pending_network):
    pending_network.a.decide("reject")
    restore_hub(pending_network, "pending")
    retire_hospital(pending_network, "b")
    assert pending_network.get_request_state() == "rejected"


def test_an_uncommitted_admission_in_an_image_is_not_resumed_past_max_runs(network):
    uncommitted_run = network.start_run("uncommitted", names="a")
    image = network.hub.create_backup()
    network.hub.restore(network.backups["before the run"], begins_epoch=False)
    for key in ("first", "second"):
        network.b.claim(network.start_run(key, names="b"))
    network.b.fetch_closures()
    network.restore(image, "machine image")
    network.sync("abc")
    with pytest.raises(ConflictError, match="max_runs"):
        network.resume_run(uncommitted_run)


@mark_limit("only the hospital that has rejected stores the outcome", UnavailableError)
def test_a_rejection_is_read_although_the_hospital_that_made_it_is_gone(pending_network):
    network = pending_network
    network.a.decide("approve")
    network.b.decide("reject")
    network.b.fetch_outcome()
    restore_hub(network, "pending")
    retire_hospital(network, "b")
    assert network.get_request_state() == "rejected"


@mark_limit("the absent approver may hold a veto", UnavailableError)
def test_a_rejection_without_a_stored_outcome_is_read_in_a_network_of_two(pending_network):
    network = pending_network
    retire_hospital(network, "c")
    network.a.decide("approve")
    backup = network.hub.create_backup()
    network.b.decide("reject")
    network.restore(backup)
    network.sync("b")
    retire_hospital(network, "a")
    assert network.get_request_state() == "rejected"


@mark_limit("either run may have been served last")
def test_a_catalog_is_served_after_a_restore_during_its_refresh(network):
    start_refresh(network)
    network.restore(network.hub.create_backup())
    network.sync("a")
    network.confirm_revocations()
    assert get_served_number(network)


@mark_limit("no hospital had stored the closure", ConflictError)
def test_a_confirmed_catalog_is_served_although_the_hub_has_lost_its_closure(network):
    backup = integrate_catalog(network).hub.create_backup()
    with mock.patch.object(network.a, "fetch_closures"):
        signed = publish_run(network, 1)
    network.pull_work()
    network.call(PublishCatalog(signed))
    network.restore(backup)
    network.sync("abc")
    assert get_served_number(network) == 1


def roll_back_revocations(network, *names):
    """Return the hub to images from before a revocation, while every hospital is absent."""
    network.publish_revocations(*names)
    network.restore("before the run", "machine image")
    network.hub.run_for(6)


@mark_limit(ABSENT_HOLDER, pytest.fail.Exception)
def test_a_revocation_survives_a_rollback_although_no_hospital_returns(network):
    roll_back_revocations(network, "rika")
    with pytest.raises((PermissionDeniedError, UnavailableError)):
        network.start_run()


@mark_limit("only a known loss makes a removal provisional")
def test_a_removal_by_a_revoked_admin_is_undone_once_a_rollback_is_shown(network):
    former = network.issue_credentials("former", "admin", "consortium")
    roll_back_revocations(network, "former")
    with contextlib.suppress(UnavailableError):
        network.set_membership("c", True, former)
    network.sync("abc")
    assert network.list_members() == "abc"
