"""Each excuse of the checker ends. A mutation returns the rule that its invalid event breaks."""

import pytest
from msgspec.structs import replace

from riverbend.protocol.hub_calls import LOST_KEY_MESSAGE, LOST_RESULT_MESSAGE, MAX_RUNS_MESSAGE
from tests.faults import history as model
from tests.faults.checker.report import Report
from tests.faults.test_checker import (
    EPSILON,
    SECOND,
    add_copy,
    add_unresolved_debit,
    build_history,
    build_interval,
    build_request_fields,
    list_events,
    lose_both_copies,
    resume_run,
)
from tests.faults.test_restore_excuses import add_fault, add_sync, exclude_second_owner


def interrupt_after_acknowledged_writes(history, is_invalid):
    """The hub acknowledges writes after its reboot. A paused follower hides the recovery."""
    if is_invalid:
        resume_run(history)
        del history.additions[:2]
    add_fault(history, -3600, "cut_power", "hub-1", "hub-2")
    add_fault(history, -3599, "start", "hub-1", "hub-2")
    return "interruptions_follow_an_epoch"


def deliver_result_an_hour_after_closure(history, is_invalid):
    history.additions.append(model.ClosureArrival(run_id="run", arrived_at=16.6))
    history.final_result = None
    history.result.completed_at = 3600 if is_invalid else 16.7
    return "runs_end_by_their_deadline"


def keep_accepted_debit_reserved_for_an_hour(history, is_invalid):
    """The hub's verdict is at 9.1, and the hospital has synced at 30."""
    resume_run(history)
    add_sync(history, 30)
    history.final_budget.invoked_at, history.final_budget.completed_at = 4000, 4001
    if is_invalid:
        add_copy("early_budget", unresolved=EPSILON, **build_interval(3600))(history)
    return "budget_reads_cover_releases"


def exclude_as_restored_without_loss_entry(history, is_invalid):
    """The backups of the later double loss are from time 3590, and so erase no earlier entry."""
    for view in (history.result.view, history.final_result.view) if is_invalid else ():
        view.owners["second"] = view.result.excluded["second"] = "restored"
    add_fault(history, 0.1, "restore_group", "hub", backup_at=0.05)
    add_fault(history, 0.2, "cut_power", "second-1", "second-2")
    for group in ("hub", "second"):
        add_fault(history, 3600, "restore_group", group, backup_at=3590)
    history.late_ledger.entries.append(model.Loss(position=7, recorded_at=3601))
    return "exclusions_have_a_cause"


def lose_run_again_without_restore(history, is_invalid):
    """The client without copies finds the run at time 22, after the last restore."""
    history.late_claim = None
    lose_both_copies(history)
    history.additions.append(
        model.ProvisionalRead(run_id="run", view=history.final_result.view, **build_interval(22))
    )
    if is_invalid:
        fields = {"run_id": "run", "error": "NotFoundError", **build_interval(3600)}
        history.additions.append(model.ProvisionalRead(**fields))
    return "acknowledged_writes_are_found"


def add_refused_resumption(history, is_invalid, message):
    history.result = None
    history.final_result.invoked_at, history.final_result.completed_at = 4000, 4001
    if is_invalid:
        fields = {"error": "ConflictError", "message": message, **build_interval(3600)}
        history.additions.append(model.RunResumption(run_id="run", **fields))
    return "results_stay_readable"


def refuse_resumption_of_integrated_request(history, is_invalid):
    """The request has been approved again, and reads as integrated before and after."""
    lose_both_copies(history)
    history.ledger.entries.append(
        model.LoggedDecision(position=6, request_id="request", kind="approve")
    )
    for time in (30, 3700):
        fields = build_request_fields(time, "integrated", "approved", "approved", 1)
        history.additions.append(model.RequestRead(**fields))
    return add_refused_resumption(history, is_invalid, "any message")


def refuse_resumption_below_max_runs(history, is_invalid):
    """The request has 1 run of 1,000, and only the hub was restored."""
    history.request.max_runs = 1000
    history.late_claim = history.refusal = None
    add_fault(history, 6.8, "restore_group", "hub", backup_at=5)
    return add_refused_resumption(history, is_invalid, MAX_RUNS_MESSAGE)


