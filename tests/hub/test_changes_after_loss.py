"""No membership change after a loss changes a result, or lasts if its admin was revoked."""

import contextlib

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.protocol import hub_calls
from tests.hub.histories import LOSSES, ScriptedHospital


@pytest.mark.parametrize("names", ["b", "ab"])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("is_removal_lost", [False, True])
def test_a_repeated_key_after_a_removal_keeps_the_paid_result(
    network, names, loss, is_removal_lost
):
    network.b.claim(run := network.start_run(names=names))
    network.pass_deadline()
    expected = network.read_run(run)
    network.b.fetch_closures()
    if is_removal_lost:
        network.set_membership("b", is_removed=True)
    network.restore("before the run", loss)
    network.sync("ac")
    if not is_removal_lost:
        network.set_membership("b", is_removed=True)
    for _ in range(2):
        with pytest.raises(UnavailableError, match="without a key"):
            network.submit_run(run)
        network.reboot()
        network.sync("ac")
    assert network.read_run(network.start_run("new")).answers == ["pending", "removed"]
    network.sync("b")
    network.submit_run(run)
    assert network.read_run(run) == expected


def test_a_hospital_that_was_removed_before_the_backup_blocks_no_key(network):
    network.set_membership("b", is_removed=True)
    network.restore(network.hub.create_backup())
    network.reboot()
    network.sync("ac")
    assert network.submit_run(network.sign_run()).answers == ["pending", "removed"]


def test_the_lost_runs_of_an_absent_hospital_count_toward_max_runs(network):
    for key in ("first", "second"):
        network.b.claim(network.start_run(key, names="b"))
    network.restore("before the run")
    network.sync("ac")
    with pytest.raises(UnavailableError, match="b has not connected"):
        network.start_run("third", names="a")
    network.sync("b")
    with pytest.raises(ConflictError, match="max_runs"):
        network.start_run("third", names="a")


def test_an_absent_hospital_delays_no_run_of_a_request_without_it(network):
    network.restore("before the run")
    network.sync("ab")
    assert network.read_run(network.start_run()).state == "running"


@pytest.mark.parametrize("loss", LOSSES)
def test_a_waiting_submission_does_not_stall_the_sync_that_it_waits_for(network, loss):
    for key in ("first", "second"):
        network.b.claim(network.start_run(key, names="b"))
    network.restore("before the run", loss)
    call = hub_calls.SubmitRun(network.sign_run("third", names="a"), is_key_new=True)
    reply, start_time = network.hub.start_call(network.rika, call), network.hub.loop.time()
    network.hub.run_for(0.1)
    network.sync("bac")
    assert network.hub.loop.time() - start_time < 1
    network.hub.run_for(0.2)
    with pytest.raises(ConflictError, match="max_runs"):
        reply.result()


def test_a_returned_revocation_shows_a_rollback_that_lost_its_admins_removal(network):
    former_admin = network.issue_credentials("former", "admin", "consortium")
    network.set_membership("b", True, former_admin)
    network.publish_revocations("former")
    network.restore("before the run", "machine image")
    network.sync("abc")
    assert network.list_members() == "ac"


def test_an_admission_outlives_the_revocation_of_its_admin(network):
    network.set_membership("b", is_removed=True)
    backup = network.hub.create_backup()
    network.set_membership("b", False, network.issue_credentials("former", "admin", "consortium"))
    network.publish_revocations("former")
    network.restore(backup)
    network.sync("abc")
    assert network.list_members() == "abc"


def lose_revocation(network, *other_names):
    """Return a revoked admin who has published an old list. Only b, which lacks hers, is synced."""
    former_admin = network.issue_credentials("former", "admin", "consortium")
    old_list = network.authority.revocation_list_path.read_bytes()
    backup, network.b.session = network.hub.create_backup(), None
    network.publish_revocations("former", *other_names)
    network.restore(backup)
    network.sync("b")
    with contextlib.suppress(UnavailableError):
        network.call(hub_calls.PublishRevocations(old_list), former_admin)
    return former_admin


def remove_hospitals(network, names, admin):
    """Each removal applies, although no other hospital may be there to store it."""
    for name in names:
        with contextlib.suppress(UnavailableError):
            network.set_membership(name, True, admin)


