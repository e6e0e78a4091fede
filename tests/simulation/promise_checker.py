"""Passes every committed entry and every fault to the checkers of the network's promises."""

import collections

from riverbend.hub.state.commands import HubCommand, StartSession
from riverbend.owner.state.commands import OwnerCommand
from riverbend.protocol.encoding import decode_union
from riverbend.system.configuration import HUB_GROUP
from tests.simulation import blob_checker
from tests.simulation.change_checker import ChangeChecker
from tests.simulation.envelope_checker import EnvelopeChecker
from tests.simulation.hub_log_checker import HubLogChecker
from tests.simulation.ledger_checker import LedgerChecker
from tests.simulation.loss_history import LossHistory
from tests.simulation.request_checker import RequestChecker
from tests.simulation.result_checker import ResultChecker

_HEALTH_POLL_SECONDS = 0.1


class PromiseChecker:
    """Each of its checkers raises AssertionError at the first violation."""

    def __init__(self, deployment):
        # Called with an owner at the start of a short window that deserves a fault.
        self.on_transition = lambda owner: None
        self.on_change_delayed = self.on_report_overtaken = lambda owner: None
        self.on_session_opened = self.on_restore = lambda owner: None
        # Called with the id of a run that has closed, and has no signed closure yet.
        self.on_run_closed = lambda run_id: None
        # The upper bound on a run's duration holds only while the hub is healthy.
        self.is_hub_healthy = True
        self.losses = LossHistory(deployment.simulation, deployment.owners)
        self.changes = ChangeChecker(deployment.simulation)
        self.hub = HubLogChecker(deployment, self)
        self.requests = RequestChecker(deployment, self)
        self.envelopes = EnvelopeChecker(deployment, self)
        self.ledgers = LedgerChecker(deployment, self)
        self.results = ResultChecker(deployment, self)
        self.losses.on_double_loss = self._observe_double_loss
        self._deployment = deployment
        # By group name.
        self._applied_indexes = collections.defaultdict(lambda: -1)
        self._epoch_indexes = collections.Counter()

    def _advance_index(self, group, index):
        """Return whether no other replica of group has applied index."""
        is_first = index > self._applied_indexes[group]
        self._applied_indexes[group] = max(index, self._applied_indexes[group])
        return is_first

    def observe_state(self, group, index, state):
        """A replica has opened or converted its state, in which index is the last entry."""
        if group != HUB_GROUP and index >= self._applied_indexes[group]:
            self._advance_index(group, index)
            self.ledgers.observe_ledger(group, state.ledger, is_replayed=True)
            self.ledgers.observe_imports(group, state.governance)

    def observe_epoch(self, group, index, state):
        if index > self._epoch_indexes[group]:
            self._epoch_indexes[group] = index
            if group != HUB_GROUP:
                self.ledgers.observe_epoch(group)
            elif not self._deployment.is_replayed(group, index):
                self.ledgers.observe_epoch(group)
                self.hub.observe_command(None, None, state)

    def observe_apply(self, group, index, encoded_command, result, state):
        if not self._advance_index(group, index):
            return
        is_replayed = self._deployment.is_replayed(group, index)
        if group != HUB_GROUP:
            self.ledgers.observe_command(group, decode_union(encoded_command, OwnerCommand), result)
            self.ledgers.observe_ledger(group, state.ledger, is_replayed)
            self.ledgers.observe_imports(group, state.governance)
        elif not is_replayed:
            command = decode_union(encoded_command, HubCommand)
            if isinstance(command, StartSession):
                self.ledgers.observe_session(command, state)
            self.hub.observe_command(command, result, state)

    def observe_loss(self, group, kind):
        self.losses.observe_loss(group, kind)
        self._applied_indexes[group] = self._epoch_indexes[group] = -1
        if group == HUB_GROUP:
            self.is_hub_healthy = False
            self.hub.observe_loss()
            self.requests.observe_hub_loss()
            return
        if group in self.hub.overtaken_owners:
            self._deployment.simulation.path_counts["restore after a report overtook another"] += 1
        self.ledgers.observe_loss(group)
        self._poll_health(group, self.losses.counts[group])
        self.on_restore(group)

    def _observe_double_loss(self, owner, is_detectable):
        self.ledgers.observe_double_loss(owner, is_detectable)
        self.requests.blocked_ids[owner].clear()
        self.changes.observe_double_loss(owner)

    def _poll_health(self, owner, loss_count):
        """A restored hospital that reports no problem must have fetched its partials."""
        if loss_count != self.losses.counts[owner]:
            return
        if self._deployment.is_healthy(owner) and not self.losses.is_hub_copy_stale(owner):
            settled_ids = self.ledgers.models[owner].list_run_ids("settled")
            self.losses.share_partials(filter(self.hub.closures.get, settled_ids), owner)
        else:
            arguments = (self._poll_health, owner, loss_count)
            self._deployment.simulation.schedule(_HEALTH_POLL_SECONDS, *arguments)

    def has_only_final_runs(self):
        return not self.hub.open_attempts

    def has_no_refused_envelope(self):
        """Tell whether the hub's disks hold only envelopes that a closure lists."""
        commitments = set(self.envelopes.list_sent_commitments())
        commitments.difference_update(*self.results.released_commitments.values())
        plaintexts = list(map(self.ledgers.get_plaintext, commitments))
        return not blob_checker.has_envelope(self._deployment.groups[HUB_GROUP], plaintexts)
