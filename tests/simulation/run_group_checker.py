"""The promises that span the groups of a hub: one group per run, max_runs, and one result."""

import collections
from typing import NamedTuple

from riverbend.hub.state import commands
from riverbend.protocol.closures import DELIVERED
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import RiverbendError


class _Admission(NamedTuple):
    group: str
    request_id: str
    # That of group, at the admission.
    loss_count: int


class RunGroupChecker:
    """Its excuses are those that the manual gives for a loss while the holders are absent."""

    def __init__(self, deployment, checker):
        # The requests that some history of the governance group has integrated.
        self.integrated_ids = set()
        # By run id: its latest admission.
        self.admissions = {}
        self._deployment, self._checker = deployment, checker
        self._loss_counts = checker.losses.counts
        self._path_counts = deployment.simulation.path_counts
        # The runs that a loss has let the hub admit twice.
        self._readmitted_ids = set()
        # By request id: the run groups that have had a lease of it.
        self._lease_holders = collections.defaultdict(set)
        # The requests that a restored governance group has counted without a holder's usage.
        self._uncertain_request_ids = set()
        # Those of the governance group that have stopped waiting for usages.
        self._timed_out_generations = set()
        # By run id: the closure that reads show, with its group's loss count.
        self._results = {}

    def observe_command(self, group, command, result, state):
        states = self._checker.requests.states
        self.integrated_ids.update(key for key in states if states[key] == "integrated")
        if isinstance(result, RiverbendError):
            return
        self._path_counts[type(command).__name__] += isinstance(command, commands.GroupCommand)
        if isinstance(command, commands.EndUsageWindow):
            self._timed_out_generations.add(state.generations.current)
        elif isinstance(command, commands.GrantLease):
            self._observe_count(command.usage.key.request_id, state)
            self._lease_holders[command.usage.key.request_id].add(command.group)
        elif isinstance(command, commands.ApplyBatch):
            for admission, entry in zip(command.admissions, result.admissions, strict=True):
                if isinstance(entry, RiverbendError):
                    self._path_counts[type(entry).__name__] += 1
                elif entry.unfinished and entry.unfinished.opened_at == command.clock:
                    self._observe_admission(group, admission, state)

    def _observe_count(self, request_id, governance_state):
        """The governance group is deciding how many runs of a request remain."""
        generations, groups = governance_state.generations, governance_state.groups
        for holder in self._lease_holders[request_id] if self._loss_counts[HUB_GROUP] else ():
            is_known = holder in groups.slots.routing.assigned_groups
            must_wait = is_known and generations.current not in self._timed_out_generations
            if not must_wait and not groups.has_all_usages(holder):
                self._uncertain_request_ids.add(request_id)

    def _observe_admission(self, group, admission, state):
        run_id, request_id = admission.run_id, admission.request_id
        current = _Admission(group, request_id, self._loss_counts[group])
        if self.admissions.get(run_id, current) != current:
            is_lost = self.may_be_lost(run_id) or self._loss_counts[HUB_GROUP]
            is_same_group = self.admissions[run_id].group == group
            is_excused = is_same_group or (is_lost and not self.has_debit(run_id))
            assert is_excused, "two groups admitted one run"
            self._readmitted_ids.add(run_id)
        self.admissions[run_id] = current
        if group == HUB_GROUP:
            self._observe_count(request_id, state)
        max_runs = self._checker.requests.drafts[request_id].max_runs
        is_within = self.count_kept_runs(request_id) <= max_runs
        assert is_within or request_id in self._uncertain_request_ids, "max_runs is exceeded"

    def may_be_lost(self, run_id):
        """Tell whether the group of a run has lost history since it admitted the run."""
        admission = self.admissions[run_id]
        return admission.loss_count != self._loss_counts[admission.group]

    def has_debit(self, run_id):
        return any(run_id in model.debits for model in self._checker.ledgers.models.values())

    def list_run_ids(self, request_id):
        return [key for key, item in self.admissions.items() if item.request_id == request_id]

    def count_kept_runs(self, request_id):
        return sum(not self.may_be_lost(run_id) for run_id in self.list_run_ids(request_id))

    def check_exhaustion(self, request_id):
        """A submission was refused for max_runs."""
        self._path_counts["run refused for max_runs"] += 1
        run_ids = self.list_run_ids(request_id)
        is_reached = len(run_ids) >= self._checker.requests.drafts[request_id].max_runs
        has_loss = any(self._loss_counts[group] for group in self._checker.hub_logs)
        assert is_reached or has_loss, "a run was refused below max_runs"

    def check_result(self, run_id, status):
        """A researcher has got a final status."""
        self._checker.results.check_result(run_id, status)
        first_closure = self._results.setdefault(run_id, status.closure.payload)
        is_excused = self.may_be_lost(run_id) or run_id in self._readmitted_ids
        assert first_closure == status.closure.payload or is_excused, "a final result has changed"
        self._path_counts[f"result from {self.admissions[run_id].group}"] += (
            DELIVERED in status.answers
        )
