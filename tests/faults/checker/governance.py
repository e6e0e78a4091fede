"""Rules about requests: one outcome, linearizable reads, and execution only after integration."""

import bisect
import collections
import functools
import math

from riverbend.protocol.ballots import LIMIT_REASONS
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import Violation, find_regression, get_owner
from tests.faults.checker.runs import build_cause_test

_LATER_DECISIONS = {
    "pending": {"approved", "rejected", "revoked"},
    "approved": {"rejected", "revoked"},
}
# "unknown" hides "pending" or "approved", so an order that has it must treat the three as equal.
_LATER_HIDDEN_DECISIONS = dict.fromkeys(
    ("unknown", "pending", "approved"), ("unknown", "pending", "approved", "rejected", "revoked")
)
_REFUSALS = ("reject", "revoke")


def _is_decision_at_most(later_decisions, dataset, first, second):
    earlier, later = first.decisions[dataset], second.decisions[dataset]
    # A rejection after the hospital's own approval can lose against the last approval.
    is_overtaken = (first.state, earlier, later) == ("pending", "rejected", "revoked")
    return is_overtaken or later in (earlier, *later_decisions.get(earlier, ()))


def _is_at_most(later_decisions, datasets, first, second):
    return first.state in ("pending", second.state) and all(
        _is_decision_at_most(later_decisions, dataset, first, second) for dataset in datasets
    )


def _list_ordered_reads(index, request):
    """Yield groups of the reads of request, each with the order that holds among them."""
    reads, datasets = request.observations, request.submission.datasets
    has_unknown = any("unknown" in item.view.decisions.values() for item in reads)
    for subset in [datasets, [], *([name] for name in datasets)] if has_unknown else [datasets]:
        known = [item for item in reads if "unknown" not in map(item.view.decisions.get, subset)]
        yield known, functools.partial(_is_at_most, _LATER_DECISIONS, subset)
    if has_unknown:
        # Only a restore can make a block unknown.
        lost_at = index.find_loss(HUB_GROUP, *request.get_span())
        earlier = [item for item in reads if item.completed_at < lost_at]
        yield earlier, functools.partial(_is_at_most, _LATER_HIDDEN_DECISIONS, datasets)


def _split_at_restores(index, reads):
    """Return reads, and those between each two restores of the hub, for which none is an excuse."""
    groups = collections.defaultdict(list)
    for read in reads if index.restores[HUB_GROUP] else ():
        count = index.count_restores(HUB_GROUP, read.invoked_at)
        if count == index.count_restores(HUB_GROUP, read.completed_at):
            groups[count].append(read)
    return [reads, *groups.values()]


def _split_at_syncs(index, request, reads):
    """Return reads, and those between each sync and the next restore, which no loss excuses."""
    owners = list(map(get_owner, request.submission.datasets))
    groups = collections.defaultdict(list)
    for read in reads if any(map(index.has_double_loss, owners)) else ():
        if index.is_synced(owners, read.invoked_at, read.completed_at):
            groups[index.find_last_restore([HUB_GROUP, *owners], read.completed_at)].append(read)
    return [reads, *groups.values()]


def _has_at_most_runs(first, second):
    return first.run_count <= second.run_count


def _is_cancellation(request, dataset, operation):
    is_undecided = (operation.view.state, operation.view.decisions[dataset]) == (
        "pending",
        "rejected",
    )
    return (
        is_undecided and request.get_first_invocation(dataset, "approve") < operation.completed_at
    )


def _follows_from_decisions(request, operation):
    view = operation.view
    # A rejection after the hospital's own approval ends a request only through another's veto.
    states = {
        "approved" if _is_cancellation(request, dataset, operation) else state
        for dataset, state in view.decisions.items()
    }
    if "unknown" in states:
        # Only a request with an outcome is shown while one of its hospitals is unsynced.
        if view.state == "pending":
            return False
        states = states - {"unknown"} | {"approved" if view.state == "integrated" else "pending"}
    if view.state == "integrated":
        return states <= {"approved", "revoked"}
    if view.run_count:
        return False
    if view.state == "rejected":
        # A hospital that has vetoed it returns the outcome, also while the rejecting one is absent.
        return "rejected" in states or any(
            request.get_first_invocation(dataset, *_REFUSALS) < operation.completed_at
            for dataset, state in view.decisions.items()
            if state == "unknown"
        )
    if view.state == "withdrawn":
        # The hospital that has vetoed it can also record a later rejection.
        return not states.isdisjoint({"pending", "rejected"}) and "revoked" not in states
    return "pending" in states and states <= {"pending", "approved"}


