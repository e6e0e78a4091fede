"""A history's events, grouped by request, run and dataset."""

import bisect
import collections
import functools
import itertools
import math
from typing import NamedTuple

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history

FINAL_RUN_STATES = ("complete", "incomplete", "failed")
_HUB_RECOVERY_SECONDS = 5.0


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


class LedgerLog:
    """A final ledger, with each run's last hold and its (state, position) of settlement."""

    def __init__(self, ledger):
        self.ledger, self.dataset, self.owner = ledger, ledger.dataset, get_owner(ledger.dataset)
        self.holds = {
            entry.run_id: entry for entry in ledger.entries if isinstance(entry, history.Hold)
        }
        self.debits = {debit.run_id: debit for debit in ledger.debits}
        self.settlements, self.unsent_ids = {}, set()
        for entry in ledger.entries:
            if isinstance(entry, history.Settlement):
                self.settlements |= dict.fromkeys(entry.settled, ("settled", entry.position))
                self.settlements |= dict.fromkeys(entry.voided, ("voided", entry.position))
                self.settlements |= dict.fromkeys(entry.unsent, ("voided", entry.position))
                self.unsent_ids.update(entry.unsent)

    def get_state(self, run_id):
        """Return "held", "settled", "voided", or None if the run has no debit."""
        return self.settlements.get(run_id, ("held",))[0] if run_id in self.holds else None

    def replay_caps(self):
        """Yield (entry, scope, cap, spent) for the capped scopes that a hold or policy affects.

        scope is ("request", id) or ("researcher", name). spent includes the reserve.
        """
        caps, spent, open_holds = {}, collections.Counter(), {}

        def list_scopes(hold):
            return [("request", hold.request_id), ("researcher", hold.researcher)]

        for entry in self.ledger.entries:
            if isinstance(entry, history.PolicyChange):
                caps = {"request": entry.request_cap, "researcher": entry.researcher_cap}
                scopes = list(spent)
            elif isinstance(entry, history.Hold):
                open_holds[entry.run_id], scopes = entry, list_scopes(entry)
                spent.update(dict.fromkeys(scopes, entry.charge))
            else:
                is_supersession = isinstance(entry, history.Supersession)
                refunded_ids = [*getattr(entry, "voided", ()), *getattr(entry, "unsent", ())]
                for run_id in [entry.run_id] if is_supersession else refunded_ids:
                    is_unsent, hold = run_id in getattr(entry, "unsent", ()), open_holds.get(run_id)
                    if hold and (is_unsent or not hold.is_escrow):
                        del open_holds[run_id]
                        spent.subtract(dict.fromkeys(list_scopes(hold), hold.charge))
                continue
            for scope in scopes:
                if caps.get(scope[0]) is not None:
                    yield entry, scope, caps[scope[0]], spent[scope]

    def replay_remaining(self, year):
        """Yield each entry, and what the budget has left beside its debits and its reserve."""
        reserved, escrow_charges = 0, {}
        for entry, budget, _ in self.replay_budget(year):
            if isinstance(entry, history.Hold):
                escrow_charges[entry.run_id] = entry.charge * (
                    entry.is_escrow and entry.year == year
                )
            elif isinstance(entry, history.Supersession):
                reserved += escrow_charges.get(entry.run_id, 0)
            elif isinstance(entry, history.Settlement):
                reserved += sum(escrow_charges.get(run_id, 0) for run_id in entry.voided)
                reserved -= sum(escrow_charges.get(run_id, 0) for run_id in entry.unsent)
            yield entry, budget.limit - budget.spent - reserved

    def replay_budget(self, year):
        """Yield (entry, budget, escrow allowance left) after each entry."""
        limit = spent = held = allowance = escrow_used = 0
        open_holds = {}
        for entry in self.ledger.entries:
            if isinstance(entry, history.PolicyChange) and entry.year <= year:
                limit, allowance = entry.limit, entry.escrow_allowance
            elif isinstance(entry, history.Hold) and entry.year == year:
                open_holds[entry.run_id] = entry
                spent, held = spent + entry.charge, held + entry.charge
                escrow_used += entry.charge * entry.is_escrow
            elif isinstance(entry, history.Settlement):
                for run_id in entry.settled:
                    if hold := open_holds.pop(run_id, None):
                        held -= hold.charge
                        escrow_used -= hold.charge * hold.is_escrow
                for run_id in entry.voided:
                    if hold := open_holds.pop(run_id, None):
                        spent, held = spent - hold.charge, held - hold.charge
                for hold in filter(None, map(self.holds.get, entry.unsent)):
                    if hold.year == year:
                        escrow_used -= hold.charge * hold.is_escrow
                        spent -= hold.charge * (not hold.is_escrow)
            elif isinstance(entry, history.Supersession) and entry.run_id in open_holds:
                hold = open_holds.pop(entry.run_id)
                spent, held = spent - hold.charge, held - hold.charge
            yield entry, history.BudgetView(year, limit, spent, held), allowance - escrow_used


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
        self.restored_at = {
            event.targets[0]: event.injected_at
            for event in events
            if isinstance(event, history.Fault) and event.action == "restore_group"
        }
        self.verdicts = _group_events(
            events, history.HubVerdict, lambda item: (item.owner, item.run_id)
        )
        self.answers = _group_events(
            [event for event in events if not self._is_lost_answer(event)],
            history.OwnerAnswer,
            lambda item: (item.owner, item.run_id),
        )

    @functools.cached_property
    def _hub_fault_times(self):
        faults = self.list_events(history.Fault)
        times = [
            item.injected_at for item in faults if "".join(item.targets[:1]).startswith(HUB_GROUP)
        ]
        return sorted(times) if faults else None

    def is_hub_undisturbed(self, start_time, end_time):
        """Return whether the history records its faults, and none hit the hub in or near a span."""
        times = self._hub_fault_times
        return times is not None and (
            bisect.bisect(times, start_time - _HUB_RECOVERY_SECONDS)
            == bisect.bisect(times, end_time)
        )

    def list_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def _is_lost_answer(self, event):
        """An answer that the hub had not committed when all of its owner's disks were rolled back
        is stored nowhere, so no later state can account for it."""
        if not isinstance(event, history.OwnerAnswer):
            return False
        restored_at = self.restored_at.get(event.owner, -math.inf)
        verdicts = self.verdicts.get((event.owner, event.run_id), [])
        return event.sent_at < restored_at and all(item.sent_at > restored_at for item in verdicts)
