"""One hub machine's main process: the replica, and the supervisor of its children."""

import asyncio
import functools
import logging
import socket
from typing import Any

from riverbend.consensus.replica import FATAL_EXIT_CODE
from riverbend.hub import messages
from riverbend.hub.admission import AdmissionControl
from riverbend.hub.ballot_timer import BallotTimer
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.joiners import check_joiner_space
from riverbend.hub.comment_api import CommentApi
from riverbend.hub.confirmations import OutcomeConfirmer
from riverbend.hub.deadline_exchange import DeadlineExchange
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.feed import FeedPublisher, Subscription
from riverbend.hub.gateway_api import GatewayApi
from riverbend.hub.maintenance_api import MaintenanceApi
from riverbend.hub.network_api import NetworkApi
from riverbend.hub.outages import OutageMonitor
from riverbend.hub.pacing import BatchPacer
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.request_api import RequestApi
from riverbend.hub.silence import SilenceMonitor
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.hub.sync_window import time_sync_window
from riverbend.migrations.hub_conversion import HUB_MIGRATION
from riverbend.migrations.machine import MigratingState
from riverbend.node.base import Node, get_unix_milliseconds
from riverbend.node.children import RESTART_DELAY_SECONDS, ChildTemplate
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.protocol import calls
from riverbend.protocol.ballots import ReleaseRounds
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import ListOpenRuns
from riverbend.system.configuration import Member, NodeConfig
from riverbend.system.cores import count_cores
from riverbend.system.errors import UnavailableError
from riverbend.system.files import read_boot_id
from riverbend.system.monitoring import DurationHistogram, Metric, Sample, create_gauge
from riverbend.system.processes import ForkServer
from riverbend.system.timers import Timer
from riverbend.system.utilization import UtilizationMeter
from riverbend.transport.handoffs import share_listener
from riverbend.transport.identity import Identity
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import bind_socket

_logger = logging.getLogger(__name__)
_MAX_DEFAULT_GATEWAY_COUNT = 8
_OPENING_RETRY_SECONDS = 0.05
# Gateways refuse calls once the replica has known no leader for longer than an election takes.
_OUTAGE_SECONDS = 0.5
_MAX_FAILED_PROBE_COUNT = 3
# A gateway's call needs this many iterations to become a proposal, and so does its reply.
_FLUSH_ITERATION_COUNT = 4