def _has_cause(request, operation):
    """Return whether every change in the view had been sent when the operation completed."""
    times = [
        request.get_first_invocation(dataset, *(["approve"] if state == "approved" else _REFUSALS))
        for dataset, state in operation.view.decisions.items()
        if state not in ("pending", "unknown")
    ]
    if operation.view.state == "integrated":
        times.append(request.get_earliest_integration())
    if operation.view.state == "withdrawn":
        times.append(request.get_first_invocation("", "withdraw"))
    return all(time < operation.completed_at for time in times)


def _reflects_decision(view, decision):
    state = view.decisions.get(decision.dataset)
    if state == "unknown":
        return decision.error or decision.kind != "reject" or view.state == "rejected"
    if decision.error:
        is_refusal_lost = decision.kind in _REFUSALS and view.state == "integrated"
        return view.state != "pending" and (state == "revoked" or not is_refusal_lost)
    if decision.kind == "approve":
        return state != "pending"
    if decision.kind == "revoke":
        return view.state in ("rejected", "withdrawn") or state in ("revoked", "rejected")
    return view.state == {"reject": "rejected", "withdraw": "withdrawn"}[decision.kind]


def _list_acknowledged(request):
    return [item for item in request.decisions if item.error in ("", "ConflictError")]


def check_request_reads(index):
    for request_id, request in index.requests.items():
        if len(request.outcomes) > 1:
            yield Violation("request_outcome_is_unique", request_id, request.outcomes)
        for ordered_reads, is_at_most in _list_ordered_reads(index, request):
            for reads in _split_at_syncs(index, request, ordered_reads):
                if regression := find_regression(reads, is_at_most):
                    yield Violation("request_reads_are_monotonic", request_id, regression)
        for reads in _split_at_restores(index, request.observations):
            if regression := find_regression(reads, _has_at_most_runs):
                yield Violation("run_counts_are_monotonic", request_id, regression)
        acknowledged = _list_acknowledged(request)
        for operation in request.observations:
            if not _follows_from_decisions(request, operation):
                yield Violation("request_state_follows_from_decisions", request_id, operation)
            if not _has_cause(request, operation):
                yield Violation("decisions_have_a_cause", request_id, operation)
            for decision in acknowledged:
                is_later = decision is operation or decision.completed_at < operation.invoked_at
                if is_later and not _reflects_decision(operation.view, decision):
                    yield Violation("reads_reflect_decisions", request_id, (decision, operation))


def check_unknown_decisions(index):
    """A decision is unknown only from a hub's loss of power or a disk until its hospital syncs."""
    faults = index.list_events(history.Fault)
    # When a read first showed a synced hospital, by dataset and the number of earlier losses.
    sync_times, unknown_reads = collections.defaultdict(lambda: math.inf), []
    # A history without faults may have had some that came from elsewhere.
    for request in index.requests.values() if faults else ():
        for read in request.observations:
            loss_count = index.count_epochs(HUB_GROUP, read.invoked_at)
            for dataset, state in read.view.decisions.items():
                if state == "unknown":
                    unknown_reads.append((dataset, read))
                elif state in _LATER_DECISIONS:
                    key = (dataset, loss_count)
                    sync_times[key] = min(sync_times[key], read.completed_at)
    for dataset, read in unknown_reads:
        loss_count = index.count_epochs(HUB_GROUP, read.completed_at)
        if not loss_count or sync_times[dataset, loss_count] < read.invoked_at:
            yield Violation("unknown_decisions_follow_an_epoch", dataset, read)


