"""A result that a client has read reads the same after any loss, once a holder returns it."""

import pytest

from riverbend import ConflictError, NotFoundError, UnavailableError
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import decode_closure
from riverbend.protocol.hub_calls import OUTAGE_SECONDS, Outcome
from tests.hub.histories import DEADLINE_SECONDS, LOSSES, get_run_id

BACKUP_NAMES = ["empty", "before the request", "pending", "before the run", "open", "answered"]


def finish_run(network, answer="delivered", key="key"):
    """Return a run with the partial of a and the given answer of b, and its final status."""
    run = network.start_run(key)
    network.backups["open"] = network.hub.create_backup()
    assert network.a.claim(run) == Outcome.ACCEPTED
    network.backups["answered"] = network.hub.create_backup()
    if answer == "delivered":
        assert network.b.claim(run) == Outcome.ACCEPTED
    elif answer in ("deadline", "removed"):
        # The envelope of b is on its way.
        network.b.build_claim(run)
        network.pass_deadline() if answer == "deadline" else network.set_membership("b", True)
    else:
        assert network.b.decline(run, answer) == Outcome.REFUSED
    status = network.read_run(run)
    assert status.answers == ["delivered", answer] and status.closure
    return run, status


def test_a_closure_is_signed_by_the_hub_and_names_each_partial(network):
    run, status = finish_run(network, "request_cap")
    assert network.rika.verifier.verify("closure", status.closure).name == "hub-1"
    closure = decode_closure(status.closure, run)
    assert (closure.generation, closure.is_resumed) == (network.a.session.generation, False)
    assert closure.answers == ["delivered", "request_cap"]
    assert closure.commitments == [network.a.build_claim(run).commitment, b""]
    assert closure.publication_ids == ["first", ""]


def test_the_signature_costs_one_commit(network):
    run = network.start_run(names="a")
    claim, commands = network.a.build_claim(run), network.hub.replica.commands
    commands.clear()
    network.a.report(answers=[claim])
    assert network.read_run(run, wait=True).state == "complete"
    network.hub.run_for(1)
    assert len(commands) == 2


def test_nothing_final_is_shown_before_the_signature_commits(network):
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    network.a.claim(run := network.start_run())
    network.pass_deadline()
    status = network.read_run(run, wait=True)
    assert (status.state, status.answers) == ("running", ["delivered", "pending"])
    assert (status.closure, status.partials) == (None, [])
    assert network.call(hub_calls.ListRuns(None, None, None, 9)).rows[0].state == "running"
    assert not network.a.call(hub_calls.FetchRunRecords([get_run_id(run)]))[0].closure
    network.restart_process()
    assert network.read_run(run).answers == ["delivered", "deadline"]


@pytest.mark.parametrize("backup_name", BACKUP_NAMES)
@pytest.mark.parametrize("answer", ["delivered", "deadline", "removed", "request_cap", "restored"])
@pytest.mark.parametrize(("loss", "names"), [("node restore", "abc"), ("machine image", "bca")])
def test_a_result_survives_by_one_hospitals_closure(network, backup_name, answer, loss, names):
    run, expected = finish_run(network, answer)
    network.a.fetch_closures()
    for _ in range(2):
        network.restore(backup_name, loss)
        for name in names:
            network.sync(name)
            network.restart_process()
        assert network.read_run(run) == network.submit_run(run) == expected
        verdict = Outcome.ACCEPTED if answer == "delivered" else Outcome.REFUSED
        assert network.b.query(run) == network.b.claim(run) == verdict
        assert network.get_request_status().run_count == 1


@pytest.mark.parametrize("backup_name", BACKUP_NAMES)
@pytest.mark.parametrize("answer", ["delivered", "deadline"])
def test_a_result_survives_by_the_clients_copy_while_its_hospitals_are_absent(
    network, backup_name, answer
):
    run, expected = finish_run(network, answer)
    network.restore(backup_name)
    network.sync("c")
    network.confirm_revocations()
    network.return_result(expected)
    assert network.read_run(run) == expected
    assert network.get_request_state() == "integrated"


@pytest.mark.parametrize("holder", ["client", "hospital"])
def test_a_failed_run_stays_failed_and_charges_nobody(network, holder):
    network.b.build_claim(run := network.start_run())
    network.pass_deadline()
    expected = network.read_run(run)
    if holder == "hospital":
        network.b.fetch_closures()
    network.restore("before the run")
    network.sync("abc")
    if holder == "client":
        network.return_result(expected)
    assert expected.state == "failed"
    assert network.submit_run(run) == network.resume_run(run) == expected
    assert network.b.claim(run) == Outcome.REFUSED


