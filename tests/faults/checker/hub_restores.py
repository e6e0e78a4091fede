"""What docs/guarantees.md allows in a history in which every disk of the hub was restored."""

import functools
import math

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import get_owner

# A hospital's ledger holds every other reason, or the revocation that causes it.
_EXCLUSIONS_BY_HUB = {"deadline", "removed"}
# The action of a Fault that marks the start of the backup to which later restores return.
BACKUP_ACTION = "back_up_hub"
# These need the hub's record of the run that is their subject.
_RUN_RULES = {
    "admitted_runs_end",
    "hub_verdicts_are_final",
    "results_match_hub_verdicts",
    "run_reads_are_monotonic",
    "run_refusals_have_a_cause",
}


def _list_restore_times(events):
    return [
        event.injected_at
        for event in events
        if isinstance(event, history.Fault)
        and (event.action, event.targets) == ("restore_group", [HUB_GROUP])
    ]


def drop_unanswered_results(events):
    """A run that ended in a lost period, without an answer or a witness, may be computed after."""
    periods, end_times = _list_lost_periods(events), {}
    for event in events:
        if isinstance(event, history.RunRead) and event.view and event.view.result:
            end_times[event.run_id] = min(event.completed_at, end_times.get(event.run_id, math.inf))
    declines = {
        (event.run_id, event.owner, event.decline_reason)
        for event in events
        if isinstance(event, history.OwnerAnswer) and event.decline_reason
    }

    witnessed_times = {}
    for ledger in (event for event in events if isinstance(event, history.Ledger)):
        for subject_id, time in ledger.witnessed_times.items():
            run_id = subject_id.partition("/")[0]
            witnessed_times[run_id] = min(time, witnessed_times.get(run_id, math.inf))

    def is_repeatable(event):
        if not (isinstance(event, history.RunRead) and event.view):
            return False
        reasons = {
            reason
            for owner, reason in event.view.owners.items()
            if reason != "revoked" or (event.run_id, owner, reason) in declines
        }
        ended_at = end_times.get(event.run_id, event.completed_at)
        witnessed_at = witnessed_times.get(event.run_id, math.inf)
        is_lost = any(
            start < ended_at and event.invoked_at < end < witnessed_at for start, end in periods
        )
        return reasons and reasons <= _EXCLUSIONS_BY_HUB and is_lost

    return [event for event in events if not is_repeatable(event)]


def _list_lost_periods(events):
    """Return (backup time, restore time) pairs. A backup that is not recorded may have any age."""
    periods, backup_time = [], -math.inf
    faults = [event for event in events if isinstance(event, history.Fault)]
    for fault in sorted(faults, key=lambda item: item.injected_at):
        if fault.action == BACKUP_ACTION:
            backup_time = fault.injected_at
        periods += [(backup_time, time) for time in _list_restore_times([fault])]
    return periods


@functools.lru_cache(maxsize=1)
def _list_faults(index):
    return index.list_events(history.Fault)


@functools.lru_cache(maxsize=1)
def _get_lost_periods(index):
    return _list_lost_periods(_list_faults(index))


def _overlaps_loss(index, start_time, end_time):
    return any(start_time < end and start < end_time for start, end in _get_lost_periods(index))


def _is_run_lost(index, run):
    """Tell whether a restore returned to a backup that may lack the end of run."""
    ended_at = run.results[0].completed_at if run.results else math.inf
    return _overlaps_loss(index, run.submitted_at, ended_at)


def _is_request_lost(index, request):
    return _overlaps_loss(index, request.submitted_at, request.first_seen_at)


def _is_decision_lost(index, request):
    return _is_request_lost(index, request) or any(
        _overlaps_loss(index, item.invoked_at, item.completed_at if item.view else math.inf)
        for item in request.decisions
    )


def _precedes_restore(index, run, time):
    return not any(run.submitted_at < end < time for _, end in _get_lost_periods(index))


def _is_debited(index, run):
    """Tell whether a hospital claimed the run before a restore could lose its admission."""
    times = [
        answer.sent_at
        for log in index.ledgers.values()
        for answer in index.answers.get((log.owner, run.id), [])
        if not answer.decline_reason and run.id in log.holds
    ]
    return bool(times) and _precedes_restore(index, run, min(times))


