"""What docs/guarantees.md allows after most disks of the hub were restored or erased.

No result that a researcher has read, and no decision that a hospital has acknowledged, may be lost.
Only a restore of both the hub and a hospital can lose that hospital's records.
"""

import functools
import math

from riverbend.protocol.hub_calls import LOST_KEY_MESSAGE, LOST_RESULT_MESSAGE, MAX_RUNS_MESSAGE
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import FINAL_RUN_STATES, Violation, get_owner

# These need the decisions on the request that is their subject, or on that of their run.
_DECISION_RULES = {
    "acknowledged_writes_are_found",
    "admitted_runs_end",
    "listings_are_current",
    "only_integrated_requests_are_logged",
    "reads_reflect_decisions",
    "reported_decisions_are_logged",
    "request_outcome_is_unique",
    "request_reads_are_monotonic",
    "request_state_follows_from_decisions",
    "revocation_blocks_later_runs",
    "run_refusals_have_a_cause",
    "runs_follow_integration",
}


# The evidence of these includes every operation that the violation depends on.
_ORDER_RULES = {"listings_are_current", "reads_reflect_decisions", "request_reads_are_monotonic"}
# A contributor that has no fault stores a run's closure within this time.
_MAX_CLOSURE_FETCH_SECONDS = 10
_LIMIT_MESSAGE = "would decline the run as"


def check_losses(index):
    """A hospital stops only if, since its last sync, both had an epoch and one lost records."""
    for log in index.ledgers.values():
        is_confirmed, approved_ids = True, None
        for entry in log.ledger.entries:
            if isinstance(entry, history.Loss):
                is_confirmed, approved_ids = False, set()
                if not index.get_sync_log(log.owner).may_stop(entry.recorded_at):
                    yield Violation("losses_have_a_cause", log.dataset, entry)
            elif isinstance(entry, history.BudgetConfirmation):
                is_confirmed = True
            elif approved_ids is None or entry.is_recovered:
                continue
            elif isinstance(entry, history.LoggedDecision) and entry.kind == "approve":
                approved_ids.add(entry.request_id)
            elif isinstance(entry, history.Hold) and not (
                is_confirmed and entry.request_id in approved_ids
            ):
                yield Violation("no_hold_follows_an_unconfirmed_loss", log.dataset, entry)


def _find_continuation_time(index, log, loss, position, request_id):
    """Return when the hospital first claimed a new debit after position, of request_id if given."""
    times = (
        answer.sent_at
        for run_id, hold in log.holds.items()
        if hold.position > position and not hold.is_recovered
        if request_id in (None, hold.request_id)
        for answer in index.answers.get((log.owner, run_id), ())
        if not (answer.decline_reason or answer.is_returned)
    )
    return min((time for time in times if time > loss.recorded_at), default=math.inf)


def _find_erased_continuation_time(index, log, stop_time, request_id):
    """Return when the hospital first claimed a run that was submitted after its next sync."""
    synced_at = index.get_sync_log(log.owner).find_next_sync(stop_time)
    times = (
        answer.sent_at
        for run in index.runs.values()
        if run.submitted_at > synced_at and request_id in (None, run.submission.request_id)
        for answer in index.answers.get((log.owner, run.id), ())
        if not answer.decline_reason
    )
    return min(times, default=math.inf)


def _find_last_erasure(index, log):
    losses = index.get_sync_log(log.owner).double_losses if log.losses else ()
    return max((loss.ended_at for loss in losses), default=-math.inf)


@functools.lru_cache(maxsize=1024)
def list_stops(index, log, request_id=None):
    """Return the spans in which a loss can have stopped a hospital's runs, or those of request_id.

    A later double loss can erase the entry of an earlier one, with those that ended its stop.
    """
    spans = [
        (loss.recorded_at, _find_continuation_time(index, log, loss, loss.position, request_id))
        for loss in log.losses
    ]
    erased_at = _find_last_erasure(index, log)
    return spans + [
        (time, min(erased_at, _find_erased_continuation_time(index, log, time, request_id)))
        for time in index.get_sync_log(log.owner).stop_times
        if time < erased_at
    ]


def _may_be_unlisted(index, log, call):
    """Tell whether a loss can have ended the listing of call's client, which no debit followed."""
    stop_times = index.get_sync_log(log.owner).stop_times
    if not (log.losses and stop_times and stop_times[0] < call.completed_at):
        return False
    loss = log.losses[-1]
    positions = (
        entry.position
        for entry in log.ledger.entries
        if isinstance(entry, history.DataOwnerListing) and entry.name == call.client
    )
    position = min((item for item in positions if item > loss.position), default=math.inf)
    return call.invoked_at < _find_continuation_time(index, log, loss, position, None)


