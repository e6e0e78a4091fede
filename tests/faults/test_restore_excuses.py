"""A restore excuses only what its backup lacks, and nothing that another holder has."""

import pytest
from msgspec.structs import replace

from tests.faults import history as model
from tests.faults.checker.report import Report
from tests.faults.test_checker import (
    BAD_HISTORIES,
    EPSILON,
    add_copy,
    add_other_closure,
    build_answer,
    build_budget_read,
    build_history,
    build_interval,
    list_events,
    lose_both_copies,
    resume_run,
)


def list_broken_rules(history):
    return {item.rule for item in Report(list_events(history), deadline_slack_seconds=1).violations}


def restore_hub(history, backup_at, injected_at=18.5):
    fields = {"injected_at": injected_at, "backup_at": backup_at}
    history.additions.append(model.Fault(action="restore_group", targets=["hub"], **fields))


def add_fault(history, injected_at, action, *targets, **fields):
    fault = model.Fault(injected_at=injected_at, action=action, targets=[*targets], **fields)
    history.additions.append(fault)


def add_recovery(history, time, group="hub", replica_count=3):
    fields = {"group": group, "replica_count": replica_count}
    history.additions.append(model.GroupRecovery(**fields, **build_interval(time, time + 0.1)))


def add_sync(history, time, owner="first"):
    history.additions.append(model.OwnerSync(owner=owner, **build_interval(time, time + 0.1)))


@pytest.mark.parametrize(
    ("power_losses", "recovery_times", "replica_count", "may_interrupt"),
    [
        # The run is submitted at time 6.
        ({1: "12"}, [], 3, True),
        ({1: "12"}, [7], 3, True),
        ({1: "12"}, [5], 3, False),
        ({1: "1", 3: "2"}, [7], 3, True),
        ({1: "1", 3: "1"}, [7], 3, False),
        ({1: "1", 3: "2"}, [2, 7], 3, False),
        ({1: "12"}, [0], 5, False),
        ({1: "123"}, [0], 5, True),
        ({}, [0], 3, False),
    ],
)
def test_an_epoch_lies_between_the_loss_of_a_majority_and_the_next_recovery(
    power_losses, recovery_times, replica_count, may_interrupt
):
    history = build_history()
    resume_run(history)
    del history.additions[0]
    for time, numbers in power_losses.items():
        names = [f"hub-{number}" for number in numbers]
        add_fault(history, time, "cut_power", *names)
        add_fault(history, time + 0.5, "start", *names)
    for time in recovery_times:
        add_recovery(history, time, replica_count=replica_count)
    assert ("interruptions_follow_an_epoch" not in list_broken_rules(history)) == may_interrupt


# Only a read of a decision shows that the hub no longer awaits a hospital.
@pytest.mark.parametrize(
    ("rule", "mutate"),
    [item for item in BAD_HISTORIES if item[0] != "unknown_decisions_follow_an_epoch"],
)
def test_a_restore_excuses_nothing_about_later_requests_and_runs(rule, mutate):
    history = build_history()
    mutate(history)
    restore_hub(history, -20, -10)
    add_recovery(history, -9)
    for owner in ("first", "second"):
        add_sync(history, -8, owner)
    assert rule in list_broken_rules(history)


@pytest.mark.parametrize("backup_at", [None, 5, 17])
@pytest.mark.parametrize(
    ("error", "rule"),
    [
        ("NotFoundError", "acknowledged_writes_are_found"),
        ("ConflictError", "results_stay_readable"),
    ],
)
def test_no_restore_may_lose_a_result_that_was_read(backup_at, error, rule):
    history = build_history()
    history.final_result.view, history.final_result.error = None, error
    restore_hub(history, backup_at)
    assert rule in list_broken_rules(history)


@pytest.mark.parametrize("reason", ["deadline", "revoked", "request_cap"])
def test_no_restore_may_repeat_a_failed_run(reason):
    history, excluded = build_history(), {"first": reason, "second": "deadline"}
    result = model.ResultView([], excluded, {}, {}, None)
    history.result.view = model.RunView("failed", excluded, result)
    restore_hub(history, None)
    assert "results_never_change" in list_broken_rules(history)


