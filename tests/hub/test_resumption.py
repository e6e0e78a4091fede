"""An epoch interrupts the open runs. Only a resumption in a later generation closes them."""

import pytest
from msgspec.structs import replace

from riverbend import PermissionDeniedError, UnavailableError
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord, decode_closure
from riverbend.protocol.hub_calls import Outcome
from riverbend.transport.identity import Credentials
from tests.hub.histories import DEADLINE_SECONDS, LOSSES, get_run_id
from tests.hub.test_closures import finish_run


def fetch_work(hospital):
    version, session = hospital.network_records.version, hospital.session.number
    return hospital.call(hub_calls.PullWork(0, 9, version, 0.01, session))


def test_an_interrupted_run_gives_no_verdict_and_a_read_does_not_resume_it(network):
    network.a.claim(run := network.start_run())
    network.reboot()
    network.sync("abc")
    network.pass_deadline()
    status = network.read_run(run, wait=True)
    assert (status.state, status.may_resume, status.partials) == ("interrupted", True, [])
    assert network.a.query(run) == network.b.claim(run) == Outcome.INTERRUPTED
    assert network.b.pull_work() == []
    assert network.b.session.open_run_ids == [get_run_id(run)]


def test_an_unknown_run_gives_no_verdict(network):
    run = network.start_run()
    network.restore("before the run")
    network.sync("abc")
    assert network.b.query(run) == network.b.decline(run, "restored") == Outcome.INTERRUPTED


def test_a_close_without_a_signature_does_not_outlive_its_generation(network):
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    network.a.claim(run := network.start_run())
    network.pass_deadline()
    network.reboot()
    network.sync("abc")
    status = network.read_run(run)
    assert (status.state, status.answers) == ("interrupted", ["delivered", "pending"])


def test_a_delayed_expiry_or_signature_does_nothing_in_a_later_generation(network):
    run = network.start_run()
    backup, commands = network.hub.create_backup(), network.hub.replica.commands
    commands.clear()
    network.pass_deadline()
    assert len(commands) == 2
    network.restore(backup)
    network.sync("abc")
    network.resume_run(run)
    network.hub.commit_command(commands[0])
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    assert network.a.claim(run) == network.b.claim(run) == Outcome.ACCEPTED
    network.hub.run_for(0.01)
    network.hub.replica.dropped_types.clear()
    network.hub.commit_command(commands[1])
    assert decode_closure(network.read_run(run).closure, run).answers == 2 * ["delivered"]


@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_a_resumed_run_keeps_its_partials_and_asks_every_other_hospital_again(
    network, is_resubmitted
):
    network.submit_request("abc", max_runs=1)
    network.integrate().a.claim(run := network.start_run())
    network.b.decline(run, "budget_exhausted")
    network.reboot()
    network.sync("abc")
    status = network.submit_run(run) if is_resubmitted else network.resume_run(run, True)
    assert (status.state, status.answers) == ("running", ["delivered", "pending", "pending"])
    assert network.a.pull_work() == [] and network.a.query(run) == Outcome.ACCEPTED
    for hospital in (network.b, network.c):
        network.restart_process()
        assert hospital.pull_work() == [get_run_id(run)]
        assert hospital.claim(run) == Outcome.ACCEPTED
    status = network.read_run(run)
    assert status.partials == [item.build_claim(run).partial for item in network.hospitals.values()]
    assert decode_closure(status.closure, run).is_resumed
    assert [row.state for row in network.call(hub_calls.ListRuns(None, None, None, 9)).rows] == [
        "complete"
    ]
    assert network.get_request_status().run_count == 1


def test_a_resumed_run_excludes_an_absent_hospital_at_a_whole_new_deadline(network):
    network.a.claim(run := network.start_run())
    network.hub.run_for(DEADLINE_SECONDS / 2)
    network.reboot()
    network.sync("ac")
    network.resume_run(run, is_automatic=True)
    network.hub.run_for(DEADLINE_SECONDS - 0.5)
    assert network.resume_run(run).state == "running"
    network.hub.run_for(1)
    assert network.read_run(run).answers == ["delivered", "deadline"]


def test_a_resumed_run_does_not_wait_for_an_absent_hospital_that_has_answered(network):
    network.a.claim(run := network.start_run())
    network.reboot()
    network.sync("b")
    network.resume_run(run, is_automatic=True)
    network.b.claim(run)
    assert network.read_run(run).state == "complete"


@pytest.mark.parametrize("reason", ["removed", "revoked"])
def test_a_resumed_run_is_not_offered_to_a_hospital_that_has_left_meanwhile(network, reason):
    network.a.claim(run := network.start_run())
    network.reboot()
    network.sync("ac" if reason == "removed" else "abc")
    network.set_membership("b", True) if reason == "removed" else network.b.decide("revoke")
    status = network.resume_run(run)
    assert (status.state, status.answers) == ("incomplete", ["delivered", reason])


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_after_a_loss_only_the_researcher_resumes_and_gets_the_paid_partials(
    network, loss, is_run_in_backup
):
    run = network.start_run()
    backup = network.hub.create_backup() if is_run_in_backup else "empty"
    for hospital in (network.a, network.b):
        hospital.claim(run)
    expected = network.read_run(run)
    network.restore(backup, loss)
    network.sync("abc")
    network.reboot()
    network.sync("abc")
    for status in (network.submit_run(run), network.resume_run(run, is_automatic=True)):
        assert (status.state, status.may_resume) == ("interrupted", False)
    status = network.resume_run(run)
    assert (status.state, status.partials) == ("complete", expected.partials)
    assert decode_closure(status.closure, run).publication_ids == ["first", "first"]