def may_close_again(index, run):
    """A client that has stored a result returns it to the hub, instead of resuming its run."""
    lost_at = index.find_run_loss(run)
    return lost_at < run.ended_at or any(
        item.invoked_at < run.ended_at and lost_at < item.completed_at
        for item in run.operations
        if isinstance(item, history.RunSubmission | history.RunResumption)
    )


def _is_request_lost(index, request, time):
    """Tell whether a restore before time may have lost a request that nobody had decided."""
    lost_at = index.find_loss(HUB_GROUP, request.submitted_at, request.first_seen_at)
    return lost_at < time and not any(
        item.dataset and not item.error and item.completed_at < time for item in request.decisions
    )


def _may_lack_signed_run(index, log, run):
    """No ledger has the signed run, so a restored hospital fetches it while the hub has it.

    A soak that waits for that fetch then changes the budget. A sync includes it for an ended run.
    """
    changes = index.budget_operations.get(log.dataset, ())
    times = [item.invoked_at for item in changes if isinstance(item, history.BudgetChange)]
    has_sync = index.get_sync_log(log.owner).has_sync
    return index.has_double_loss(log.owner, *run.get_span()) or any(
        index.find_loss(log.owner, *run.get_span()) <= own.injected_at < hub.injected_at
        and not any(own.injected_at < time < hub.injected_at for time in times)
        and not (run.ended_at < own.injected_at and has_sync(own.injected_at, hub.injected_at))
        for own in index.restores[log.owner]
        for hub in index.restores[HUB_GROUP]
    )


def _is_debited(index, run):
    """Tell whether a hospital claimed the run before a restore could lose its admission."""
    return any(
        not answer.decline_reason and answer.sent_at < index.find_run_loss(run)
        for log in index.ledgers.values()
        if run.id in log.holds and not _may_lack_signed_run(index, log, run)
        for answer in index.answers.get((log.owner, run.id), [])
    )


@functools.lru_cache(maxsize=1024)
def _count_lost_runs(index, request, is_recovering=False):
    """Count those without a debit, or all while a hospital has yet to sync."""
    runs = [run for run in request.runs if index.find_run_loss(run) < math.inf]
    return sum(is_recovering or not _is_debited(index, run) for run in runs)


def _is_recovering(view):
    return "unknown" in view.decisions.values()


def _was_found_since_restore(index, run, read):
    """Tell whether a client without copies found run between the hub's last restore and read."""
    restored_at = index.find_last_restore([HUB_GROUP], read.completed_at)
    return any(
        item.run_id == run.id
        and item.view
        and restored_at < item.invoked_at <= item.completed_at < read.invoked_at
        for item in index.list_events(history.ProvisionalRead)
    )


def _has_returned_closure(index, run, time):
    """Tell whether a contributor had time to store run's closure, and has synced before time."""
    lost_at = index.find_run_loss(run)
    stored_at = run.ended_at + _MAX_CLOSURE_FETCH_SECONDS
    is_undisturbed = stored_at < lost_at and not any(
        run.submitted_at < fault.injected_at < stored_at
        for fault in index.list_events(history.Fault)
    )
    return is_undisturbed and any(
        index.find_last_restore([owner], time) < run.submitted_at
        and index.is_synced([owner], time, time)
        for owner in run.result.contributors
    )


def _may_list_other_state(index, run, state, listing, read):
    """A list stores no closure, and lacks one until a hospital or a client has returned it."""
    if index.find_run_loss(run) > max(listing.completed_at, read.completed_at):
        return False
    if state in FINAL_RUN_STATES and read.view.state in FINAL_RUN_STATES:
        return may_close_again(index, run)
    stale = read if state in FINAL_RUN_STATES else listing
    restored_at = index.find_last_restore([HUB_GROUP], stale.completed_at)
    is_shown = any(
        (item.view or {}).get(run.id) in FINAL_RUN_STATES
        and restored_at < item.invoked_at <= item.completed_at < stale.invoked_at
        for item in index.list_events(history.Listing)
    )
    is_returned = restored_at < stale.invoked_at and _has_returned_closure(
        index, run, stale.invoked_at
    )
    return not (is_shown or is_returned)