@pytest.mark.parametrize(("restored_at", "is_excused"), [(1.7, True), (2.7, False)])
def test_a_restore_may_lose_a_request_only_until_its_first_decision(restored_at, is_excused):
    history = build_history()
    fields = {"invoked_at": restored_at + 0.1, "completed_at": restored_at + 0.2}
    history.additions.append(
        model.RequestRead(request_id="request", error="NotFoundError", **fields)
    )
    restore_hub(history, None, restored_at)
    assert ("acknowledged_writes_are_found" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize("change", ["later hub backup", "later hospital backup", "no loss entry"])
def test_a_debit_may_be_missing_only_if_neither_backup_has_it_and_the_ledger_says_so(change):
    history = build_history()
    lose_both_copies(history)
    if change == "no loss entry":
        del history.ledger.entries[3:]
    else:
        history.additions["hospital" in change].backup_at = 17
    assert "released_partials_are_charged" in list_broken_rules(history)


@pytest.mark.parametrize(
    ("has_loss", "refused_at", "is_excused"),
    [(False, 19, False), (True, 2, False), (True, 19, True)],
)
def test_a_data_owner_must_be_listed_again_only_after_a_double_loss(
    has_loss, refused_at, is_excused
):
    history = build_history()
    if has_loss:
        lose_both_copies(history)
    error = {"error": "PermissionDeniedError", "message": "an operator must first repeat"}
    add_copy("first_approval", view=None, **error, **build_interval(refused_at))(history)
    assert ("errors_are_documented" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(("read_at", "is_excused"), [(17, False), (19, True)])
def test_a_double_loss_excuses_only_later_reads(read_at, is_excused):
    history = build_history()
    lose_both_copies(history)
    history.pending_read.invoked_at, history.pending_read.completed_at = read_at, read_at + 0.5
    assert ("request_reads_are_monotonic" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(
    ("names", "synced_at", "has_cause"),
    [
        (["first-3"], None, False),
        (["first-2", "first-3"], None, True),
        (["first-2", "first-3"], 23, False),
        (["first-2", "first-3"], 32, True),
    ],
)
def test_a_hospital_stops_only_if_it_lost_its_majority_since_its_last_sync(
    names, synced_at, has_cause
):
    history = build_history()
    add_fault(history, 22, "cut_power", *names)
    restore_hub(history, 25, 30)
    history.ledger.entries.append(model.Loss(position=7, recorded_at=31))
    if synced_at:
        add_sync(history, synced_at)
    assert ("losses_have_a_cause" not in list_broken_rules(history)) == has_cause


@pytest.mark.parametrize(("backup_at", "has_cause"), [(17, True), (21, False)])
def test_a_backup_from_before_a_stop_can_stop_its_hospital_again(backup_at, has_cause):
    history = build_history()
    lose_both_copies(history)
    add_sync(history, 20)
    add_fault(history, 30, "restore_group", "first", backup_at=backup_at)
    history.ledger.entries.append(model.Loss(position=7, recorded_at=31))
    assert ("losses_have_a_cause" not in list_broken_rules(history)) == has_cause


def exclude_second_owner(history, reason):
    for view in (history.result.view, history.final_result.view):
        view.owners["second"] = view.result.excluded["second"] = reason


@pytest.mark.parametrize("reason", ["budget_unconfirmed", "needs_approval"])
@pytest.mark.parametrize(
    ("lost_at", "continued_at", "has_cause"),
    [(3, None, True), (3, 10, True), (3, 5.5, False), (3600, None, False)],
)
def test_a_loss_excludes_a_hospital_only_until_its_next_debit(
    reason, lost_at, continued_at, has_cause
):
    history = build_history()
    exclude_second_owner(history, reason)
    for group in ("hub", "second"):
        add_fault(history, lost_at, "restore_group", group, backup_at=lost_at - 1)
    entries = history.late_ledger.entries
    entries.append(model.Loss(position=7, recorded_at=lost_at + 1))
    if continued_at:
        entries.append(replace(entries[3], position=8, run_id="other"))
        history.additions.append(replace(build_answer("second", continued_at), run_id="other"))
    assert ("exclusions_have_a_cause" not in list_broken_rules(history)) == has_cause


@pytest.mark.parametrize(
    ("synced_at", "hub_backup_at", "is_excused"),
    [(None, None, True), (60, None, False), (60, 50, True), (60, 70, False)],
)
def test_a_debit_may_be_missing_only_if_no_sync_separates_two_restores(
    synced_at, hub_backup_at, is_excused
):
    """A backup of the hub from before that sync lacks what its first restore has lost."""
    history = build_history()
    history.ledger.debits, history.final_budget = [], None
    history.ledger.entries[3:] = [model.Loss(position=4, recorded_at=3601)]
    restore_hub(history, None, 25)
    add_fault(history, 3600, "restore_group", "first", backup_at=5)
    if synced_at:
        add_sync(history, synced_at)
    if hub_backup_at:
        restore_hub(history, hub_backup_at, 3600)
    assert ("released_partials_are_charged" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(("read_at", "is_excused"), [(17, True), (30, False)])
def test_only_a_later_double_loss_may_undo_a_confirmed_budget(read_at, is_excused):
    history = build_history()
    lose_both_copies(history)
    history.additions.append(build_budget_read(read_at, 1, 0))
    assert ("confirmed_budgets_are_never_undone" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(
    ("restored_at", "is_removed", "is_excused"),
    [(6.8, False, True), (25, False, False), (25, True, True)],
)
def test_a_restore_frees_a_debited_run_only_if_its_hospital_is_removed(
    restored_at, is_removed, is_excused
):
    history = build_history()
    add_copy("run", run_id="another run", **build_interval(3600))(history)
    restore_hub(history, 5, restored_at)
    if is_removed:
        add_fault(history, 26, "remove_hospital", "first")
    assert ("max_runs_is_enforced" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(("restored_at", "is_excused"), [(6.8, False), (21, True)])
def test_a_run_count_falls_only_across_a_restore(restored_at, is_excused):
    history = build_history()
    history.claim = history.envelope = history.late_claim = None
    view = replace(history.final_read.view, run_count=0)
    add_copy("final_read", view=view, **build_interval(22))(history)
    restore_hub(history, 5, restored_at)
    assert ("run_counts_are_monotonic" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(("restored_at", "is_excused"), [(12, True), (25, False)])
def test_a_run_closes_again_only_if_the_restore_precedes_its_first_read(restored_at, is_excused):
    history = build_history()
    add_other_closure(history, {"first": [101], "second": [7]})
    restore_hub(history, 5, restored_at)
    assert ("second_closures_follow_a_loss" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(
    ("limits_by_position", "has_cause"),
    [
        ({1: {"rika": EPSILON - 1}}, True),
        ({1: {"rika": EPSILON, "another": 0}}, False),
        # The debit at position 8 is that of a run which is submitted an hour later.
        ({1: {}, 8: {"rika": 0}}, False),
    ],
)
def test_a_paced_run_is_declined_only_at_its_own_researchers_limit(limits_by_position, has_cause):
    history = build_history()
    history.request.is_paced, history.run.client = True, "rika"
    exclude_second_owner(history, "pace_limit")
    ledger = history.late_ledger
    ledger.entries.append(replace(ledger.entries[3], position=8, run_id="later"))
    add_copy("run", run_id="later", **build_interval(3600))(history)
    ledger.pace_states = [
        model.PaceState(position, EPSILON, limits)
        for position, limits in limits_by_position.items()
    ]
    assert ("exclusions_have_a_cause" not in list_broken_rules(history)) == has_cause


@pytest.mark.parametrize(
    ("names", "limit", "has_cause"),
    [
        (["second-1", "second-2"], EPSILON, True),
        (["second-1", "second-2"], 2 * EPSILON, False),
        (["second-1", "first-1", "first-2"], EPSILON, False),
    ],
)
def test_a_year_is_not_open_only_with_wrong_clocks_and_an_exhausted_budget(names, limit, has_cause):
    history = build_history()
    exclude_second_owner(history, "year_not_open")
    history.late_ledger.entries[0].limit = limit
    add_fault(history, 0, "shift_clock", *names)
    assert ("exclusions_have_a_cause" not in list_broken_rules(history)) == has_cause


@pytest.mark.parametrize("has_holder", [False, True])
def test_a_client_without_a_copy_finds_a_result_only_if_a_hospital_has_it(has_holder):
    history = build_history()
    history.late_claim = None
    if has_holder:
        restore_hub(history, None)
    else:
        lose_both_copies(history)
    fields = {"run_id": "run", "error": "NotFoundError", **build_interval(22)}
    history.additions.append(model.ProvisionalRead(**fields))
    assert ("acknowledged_writes_are_found" in list_broken_rules(history)) == has_holder


@pytest.mark.parametrize(
    ("has_result", "has_lost_votes", "is_excused"),
    [(False, True, True), (True, True, False), (False, False, False)],
)
def test_a_resumption_is_refused_only_as_the_submission_of_a_lost_run_may_be(
    has_result, has_lost_votes, is_excused
):
    history = build_history()
    if not has_result:
        history.result = history.final_result = None
    if has_lost_votes:
        lose_both_copies(history)
    else:
        restore_hub(history, None)
    fields = {"error": "ConflictError", "message": "the request is pending", **build_interval(22)}
    history.additions.append(model.RunResumption(run_id="run", **fields))
    assert ("results_stay_readable" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(
    ("was_read", "is_contributor_restored", "is_excused"),
    [(False, True, True), (True, True, False), (False, False, False)],
)
def test_only_an_unread_result_may_be_lost_with_its_contributor(
    was_read, is_contributor_restored, is_excused
):
    history = build_history()
    if not was_read:
        history.result.view.result = None
    if is_contributor_restored:
        lose_both_copies(history)
    else:
        restore_hub(history, None)
    read = history.final_result
    read.view, read.error, read.message = None, "ConflictError", "the hub lost the result of run"
    assert ("results_stay_readable" not in list_broken_rules(history)) == is_excused


@pytest.mark.parametrize(("sent_at", "is_excused"), [(9, True), (22, False)])
def test_only_the_envelope_of_a_lost_debit_may_precede_a_refund(sent_at, is_excused):
    history = build_history()
    hold, history.envelope.sent_at = history.ledger.entries[3], sent_at
    lose_both_copies(history)
    refund = model.Settlement(position=8, reserved=["run"], refunded=["run"])
    history.ledger.entries += [replace(hold, position=7), refund]
    assert ("refunded_envelopes_never_left" not in list_broken_rules(history)) == is_excused