@pytest.mark.parametrize("loss", [None, *LOSSES, "late proof of a rollback"])
def test_hospitals_are_told_that_a_resumed_run_follows_a_loss(network, loss):
    run = network.start_run()
    backup = network.hub.create_backup()
    if loss:
        network.b.append_record(None)
    is_proof_late = loss == "late proof of a rollback"
    network.restore(backup, loss)
    network.sync("ac" if is_proof_late else "abc")
    network.resume_run(run)
    network.sync("b")
    for _ in range(2):
        network.restart_process()
        assert [item.follows_loss for item in fetch_work(network.b).runs] == [bool(loss)]
        network.reboot()
        network.sync("abc")
        network.resume_run(run, is_automatic=True)


def test_a_resumption_waits_in_the_sync_window_for_a_hospital_that_shows_a_rollback(network):
    network.a.claim(run := network.start_run())
    image = network.hub.create_backup()
    network.pass_deadline()
    expected = network.read_run(run)
    network.a.fetch_closures()
    network.restore(image, "machine image")
    network.sync("bc")
    reply = network.hub.start_call(network.rika, hub_calls.ResumeRun(get_run_id(run), True))
    network.hub.run_for(4)
    assert network.b.claim(run) == Outcome.INTERRUPTED
    network.sync("a")
    network.hub.run_for(0.2)
    assert reply.result() == expected


@pytest.mark.parametrize("loss", LOSSES)
def test_a_new_run_waits_only_if_an_absent_hospital_may_know_its_key(network, loss):
    network.restore("before the run", loss)
    network.sync("ac")
    network.set_membership("b", is_removed=True)
    with pytest.raises(UnavailableError, match="b has not connected"):
        network.submit_run(network.sign_run())
    assert network.submit_run(network.sign_run("other", names="a")).state == "running"
    assert network.submit_run(network.sign_run("new"), is_key_new=True).state == "running"


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_resumption_waits_for_an_absent_hospital_that_may_hold_the_closure(network, is_removed):
    run, expected = finish_run(network, "deadline")
    network.a.fetch_closures()
    network.restore("answered")
    network.sync("bc")
    if is_removed:
        network.set_membership("a", is_removed=True)
    with pytest.raises(UnavailableError, match="a has not connected"):
        network.resume_run(run)
    assert network.b.pull_work() == []
    network.sync("a")
    assert network.resume_run(run) == expected


def test_a_closure_with_an_exclusion_ends_the_pull_of_its_contributor(network):
    network.a.claim(run := network.start_run())
    version, session = network.a.network_records.version, network.a.session.number
    pull = hub_calls.PullWork(9, 9, version, 1.0, session, with_closures=True)
    network.a.call(pull)
    reply = network.hub.start_call(network.a.credentials, pull)
    network.b.decline(run, "budget_exhausted")
    network.hub.run_for(0.1)
    assert [item.closure for item in reply.result().closures.items] == [
        network.read_run(run).closure
    ]


def test_a_hospital_is_told_of_a_returned_closure_if_a_later_one_has_excluded_it(network):
    run, first = finish_run(network, "deadline")
    network.restore("open")
    # A hospital that has lost power has not stored the verdict, and is slow to answer again.
    network.a.records[get_run_id(run)] = RunRecord(run)
    network.sync("abc")
    network.resume_run(run)
    network.b.claim(run)
    network.pass_deadline()
    assert network.read_run(run).answers == ["deadline", "delivered"]
    network.return_result(first)
    assert fetch_work(network.a).missing_run_ids == [get_run_id(run)]
    (record,) = network.a.call(hub_calls.FetchRunRecords([get_run_id(run)]))
    assert record.closure == first.closure
    network.pull_work()
    assert fetch_work(network.a).missing_run_ids == []


def test_an_unsynced_hospital_gets_no_run_and_its_claim_is_not_accepted(network):
    network.reboot()
    network.sync("ac")
    network.b.open_session()
    run = network.start_run()
    assert network.b.pull_work() == []
    assert network.b.claim(run) == Outcome.OPEN
    network.sync("b")
    assert network.b.pull_work() == [get_run_id(run)]


def test_the_hospital_of_a_kept_partial_is_told_of_the_closure(network):
    network.a.claim(run := network.start_run(), stores_verdict=False)
    network.reboot()
    network.sync("abc")
    assert network.a.query(run) == Outcome.INTERRUPTED
    network.resume_run(run)
    network.b.claim(run)
    assert network.read_run(run).state == "complete"
    assert fetch_work(network.a).missing_run_ids == [get_run_id(run)]
    assert fetch_work(network.b).missing_run_ids == []
    network.pull_work()
    assert fetch_work(network.a).missing_run_ids == []


def test_a_resumption_has_the_signature_of_the_researchers_new_key(network, tmp_path):
    run = network.start_run()
    network.reboot()
    network.sync("abc")
    files = network.authority.issue_identity("rika", "researcher", "consortium", tmp_path / "new")
    network.rika = Credentials(files)
    other_run, signed = network.sign_run(epsilon=1), network.rika.sign("run", run.payload)
    assert network.call(hub_calls.ResumeRun(get_run_id(run), run=other_run)).state == "interrupted"
    with pytest.raises(PermissionDeniedError):
        network.call(hub_calls.ResumeRun(get_run_id(run), run=replace(signed, signature=bytes(64))))
    network.call(hub_calls.ResumeRun(get_run_id(run), run=signed))
    network.restart_process()
    assert [item.run for item in fetch_work(network.b).runs] == [signed]


def test_only_its_researcher_resumes_a_run(network):
    run, other = network.start_run(), network.issue_credentials("other", "researcher", "consortium")
    network.reboot()
    network.sync("abc")
    with pytest.raises(PermissionDeniedError):
        network.call(hub_calls.ResumeRun(get_run_id(run)), other)
    assert network.read_run(run).state == "interrupted"