def _may_refuse_submission(index, run, call):
    """Tell whether call, which submits a lost run again, has a cause for its refusal."""
    if call.message.startswith((MAX_RUNS_MESSAGE, LOST_RESULT_MESSAGE, LOST_KEY_MESSAGE)):
        return True
    restored_at = index.find_last_restore(list(index.restores), call.completed_at)
    reads = index.requests[run.submission.request_id].observations
    reads = [item for item in reads if item.view.state == "integrated"]
    return not (
        any(restored_at < item.invoked_at <= item.completed_at < call.invoked_at for item in reads)
        and any(call.completed_at < item.invoked_at for item in reads)
    )


def _is_lost_by_hub(index, rule, subject, evidence):
    run, request = index.runs.get(subject), index.requests.get(subject)
    match rule:
        case "acknowledged_writes_are_found" if hasattr(evidence, "request_id"):
            return _is_request_lost(
                index, index.requests[evidence.request_id], evidence.completed_at
            )
        case "acknowledged_writes_are_found":
            run = index.runs[evidence.run_id]
            # The client of a provisional read has no copy, so it finds only what a hospital has.
            is_hub_read = isinstance(evidence, history.ProvisionalRead)
            if is_hub_read and _was_found_since_restore(index, run, evidence):
                return False
            return index.find_run_loss(run) < evidence.completed_at and (
                evidence.invoked_at < run.ended_at or (is_hub_read and not _is_debited(index, run))
            )
        case "admitted_runs_end" | "run_refusals_have_a_cause":
            # Other runs have taken the share of max_runs that a lost run had.
            is_refused = any(item.message.startswith(MAX_RUNS_MESSAGE) for item in run.operations)
            request = index.requests[run.submission.request_id]
            is_refused &= len(request.runs) > request.submission.max_runs
            # Or a hospital can no longer pay. run_refusals_have_a_cause checks that refusal.
            if rule == "admitted_runs_end" and run.submission.min_contributors is None:
                is_refused |= any(_LIMIT_MESSAGE in item.message for item in run.submissions)
            return (
                is_refused and index.find_run_loss(run) < math.inf and not _is_debited(index, run)
            )
        case "listings_are_current" if run:
            return _may_list_other_state(index, run, *evidence)
        case "max_runs_is_enforced":
            admitted_count, max_runs = evidence
            # The hub goes on without the runs of a hospital that is removed while it is absent.
            owners = map(get_owner, request.submission.datasets)
            has_removal = any(index.was_removed(owner, math.inf) for owner in owners)
            return admitted_count - _count_lost_runs(index, request, has_removal) <= max_runs
        case "run_count_is_current":
            minimum, maximum, read = evidence
            lost_count = _count_lost_runs(index, request, _is_recovering(read.view))
            return minimum - lost_count <= read.view.run_count <= maximum
        case "run_counts_are_monotonic":
            first, second = evidence
            lost_at = index.find_loss(HUB_GROUP, first.invoked_at, math.inf)
            lost_count = _count_lost_runs(index, request, _is_recovering(second.view))
            difference = first.view.run_count - second.view.run_count
            return lost_at < second.completed_at and difference <= lost_count
    return False


def _is_result_lost(index, run, read):
    """Tell whether read reports an unread result as lost, and a contributor can have lost it."""
    owners = {
        owner
        for item in run.observations
        for owner, answer in item.view.owners.items()
        if answer == "delivered"
    }
    # Without a view of its answers, any hospital that sent an envelope can be the contributor.
    if not any(item.view.state in FINAL_RUN_STATES for item in run.observations):
        owners = {
            owner
            for owner in map(get_owner, run.submission.datasets)
            if any(answer.commitment for answer in index.answers.get((owner, run.id), ()))
        }
    return (
        read.message.startswith(LOST_RESULT_MESSAGE)
        and index.find_run_loss(run) < read.completed_at
        and read.invoked_at < run.ended_at
        and any(
            _may_lack_signed_run(index, log, run)
            for log in index.ledgers.values()
            if log.owner in owners
        )
    )


def _may_have_lost_debit(index, owner, run, sent_at):
    """A debit whose claim left at sent_at is lost only in a double loss that had not yet ended."""
    sync_log, (start_time, end_time) = index.get_sync_log(owner), run.get_span()
    return index.has_double_loss(owner, start_time, end_time) and any(
        start_time < loss.started_at
        and loss.backup_at < end_time
        and not sync_log.has_sync(loss.ended_at, sent_at)
        for loss in sync_log.double_losses
    )