def test_a_result_survives_although_a_contributor_has_not_committed_its_verdict(network):
    network.a.claim(run := network.start_run())
    network.b.claim(run, stores_verdict=False)
    expected = network.read_run(run)
    network.a.fetch_closures()
    network.restore("empty")
    network.sync("bac")
    with pytest.raises(UnavailableError, match="b has yet to return"):
        network.read_run(run)
    network.b.pull_work()
    assert network.read_run(run) == expected


def test_a_result_waits_only_for_its_own_absent_contributor(network):
    first, expected_first = finish_run(network)
    second, expected_second = finish_run(network, "deadline", "second")
    network.a.fetch_closures()
    network.restore("empty")
    network.sync("ac")
    network.set_membership("b", is_removed=True)
    assert network.read_run(second) == expected_second
    assert network.read_run(first, omits_partials=True).answers == expected_first.answers
    with pytest.raises(UnavailableError, match="b has yet to return"):
        network.read_run(first)
    network.sync("b")
    assert network.read_run(first) == expected_first


def test_a_partial_that_its_hospital_has_lost_too_is_reported_until_a_client_returns_it(network):
    run, expected = finish_run(network)
    network.a.fetch_closures()
    network.b.records, network.b.partials = {}, {}
    network.restore("empty")
    network.sync("abc")
    network.b.pull_work()
    with pytest.raises(ConflictError, match=hub_calls.LOST_RESULT_MESSAGE):
        network.read_run(run)
    assert network.b.decline(run, "restored") == Outcome.ACCEPTED
    network.return_result(expected)
    assert network.read_run(run) == expected


@pytest.mark.parametrize("hub_options", [{}, {"archive_run_count": 1}])
def test_the_hospitals_replace_a_blob_that_no_machine_has(network, hub_options):
    run, expected = finish_run(network)
    network.a.fetch_closures()
    network.hub.run_for(5)
    network.hub.lose_blobs()
    # An archive has receipts too, whose loss ends the sessions.
    network.sync("bac" if hub_options else "")
    network.pull_work()
    assert network.read_run(run) == expected


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("answer", ["deadline", "removed"])
@pytest.mark.parametrize("reboots", [False, True])
def test_a_late_envelope_is_not_accepted_while_the_holder_of_the_closure_is_absent(
    network, loss, answer, reboots
):
    run, expected = finish_run(network, answer)
    network.a.fetch_closures()
    network.restore("answered", loss)
    network.sync("bc")
    if reboots:
        network.reboot()
        network.sync("bc")
    assert network.submit_run(run).state == "interrupted"
    assert network.b.claim(run) == Outcome.INTERRUPTED
    network.pass_deadline()
    network.sync("a")
    assert (network.read_run(run), network.b.query(run)) == (expected, Outcome.REFUSED)


def test_a_returned_closure_ends_a_resumed_run_that_has_no_further_partial(network):
    run, expected = finish_run(network, "deadline")
    network.restore("answered")
    network.sync("abc")
    assert network.resume_run(run).state == "running"
    wait = network.hub.start_call(network.rika, hub_calls.GetRunStatus(get_run_id(run), True, 4))
    network.return_result(expected)
    network.hub.run_for(0.1)
    assert wait.result() == expected
    assert network.b.claim(run) == Outcome.REFUSED


def test_a_hospitals_closure_ends_a_run_that_was_resumed_after_an_unknown_rollback(network):
    run, expected = finish_run(network, "deadline")
    network.a.fetch_closures()
    network.restore("answered", "machine image")
    network.hub.run_for(6)
    assert network.resume_run(run).state == "running"
    network.sync("abc")
    assert network.read_run(run) == expected
    assert network.b.claim(run) == Outcome.REFUSED


def test_both_closures_stay_readable_if_a_resumed_run_has_charged_another_hospital(network):
    network.submit_request("abc")
    network.integrate().a.claim(run := network.start_run())
    backup = network.hub.create_backup()
    network.pass_deadline()
    first = network.read_run(run)
    network.restore(backup)
    network.sync("abc")
    generation = network.resume_run(run).generation
    assert network.b.claim(run) == Outcome.ACCEPTED
    network.return_result(first)
    network.b.fetch_closures()
    assert not network.b.records[get_run_id(run)].closure
    network.pass_deadline()
    shown, second = network.read_run(run), network.read_run(run, generation=generation)
    assert (shown.closure, shown.partials) == (first.closure, first.partials)
    assert (shown.other_generations, second.other_generations) == ([generation], [first.generation])
    assert second.answers == ["delivered", "delivered", "deadline"]
    assert second.partials[0] == first.partials[0]
    network.b.fetch_closures()
    assert network.b.records[get_run_id(run)].closure == second.closure
    assert network.b.query(run) == Outcome.ACCEPTED
    assert len(network.call(hub_calls.ListRuns(None, None, None, 9)).rows) == 1
    with pytest.raises(NotFoundError):
        network.read_run(run, generation=1)


