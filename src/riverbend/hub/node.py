"""One hub replica: the state machine, its API and its gateways."""

import asyncio
import logging
import os
import socket

from riverbend.hub.catalog import Catalog
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.gateway import ForwardedCall
from riverbend.hub.owner_api import OwnerApi
from riverbend.hub.runs import Run
from riverbend.hub.state import HubState
from riverbend.hub.user_api import UserApi
from riverbend.node.base import Node, create_gauge
from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.node.histogram import DurationHistogram
from riverbend.node.waiters import Waiters
from riverbend.protocol.config import NodeConfig
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.transport.monitoring import Metric, Sample
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import bind_socket

_logger = logging.getLogger(__name__)
_MAX_DEFAULT_GATEWAY_COUNT = 8


class HubNode(Node):
    """Every replica serves every call, so the leader's own work is ordering the log."""

    def __init__(self, config_path: str, config: NodeConfig) -> None:
        self.state = HubState()
        super().__init__(config_path, config, self.state)
        self.catalog = Catalog(self.state)
        self.deadlines = Deadlines(self)
        # Keyed by request id, by run id, and by ("inbox", owner).
        self.waiters = Waiters()
        self._user_api = UserApi(self)
        self._owner_api = OwnerApi(self)
        self._gateways: set[Connection] = set()
        self._template = ChildTemplate("riverbend.hub.gateway", config_path)
        self._run_durations = DurationHistogram("run_wait_seconds", "From admission to closure")
        self.state.on_run_change = self._handle_run_change
        self.state.on_request_change = self.waiters.notify_key
        self.replica.on_restored = self._track_deadlines

    async def start_serving(self) -> None:
        """Bind the API address, and share it among the gateways."""
        self._track_deadlines()
        listener = bind_socket(self.config.get_own_member().address, self.config.listen_host)
        default_count = min(max((os.cpu_count() or 1) - 1, 1), _MAX_DEFAULT_GATEWAY_COUNT)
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
        for gateway in self._gateways:
            gateway.send(b"")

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
            for owner in run.owner_indexes:
                self.waiters.notify_key(("inbox", owner))
        elif self.deadlines.get_remaining_seconds(run.id) is not None:
            self._run_durations.record_duration(self._get_age_seconds(run))
        if run.state in FINAL_RUN_STATES:
            self.waiters.notify_key(run.id)
        self.deadlines.track_run(run)

    async def _supervise_gateway(self, listener: socket.socket) -> None:
        while True:
            gateway = await self._template.start_child([listener], self._dispatch_call)
            self._gateways.add(gateway)
            await gateway.wait_until_closed()
            self._gateways.discard(gateway)
            _logger.error("a gateway exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def _dispatch_call(self, gateway: Connection, call_id: int, body: bytes) -> None:
        forwarded = decode(body, ForwardedCall)
        self.service.dispatch(forwarded.caller, gateway, call_id, forwarded.body)
