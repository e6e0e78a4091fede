"""What docs/guarantees.md allows after most disks of the hub were restored or erased.

No result that a researcher has read, and no decision that a hospital has acknowledged, may be lost.
Only a restore of both the hub and a hospital can lose that hospital's records.
"""

import functools
import math

from riverbend.protocol.hub_calls import MAX_RUNS_MESSAGE
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import Violation, get_owner

# These need the debit of the run that is their subject.
_DEBIT_RULES = {"claims_have_a_saved_debit", "released_partials_are_charged"}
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


def check_losses(index):
    """A hospital stops only after it and the hub have both lost power, and one of them records."""
    for log in index.ledgers.values():
        is_confirmed, approved_ids = True, None
        for entry in log.ledger.entries:
            if isinstance(entry, history.Loss):
                is_confirmed, approved_ids = False, set()
                groups, span = (HUB_GROUP, log.owner), (-math.inf, entry.recorded_at)
                has_epochs = all(index.may_have_epoch(group, *span) for group in groups)
                if not has_epochs or min(index.find_loss(g, *span) for g in groups) > span[1]:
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


def _is_request_lost(index, request, time):
    """Tell whether a restore before time may have lost a request that nobody had decided."""
    lost_at = index.find_loss(HUB_GROUP, request.submitted_at, request.first_seen_at)
    return lost_at < time and not any(
        item.dataset and not item.error and item.completed_at < time for item in request.decisions
    )


def _may_lack_signed_run(index, log, run):
    """No ledger has the signed run, so a restored hospital fetches it while the hub has it.

    A soak that waits for that fetch then changes the budget.
    """
    changes = index.budget_operations.get(log.dataset, ())
    times = [item.invoked_at for item in changes if isinstance(item, history.BudgetChange)]
    return index.has_double_loss(log.owner, *run.get_span()) or any(
        index.find_loss(log.owner, *run.get_span()) <= own.injected_at < hub.injected_at
        and not any(own.injected_at < time < hub.injected_at for time in times)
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


def _is_lost_by_hub(index, rule, subject, evidence):
    run, request = index.runs.get(subject), index.requests.get(subject)
    match rule:
        case "acknowledged_writes_are_found" if hasattr(evidence, "request_id"):
            return _is_request_lost(
                index, index.requests[evidence.request_id], evidence.completed_at
            )
        case "acknowledged_writes_are_found":
            run = index.runs[evidence.run_id]
            return (
                index.find_run_loss(run) < evidence.completed_at
                and evidence.invoked_at < run.ended_at
            )
        case "admitted_runs_end" | "run_refusals_have_a_cause":
            # Other runs have taken the share of max_runs that a lost run had.
            is_refused = any(item.message.startswith(MAX_RUNS_MESSAGE) for item in run.submissions)
            return (
                is_refused and index.find_run_loss(run) < math.inf and not _is_debited(index, run)
            )
        case "listings_are_current" if run:
            # A list stores no closure, and lacks one that no holder has returned yet.
            return index.find_run_loss(run) < max(item.completed_at for item in evidence[1:])
        case "max_runs_is_enforced":
            admitted_count, max_runs = evidence
            return admitted_count - _count_lost_runs(index, request, True) <= max_runs
        case "run_count_is_current":
            minimum, maximum, read = evidence
            lost_count = _count_lost_runs(index, request, _is_recovering(read.view))
            return minimum - lost_count <= read.view.run_count <= maximum
        case "run_counts_are_monotonic":
            first, second = (read.view for read in evidence)
            lost_count = _count_lost_runs(index, request, _is_recovering(second))
            return first.run_count - second.run_count <= lost_count
    return False


def _is_lost_by_both(index, rule, subject, evidence):
    if rule == "errors_are_documented":
        log = index.ledgers.get(getattr(evidence, "dataset", ""))
        return bool(log and log.losses) and "must first repeat" in evidence.message
    if rule in _DEBIT_RULES:
        owner = evidence[0].owner if rule.startswith("claims") else get_owner(evidence[0])
        return index.has_double_loss(owner, *index.runs[subject].get_span())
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
    times = [item.completed_at for item in items if isinstance(item, history.Operation)]
    datasets = index.requests[subject].submission.datasets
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
    if not index.has_double_loss(owner, *span):
        return math.inf
    return max(index.find_loss(group, *span) for group in (HUB_GROUP, owner))


def is_excused(index, violation):
    """Tell whether the restores in index explain violation."""
    return _is_lost_by_hub(index, *violation) or _is_lost_by_both(index, *violation)