def check_run_admission(index):
    has_cause = build_cause_test(index)

    def names_hospital_at_limit(run, submission):
        return submission.min_contributors is None and any(
            has_cause(run, dataset, reason, submission.completed_at)
            for dataset in submission.datasets
            for reason in LIMIT_REASONS
            if dataset in submission.message and reason in submission.message
        )

    for request_id, request in index.requests.items():
        submitted_times = sorted(run.submitted_at for run in request.runs)
        unrefused_times = sorted(run.submitted_at for run in request.runs if not run.is_refused)
        admitted_times = sorted(run.first_seen_at for run in request.runs)
        max_runs = request.submission.max_runs
        if (admitted_count := bisect.bisect_left(admitted_times, math.inf)) > max_runs:
            yield Violation("max_runs_is_enforced", request_id, (admitted_count, max_runs))
        for log in filter(None, map(index.ledgers.get, request.submission.datasets)):
            if sum(run.id in log.holds for run in request.runs) > max_runs:
                yield Violation("debits_stay_within_max_runs", request_id, log.dataset)
        for operation in request.observations:
            minimum = bisect.bisect_left(admitted_times, operation.invoked_at)
            maximum = bisect.bisect_left(unrefused_times, operation.completed_at)
            if not minimum <= operation.view.run_count <= maximum:
                yield Violation("run_count_is_current", request_id, (minimum, maximum, operation))
        earliest_integration = request.get_earliest_integration()
        integration_seen_at = min(
            (item.completed_at for item in request.observations if item.view.state == "integrated"),
            default=math.inf,
        )
        for run in request.runs:
            if run.observations and (
                request.outcomes - {"integrated"} or run.first_seen_at < earliest_integration
            ):
                yield Violation("runs_follow_integration", run.id, run.observations[0])
            for submission in run.submissions:
                earlier_count = bisect.bisect_left(submitted_times, submission.completed_at)
                if submission.error != "ConflictError":
                    continue
                is_admitted = run.first_seen_at < submission.invoked_at
                is_lost = index.find_run_loss(run) < submission.completed_at
                if (is_lost or not is_admitted) and names_hospital_at_limit(run, submission):
                    continue
                if is_admitted or (
                    integration_seen_at < submission.invoked_at and earlier_count <= max_runs
                ):
                    yield Violation("run_refusals_have_a_cause", run.id, submission)


def check_ledger_governance(index):
    for log in index.ledgers.values():
        approved, integrated, refused = set(), set(), set()
        for entry in log.ledger.entries:
            if isinstance(entry, history.LoggedDecision):
                (approved if entry.kind == "approve" else refused).add(entry.request_id)
            elif isinstance(entry, history.Integration):
                integrated.add(entry.request_id)
                request = index.requests.get(entry.request_id)
                if entry.request_id not in approved:
                    yield Violation("integration_follows_approval", log.dataset, entry)
                if request and request.outcomes != {"integrated"}:
                    yield Violation("only_integrated_requests_are_logged", entry.request_id, entry)
            # After a double loss, a hold of the other copy may precede its integration.
            elif isinstance(entry, history.Hold) and not entry.is_recovered:
                if entry.request_id not in integrated:
                    yield Violation("holds_follow_integration", log.dataset, entry)
                if entry.request_id in refused:
                    yield Violation("no_hold_follows_a_refusal", log.dataset, entry)


def _was_sent(request, dataset, kind):
    if kind == "veto":
        return any(item.kind != "approve" and item.dataset != dataset for item in request.decisions)
    return request.get_first_invocation(dataset, kind) < math.inf


def check_logged_decisions(index):
    """A hospital's ledger has the decisions that took effect, and none that nobody sent."""
    for log in index.ledgers.values():
        kinds_by_request = collections.defaultdict(set)
        for entry in log.ledger.entries:
            if isinstance(entry, history.LoggedDecision):
                kinds_by_request[entry.request_id].add(entry.kind)
                request = index.requests.get(entry.request_id)
                if request and not _was_sent(request, log.dataset, entry.kind):
                    yield Violation("logged_decisions_were_sent", log.dataset, entry)
        for request_id, request in index.requests.items():
            if log.dataset not in request.submission.datasets:
                continue
            kinds = kinds_by_request[request_id]
            states = {item.view.decisions[log.dataset] for item in request.observations}
            is_approved = "approved" in states or "integrated" in request.outcomes
            if (is_approved and "approve" not in kinds) or (
                states & {"rejected", "revoked"} and kinds.isdisjoint(_REFUSALS)
            ):
                yield Violation("reported_decisions_are_logged", request_id, (log.dataset, states))


def check_revocations(index):
    for request in index.requests.values():
        for decision in _list_acknowledged(request):
            log = index.ledgers.get(decision.dataset)
            if log and decision.kind in _REFUSALS:
                for run in request.runs:
                    if run.submitted_at > decision.completed_at and run.id in log.holds:
                        yield Violation("revocation_blocks_later_runs", run.id, decision)