def _count_lost_runs(index, request, view=None):
    """Count those without a debit, or all while view shows a hospital that has yet to sync."""
    is_recovering = bool(view) and "unknown" in view.decisions.values()
    return _count_excused_runs(index, request, is_recovering)


@functools.lru_cache(maxsize=1024)
def _count_excused_runs(index, request, is_recovering):
    runs = [run for run in request.runs if _is_run_lost(index, run)]
    return sum(is_recovering or not _is_debited(index, run) for run in runs)


def _is_result_returned(index, run):
    """Tell whether the run had a partial, and some hospital had committed each of its answers.

    No soak restores both a hospital and the hub, so a hospital's restore excuses nothing here.
    """
    if not run.results or run.results[0].view.state == "failed":
        return False
    return _precedes_restore(index, run, run.results[0].completed_at) and all(
        _is_answer_recorded(index, run.id, owner, answer)
        for owner, answer in run.results[0].view.owners.items()
    )


def _is_answer_recorded(index, run_id, owner, answer):
    if answer == "delivered":
        return {item.outcome for item in index.verdicts.get((owner, run_id), [])} == {"accepted"}
    if answer in (*_EXCLUSIONS_BY_HUB, "lost"):
        subject_ids = {f"{run_id}/{owner}"} | ({run_id} if answer == "deadline" else set())
        ledgers = [log.ledger for log in index.ledgers.values()]
        return any(key in ledger.witnessed_times for ledger in ledgers for key in subject_ids)
    # This can also follow a contribution, so a restored hub does not rely on it.
    return answer != "already_answered"


def _concerns_lost_subject(index, violation):
    rule, subject, evidence = violation
    if rule == "acknowledged_writes_are_found":
        if isinstance(evidence, history.RunRead):
            run = index.runs[evidence.run_id]
            return _is_run_lost(index, run) and not _is_result_returned(index, run)
        return _is_request_lost(index, index.requests[evidence.request_id])
    if rule in _RUN_RULES or (rule == "listings_are_current" and subject in index.runs):
        run = index.runs.get(subject)
        return bool(run) and _is_run_lost(index, run) and not _is_result_returned(index, run)
    request = index.requests.get(subject)
    if rule in ("listings_are_current", "request_state_follows_from_decisions"):
        return _is_decision_lost(index, request)
    if rule == "max_runs_is_enforced":
        admitted_count, max_runs = evidence
        return admitted_count - _count_lost_runs(index, request) <= max_runs
    if rule == "run_count_is_current":
        minimum, maximum, read = evidence
        lost_count = _count_lost_runs(index, request, read.view)
        return minimum - lost_count <= read.view.run_count <= maximum + lost_count
    if rule == "request_reads_are_monotonic":
        first, second = (read.view for read in evidence)
        if first.run_count > second.run_count:
            return first.run_count - second.run_count <= _count_lost_runs(index, request, second)
        return _is_decision_lost(index, request)
    return False


def is_excused(index, violation):
    """Tell whether a restore of the hub in index explains violation."""
    if HUB_GROUP not in index.restored_at:
        return False
    if violation.rule == "excluded_owners_are_not_charged":
        # The envelope may have left, and no hospital had committed the exclusion.
        verdicts = index.verdicts.get((get_owner(violation.evidence[0]), violation.subject), [])
        is_unknown = any(verdict.outcome == "unknown_run" for verdict in verdicts)
        return is_unknown and _is_run_lost(index, index.runs[violation.subject])
    if violation.rule == "refused_runs_spend_nothing":
        # The lost history admitted the run, and its reply never reached the client. Only the
        # ConflictError of a lost result says that the debits stay.
        return all(item.error != "NotFoundError" for item in violation.evidence[1][:1]) and any(
            item.invoked_at < time
            and (time < item.completed_at or item.error in history.INDEFINITE_ERRORS)
            for time in _list_restore_times(_list_faults(index))
            for item in violation.evidence[1]
        )
    if violation.rule == "reads_reflect_decisions":
        decision, read = violation.evidence
        return read.view.decisions.get(decision.dataset) == "unknown"
    return _concerns_lost_subject(index, violation)
