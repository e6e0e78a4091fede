"""The life cycle of a node process, and the calls that every node answers."""

import abc
import asyncio
import gc
import logging
import signal
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Protocol

from riverbend.consensus.replica import Replica
from riverbend.consensus.state_machine import StateMachine, VersionedState
from riverbend.node.children import ChildTemplate
from riverbend.node.disk_space import list_space_problems
from riverbend.node.memory import release_memory_when_idle
from riverbend.node.service import Service
from riverbend.node.store import Command, StoreRevocations
from riverbend.protocol import calls
from riverbend.protocol.encoding import encode, prepare_decoders
from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.system.configuration import HUB_GROUP, NodeConfig, get_node_role
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, RiverbendError
from riverbend.system.monitoring import Metric, Sample, create_gauge, start_monitoring
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.identity import ROLES, Credentials, Identity, RevocationList

_logger = logging.getLogger(__name__)
# A burst allocates many short-lived objects, and few cycles.
GC_THRESHOLDS = (50_000, 20, 20)
_MAX_LAG_SECONDS, _PROGRESS_TIMEOUT_SECONDS = 5.0, 3.0
_Fields = ParamSpec("_Fields")


class NodeState(StateMachine, VersionedState, Protocol):
    """A state machine together with its migrations; see migrations/machine.py."""

    on_migrated: Callable[[], None]

    def get_revocations(self) -> RevocationList:
        """Return the committed revocation list."""


def get_unix_milliseconds() -> int:
    """Return the wall clock, as commands and ledger records carry it."""
    return time.time_ns() // 1_000_000


async def commit_command(replica: Replica, command: Command) -> Any:
    """Commit a command, and return its result or raise its refusal."""
    result = await replica.propose(encode(command))
    if isinstance(result, RiverbendError):
        raise result
    return result


async def record_command(
    replica: Replica,
    command_type: Callable[Concatenate[int, _Fields], Command],
    *fields: _Fields.args,
    **named: _Fields.kwargs,
) -> Any:
    """Commit a command whose first field is the wall clock."""
    return await commit_command(replica, command_type(get_unix_milliseconds(), *fields, **named))


