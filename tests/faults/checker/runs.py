"""Rules about runs and their results, as clients see them."""

import collections
import functools
import math

from riverbend.protocol.ballots import HOLD_SECONDS
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import FINAL_RUN_STATES, Violation, find_regression, get_owner
from tests.faults.checker.pacing import has_low_pace_limit
from tests.faults.checker.restores import list_stops, may_close_again

_OPEN_STATES = ("pending", "running", "interrupted")
_PROGRESS_STATES = ("pending", "delivered")
_EXPECTED_ERRORS = ("", "ConflictError", "OverloadedError", *history.INDEFINITE_ERRORS)
# Laplace noise exceeds this many times its scale with probability 1e-13.
_NOISE_BOUND_IN_SCALES = 30
# At epsilon 1 or less, this many partials are all free of noise with probability below 1e-13.
_MIN_NOISE_SAMPLE_COUNT = 40
# At the epsilon of a burst, two partials this long are equal with probability below 1e-20.
_MIN_UNIQUE_LENGTH = 10
_UNITS_PER_EPSILON = 10**9
# The clocks of other machines may run this much faster than the recorder's.
_CLOCK_RATE_TOLERANCE = 0.01
# The loaded recorder may take this long to fetch and decrypt a result whose closure has arrived.
_MAX_READ_SECONDS = 20


def _is_state_at_most(first, second):
    return first == second or first in _OPEN_STATES


def _keeps_final_state(first, second):
    return first.state in _OPEN_STATES or (first.state, first.owners) == (
        second.state,
        second.owners,
    )


def _keeps_deliveries(first, second):
    owners = (owner for owner, answer in first.owners.items() if answer == "delivered")
    return all(second.owners.get(owner) == "delivered" for owner in owners)


def _keeps_answers(first, second):
    return (first.state == "interrupted" or second.state != "interrupted") and all(
        answer in ("pending", second.owners.get(owner)) for owner, answer in first.owners.items()
    )


def _list_ordered_reads(index, run):
    """Yield groups of the reads of run, each with the order that holds among them."""
    yield run.observations, _keeps_final_state
    lost_at = index.find_run_loss(run)
    yield [item for item in run.observations if item.completed_at < lost_at], _keeps_deliveries
    # An epoch asks again every owner that has not delivered.
    reads_by_epoch = collections.defaultdict(list)
    for item in run.observations:
        epoch = index.count_epochs(HUB_GROUP, item.invoked_at)
        if epoch == index.count_epochs(HUB_GROUP, item.completed_at):
            reads_by_epoch[epoch].append(item)
    for reads in reads_by_epoch.values():
        yield reads, _keeps_answers


def check_errors(index):
    for operation in index.events:
        if not isinstance(operation, history.Operation) or operation.error in _EXPECTED_ERRORS:
            continue
        is_unknown_run = isinstance(operation, history.RunRead | history.RunResumption) and (
            operation.invoked_at < index.runs[operation.run_id].first_seen_at
        )
        if operation.error != "NotFoundError":
            yield Violation("errors_are_documented", operation.client, operation)
        elif not is_unknown_run:
            yield Violation("acknowledged_writes_are_found", operation.client, operation)


def check_generations(index):
    """Unlike check_run_reads, this needs no record of the faults.

    Only a generation that starts after a run's submission can resume it.
    """
    first_times = {}
    for run in sorted(index.runs.values(), key=lambda item: item.ended_at):
        if run.result:
            first_time = first_times.setdefault(run.result.generation, run.ended_at)
            if run.result.is_resumed and first_time < run.submitted_at:
                yield Violation("interruptions_follow_an_epoch", run.id, run.results[0])


def check_run_reads(index):
    for run in index.runs.values():
        for reads, is_at_most in _list_ordered_reads(index, run):
            if regression := find_regression(reads, is_at_most):
                yield Violation("run_reads_are_monotonic", run.id, regression)
        for operation in run.operations:
            view = operation.view
            is_refused = operation.error == "ConflictError" and operation not in run.submissions
            if (
                (is_refused and "interrupted" in operation.message)
                or (view and view.state == "interrupted")
                or (view and view.result and view.result.is_resumed)
            ):
                if not index.may_have_epoch(HUB_GROUP, run.submitted_at, operation.completed_at):
                    yield Violation("interruptions_follow_an_epoch", run.id, operation)
                is_refused = is_refused and run.ended_at < operation.invoked_at
            if is_refused:
                yield Violation("results_stay_readable", run.id, operation)
        for other in index.other_closures.get(run.id, ()):
            shared_owners = other.result.partials.keys() & run.result.partials.keys()
            if not may_close_again(index, run) or any(
                other.result.partials[name] != run.result.partials[name] for name in shared_owners
            ):
                yield Violation("second_closures_follow_a_loss", run.id, (run.result, other))
        if run.observations and not run.results:
            yield Violation("admitted_runs_end", run.id, run.operations[-1])
        for operation in run.results:
            if operation.view.result != run.result:
                yield Violation("results_never_change", run.id, (run.results[0], operation))


