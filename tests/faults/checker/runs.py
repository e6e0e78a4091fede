"""Rules about runs and their results, as clients see them."""

import collections
import functools
import math

from tests.faults import history
from tests.faults.checker.index import FINAL_RUN_STATES, Violation, find_regression, get_owner

_STATE_RANKS = {"pending": 0, "running": 0, "delivering": 1}
_PROGRESS_STATES = ("pending", "accepted", "delivered")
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


def _is_state_at_most(first, second):
    return first == second or _STATE_RANKS.get(first, 2) < _STATE_RANKS.get(second, 2)


def _is_at_most(first, second):
    return _is_state_at_most(first.state, second.state) and all(
        answer in ("pending", second.owners.get(owner))
        or (answer == "accepted" and second.owners.get(owner) in ("delivered", "lost", "removed"))
        for owner, answer in first.owners.items()
    )


def check_errors(index):
    for operation in index.events:
        if not isinstance(operation, history.Operation) or operation.error in _EXPECTED_ERRORS:
            continue
        is_unknown_run = isinstance(operation, history.RunRead) and (
            operation.invoked_at < index.runs[operation.run_id].first_seen_at
        )
        if operation.error != "NotFoundError":
            yield Violation("errors_are_documented", operation.client, operation)
        elif not is_unknown_run:
            yield Violation("acknowledged_writes_are_found", operation.client, operation)


def check_run_reads(index):
    for run in index.runs.values():
        if regression := find_regression(run.observations, _is_at_most):
            yield Violation("run_reads_are_monotonic", run.id, regression)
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


def check_exclusions(index):
    @functools.cache
    def get_minimum_remaining(dataset):
        log = index.ledgers[dataset]
        changes = [item for item in log.ledger.entries if isinstance(item, history.PolicyChange)]
        years = {entry.year for entry in [*log.holds.values(), *changes]}
        return min(
            remaining
            for year in years
            for entry, remaining in log.replay_remaining(year)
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
        if reason == "revoked":
            request = index.requests[run.submission.request_id]
            return request.get_first_invocation(dataset, "reject", "revoke") < seen_at
        if reason == "removed":
            return any(
                (fault.action, fault.targets) == ("remove_hospital", [get_owner(dataset)])
                and fault.injected_at < seen_at
                for fault in index.list_events(history.Fault)
            )
        if reason in ("restored", "lost"):
            return run.submitted_at < index.restored_at.get(get_owner(dataset), -math.inf) < seen_at
        if reason == "budget_exhausted" and dataset in index.ledgers:
            return get_minimum_remaining(dataset) < get_max_charge(dataset, run.submission.epsilon)
        if reason in ("request_cap", "researcher_cap") and dataset in index.ledgers:
            kind, margins = reason.removesuffix("_cap"), get_minimum_cap_margins(dataset)
            key = run.submission.request_id if kind == "request" else run.submission.client
            margin = min(margins[kind, key], margins[kind, None])
            return margin < get_max_charge(dataset, run.submission.epsilon)
        return reason in _PROGRESS_STATES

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
            if isinstance(partial, str) and int(partial.partition(":")[0]) >= _MIN_UNIQUE_LENGTH:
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
            if not run.result or "deadline" in run.result.excluded.values():
                yield Violation("repaired_owners_answer", run.id, run.operations[-1])


def check_deadlines(index, slack_seconds):
    """Hold each run to its deadline, counted from the acknowledgment of its submission."""
    for run in index.runs.values():
        ended_at = run.results[0].completed_at if run.results else math.inf
        overrun_seconds = ended_at - run.first_seen_at - run.submission.deadline_seconds
        if run.observations and overrun_seconds > slack_seconds:
            yield Violation("runs_end_by_their_deadline", run.id, f"{overrun_seconds:.2f} s late")