class Node(abc.ABC):
    """One replica with its API."""

    def __init__(self, config: NodeConfig, state: NodeState, template: ChildTemplate) -> None:
        self.config = config
        self.credentials = Credentials(config)
        identity = self.credentials.identity
        role = get_node_role(config.group)
        if (identity.name, identity.role, identity.group) != (config.name, role, config.group):
            raise InvalidRequestError(
                f"the certificate is for {identity.role} {identity.name} of {identity.group}, "
                f"and the configuration is for {role} {config.name} of {config.group}"
            )
        self.replica = Replica(config, self.credentials, state)
        self.service = Service(self.credentials)
        self._state = state
        self._template = template
        self._has_caught_up = False
        self._tasks: set[asyncio.Task[Any]] = set()
        self._exit_code: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self.replica.on_applied = self.handle_applied
        state.on_migrated = self._handle_migrated
        self.service.register(calls.GetNodeStatus, ROLES, self._get_status)
        self.service.register(calls.CheckProgress, ["operator", "admin"], self._check_progress)
        self.service.register(calls.AddMember, ["operator", "admin"], self._add_member)
        self.service.register(calls.RemoveMember, ["operator", "admin"], self._remove_member)
        self.service.register(calls.Vouch, ["operator", "admin"], self._vouch)

    @abc.abstractmethod
    async def start_serving(self) -> None:
        """Start the listeners and children. The replica has started."""

    @abc.abstractmethod
    async def check_copies(self, removed_name: str) -> None:
        """Raise UnavailableError unless most voters other than removed_name have each file."""

    async def drain_work(self) -> None:
        """Before an orderly stop, finish what another replica could not take over in time."""
        return

    def stop_serving(self) -> None:
        """End the calls, the background tasks and the children. The replica still runs."""
        self.service.stop()
        for task in self._tasks:
            task.cancel()
        self._template.stop()

    def handle_applied(self) -> None:
        """React to a batch of applied commands."""
        self.credentials.adopt_revocations(self._state.get_revocations())

    def _handle_migrated(self) -> None:
        """The conversion has replaced the applied state, as a snapshot does."""
        if self.replica.on_restored:
            self.replica.on_restored()

    def handle_reloaded(self) -> None:
        """React to a reloaded certificate."""
        self._template.reload_certificate()

    def get_hub_silence_seconds(self) -> float | None:
        """Return NodeStatus.hub_silence_seconds."""
        return None

    def is_preparing(self) -> bool:
        """Return NodeStatus.is_preparing."""
        return False

    def get_problems(self) -> list[str]:
        """Return what keeps this node from making progress."""
        status = self.replica.get_status()
        if self.credentials.identity.expires_at <= time.time():
            # Its open connections still work, but no peer or client accepts a new one.
            return ["the certificate has expired by this machine's clock; renew and reload it"]
        if status.detail:
            return [status.detail]
        if status.role not in ("leader", "follower", "learner") or status.leader is None:
            return [f"the replica is {status.role} and knows no leader"]
        if (lag_seconds := self.replica.measure_lag_seconds()) > _MAX_LAG_SECONDS:
            return [f"a log entry has waited {lag_seconds:.0f} s to be synced and applied"]
        if problem := self.replica.get_membership_problem() or self._state.get_migration_problem():
            return [problem]
        if not self._has_caught_up:
            return ["the replica is catching up with its group's log"]
        return list_space_problems(Path(self.config.data_directory))

    def get_warnings(self) -> list[str]:
        """Return what needs attention, although this node makes progress."""
        return self.replica.get_warnings()

    async def _wait_until_caught_up(self) -> None:
        """Until then the state can lack what a health check needs, such as the datasets."""
        await retry_while_unavailable(self.replica.read_barrier)
        self._has_caught_up = True

    def collect_metrics(self) -> list[Metric]:
        """Return this node's metrics. None derives from patient data."""
        status = self.replica.get_status()
        lags = [Sample(m.lag, {"member": m.name}) for m in status.members if m.lag is not None]
        has_quorum = self.replica.is_active and status.leader is not None
        return [
            create_gauge("has_quorum", "1 if the replica is active and has a leader", has_quorum),
            create_gauge("is_leader", "1 if the replica leads its group", self.replica.is_leader),
            create_gauge("term", "The consensus term", status.term),
            create_gauge("commit_index", "The last committed log index", status.commit_index),
            create_gauge("applied_index", "The last applied log index", status.applied_index),
            Metric("member_lag_entries", "Log entries that a member lacks", "gauge", lags),
            create_gauge(
                "certificate_expiry_seconds",
                "Seconds until the node's certificate expires",
                self.credentials.identity.expires_at - time.time(),
            ),
        ]

    async def commit_command(self, command: Command) -> Any:
        """Commit a command in this node's group."""
        return await commit_command(self.replica, command)

    async def commit_revocations(self, pem: bytes) -> None:
        """Verify a revocation list and commit it."""
        revocations = self.credentials.verifier.load_revocation_list(pem)
        await self.commit_command(StoreRevocations(revocations))

    def start_task(self, coroutine: Coroutine[Any, Any, Any]) -> "asyncio.Task[Any]":
        """Run a background task. If it fails, the node exits, since it would be half alive."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: "asyncio.Task[Any]") -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            _logger.critical("a background task failed", exc_info=task.exception())
            self._request_exit(1)

    def _request_exit(self, exit_code: int) -> None:
        if not self._exit_code.done():
            self._exit_code.set_result(exit_code)

    def _reload_certificate(self) -> None:
        try:
            self.credentials.reload()
        except RiverbendError as error:
            _logger.error("kept the old certificate", extra={"reason": str(error)})
        else:
            self.handle_reloaded()
            _logger.info("reloaded the certificate")

    async def run_until_stopped(self) -> int:
        """Serve until SIGTERM or SIGINT, and return the exit code."""
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, self._request_exit, 0)
        loop.add_signal_handler(signal.SIGINT, self._request_exit, 0)
        loop.add_signal_handler(signal.SIGHUP, self._reload_certificate)
        await self.replica.start()
        self.credentials.adopt_revocations(self._state.get_revocations())
        await self.start_serving()
        await start_monitoring(
            self.config.metrics_address,
            self.collect_metrics,
            self.get_problems,
            self.get_warnings,
            self._template.list_process_ids,
            has_rows=self.config.group != HUB_GROUP,
        )
        self.start_task(self._wait_until_caught_up())
        self.start_task(release_memory_when_idle())
        prepare_decoders()
        gc.freeze()
        gc.enable()
        gc.set_threshold(*GC_THRESHOLDS)
        _logger.info("started", extra={"version": SOFTWARE_VERSION})
        exit_code = await self._exit_code
        if exit_code == 0:
            await self.drain_work()
        self.stop_serving()
        await self.replica.stop()
        return exit_code

    def _check_operator(self, caller: Identity) -> None:
        """The consortium's admin operates the hub, but no hospital."""
        is_hub_admin = caller.role == "admin" and self.config.group == HUB_GROUP
        if caller.group != self.config.group and not is_hub_admin:
            raise PermissionDeniedError(f"{caller.name} is not an operator of {self.config.group}")

    async def _get_status(self, _caller: Identity, _call: calls.GetNodeStatus) -> calls.NodeStatus:
        return calls.NodeStatus(
            replica=self.replica.get_status(),
            software_version=SOFTWARE_VERSION,
            clock=time.time(),
            certificate_expires_at=self.credentials.identity.expires_at,
            problems=self.get_problems(),
            warnings=self.get_warnings(),
            is_preparing=self.is_preparing(),
            hub_silence_seconds=self.get_hub_silence_seconds(),
        )

    async def _check_progress(self, caller: Identity, _call: calls.CheckProgress) -> None:
        self._check_operator(caller)
        await self.replica.check_progress(_PROGRESS_TIMEOUT_SECONDS)

    async def _add_member(self, caller: Identity, call: calls.AddMember) -> None:
        self._check_operator(caller)
        if call.member.is_learner and self.config.group != HUB_GROUP:
            raise InvalidRequestError(f"only the hub has learners, not {self.config.group}")
        await self.replica.add_member(call.member, call.known_index)

    async def _remove_member(self, caller: Identity, call: calls.RemoveMember) -> None:
        self._check_operator(caller)
        await self.replica.remove_member(call.name, call.known_index, self.check_copies)

    async def _vouch(self, caller: Identity, call: calls.Vouch) -> None:
        self._check_operator(caller)
        # A loss at the hub voids the approvals of every hospital that has rebooted too.
        await self.replica.vouch(caller.name, call.running_names, self.config.group == HUB_GROUP)