def check_results(index):
    for run in index.runs.values():
        if not run.result:
            continue
        result, view = run.result, run.results[0].view
        owners = sorted(map(get_owner, run.submission.datasets))
        delivered = [owner for owner, answer in view.owners.items() if answer == "delivered"]
        if sorted([*result.contributors, *result.excluded]) != owners or not (
            sorted(result.contributors) == sorted(result.partials) == sorted(delivered)
        ):
            yield Violation("results_list_every_owner", run.id, view)
        state = FINAL_RUN_STATES[bool(result.excluded) + (not result.contributors)]
        if view.state != state:
            yield Violation("result_state_matches_contributors", run.id, view)
        counts = [values[0] for values in result.partials.values() if result.is_single_count]
        if result.total != (sum(counts) if counts else None) or (
            result.expected_table_digest not in ("", result.table_digest)
        ):
            yield Violation("results_combine_only_contributors", run.id, view)


def _has_veto_after_loss(index, dataset, request_id):
    """A hospital that has lost its approval can veto a request that another proves integrated."""
    span = index.requests[request_id].get_span()
    return index.has_double_loss(get_owner(dataset), *span) and any(
        isinstance(entry, history.LoggedDecision)
        and (entry.request_id, entry.kind) == (request_id, "veto")
        for entry in index.ledgers[dataset].ledger.entries
    )


def _was_open_at_loss(index, log, run, seen_at):
    """A later double loss can erase the entry that declared a loss."""
    syncs = index.get_sync_log(log.owner)
    times = (index.find_loss(group, run.submitted_at, seen_at) for group in (HUB_GROUP, log.owner))
    return any(run.submitted_at < loss.recorded_at < seen_at for loss in log.losses) or (
        index.has_double_loss(log.owner, run.submitted_at)
        and min(times) < math.inf
        and any(t < seen_at and not syncs.has_sync(t, run.submitted_at) for t in syncs.stop_times)
    )


def _may_show_later_year(index, dataset, time):
    """One wrong clock in a hospital is a minority."""
    faults = (item for item in index.groups[get_owner(dataset)].faults if item.injected_at < time)
    names = {name for item in faults if item.action == "shift_clock" for name in item.targets}
    return not index.has_faults or sum(name.startswith(get_owner(dataset)) for name in names) > 1


def _list_source_request_ids(log, run_id):
    """Return the requests of the earlier debits whose draws the debit of run_id repeats."""
    hold = log and log.holds.get(run_id)
    sources = [log.holds[key] for key in hold.reused_run_ids if key in log.holds] if hold else []
    while hold and (hold := log.holds.get(hold.reserved_run_id)) and hold not in sources:
        sources.append(hold)
    return [source.request_id for source in sources]