def _is_key_lost(index, run, call):
    """Tell whether call refuses the key of an admitted run after its loss and a double loss."""
    return (
        call.message.startswith(LOST_KEY_MESSAGE)
        and run.first_seen_at < call.invoked_at < run.ended_at
        and index.find_run_loss(run) < call.completed_at
        and not _is_debited(index, run)
        and any(
            loss.started_at < call.completed_at
            for owner in filter(index.has_double_loss, map(get_owner, run.submission.datasets))
            for loss in index.get_sync_log(owner).double_losses
        )
    )


def _is_lost_by_both(index, rule, subject, evidence):
    if rule in ("run_refusals_have_a_cause", "admitted_runs_end"):
        run = index.runs[subject]
        calls = run.operations if rule == "admitted_runs_end" else [evidence]
        if any(_is_key_lost(index, run, call) for call in calls):
            return True
    if rule in ("results_stay_readable", "admitted_runs_end"):
        run = index.runs[subject]
        reads = run.operations if rule == "admitted_runs_end" else [evidence]
        if any(_is_result_lost(index, run, read) for read in reads):
            return True
    if rule == "errors_are_documented":
        log = index.ledgers.get(getattr(evidence, "dataset", ""))
        is_unlisted = log and "must first repeat" in evidence.message
        return bool(is_unlisted) and _may_be_unlisted(index, log, evidence)
    if rule == "claims_have_a_saved_debit":
        answer = evidence[0]
        return _may_have_lost_debit(index, answer.owner, index.runs[subject], answer.sent_at)
    if rule == "released_partials_are_charged":
        run, owner = index.runs[subject], get_owner(evidence[0])
        answers, commitment = index.answers.get((owner, subject), ()), run.result.commitments[owner]
        times = (item.sent_at for item in answers if item.commitment == commitment)
        return _may_have_lost_debit(index, owner, run, max(times, default=-math.inf))
    run = index.runs.get(subject)
    if rule == "acknowledged_writes_are_found":
        subject = getattr(evidence, "request_id", "")
    elif run and rule != "listings_are_current":
        subject = run.submission.request_id
    if rule not in _DECISION_RULES or subject not in index.requests:
        return False
    decisions = index.requests[subject].decisions
    if rule == "revocation_blocks_later_runs":
        decisions, evidence = [evidence], run.submissions
    elif rule in (
        "runs_follow_integration",
        "only_integrated_requests_are_logged",
        "request_outcome_is_unique",
    ):
        request = index.requests[subject]
        if run and run.first_seen_at < request.get_earliest_integration():
            return False
        # The evidence is the first read of each outcome.
        reads = sorted(request.observations, key=lambda item: -item.completed_at)
        evidence = list({item.view.state: item for item in reads}.values())
    # A read that ended before both copies were gone cannot show the loss.
    items = evidence if isinstance(evidence, tuple | list) else [evidence]
    operations = [item for item in items if isinstance(item, history.Operation)]
    times = [item.completed_at for item in operations]
    datasets = index.requests[subject].submission.datasets
    if rule in _ORDER_RULES and index.is_synced(
        map(get_owner, datasets), min(item.invoked_at for item in operations), max(times)
    ):
        return False
    return any(
        _find_decision_loss(index, get_owner(dataset), decision) < max(times, default=math.inf)
        for decision in decisions
        # A withdrawal, or a rejection after an approval, becomes another hospital's veto.
        for dataset in ([decision.dataset] if decision.kind == "approve" else datasets)
    )


def _find_decision_loss(index, owner, decision):
    """Return when both copies of owner's ledger can first have lost decision, or infinity."""
    is_open = decision.error in history.INDEFINITE_ERRORS
    span = (decision.invoked_at, math.inf if is_open else decision.completed_at)
    return index.find_double_loss(owner, *span)


def is_excused(index, violation):
    """Tell whether the restores in index explain violation."""
    rule, subject, evidence = violation
    # A client that resumes a lost run without a result submits it again.
    is_resumption = rule == "results_stay_readable" and isinstance(evidence, history.RunResumption)
    if is_resumption and index.find_run_loss(run := index.runs[subject]) < evidence.completed_at:
        has_cause = _may_refuse_submission(index, run, evidence)
        is_submission = has_cause and evidence.invoked_at < run.ended_at
        rule = "run_refusals_have_a_cause" if is_submission else rule
    return any(
        is_lost(index, rule, subject, evidence) for is_lost in (_is_lost_by_hub, _is_lost_by_both)
    )