def refuse_lost_key_without_double_loss(history, is_invalid):
    history.late_claim = history.refusal = None
    if is_invalid:
        add_fault(history, 6.8, "restore_group", "hub", backup_at=5)
    else:
        lose_both_copies(history)
    return add_refused_resumption(history, True, LOST_KEY_MESSAGE)


def refuse_lost_key_of_run_whose_debit_is_kept(history, is_invalid):
    """first has its settled debit and was never restored. second has lost both copies."""
    history.late_claim = history.refusal = None
    history.late_ledger.debits = []
    history.late_ledger.entries[3:] = [
        model.Loss(position=4, recorded_at=18.8),
        model.BudgetConfirmation(position=5, remaining=EPSILON),
    ]
    for group in ("hub", "second"):
        add_fault(history, 18.5, "restore_group", group, backup_at=5)
    for time in (30, 3700):
        fields = build_request_fields(time, "integrated", "approved", "approved", 1)
        history.additions.append(model.RequestRead(**fields))
    return add_refused_resumption(history, is_invalid, LOST_KEY_MESSAGE)


def reject_request_without_rejection_of_absent_hospital(history, is_invalid):
    add_fault(history, 20, "restore_group", "hub", backup_at=5)
    if not is_invalid:
        fields = {"request_id": "request", "dataset": SECOND, "kind": "reject"}
        history.additions.append(model.Decision(**fields, **build_interval(19)))
    add_request_read(history, 30, "rejected", "pending", "unknown")
    return "request_state_follows_from_decisions"


def lose_result_with_hospital_that_sent_nothing(history, is_invalid):
    """first has its debit and was never restored. second has no debit, claim or envelope."""
    history.late_claim = history.refusal = history.result = None
    history.late_ledger.debits = []
    history.late_ledger.entries[3:] = [model.Loss(position=4, recorded_at=18.8)]
    for group in ("hub", "second"):
        add_fault(history, 18.5, "restore_group", group, backup_at=5)
    if is_invalid:
        read = history.final_result
        read.view, read.error, read.message = None, "ConflictError", LOST_RESULT_MESSAGE
    return "results_stay_readable"


def add_request_read(history, time, state, first, second):
    history.additions.append(model.RequestRead(**build_request_fields(time, state, first, second)))


def lose_votes_and_sync(history):
    """Both copies of the first ledger are lost at time 18.5, and all have synced at 30."""
    lose_both_copies(history)
    for owner in ("first", "second"):
        add_sync(history, 30, owner)


def reverse_reads_after_sync(history, is_invalid):
    """The read at time 40 reverses the earlier ones, which the double loss excuses."""
    lose_votes_and_sync(history)
    add_request_read(history, 40, "pending", "pending", "approved")
    add_request_read(history, 50, "integrated", "approved", "approved")
    if is_invalid:
        add_request_read(history, 60, "pending", "pending", "approved")
    return "request_reads_are_monotonic"


def ignore_approval_after_sync(history, is_invalid):
    lose_votes_and_sync(history)
    add_request_read(history, 40, "pending", "pending", "approved")
    add_copy("first_approval", view=None, **build_interval(35 if is_invalid else 45))(history)
    return "reads_reflect_decisions"


def list_stale_request_after_sync(history, is_invalid):
    lose_votes_and_sync(history)
    add_copy("listing", **build_interval(40))(history)
    add_request_read(history, 35 if is_invalid else 45, "integrated", "approved", "approved")
    return "listings_are_current"


def add_run_listing(history, time, state):
    add_copy("listing", subject="run", view={"run": state}, **build_interval(time))(history)


def list_open_run_after_its_closure_was_listed(history, is_invalid):
    add_fault(history, 18.5, "restore_group", "hub", backup_at=8)
    add_run_listing(history, 30, "incomplete")
    add_run_listing(history, 40 if is_invalid else 25, "interrupted")
    return "listings_are_current"