@pytest.mark.parametrize("removed_names", ["", "ac", "abc"])
def test_a_revoked_admin_admits_nobody_with_an_old_list(network, removed_names):
    network.set_membership("b", is_removed=True)
    former_admin = lose_revocation(network)
    remove_hospitals(network, removed_names, former_admin)
    with pytest.raises(UnavailableError, match="only 0 of 2"):
        network.set_membership("b", False, former_admin)
    network.sync("acb")
    network.start_run()
    assert (network.list_members(), network.b.pull_work()) == ("ac", [])


@pytest.mark.parametrize("removed_names", ["a", "b", "ac", "abc"])
def test_a_removal_by_a_revoked_admin_is_undone(network, removed_names):
    remove_hospitals(network, removed_names, lose_revocation(network))
    network.reboot()
    network.sync("bac")
    assert network.list_members() == "abc"
    network.pull_work()
    network.restore("empty")
    network.sync("bac")
    assert network.list_members() == "abc"


@pytest.mark.parametrize("is_valid_first", [False, True])
def test_a_valid_removal_outlasts_that_of_a_revoked_admin(network, is_valid_first):
    admins = [lose_revocation(network), network.admin]
    for admin in reversed(admins) if is_valid_first else admins:
        remove_hospitals(network, "c", admin)
    network.sync("ac")
    assert network.list_members() == "ab"
    network.set_membership("c", is_removed=False)
    assert network.list_members() == "abc"


@pytest.mark.parametrize("removed_names", ["", "c", "ac"])
def test_a_revoked_admin_gives_a_revoked_member_no_access(network, removed_names):
    remove_hospitals(network, removed_names, lose_revocation(network, "rika"))
    with pytest.raises((PermissionDeniedError, UnavailableError)):
        network.get_request_state()


@pytest.mark.parametrize("backup_name", ["empty", "before the run"])
@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("names", ["cd", "dc"])
def test_a_new_hospital_does_not_count_toward_the_half_that_ends_the_wait(
    network, backup_name, is_rebooted, names
):
    network.c.session = None
    network.publish_revocations("rika")
    network.restore(backup_name)
    network.hospitals["d"] = ScriptedHospital(network, "d")
    for name in names:
        network.sync(name)
        network.pull_work()
    if is_rebooted:
        network.reboot()
        network.sync("dc")
    network.hub.run_for(6)
    with pytest.raises(UnavailableError, match="only 1 of 3 hospitals"):
        network.call(hub_calls.ListDatasets(allows_omissions=True))
    network.sync("a")
    with pytest.raises(PermissionDeniedError, match="revoked"):
        network.call(hub_calls.ListDatasets(allows_omissions=True))


@pytest.mark.parametrize(
    ("loss_names", "was_admitted", "is_refused"),
    [("a", True, True), ("a", False, False), ("c", True, False), ("", True, False)],
)
def test_a_lost_run_is_admitted_again_unless_one_of_its_hospitals_has_lost_both_copies(
    network, loss_names, was_admitted, is_refused
):
    call = hub_calls.SubmitRun(network.start_run(), was_admitted=was_admitted)
    network.restore("before the run")
    for name in loss_names:
        network.hospitals[name].append_loss()
    network.sync("abc")
    if is_refused:
        with pytest.raises(ConflictError, match="a may have lost its answer"):
            network.call(call)
    else:
        assert network.call(call).state == "running"


@pytest.mark.parametrize("backup_name", ["empty", "before the run"])
@pytest.mark.parametrize("has_later_loss", [False, True])
def test_only_a_loss_of_both_copies_after_its_admission_bars_a_lost_run(
    network, backup_name, has_later_loss
):
    network.a.append_loss()
    run = network.sign_run()
    loss_digest = network.submit_run(run).loss_digest
    call = hub_calls.SubmitRun(run, was_admitted=True, loss_digest=loss_digest)
    network.restore(backup_name)
    if has_later_loss:
        # The second LossEntry has the position of the first.
        network.a.ledger.pop()
        network.a.append_loss()
    network.sync("abc")
    if has_later_loss:
        with pytest.raises(ConflictError, match="a may have lost its answer"):
            network.call(call)
    else:
        assert network.call(call).state == "running"


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="loss_digest covers every hospital")
def test_a_later_loss_of_an_unrelated_hospital_does_not_bar_a_lost_run(network):
    network.a.append_loss()
    run = network.sign_run()
    loss_digest = network.submit_run(run).loss_digest
    network.restore("before the run")
    network.c.append_loss()
    network.sync("abc")
    call = hub_calls.SubmitRun(run, was_admitted=True, loss_digest=loss_digest)
    assert network.call(call).state == "running"
