"""A history's events, grouped by request, run and dataset."""

import bisect
import collections
import functools
import itertools
import math
import operator
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.recoveries import SyncLog, build_group_logs

FINAL_RUN_STATES = ("complete", "incomplete", "failed")
_HUB_RECOVERY_SECONDS = 5.0
# The multiples of a debit's charge that are spent, held and reserved in each of its states.
_MULTIPLES = {
    None: (0, 0, 0),
    "held": (1, 1, 0),
    "settled": (1, 0, 0),
    "reserved": (0, 0, 1),
    "refunded": (0, 0, 0),
    "transferred": (0, 0, 0),
}


class Violation(NamedTuple):
    """A broken rule, with the events that show it."""

    rule: str
    subject: str
    evidence: object

    def __str__(self):
        return f"{self.rule}: {self.subject}: {self.evidence}"


def get_owner(dataset):
    return dataset.partition("/")[0]


def _find_incomparable_pair(operations, is_at_most):
    """Return two operations whose views are not ordered either way, or None."""
    chain = []
    for operation in operations:
        offset = bisect.bisect_left(
            chain, True, key=lambda item, view=operation.view: not is_at_most(item.view, view)
        )
        if offset < len(chain) and not is_at_most(operation.view, chain[offset].view):
            return chain[offset], operation
        chain.insert(offset, operation)
    return None


def find_regression(operations, is_at_most):
    """Return (earlier, later) if the views are not one ascending chain in real-time order.

    For an object that only moves up a partial order, that is the condition for linearizable reads.
    is_at_most must be reflexive and transitive. It is called O(n log n) times for n operations.
    """
    operations = sorted(operations, key=lambda item: item.completed_at)
    if pair := _find_incomparable_pair(operations, is_at_most):
        return pair
    prefix_maxima = list(
        itertools.accumulate(
            operations,
            lambda first, second: second if is_at_most(first.view, second.view) else first,
        )
    )
    for later in operations:
        count = bisect.bisect_left(operations, later.invoked_at, key=lambda item: item.completed_at)
        if count and not is_at_most(prefix_maxima[count - 1].view, later.view):
            return prefix_maxima[count - 1], later
    return None


class OperationLog:
    """The operations on one request or run. submitted_at is the first attempt's invocation."""

    def __init__(self, operations, submission_type):
        self.operations = operations
        self.submissions = [item for item in operations if isinstance(item, submission_type)]
        self.submission = self.submissions[0]
        self.submitted_at = min(item.invoked_at for item in self.submissions)
        self.observations = [item for item in operations if item.view]
        self.first_seen_at = min(
            (item.completed_at for item in self.observations), default=math.inf
        )


class RequestLog(OperationLog):
    def __init__(self, operations):
        super().__init__(operations, history.RequestSubmission)
        self.decisions = [item for item in operations if isinstance(item, history.Decision)]
        self.outcomes = {item.view.state for item in self.observations} - {"pending"}
        self.runs = []
        self._first_invocations = {}
        for item in sorted(self.decisions, key=lambda item: item.invoked_at):
            self._first_invocations.setdefault((item.dataset, item.kind), item.invoked_at)

    def get_span(self):
        """Return the times between which hospitals can have recorded decisions."""
        times = (item.completed_at if item.view else math.inf for item in self.decisions)
        return self.submitted_at, max(times, default=math.inf)

    def get_first_invocation(self, dataset, *kinds):
        """Return the earliest time at which a decision of one of kinds can have taken effect."""
        return min(self._first_invocations.get((dataset, kind), math.inf) for kind in kinds)

    def get_earliest_integration(self):
        """Return the time at which the last of the required approvals was first sent."""
        return max(self.get_first_invocation(name, "approve") for name in self.submission.datasets)


class RunLog(OperationLog):
    def __init__(self, operations):
        super().__init__(operations, history.RunSubmission)
        self.id = self.submission.run_id
        results = [item for item in self.observations if item.view.result]
        self.is_refused = all(
            item.error not in ("", *history.INDEFINITE_ERRORS) for item in self.submissions
        )
        self.results = sorted(results, key=lambda item: item.completed_at)
        self.result = self.results[0].view.result if results else None
        self.ended_at = self.results[0].completed_at if results else math.inf

    def get_span(self):
        return self.submitted_at, self.ended_at


class Transition(NamedTuple):
    """A change of a debit's state. previous_state is None for a new debit."""

    hold: history.Hold
    previous_state: str | None
    state: str

    def get_multiples(self):
        """Return the multiples of the charge that are added to spent, held and reserved."""
        return tuple(map(operator.sub, _MULTIPLES[self.state], _MULTIPLES[self.previous_state]))

    def get_used_multiple(self):
        """Return 1 if the charge starts to use the budget, -1 if it stops, and otherwise 0."""
        spent, _, reserved = self.get_multiples()
        return spent + reserved