@pytest.mark.parametrize(
    "steps",
    [
        [],
        ["remove b"],
        ["remove b", "run"],
        ["run", "remove b"],
        ["run on a"],
        ["run", "expire"],
    ],
)
@pytest.mark.parametrize("names", ["abc", "bac"])
@pytest.mark.parametrize("answer", ["delivered", "deadline"])
def test_a_result_survives_a_backup_from_a_history_that_was_itself_lost(
    network, steps, names, answer
):
    def remove_b():
        for hospital in network.hospitals.values():
            hospital.session = None
        with pytest.raises(UnavailableError, match="b is removed"):
            network.set_membership("b", is_removed=True)

    actions = {
        "remove b": remove_b,
        "run": network.start_run,
        "run on a": lambda: network.start_run(names="a"),
        "expire": network.pass_deadline,
    }
    for step in steps:
        actions[step]()
    discarded_history = network.hub.create_backup()
    network.restore("before the run")
    network.sync("abc")
    run, expected = finish_run(network, answer)
    network.a.fetch_closures()
    network.restore(discarded_history)
    network.sync(names)
    network.pull_work()
    # The discarded history has a signed closure too if its run expired.
    status = network.read_run(run, generation=expected.generation if "expire" in steps else None)
    assert (status.closure, status.partials) == (expected.closure, expected.partials)
    assert network.b.query(run) == (Outcome.ACCEPTED if answer == "delivered" else Outcome.REFUSED)
    assert network.get_request_status().run_count == 1


@pytest.mark.parametrize("is_closed_in_image", [False, True])
def test_a_closure_overrides_an_uncommitted_claim_in_an_image(network, is_closed_in_image):
    run = network.start_run()
    if is_closed_in_image:
        network.a.claim(run)
    claim = network.b.build_claim(run)
    committed = network.hub.create_backup()
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    network.b.report(answers=[claim])
    image = network.hub.create_backup()
    network.hub.restore(committed, begins_epoch=False)
    network.a.claim(run)
    network.pass_deadline()
    expected = network.read_run(run)
    network.a.fetch_closures()
    network.restore(image, "machine image")
    network.sync("b")
    assert network.b.query(run) == Outcome.INTERRUPTED
    network.sync("ac")
    assert (network.read_run(run), network.b.query(run)) == (expected, Outcome.REFUSED)
    network.hub.run_for(5)
    assert not any(claim.partial in blob for blob in network.hub.create_backup().blobs.values())


@pytest.mark.parametrize("backup_name", ["empty", "before the run"])
def test_each_returned_run_counts_toward_max_runs_once(network, backup_name):
    finish_run(network)
    network.restore(backup_name)
    network.sync("abcab")
    assert network.submit_run(network.sign_run("second")).state == "running"
    with pytest.raises(ConflictError, match="max_runs"):
        network.start_run("third")


def test_a_run_keeps_its_deadline_when_every_process_of_the_hub_restarts(network):
    run = network.start_run()
    network.hub.run_for(DEADLINE_SECONDS - OUTAGE_SECONDS - 1)
    network.restart_process()
    network.hub.run_for(OUTAGE_SECONDS + 0.5)
    assert network.read_run(run).state == "running"
    network.hub.run_for(1)
    assert network.read_run(run).state == "failed"


def test_a_restart_of_every_process_just_before_the_deadline_starts_it_again(network):
    """No replica knows how much of the time so far was an outage."""
    run = network.start_run()
    network.hub.run_for(DEADLINE_SECONDS - OUTAGE_SECONDS + 1)
    network.restart_process()
    network.hub.run_for(DEADLINE_SECONDS - 0.5)
    assert network.read_run(run).state == "running"
    network.hub.run_for(1)
    assert network.read_run(run).state == "failed"


def test_a_waiting_read_names_a_closure_that_was_returned_after_its_run_ended(network):
    run = network.start_run()
    network.pass_deadline()
    first = network.read_run(run)
    network.restore("before the run")
    network.sync("ab")
    network.submit_run(run)
    network.pass_deadline()
    network.return_result(first)
    assert network.read_run(run, wait=True).other_generations == [first.generation]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that read passes no read barrier")
def test_a_waiting_read_at_a_lagging_replica_names_a_returned_closure(network):
    run = network.start_run()
    network.pass_deadline()
    first = network.read_run(run)
    network.restore("before the run")
    network.sync("ab")
    network.submit_run(run)
    network.pass_deadline()
    # The gateway gets the effects of the return only with the next read barrier.
    replica = network.hub.replica
    on_applied, replica.on_applied = replica.on_applied, lambda: None
    network.return_result(first)

    async def apply_commands():
        on_applied()

    replica.read_barrier = apply_commands
    assert network.read_run(run, wait=True).other_generations == [first.generation]
