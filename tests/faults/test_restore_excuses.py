"""A restore excuses only what its backup lacks, and nothing that another holder has."""

import pytest

from tests.faults import history as model
from tests.faults.checker.report import Report
from tests.faults.test_checker import (
    BAD_HISTORIES,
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


# Whether a hospital has synced since an earlier restore is not in these histories.
@pytest.mark.parametrize(
    ("rule", "mutate"),
    [item for item in BAD_HISTORIES if item[0] != "unknown_decisions_follow_an_epoch"],
)
def test_a_restore_excuses_nothing_about_later_requests_and_runs(rule, mutate):
    history = build_history()
    mutate(history)
    restore_hub(history, -20, -10)
    add_recovery(history, -9)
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


@pytest.mark.parametrize("has_loss", [False, True])
def test_a_data_owner_must_be_listed_again_only_after_a_double_loss(has_loss):
    history = build_history()
    if has_loss:
        lose_both_copies(history)
    approval = history.first_approval
    approval.error, approval.message = "PermissionDeniedError", "an operator must first repeat"
    assert ("errors_are_documented" not in list_broken_rules(history)) == has_loss


@pytest.mark.parametrize(("read_at", "is_excused"), [(17, False), (19, True)])
def test_a_double_loss_excuses_only_later_reads(read_at, is_excused):
    history = build_history()
    lose_both_copies(history)
    history.pending_read.invoked_at, history.pending_read.completed_at = read_at, read_at + 0.5
    assert ("request_reads_are_monotonic" not in list_broken_rules(history)) == is_excused