class LedgerLog:
    """A final ledger. steps has each entry with the transitions that it makes."""

    def __init__(self, ledger):
        self.ledger, self.dataset, self.owner = ledger, ledger.dataset, get_owner(ledger.dataset)
        self.debits = {debit.run_id: debit for debit in ledger.debits}
        self.losses = [entry for entry in ledger.entries if isinstance(entry, history.Loss)]
        # By run id. states has each state that the debit has had, in order.
        self.holds, self.states = {}, {}
        # The debits that a later one has taken over, as they count from then on.
        self._transferred_holds = {}
        self.steps = [(entry, list(self._apply_entry(entry))) for entry in ledger.entries]

    def _apply_entry(self, entry):
        if isinstance(entry, history.Hold):
            if (source := self.holds.get(entry.reserved_run_id)) and not entry.is_recovered:
                yield Transition(source, self.states[source.run_id][-1], "transferred")
                self._transferred_holds[source.run_id] = replace(source, epsilon=0, charge=0, rho=0)
            self.holds[entry.run_id], self.states[entry.run_id] = entry, ["held"]
            yield Transition(entry, None, "held")
        elif isinstance(entry, history.Commitment) and (hold := self.holds.get(entry.run_id)):
            self.holds[hold.run_id] = replace(hold, commitment=hold.commitment or entry.commitment)
        for state in ("settled", "reserved", "refunded"):
            for run_id in filter(self.holds.get, getattr(entry, state, ())):
                hold = self._transferred_holds.get(run_id, self.holds[run_id])
                yield Transition(hold, self.states[run_id][-1], state)
                self.states[run_id].append(state)

    def get_state(self, run_id):
        """Return "held", "settled", "voided", or None if the run has no debit."""
        state = self.states.get(run_id, [None])[-1]
        return "voided" if state in ("reserved", "refunded") else state

    def replay_caps(self):
        """Yield (entry, scope, cap, spent) for the capped scopes that a hold or policy affects.

        scope is ("request", id) or ("researcher", name). spent includes the reserve.
        """
        caps, spent = {}, collections.Counter()
        for entry, transitions in self.steps:
            for item in transitions:
                scopes = [("request", item.hold.request_id), ("researcher", item.hold.researcher)]
                spent.update(dict.fromkeys(scopes, item.get_used_multiple() * item.hold.charge))
            if isinstance(entry, history.PolicyChange):
                caps = {"request": entry.request_cap, "researcher": entry.researcher_cap}
                scopes = list(spent)
            elif not isinstance(entry, history.Hold):
                continue
            for scope in scopes:
                if caps.get(scope[0]) is not None:
                    yield entry, scope, caps[scope[0]], spent[scope]

    def replay_budget(self, year):
        """Yield each entry, the budget after it, and what that has left beside its reserve."""
        limit = spent = held = reserved = 0
        for entry, transitions in self.steps:
            if isinstance(entry, history.PolicyChange) and entry.year <= year:
                limit = entry.limit
            elif isinstance(entry, history.BudgetConfirmation):
                reserved = max(reserved, limit - spent - entry.remaining)
            for item in transitions:
                amounts = [
                    n * item.hold.charge * (item.hold.year == year) for n in item.get_multiples()
                ]
                spent, held, reserved = map(operator.add, (spent, held, reserved), amounts)
            yield entry, history.BudgetView(year, limit, spent, held), limit - spent - reserved


def _group_events(events, event_type, get_key):
    groups = collections.defaultdict(list)
    for event in events:
        if isinstance(event, event_type):
            groups[get_key(event)].append(event)
    return dict(groups)


