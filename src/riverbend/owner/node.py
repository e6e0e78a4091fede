"""One replica of a hospital: its state machine, API and workers and, as leader, the hub link."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path

from msgspec.structs import replace

from riverbend.consensus.witness import Witness
from riverbend.migrations.machine import MigratingState
from riverbend.migrations.owner_conversion import OWNER_MIGRATION, list_upgrade_warnings
from riverbend.migrations.owner_preparation import LedgerPreparation
from riverbend.node.base import Node
from riverbend.node.children import ChildTemplate
from riverbend.node.service import limit_connection
from riverbend.owner.api import OwnerApi
from riverbend.owner.budget_monitoring import build_budget_metrics, list_escrow_warnings
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.arrays.cache import ArrayCache
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.compute.memory_shares import choose_worker_count
from riverbend.owner.compute.rounds.api import RoundApi
from riverbend.owner.compute.rounds.calls import ExecuteRound
from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.compute.tasks import FetchSnapshots, ProbeHub
from riverbend.owner.data_monitoring import build_data_age_metric
from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.exclusion_api import ExclusionApi
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.hub_failover import HubFailover
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.runs import RUN_RESULTS
from riverbend.owner.leader.session import HubSession
from riverbend.owner.leader.years import UptimeClock
from riverbend.owner.peers import Peers
from riverbend.owner.receipt_marker import ReceiptMarker
from riverbend.owner.snapshot_api import SnapshotApi
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.calls import AddMember, GetNodeStatus, NodeStatus
from riverbend.protocol.encoding import encode
from riverbend.protocol.owner_calls import RequestReceipt
from riverbend.system.configuration import HUB_GROUP, NodeConfig
from riverbend.system.cores import count_cores
from riverbend.system.errors import PermissionDeniedError, RiverbendError
from riverbend.system.futures import discard_outcome
from riverbend.system.memory_limits import read_memory_bytes
from riverbend.system.monitoring import Metric, Sample, create_gauge
from riverbend.system.processes import ForkServer
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Identity
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import bind_socket, listen

_logger = logging.getLogger(__name__)
_MAX_QUEUE_AGE_SECONDS = 60.0
_MAX_STALL_SECONDS = 5.0
_SESSION_RETRY_SECONDS, _SNAPSHOT_RETRY_SECONDS = 0.2, 0.5
# A fetch orders the peers by statuses of at most this age.
_PEER_STATUS_AGE_SECONDS = 5.0
# A leader that is stopped waits this long for its long jobs, and then this long for their holds.
_DRAIN_TIMEOUT_SECONDS, _DRAIN_COMMIT_SECONDS = 60.0, 1.0
# How often a replica looks for damage that no load has reported.
_SNAPSHOT_RECHECK_SECONDS = 2.0


class OwnerNode(Node):
    """Every replica answers calls and computes. Only the leader talks to the hub."""

    def __init__(self, fork_server: ForkServer, config: NodeConfig) -> None:
        self.state = OwnerState()
        self._migrating_state = MigratingState(self.state, OWNER_MIGRATION)
        super().__init__(config, self._migrating_state, ChildTemplate(fork_server))
        self.snapshots = SnapshotStore(config)
        self.peers = Peers(config, self.credentials, self.replica)
        code = ApprovedCode(lambda *key: self.state.governance.read_integrated_request(*key))
        default_count = choose_worker_count(read_memory_bytes(), count_cores())
        self._arrays = ArrayCache(config, self.snapshots)
        # The noise of a round assumes that no two of its workers share a core.
        worker_count = min(config.worker_count or default_count, count_cores())
        self.workers = WorkerSupervisor(self._template, code, self._arrays, worker_count)
        self.replica.has_scanned_since = self.workers.may_have_worked_since
        witness = Witness(Path(config.witness_directory), f"{config.group}:sent", config.name)
        self.debit_queue = DebitQueue(self.state, self.replica, Sender(witness))
        self.replica.has_work = self.debit_queue.has_runs
        defer_command = self.debit_queue.defer_command
        gate = RoundGate(self.workers)
        fields = self.state, defer_command, code, self.workers, self.peers, self.snapshots
        self.compute = ComputeDriver(*fields, gate)
        round_api = RoundApi(gate, self.workers, self.snapshots, self.replica.read_barrier)
        self.service.register(ExecuteRound, ["owner"], round_api.execute_round)
        self.hub = GroupClient(config.hub_addresses, self.credentials, HUB_GROUP, config.proxy)
        self._failover = HubFailover(self.hub, self.peers, self.replica)
        self.service.register(ProbeHub, ["owner"], self._failover.answer_probe)
        self._uptime_clock = UptimeClock()
        self._receipt_marker = ReceiptMarker(config.data_directory)
        self._api = OwnerApi(self.state, self.replica, self.credentials, self._request_receipt)
        self.service.register(RequestReceipt, ["owner"], self._answer_receipt_request)
        self._api.register_calls(self.service)
        self._dataset_api = DatasetApi(
            config.name,
            self.state,
            self.replica,
            self.snapshots,
            self.peers,
            self.workers,
            self._api,
        )
        self._dataset_api.register_calls(self.service)
        self._snapshot_api = SnapshotApi(
            config.name, self.state, self.replica, self.snapshots, self.peers
        )
        self._snapshot_api.register_calls(self.service)
        self._exclusion_api = ExclusionApi(self.state, self.replica, self.snapshots, self._api)
        self._exclusion_api.register_calls(self.service)
        self._run_results = dict.fromkeys(RUN_RESULTS, 0)
        self._leader_tasks: list[asyncio.Task[None]] = []
        self._lacks_snapshot = asyncio.Event()
        # The holders' addresses by snapshot id, from the last FetchSnapshots.
        self._requested_snapshots: dict[str, list[str]] = {}
        self.service.register(FetchSnapshots, ["owner"], self._request_snapshots)
        self.replica.on_role_change = self._handle_role_change
        self.replica.on_restored = self.handle_applied
        self.workers.on_change = self.peers.on_status = self.compute.update_workers
        self._arrays.on_damage = self._repair_snapshot
        self.snapshots.on_removal = self._arrays.discard_snapshot

    async def run_until_stopped(self) -> int:
        """Also verify the snapshots, while the replica verifies and replays its own files."""
        self.start_task(self._verify_snapshots())
        return await super().run_until_stopped()

    async def start_serving(self) -> None:
        """Listen on the API address, and start the workers."""
        self.debit_queue.sender.load_predecessors()
        listener = bind_socket(self.config.get_own_member().address, self.config.listen_host)
        self._server = await listen(listener, self.credentials, self._accept_connection)
        for index in range(self.workers.worker_count):
            self.start_task(self.workers.supervise_worker(index))
        self.start_task(self._maintain_snapshots())
        self.start_task(self._arrays.rehash_chunks())
        self.start_task(self._snapshot_api.delete_replaced_snapshots(self.compute.update_workers))
        self.start_task(self.debit_queue.commit_batches())
        self.start_task(self.hub.maintain_connections())
        link = HubLink(self.hub)
        preparation = LedgerPreparation(self._migrating_state, self.replica, link, self.credentials)
        self.start_task(preparation.run_until_migrated())
        self._handle_role_change()

    async def drain_work(self) -> None:
        """Finish the started long jobs, since the next leader would repeat their padding."""
        if await self.compute.drain_long_jobs(_DRAIN_TIMEOUT_SECONDS):
            await asyncio.sleep(_DRAIN_COMMIT_SECONDS)

    def stop_serving(self) -> None:
        """Also stop listening, and start no further hub session."""
        self._server.close()
        self.replica.on_role_change = lambda: None
        super().stop_serving()

    def handle_reloaded(self) -> None:
        """Also reconnect to the hub and the peers, with the new certificate."""
        super().handle_reloaded()
        self.hub.close()
        for peer in self.peers.list_peers():
            peer.endpoint.close()

    def handle_applied(self) -> None:
        """Wake whatever waits for the ledger."""
        super().handle_applied()
        self._api.has_applied.set()
        self.debit_queue.needs_report.set()
        self.debit_queue.check_refusals()
        self.compute.follow_state()
        if self.state.ledger.receipted_position:
            self._receipt_marker.create_file()
        now = asyncio.get_running_loop().time()
        self._uptime_clock.read_milliseconds(self.state.budgets.elapsed_until, now)
        if self._list_missing_snapshots():
            self._lacks_snapshot.set()

    def get_hub_silence_seconds(self) -> float | None:
        """Return the time since the hub answered this leader, or since it began to lead."""
        if not self._leader_tasks:
            return None
        return asyncio.get_running_loop().time() - self._session.answered_at

    def is_preparing(self) -> bool:
        """Tell whether this leader is planning requests, or having their arrays loaded."""
        return bool(self._leader_tasks) and self.compute.is_preparing()

    def get_problems(self) -> list[str]:
        """Add the datasets, the workers, the hub link and the queue.

        The admin and /health get these texts, so none may contain a snapshot id or size.
        """
        problems, governance = super().get_problems(), self.state.governance
        problems += self._list_fetch_problems()
        problems += [
            f"no replica had the rows of {name} when an import began; import it again"
            for name, entry in governance.datasets.items()
            if entry.publication_id in governance.abandoned_ids
        ]
        problems += [
            f"a recovery could not bring back the latest import of {name}; import it again"
            for name in filter(governance.needs_import, governance.list_dataset_names())
        ]
        if not self.workers.is_ready():
            problems.append("no worker is running")
        if (silence_seconds := self.get_hub_silence_seconds()) is not None:
            problems += self._link.list_problems(silence_seconds) or self._session.list_problems()
        if not self.state.ledger.is_confirmed:
            problems.append("the ledger has not been compared with the hub's receipts")
        elif self.state.recovery.needs_fetch():
            problems.append("the partials and requests that a restore lost are being fetched")
        if (stall_seconds := self.compute.get_stall_seconds()) > _MAX_STALL_SECONDS:
            problems.append(f"runs have made no progress for {stall_seconds:.0f} s")
        if (age_seconds := self.compute.get_queue_age_seconds()) > _MAX_QUEUE_AGE_SECONDS:
            problems.append(f"a run has waited {age_seconds:.0f} s for a worker")
        return problems

    def _list_fetch_problems(self) -> list[str]:
        governance, oversized_ids = self.state.governance, self.snapshots.oversized_ids
        return [
            f"the snapshot of {name} is being verified or fetched"
            + (
                ", but the disk has too little space"
                if entry.snapshot_id in oversized_ids
                else "; if no replica has it, import the dataset again"
            )
            for name, entry in governance.datasets.items()
            if not self.snapshots.has_snapshot(entry.snapshot_id)
            and entry.publication_id not in governance.abandoned_ids
        ]

    async def _get_status(self, caller: Identity, call: GetNodeStatus) -> NodeStatus:
        status = await super()._get_status(caller, call)
        if caller.group == self.config.group:
            return status
        # A replica that has missed an import fetches, and later prepares, only if a row changed.
        fetch_problems = self._list_fetch_problems()
        problems = [problem for problem in status.problems if problem not in fetch_problems]
        exclusion_warnings = self._exclusion_api.list_warnings()
        warnings = [warning for warning in status.warnings if warning not in exclusion_warnings]
        return replace(status, problems=problems, warnings=warnings, is_preparing=False)

    def get_warnings(self) -> list[str]:
        """Add what a data owner or an operator should do about each dataset."""
        warnings = super().get_warnings() + list_escrow_warnings(self._list_current_budgets())
        warnings += list_upgrade_warnings(self.state) + self._arrays.list_warnings()
        warnings += self._exclusion_api.list_warnings()
        warnings += self._link.list_warnings() if self._leader_tasks else []
        budgets, names = self.state.budgets, self.state.governance.list_dataset_names()
        warnings += [
            f"the hospital and the hub may both have lost debits of {name}, so its runs are "
            "declined until an operator adds a data owner again, who then runs "
            "`riverbend dataset confirm-budget`"
            for name in filter(budgets.needs_confirmation, names)
        ]
        if self._leader_tasks and (year := self._session.blocked_year) > budgets.year:
            warnings.append(
                f"the clocks have reached {year}, but the hospital's uptime has not, so runs "
                f"use the budget of {budgets.year}; if the clocks are right, a data owner can run "
                "`riverbend dataset open-year`"
            )
        return warnings + [
            f"runs exclude {name}, since it was imported by Riverbend 0.1 or 0.2, which misread "
            f"some files; import it again, or run `riverbend dataset confirm {name}`"
            for name, entry in self.state.governance.datasets.items()
            if entry.may_be_misread
        ]

    def _list_current_budgets(self) -> list[BudgetStatus]:
        is_current = self.state.ledger.is_confirmed
        datasets = self.state.governance.list_dataset_names() if is_current else []
        return [self.state.budgets.get_budget(dataset) for dataset in datasets]

    def collect_metrics(self) -> list[Metric]:
        """Add the budgets, the queue and the hub link."""
        results = [Sample(count, {"result": name}) for name, count in self._run_results.items()]
        queue_age_seconds = self.compute.get_queue_age_seconds()
        silence_seconds = self.get_hub_silence_seconds() or 0
        return [
            *super().collect_metrics(),
            *build_budget_metrics(self._list_current_budgets()),
            build_data_age_metric(self.state),
            Metric("runs", "Runs that this replica served as leader", "counter", results),
            create_gauge("queue_age_seconds", "The longest wait for a worker", queue_age_seconds),
            create_gauge("hub_silence_seconds", "Time since the hub answered", silence_seconds),
            create_gauge(
                "worker_backlog", "1 while the leader has work", self.compute.has_backlog()
            ),
        ]

    async def _add_member(self, caller: Identity, call: AddMember) -> None:
        self._check_operator(caller)
        await self._dataset_api.prepare_addition(call.member)
        await super()._add_member(caller, call)
        await self._dataset_api.check_addition(call.member.name)

    async def check_copies(self, removed_name: str) -> None:
        """Count the copies of each dataset's rows."""
        await self._dataset_api.check_removal(removed_name)

    def _request_receipt(self) -> None:
        if self._leader_tasks:
            self._session.request_receipt()
        else:
            for peer in self.peers.list_peers():
                peer.endpoint.send_call(encode(RequestReceipt())).add_done_callback(discard_outcome)

    async def _answer_receipt_request(self, _caller: Identity, _call: RequestReceipt) -> None:
        if self._leader_tasks:
            self._session.request_receipt()

    def _accept_connection(self, connection: Connection) -> None:
        peer = connection.peer
        if peer.group != self.config.group and peer.role != "admin":
            raise PermissionDeniedError(f"{peer.name} is not a member of {self.config.group}")
        limit_connection(connection)
        connection.on_message = self._dispatch_call

    def _dispatch_call(self, connection: Connection, call_id: int, body: bytes) -> None:
        self.service.dispatch(connection.peer, connection, call_id, body)

    def _handle_role_change(self) -> None:
        if self.replica.is_leader and not self._leader_tasks:
            self._session = self._create_session(asyncio.get_running_loop().time())
            self.compute.clear_slots()
            watch = self.peers.watch_peers(self._list_snapshot_ids)
            transfer = self._failover.transfer_when_cut_off()
            coroutines = (self._serve_sessions(), watch, transfer, self.compute.prefetch_plans())
            self._leader_tasks = list(map(self.start_task, coroutines))
        elif not self.replica.is_leader:
            for task in self._leader_tasks:
                task.cancel()
            self._leader_tasks = []

    def _create_session(self, answered_at: float) -> HubSession:
        self._link = HubLink(self.hub)
        return HubSession(
            self.state,
            self.replica,
            self._link,
            self.credentials,
            self.compute,
            self.debit_queue,
            self.peers,
            self._uptime_clock,
            self._run_results,
            answered_at,
            self._receipt_marker.is_set,
        )

    async def _serve_sessions(self) -> None:
        while True:
            # A task group swallows a cancellation that coincides with a child's error, so the
            # session runs in a task of its own, and this one always sees the cancellation.
            task = self.start_task(self._session.run_until_error())
            retry_time = asyncio.get_running_loop().time() + _SESSION_RETRY_SECONDS
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
            await asyncio.sleep(max(retry_time - asyncio.get_running_loop().time(), 0))
            self._session = self._create_session(self._session.answered_at)

    def _list_snapshot_ids(self) -> set[str]:
        return {entry.snapshot_id for entry in self.state.governance.datasets.values()}

    def _list_missing_snapshots(self) -> list[str]:
        return [name for name in self._list_snapshot_ids() if not self.snapshots.has_snapshot(name)]

    async def _verify_snapshots(self) -> None:
        await self.snapshots.verify_installed_snapshots()
        while True:
            await asyncio.sleep(_SNAPSHOT_RECHECK_SECONDS)
            for snapshot_id in await self.snapshots.recheck_snapshots():
                self._repair_snapshot(snapshot_id)

    def _repair_snapshot(self, snapshot_id: str) -> None:
        """Leave a snapshot's jobs to the other replicas, until it is verified or fetched again."""
        _logger.error("withdrew a damaged snapshot", extra={"snapshot_id": snapshot_id})
        self.snapshots.withdraw_snapshot(snapshot_id)
        self.compute.update_workers()
        self._lacks_snapshot.set()

    async def _maintain_snapshots(self) -> None:
        """Verify or fetch each published snapshot."""
        while True:
            self._lacks_snapshot.clear()
            while self._requested_snapshots:
                await self._prefetch_snapshot(*self._requested_snapshots.popitem())
            for snapshot_id in self._list_missing_snapshots():
                if await self._obtain_snapshot(snapshot_id):
                    self.compute.update_workers()
            if self._list_missing_snapshots():
                await asyncio.sleep(_SNAPSHOT_RETRY_SECONDS)
            else:
                await self._lacks_snapshot.wait()

    async def _request_snapshots(self, _caller: Identity, call: FetchSnapshots) -> frozenset[str]:
        self._requested_snapshots = dict(call.addresses_by_id)
        self._lacks_snapshot.set()
        return self.snapshots.list_snapshot_ids()

    async def _prefetch_snapshot(self, snapshot_id: str, addresses: list[str]) -> None:
        """A joining replica has neither the datasets nor the members in its state yet."""
        for address in addresses:
            with contextlib.suppress(RiverbendError):
                if not await self.snapshots.install_snapshot(snapshot_id):
                    with contextlib.closing(self.peers.create_endpoint(address)) as endpoint:
                        await self.snapshots.fetch_snapshot(snapshot_id, endpoint)
        self.compute.update_workers()

    async def _obtain_snapshot(self, snapshot_id: str) -> bool:
        with contextlib.suppress(RiverbendError):
            if await self.snapshots.install_snapshot(snapshot_id):
                return True
        # Each call to a silent peer takes its whole timeout.
        status_times = [peer.status_time for peer in self.peers.list_peers()]
        if min(status_times, default=0) + _PEER_STATUS_AGE_SECONDS < time.monotonic():
            await self.peers.refresh_statuses()
        for peer in sorted(self.peers.list_peers(), key=lambda peer: peer.status is None):
            with contextlib.suppress(RiverbendError):
                if await self.snapshots.fetch_snapshot(snapshot_id, peer.endpoint):
                    _logger.info("fetched a snapshot", extra={"snapshot_id": snapshot_id})
                    return True
        return False