class HubNode(Node):
    """Every machine serves every call, so the leader's own work is ordering the log."""

    def __init__(self, fork_server: ForkServer, config: NodeConfig) -> None:
        self.state = state = HubState()
        super().__init__(config, MigratingState(state, HUB_MIGRATION), ChildTemplate(fork_server))
        replica, commit = self.replica, self.commit_command
        self._loop = asyncio.get_running_loop()
        clock_name = config.name.encode() + read_boot_id()
        self._deadlines = Deadlines(
            state, lambda: replica.is_leader, get_unix_milliseconds, clock_name
        )
        meter = UtilizationMeter()
        pacer = BatchPacer(state, self._deadlines, meter.measure_utilization, self._loop.time)
        self._pacer = pacer
        self._feed = FeedPublisher(state, self._deadlines, pacer.compute_period)
        self._silence = SilenceMonitor(state, self._feed.record_stall)
        state.on_report = self._handle_report
        self._proposer = BatchProposer(
            config.name,
            state,
            self._deadlines,
            commit,
            pacer.compute_period,
            lambda: self.credentials.revocations,
        )
        self._confirmer = OutcomeConfirmer(
            state, self.credentials, self._proposer, commit, lambda: replica.is_leader
        )
        self._exchange = DeadlineExchange(self._deadlines, self._proposer, commit)
        self._outages = OutageMonitor(replica, state, self._deadlines, self._exchange)
        self.service.register(ListOpenRuns, ["owner"], self._outages.list_open_runs)
        self._deadlines.on_correction = self._feed.record_new_expiry
        state.on_deadlines = self._exchange.handle_command
        self._outage_timer = Timer(self._announce_outage)
        self._admission = AdmissionControl(
            config,
            state,
            self._loop.time,
            self._count_machines,
            self._silence.silent_owners.__contains__,
        )
        self._maintenance_api = MaintenanceApi(
            replica, state, self._proposer, commit, config.archive_run_count
        )
        request_api = RequestApi(replica, state, commit)
        request_api.register_calls(self.service)
        comment_api = CommentApi(state, self.credentials.verifier, request_api.prepare_read, commit)
        comment_api.register_calls(self.service)
        NetworkApi(replica, state, commit, self.commit_revocations).register_calls(self.service)
        self._ballot_timer = BallotTimer(replica, state, self._proposer, commit, self.start_task)
        self.service.register(ReleaseRounds, ["researcher"], self._ballot_timer.release_rounds)
        state.on_ballot_end = self._ballot_timer.record_ballot_end
        self._maintenance_child: Connection | None = None
        self._opening: asyncio.Task[None] | None = None
        self._sync_window: asyncio.Task[None] | None = None
        self._run_durations = DurationHistogram("run_wait_seconds", "From submission to closure")
        state.on_run_change = self._handle_run_change
        state.on_request_change = request_api.waiters.notify_key
        state.on_owner_change = self._feed.record_owner_change
        state.on_epoch = self._handle_epoch
        replica.flush_iteration_count = _FLUSH_ITERATION_COUNT
        replica.on_restored = self._handle_restored
        replica.on_members_change = self._publish_settings
        replica.on_role_change = self._handle_role_change

    async def start_serving(self) -> None:
        """Bind the API address, and start the gateways that share it."""
        self._deadlines.track_runs()
        self._publish_settings()
        BlobFiles(self.config.blob_directory).prepare_directory()
        listener = bind_socket(self.config.get_own_member().address, self.config.listen_host)
        default_count = min(max(count_cores() - 1, 1), _MAX_DEFAULT_GATEWAY_COUNT)
        listeners = share_listener(listener, self.config.worker_count or default_count)
        for child_listeners in [*listeners, []]:
            self.start_task(self._supervise_child(child_listeners))
        self.start_task(self._follow_commits())
        self.start_task(self._exchange.exchange_times())
        self.start_task(self._outages.probe_quorum())

    def handle_applied(self) -> None:
        """Feed the children, once for all the commands that were applied together."""
        super().handle_applied()
        self._deadlines.record_quorum()
        self._silence.schedule_check()
        self._ballot_timer.schedule_ticks()
        self._confirmer.propose_confirmations()
        is_timed = self._sync_window and not self._sync_window.done()
        if self.state.generations.is_sync_window_open and not is_timed:
            timer = time_sync_window(self.state, self._proposer, self.commit_command)
            self._sync_window = self.start_task(timer)
        self._publish_settings()
        self._feed.publish_changes()

    async def commit_command(self, command: Command) -> Any:
        """Commit a command. That also shows the gateways that this replica can serve."""
        started_at = self._loop.time()
        result = await super().commit_command(command)
        duration_seconds = self._loop.time() - started_at
        self._admission.record_commit(duration_seconds)
        self._pacer.record_commit(duration_seconds)
        self._feed.announce_progress()
        return result

    def get_problems(self) -> list[str]:
        """Add the blobs that this machine has yet to fetch."""
        if problems := super().get_problems():
            return problems
        if self._maintenance_api.failed_probe_count >= _MAX_FAILED_PROBE_COUNT:
            return ["this machine cannot reach a majority of the hub's blob stores (first port)"]
        missing_count = self._maintenance_api.missing_count
        if missing_count is None:
            return ["the blob store has not been compared with the state yet"]
        cause = "" if self._maintenance_api.has_space else ", for which its disk is too full"
        return [f"the blob store lacks {missing_count} blobs{cause}"] if missing_count else []

    def get_warnings(self) -> list[str]:
        """Add what the hub awaits after a known loss, or would await after the next one."""
        warnings = super().get_warnings() + self.state.generations.list_warnings()
        return warnings + self.state.departures.list_warnings()

    def collect_metrics(self) -> list[Metric]:
        """Add the run queue and the waits."""
        runs, owners = self.state.runs, self.state.owners
        inbox_sizes = [Sample(len(inbox), {"owner": name}) for name, inbox in runs.inboxes.items()]
        sync_states = [Sample(owners.is_synced(name), {"owner": name}) for name in owners.records]
        oldest_run = next(iter(runs.running.values()), None)
        overloads = [Sample(self._admission.refusal_count)]
        return [
            *super().collect_metrics(),
            create_gauge("open_runs", "Runs that await an answer", len(runs.running)),
            create_gauge(
                "queue_age_seconds",
                "The age of the oldest open run",
                self._deadlines.get_age_seconds(oldest_run) if oldest_run else 0,
            ),
            create_gauge(
                "missing_blobs",
                "Blobs that this machine has failed to fetch",
                self._maintenance_api.missing_count or 0,
            ),
            Metric("owner_open_runs", "Runs that await one owner's answer", "gauge", inbox_sizes),
            Metric(
                "owner_is_synced", "1 once an owner syncs in this generation", "gauge", sync_states
            ),
            Metric("overload_refusals", "Runs refused for overload", "counter", overloads),
            self._run_durations.collect_metric(),
        ]

    async def _follow_commits(self) -> None:
        with self.replica.subscribe_to_commits():
            await self._loop.create_future()

    def _count_machines(self) -> int:
        return len(self.replica.members)

    def _publish_settings(self) -> None:
        members, incarnation = self.replica.members, self._proposer.get_incarnation()
        addresses = {member.name: str(member.address) for member in members}
        names, membership_index = self.replica.get_file_quorum()
        self._feed.publish_setting(messages.SetRevocations(self.state.store.revocations))
        records = self.state.owners.get_network_records()
        self._feed.publish_setting(messages.SetNetworkRecords(records))
        self._feed.publish_setting(messages.SetGeneration(self.state.generations.current))
        generation, other_names = self.state.blobs.generation, frozenset(addresses) - names
        store_map = messages.StoreMap(
            addresses, len(names), incarnation, generation, other_names, membership_index
        )
        self._feed.publish_setting(store_map)
        is_opening = self._opening and not self._opening.done()
        if not incarnation and not is_opening and self.replica.is_active:
            self._opening = self.start_task(self._open_store())

    async def _open_store(self) -> None:
        while self.replica.is_active and not self._proposer.get_incarnation():
            try:
                await self._proposer.open_store()
            except UnavailableError:
                await asyncio.sleep(_OPENING_RETRY_SECONDS)

    def _handle_role_change(self) -> None:
        status = self.replica.get_status()
        addresses = {member.name: str(member.address) for member in status.members}
        self._feed.leader_address = addresses.get(status.leader or "", "")
        if status.leader:
            self._exchange.request_times()
            self._confirmer.propose_confirmations()
            self._ballot_timer.schedule_ticks()
            self._outage_timer.cancel()
            self._feed.publish_setting(messages.SetOutage(""))
        else:
            self._outage_timer.schedule_after(_OUTAGE_SECONDS)
        self._publish_settings()

    def _announce_outage(self) -> None:
        reason = f"{self.config.name} has no leader. {self.replica.get_status().detail}"
        self._feed.publish_setting(messages.SetOutage(reason))
        self._outage_timer.schedule_after(_OUTAGE_SECONDS)

    def _handle_restored(self) -> None:
        self._admission.forget_ended_runs()
        self._deadlines.track_runs()
        self._proposer.end_session()
        self._feed.record_reset()
        self.handle_applied()

    def _handle_epoch(self) -> None:
        self._proposer.end_session()
        self._feed.record_reset()

    def _handle_report(self, owner: str) -> None:
        self._silence.record_report(owner)
        self._ballot_timer.record_report(owner)
        self._admission.backlogs.record_report(owner)

    def _handle_run_change(self, run: Run) -> None:
        self._admission.record_run_change(run)
        if run.phase == Phase.RUNNING:
            self._deadlines.track_run(run, is_replayed=not self._proposer.get_incarnation())
        elif run.id in self._deadlines.expiry_times and run.id not in self.state.runs.running:
            self._run_durations.record_duration(self._deadlines.get_age_seconds(run))
            self._deadlines.forget_run(run.id)
        self._feed.record_run_change(run)

    async def _add_member(self, caller: Identity, call: calls.AddMember) -> None:
        """A new voter lets the group lose more disks only once its majority has the blobs."""
        self._check_operator(caller)
        if not call.member.is_learner:
            await self._prepare_addition(call.member)
        await super()._add_member(caller, call)
        if not call.member.is_learner:
            await self.replica.read_barrier()
            try:
                await self.check_copies(removed_name="")
            except UnavailableError as error:
                raise UnavailableError(f"{call.member.name} is added, but {error}") from None

    async def _prepare_addition(self, joiner: Member) -> None:
        await self.replica.read_barrier()
        names = [member.name for member in self.replica.members if not member.is_learner]
        if (name := joiner.name) not in names:
            await self.replica.check_reachable(joiner)
            byte_count = sum(row[1] for row in self.state.blobs.list_blobs(name))
            await check_joiner_space(self.config, self.credentials, joiner, byte_count)
            try:
                await self._call_maintenance(messages.CheckRemoval(names, None))
            except UnavailableError as error:
                advice = "to replace a voter that cannot catch up, stop it first"
                raise UnavailableError(f"{name} cannot be added yet: {error}; {advice}") from None

    async def _check_progress(self, caller: Identity, call: calls.CheckProgress) -> None:
        await super()._check_progress(caller, call)
        await self._call_maintenance(messages.CheckStore())

    async def check_copies(self, removed_name: str) -> None:
        """Count the verified copies of each blob, or for a learner of those written to it."""
        members, blob_ids = self.replica.members, None
        names = [item.name for item in members if not item.is_learner and item.name != removed_name]
        if any(item.is_learner and item.name == removed_name for item in members):
            rows = self.state.blobs.list_blobs(removed_name)
            blob_ids = {blob_id for blob_id, _, is_assigned in rows if is_assigned}
        await self._call_maintenance(messages.CheckRemoval(names, len(names) // 2 + 1, blob_ids))

    async def _call_maintenance(self, call: calls.Call[None]) -> None:
        if self._maintenance_child is None:
            raise UnavailableError(f"{self.config.name} is starting")
        await self._maintenance_child.call(encode(call))

    async def _supervise_child(self, listeners: list[socket.socket]) -> None:
        while True:
            service = Service(self.credentials)
            dispatch_call = functools.partial(self._dispatch_call, service)
            child = await self._template.start_child(listeners, dispatch_call)
            self._register_child(child, service, is_gateway=bool(listeners))
            await child.wait_until_closed()
            self._feed.remove_child(child)
            _logger.error("a child process exited; starting another")
            await asyncio.sleep(RESTART_DELAY_SECONDS)

    def _register_child(self, child: Connection, service: Service, is_gateway: bool) -> None:
        """The child makes no call until it has received its first StoreMap."""
        service.register(messages.ReportDiskFailure, ["hub"], self._handle_disk_failure)
        child.max_message_bytes = messages.MAX_MESSAGE_BYTES
        subscription = Subscription() if is_gateway else None
        if subscription:
            parts = (self.replica, self.state, self._feed, self._proposer, self._admission)
            api = GatewayApi(
                subscription,
                *parts,
                self._deadlines,
                self._exchange,
                self._silence,
                self._ballot_timer,
                self.commit_command,
            )
            api.register_calls(service)
        else:
            self._maintenance_api.register_calls(service)
            self._maintenance_child = child
        self._feed.add_child(child, subscription)

    async def _handle_disk_failure(self, _: Identity, call: messages.ReportDiskFailure) -> None:
        _logger.critical("the blob store cannot continue: %s", call.reason)
        self._request_exit(FATAL_EXIT_CODE)

    def _dispatch_call(
        self, service: Service, child: Connection, call_id: int, body: bytes
    ) -> None:
        forwarded = decode(body, messages.ForwardedCall)
        if forwarded.caller:
            self.service.dispatch(forwarded.caller, child, call_id, forwarded.body)
        else:
            service.dispatch(self.credentials.identity, child, call_id, forwarded.body)
