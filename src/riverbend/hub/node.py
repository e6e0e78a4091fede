"""One hub replica: the state machine, its API and its gateways."""

import asyncio
import logging
import math
import socket
from typing import Any

from riverbend.hub import gateway_messages
from riverbend.hub.catalog import Catalog
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.owner_api import OwnerApi
from riverbend.hub.runs import Run
from riverbend.hub.state import HubState
from riverbend.hub.user_api import UserApi
from riverbend.node.base import Node, create_gauge
from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.node.histogram import DurationHistogram
from riverbend.node.store import Command
from riverbend.node.waiters import Waiters
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.configuration import NodeConfig
from riverbend.system.cores import count_cores
from riverbend.system.monitoring import Metric, Sample
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import bind_socket

_logger = logging.getLogger(__name__)
_MAX_DEFAULT_GATEWAY_COUNT = 8
_PROGRESS_INTERVAL_SECONDS = 0.2


class HubNode(Node):
    """Every replica serves every call, so the leader's own work is ordering the log."""

    def __init__(self, config_path: str, config: NodeConfig) -> None:
        self.state = HubState()
        super().__init__(config_path, config, self.state)
        self.catalog = Catalog(self.state)
        self.deadlines = Deadlines(self)
        # Keyed by request id, by run id, and by ("inbox", owner).
        self.waiters = Waiters()
        # The API address of the leader that this replica knows, or "".
        self.leader_address = ""
        self._owners_with_new_runs: dict[str, int] = {}
        self._progress_time = -math.inf
        self._user_api = UserApi(self)
        self._owner_api = OwnerApi(self)
        self._gateways: set[Connection] = set()
        self._template = ChildTemplate("riverbend.hub.gateway", config_path)
        self._run_durations = DurationHistogram("run_wait_seconds", "From submission to closure")
        self.state.on_run_change = self._handle_run_change
        self.state.on_request_change = self.waiters.notify_key
        self.replica.on_restored = self._track_deadlines
        self.replica.on_role_change = self._update_leader_address

    async def start_serving(self) -> None:
        """Bind the API address, and share it among the gateways."""
        self._track_deadlines()
        listener = bind_socket(self.config.get_own_member().address, self.config.listen_host)
        default_count = min(max(count_cores() - 1, 1), _MAX_DEFAULT_GATEWAY_COUNT)
        self._gateway_tasks = [
            self.start_task(self._supervise_gateway(listener))
            for _ in range(self.config.worker_count or default_count)
        ]

    def stop_serving(self) -> None:
        """End the gateways, which closes every client's connection."""
        for task in self._gateway_tasks:
            task.cancel()
        for gateway in list(self._gateways):
            gateway.close()
        self._template.stop()

    def reload_children(self) -> None:
        """Make the gateways read their certificate again."""
        self._notify_gateways(gateway_messages.ReloadCertificate())

    def handle_applied(self) -> None:
        """Wake the owners' pulls, once for all the runs of a batch."""
        previous_revocations = self.credentials.revocations
        super().handle_applied()
        if self.credentials.revocations is not previous_revocations:
            self._notify_gateways(gateway_messages.SetRevocations(self.credentials.revocations))
        for owner in self._owners_with_new_runs:
            self.waiters.notify_key(("inbox", owner))
        self._owners_with_new_runs.clear()

    async def commit_command(self, command: Command) -> Any:
        """Commit a command. That also shows the gateways that this replica can serve."""
        result = await super().commit_command(command)
        self.announce_progress()
        return result

    def announce_progress(self) -> None:
        """Tell the gateways that a proposal or a read barrier of this replica has completed."""
        now = asyncio.get_running_loop().time()
        if now - self._progress_time >= _PROGRESS_INTERVAL_SECONDS:
            self._progress_time = now
            self._notify_gateways(gateway_messages.AnnounceProgress())

    def _notify_gateways(self, message: gateway_messages.NodeMessage) -> None:
        for gateway in self._gateways:
            gateway.send(encode(message))

    def _update_leader_address(self) -> None:
        status = self.replica.get_status()
        addresses = {member.name: str(member.address) for member in status.members}
        self.leader_address = addresses.get(status.leader or "", "")

    def collect_metrics(self) -> list[Metric]:
        """Add the run queue and the waits."""
        runs = self.state.runs
        inbox_sizes = [Sample(len(inbox), {"owner": name}) for name, inbox in runs.inboxes.items()]
        oldest_run = next(iter(runs.running.values()), None)
        overloads = [Sample(self._user_api.overload_count)]
        return [
            *super().collect_metrics(),
            create_gauge("open_runs", "Runs that await an answer", len(runs.running)),
            create_gauge(
                "queue_age_seconds",
                "The age of the oldest open run",
                self._get_age_seconds(oldest_run) if oldest_run else 0,
            ),
            Metric("owner_open_runs", "Runs that await one owner's answer", "gauge", inbox_sizes),
            Metric("overload_refusals", "Runs refused for overload", "counter", overloads),
            self._run_durations.collect_metric(),
        ]

    def _get_age_seconds(self, run: Run) -> float:
        remaining_seconds = self.deadlines.get_remaining_seconds(run.id) or 0.0
        return run.document.deadline_milliseconds / 1000 - remaining_seconds

    def _track_deadlines(self) -> None:
        self.deadlines.track_runs(self.state.runs.running)

    def _handle_run_change(self, run: Run) -> None:
        if run.state == "running":
            self._owners_with_new_runs |= run.owner_indexes
        elif self.deadlines.get_remaining_seconds(run.id) is not None:
            self._run_durations.record_duration(self._get_age_seconds(run))
        if run.state in FINAL_RUN_STATES:
            self.waiters.notify_key(run.id)
        self.deadlines.track_run(run)

    async def _supervise_gateway(self, listener: socket.socket) -> None:
        while True:
            gateway = await self._template.start_child([listener], self._dispatch_call)
            self._gateways.add(gateway)
            gateway.send(encode(gateway_messages.SetRevocations(self.credentials.revocations)))
            await gateway.wait_until_closed()
            self._gateways.discard(gateway)
            _logger.error("a gateway exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def _dispatch_call(self, gateway: Connection, call_id: int, body: bytes) -> None:
        forwarded = decode(body, gateway_messages.ForwardedCall)
        self.service.dispatch(forwarded.caller, gateway, call_id, forwarded.body)