def build_cause_test(index):
    """Return a function that tells whether a dataset can have given a run a reason by a time."""

    @functools.cache
    def get_minimum_remaining(dataset):
        log = index.ledgers[dataset]
        changes = [item for item in log.ledger.entries if isinstance(item, history.PolicyChange)]
        years = {entry.year for entry in [*log.holds.values(), *changes]}
        return min(
            remaining
            for year in years
            for entry, _, remaining in log.replay_budget(year)
            if entry.position >= changes[0].position
        )

    @functools.cache
    def get_minimum_cap_margins(dataset):
        """Return the least amount that a cap left, by scope. The key None stands for any scope."""
        log, margins = index.ledgers[dataset], collections.defaultdict(lambda: math.inf)
        for _, scope, cap, spent in log.replay_caps():
            margins[scope] = min(margins[scope], cap - spent)
        for entry in log.ledger.entries:
            for kind in ("request", "researcher"):
                if (cap := getattr(entry, f"{kind}_cap", None)) is not None:
                    margins[kind, None] = min(margins[kind, None], cap)
        return margins

    @functools.cache
    def get_max_charge(dataset, epsilon):
        """Under zcdp, equal runs differ in their charge only by its rounding."""
        holds = index.ledgers[dataset].holds.values()
        charges = [hold.charge + 1 for hold in holds if hold.rho and hold.epsilon == epsilon]
        return max(charges, default=epsilon)

    def has_cause(run, dataset, reason, seen_at):
        if reason == "deadline":
            duration = run.submission.deadline_seconds * (1 - _CLOCK_RATE_TOLERANCE)
            return seen_at >= run.submitted_at + duration
        if reason == "contested":
            # The run's ballot has expired behind earlier runs.
            duration = (run.submission.deadline_seconds + HOLD_SECONDS) * (
                1 - _CLOCK_RATE_TOLERANCE
            )
            return seen_at >= run.submitted_at + duration
        if reason == "revoked":
            source_ids = _list_source_request_ids(index.ledgers.get(dataset), run.id)
            is_blocked = any(
                index.requests[key].get_first_invocation(dataset, "reject", "revoke") < seen_at
                for key in (run.submission.request_id, *source_ids)
            )
            return is_blocked or _has_veto_after_loss(index, dataset, run.submission.request_id)
        if reason == "removed":
            return index.was_removed(get_owner(dataset), seen_at)
        log = index.ledgers.get(dataset)
        if reason == "restored":
            # After a double loss, an open run without a debit may have had a partial.
            is_restored = index.find_loss(get_owner(dataset), run.submitted_at, seen_at) < seen_at
            return is_restored or (log and _was_open_at_loss(index, log, run, seen_at))
        if reason == "hub_restored":
            return index.find_loss(HUB_GROUP, run.submitted_at, seen_at) < seen_at
        if reason in ("budget_unconfirmed", "needs_approval") and log:
            request_id = run.submission.request_id if reason == "needs_approval" else None
            stops = list_stops(index, log, request_id)
            return any(start < seen_at and run.submitted_at < end for start, end in stops)
        if reason == "already_answered" and log:
            # The debit of an interrupted run was refunded before its resumption.
            is_refunded = "refunded" in log.states.get(run.id, ())
            return (
                is_refunded or index.has_double_loss(log.owner, *run.get_span())
            ) and index.may_have_epoch(HUB_GROUP, run.submitted_at, seen_at)
        if reason == "max_runs" and log:
            request = index.requests[run.submission.request_id]
            debit_count = sum(item.id in log.holds for item in request.runs)
            is_any_lost = any(index.find_run_loss(item) < seen_at for item in request.runs)
            return debit_count >= request.submission.max_runs and is_any_lost
        if reason == "year_not_open" and not _may_show_later_year(index, dataset, seen_at):
            return False
        # The second names an exhausted budget while the clocks show a year that is not open.
        if reason in ("budget_exhausted", "year_not_open") and dataset in index.ledgers:
            return get_minimum_remaining(dataset) < get_max_charge(dataset, run.submission.epsilon)
        if reason == "pace_limit" and log:
            charge = get_max_charge(dataset, run.submission.epsilon)
            return has_low_pace_limit(index, log, run, charge, seen_at)
        if reason in ("request_cap", "researcher_cap") and dataset in index.ledgers:
            kind, margins = reason.removesuffix("_cap"), get_minimum_cap_margins(dataset)
            key = run.submission.request_id if kind == "request" else run.submission.client
            margin = min(margins[kind, key], margins[kind, None])
            return margin < get_max_charge(dataset, run.submission.epsilon)
        return reason in _PROGRESS_STATES

    return has_cause


def check_exclusions(index):
    has_cause = build_cause_test(index)
    for run in index.runs.values():
        for operation in run.observations:
            for dataset in run.submission.datasets:
                reason = operation.view.owners.get(get_owner(dataset))
                if not has_cause(run, dataset, reason, operation.completed_at):
                    yield Violation("exclusions_have_a_cause", run.id, (dataset, operation))