class HistoryIndex:
    """answers and verdicts are keyed by (owner, run_id), and ledgers by dataset."""

    def __init__(self, events):
        self.events = events
        requests = _group_events(events, history.RequestOperation, lambda item: item.request_id)
        requests.pop("", None)
        self.requests = {key: RequestLog(items) for key, items in requests.items()}
        runs = _group_events(events, history.RunOperation, lambda item: item.run_id)
        self.runs = {key: RunLog(items) for key, items in runs.items()}
        for run in self.runs.values():
            self.requests[run.submission.request_id].runs.append(run)
        self.budget_operations = _group_events(
            events, history.BudgetOperation, lambda item: item.dataset
        )
        self.ledgers = {
            event.dataset: LedgerLog(event) for event in events if isinstance(event, history.Ledger)
        }
        self.exact_counts = {
            event.dataset: event.counts
            for event in events
            if isinstance(event, history.ExactCounts)
        }
        # By group.
        self.groups = build_group_logs(events)
        self.has_faults = bool(self.groups)
        self.restores = collections.defaultdict(
            list, {name: group.restores for name, group in self.groups.items()}
        )
        self.get_sync_log = functools.cache(self._build_sync_log)
        self.other_closures = _group_events(events, history.OtherClosure, lambda item: item.run_id)
        self.verdicts = _group_events(
            events, history.HubVerdict, lambda item: (item.owner, item.run_id)
        )
        self.answers = _group_events(
            [event for event in events if not self._is_lost_answer(event)],
            history.OwnerAnswer,
            lambda item: (item.owner, item.run_id),
        )

    def _build_sync_log(self, owner):
        """A change of policy returns once the hub has its receipt, and so all earlier ones."""
        syncs = [item for item in self.list_events(history.OwnerSync) if item.owner == owner]
        changes = (item for item in self.list_events(history.BudgetChange) if item.view)
        syncs += [item for item in changes if get_owner(item.dataset) == owner]
        return SyncLog(self.groups[HUB_GROUP], self.groups[owner], syncs)

    @functools.cached_property
    def _hub_fault_times(self):
        faults = self.list_events(history.Fault)
        times = [
            item.injected_at for item in faults if "".join(item.targets[:1]).startswith(HUB_GROUP)
        ]
        return sorted(times) if self.has_faults else None

    def is_hub_undisturbed(self, start_time, end_time):
        """Return whether the history records its faults, and none hit the hub in or near a span."""
        times = self._hub_fault_times
        return times is not None and (
            bisect.bisect(times, start_time - _HUB_RECOVERY_SECONDS)
            == bisect.bisect(times, end_time)
        )

    def list_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def was_removed(self, owner, time):
        return any(
            (fault.action, fault.targets) == ("remove_hospital", [owner])
            and fault.injected_at < time
            for fault in self.list_events(history.Fault)
        )

    def count_epochs(self, group, time):
        """Return a number that differs for two times between which group may have had an epoch."""
        return bisect.bisect(self.groups[group].loss_times, time)

    def may_have_epoch(self, group, start_time, end_time):
        """A history without faults may have had some that came from elsewhere."""
        if group == HUB_GROUP and self._has_acknowledged_request(start_time, end_time):
            return False
        return not self.has_faults or self.groups[group].may_have_epoch(start_time, end_time)

    def _has_acknowledged_request(self, start_time, end_time):
        """Tell whether the hub took a request before a span, and after its last fault, a start."""
        faults = [item for item in self.groups[HUB_GROUP].faults if item.injected_at < end_time]
        return any(
            fault.action == "start"
            and fault.injected_at < request.submitted_at
            and request.first_seen_at < start_time
            for fault in faults[-1:]
            for request in self.requests.values()
        )

    def count_restores(self, group, time):
        return sum(fault.injected_at < time for fault in self.restores[group])

    def find_loss(self, group, start_time, end_time):
        """Return when a restore of group can first have lost a write within a span, or infinity."""
        times = (
            fault.injected_at
            for fault in self.restores[group]
            if start_time < fault.injected_at and (fault.backup_at or -math.inf) < end_time
        )
        return min(times, default=math.inf)

    def find_last_restore(self, groups, time):
        times = (item.injected_at for group in groups for item in self.restores[group])
        return max((item for item in times if item < time), default=-math.inf)

    def is_synced(self, owners, start_time, end_time):
        """Tell whether every restore of owners or the hub before end_time ended by start_time."""
        times = {owner: self.find_last_restore([HUB_GROUP, owner], end_time) for owner in owners}
        return all(
            time == -math.inf or self.get_sync_log(owner).has_sync(time, start_time)
            for owner, time in times.items()
        )

    def find_run_loss(self, run):
        return self.find_loss(HUB_GROUP, *run.get_span())

    def find_double_loss(self, owner, start_time=-math.inf, end_time=math.inf):
        """Return when both copies can first have lost a record of a span, or infinity.

        Such a loss counts only if owner's ledger says so.
        """
        logs = (log for log in self.ledgers.values() if log.owner == owner)
        logged_at = max(
            (item.recorded_at for log in logs for item in log.losses), default=-math.inf
        )
        times = (
            loss.ended_at
            for loss in self.get_sync_log(owner).double_losses
            if start_time < loss.started_at and loss.backup_at < end_time
        )
        return min((time for time in times if time < logged_at), default=math.inf)

    def has_double_loss(self, owner, start_time=-math.inf, end_time=math.inf):
        return self.find_double_loss(owner, start_time, end_time) < math.inf

    def _is_lost_answer(self, event):
        """Unlike an envelope, a query can precede its debit's receipt, and so outlive the debit."""
        return (
            isinstance(event, history.OwnerAnswer)
            and not (event.commitment or event.decline_reason)
            and self.find_loss(event.owner, event.sent_at, event.sent_at) < math.inf
        )