def list_open_run_after_its_contributor_synced(history, is_invalid):
    add_fault(history, 60, "restore_group", "hub", backup_at=8)
    add_sync(history, 70)
    add_run_listing(history, 80 if is_invalid else 65, "interrupted")
    return "listings_are_current"


def list_second_final_state(history, is_invalid):
    """Only a run that the hub has lost before its end may get another closure."""
    add_fault(history, 18.5 if is_invalid else 12, "restore_group", "hub", backup_at=8)
    add_run_listing(history, 30, "complete")
    return "listings_are_current"


def send_claim_without_debit_after_sync(history, is_invalid):
    lose_votes_and_sync(history)
    add_copy("envelope", sent_at=40 if is_invalid else 18.6)(history)
    return "claims_have_a_saved_debit"


def release_partial_without_debit_after_sync(history, is_invalid):
    send_claim_without_debit_after_sync(history, is_invalid)
    return "released_partials_are_charged"


def add_later_claim(history, time):
    add_copy("run", run_id="later", **build_interval(time))(history)
    add_copy("envelope", run_id="later", sent_at=time + 1)(history)


def refuse_data_owner_after_new_listing(history, is_invalid):
    hold = history.ledger.entries[3]
    lose_votes_and_sync(history)
    history.ledger.entries += [
        model.DataOwnerListing(position=6, name="owner"),
        replace(hold, position=7, run_id="later"),
    ]
    add_later_claim(history, 40)
    error = {"error": "PermissionDeniedError", "message": "an operator must first repeat"}
    interval = build_interval(50 if is_invalid else 35)
    add_copy("first_approval", client="owner", view=None, **error, **interval)(history)
    return "errors_are_documented"


def exclude_as_unconfirmed_between_two_double_losses(history, is_invalid):
    """The second double loss erases the entries of the first, and the debit that followed it."""
    exclude_second_owner(history, "budget_unconfirmed")
    for time in (-100, 3600):
        for group in ("hub", "second"):
            add_fault(history, time, "restore_group", group, backup_at=-200)
    add_sync(history, -90, "second")
    history.late_ledger.entries.append(model.Loss(position=7, recorded_at=3601))
    if is_invalid:
        add_copy("run", run_id="earlier", **build_interval(2))(history)
        add_copy("late_claim", run_id="earlier", sent_at=3)(history)
    return "exclusions_have_a_cause"


def leave_debit_unresolved_after_sync(history, is_invalid):
    add_unresolved_debit(history)
    history.additions[0].injected_at = -100
    add_sync(history, -90 if is_invalid else 20, "second")
    return "unresolved_debits_follow_an_epoch"


@pytest.mark.parametrize("is_invalid", [True, False])
@pytest.mark.parametrize(
    "mutate",
    [
        interrupt_after_acknowledged_writes,
        deliver_result_an_hour_after_closure,
        keep_accepted_debit_reserved_for_an_hour,
        exclude_as_restored_without_loss_entry,
        lose_run_again_without_restore,
        refuse_resumption_of_integrated_request,
        refuse_resumption_below_max_runs,
        refuse_lost_key_without_double_loss,
        refuse_lost_key_of_run_whose_debit_is_kept,
        reject_request_without_rejection_of_absent_hospital,
        lose_result_with_hospital_that_sent_nothing,
        reverse_reads_after_sync,
        ignore_approval_after_sync,
        list_stale_request_after_sync,
        list_open_run_after_its_closure_was_listed,
        list_open_run_after_its_contributor_synced,
        list_second_final_state,
        send_claim_without_debit_after_sync,
        release_partial_without_debit_after_sync,
        refuse_data_owner_after_new_listing,
        exclude_as_unconfirmed_between_two_double_losses,
        leave_debit_unresolved_after_sync,
    ],
)
def test_an_invalid_event_after_a_fault_is_reported(mutate, is_invalid):
    history = build_history()
    rule = mutate(history, is_invalid)
    report = Report(list_events(history), 1 if rule == "runs_end_by_their_deadline" else None)
    assert (rule in {item.rule for item in report.violations}) == is_invalid