def check_values(index):
    """Compare each partial with the exact count or, if that is unknown, with its repetitions."""
    intervals = collections.defaultdict(list)
    noise_samples = collections.defaultdict(list)
    for run in index.runs.values():
        submission = run.submission
        bound = _NOISE_BOUND_IN_SCALES * _UNITS_PER_EPSILON / submission.epsilon
        for dataset in submission.datasets:
            values = run.result and run.result.partials.get(get_owner(dataset))
            if not values or submission.minimum_age is None:
                continue
            key = (dataset, submission.minimum_age)
            intervals[key].append((values[0] - bound, values[0] + bound, run.id))
            if dataset in index.exact_counts:
                exact_count = index.exact_counts[dataset][submission.minimum_age]
                intervals[key].append((exact_count, exact_count, "exact count"))
                if submission.epsilon <= _UNITS_PER_EPSILON:
                    noise_samples[dataset].append(values[0] - exact_count)
    for key, items in intervals.items():
        highest, lowest = max(items), min(items, key=lambda item: item[1])
        if highest[0] > lowest[1]:
            yield Violation("partials_are_within_their_noise", str(key), (lowest, highest))
    for dataset, samples in noise_samples.items():
        if len(samples) >= _MIN_NOISE_SAMPLE_COUNT and not any(samples):
            yield Violation("partials_are_noised", dataset, f"{len(samples)} exact partials")


def check_noise(index):
    """Apply the verdict on sampled partials, and require that no two releases share their noise."""
    for event in index.list_events(history.ValueCheck):
        for problem in event.problems:
            yield Violation("partials_are_within_their_noise", "sample", problem)
    first_run_ids = {}
    for run in index.runs.values():
        for owner, partial in run.result.partials.items() if run.result else ():
            keys = [run.result.commitments[owner]]
            is_drawn = run.id in run.result.draws.get(owner, [run.id])
            if (
                is_drawn
                and isinstance(partial, str)
                and int(partial.partition(":")[0]) >= _MIN_UNIQUE_LENGTH
            ):
                keys.append(partial)
            for key in keys:
                if (first := first_run_ids.setdefault(key, (run.id, owner))) != (run.id, owner):
                    yield Violation("noise_is_never_reused", run.id, (owner, first, key))


def check_listings(index):
    """A listed state lies between those of the reads that precede and follow the listing."""
    for listing in index.list_events(history.Listing):
        logs = index.requests if listing.subject == "request" else index.runs
        for key, state in (listing.view or {}).items():
            for operation in logs[key].observations if key in logs else ():
                is_later = _is_state_at_most(state, operation.view.state)
                is_earlier = _is_state_at_most(operation.view.state, state)
                if not (
                    (is_later and operation.completed_at >= listing.invoked_at)
                    or (is_earlier and operation.invoked_at <= listing.completed_at)
                    or (is_later and is_earlier)
                ):
                    yield Violation("listings_are_current", key, (state, listing, operation))


def list_late_reads(index):
    """Yield each read that an undisturbed hub must answer with a closed run."""
    for run in index.runs.values():
        closed_at = (
            run.first_seen_at + run.submission.deadline_seconds + history.MAX_CLOSURE_SECONDS
        )
        for operation in run.observations:
            is_late = operation.invoked_at > closed_at and not operation.view.result
            if is_late and index.is_hub_undisturbed(run.submitted_at, operation.completed_at):
                yield operation


def check_closures(index):
    """Unlike check_deadlines, this does not depend on the speed of the recorder."""
    for operation in list_late_reads(index):
        if operation.view.state == "running":
            yield Violation("runs_close_at_their_deadline", operation.run_id, operation)


def check_recovery(index):
    """An owner that a fault has left stalled would otherwise pass as merely late."""
    for burst in index.list_events(history.Burst):
        for run in (index.runs[key] for key in burst.run_ids if burst.is_final):
            # run_refusals_have_a_cause requires a hospital that cannot pay.
            errors = {(item.error, item.min_contributors) for item in run.submissions}
            if errors == {("ConflictError", None)}:
                continue
            if not run.result or "deadline" in run.result.excluded.values():
                yield Violation("repaired_owners_answer", run.id, run.operations[-1])


def check_deadlines(index, slack_seconds):
    """Hold each run to its deadline, counted from the acknowledgment of its submission."""
    arrivals = {item.run_id: item.arrived_at for item in index.list_events(history.ClosureArrival)}
    for run in index.runs.values():
        ended_at = min(run.ended_at, arrivals.get(run.id, math.inf))
        ended_at = max(ended_at, run.ended_at - _MAX_READ_SECONDS)
        overrun_seconds = ended_at - run.first_seen_at - run.submission.deadline_seconds
        if run.observations and overrun_seconds > slack_seconds:
            yield Violation("runs_end_by_their_deadline", run.id, f"{overrun_seconds:.2f} s late")
