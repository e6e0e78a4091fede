"""The calls that a hospital's data owners, operators and other replicas make."""

import asyncio
import os
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from riverbend.model.epsilon import validate_epsilon
from riverbend.model.request_file import check_dataset_name
from riverbend.model.schema import validate_schema
from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.state import commands
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import DecisionDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import BudgetStatus
from riverbend.protocol.ledger import ChangeStartEntry, DataOwnerEntry, SaltedDatasetEntry
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.text import check_prose
from riverbend.transport.identity import Identity, Role

if TYPE_CHECKING:
    from riverbend.owner.node import OwnerNode

_STAFF_ROLES: list[Role] = ["data_owner", "operator"]
_REPORT_WAIT_SECONDS = 3.0
_SETTLEMENT_WAIT_SECONDS = 0.3
_FIRST_BARRIER_SECONDS, _MAX_BARRIER_SECONDS = 0.005, 0.04


class OwnerApi:
    """Only members of this hospital reach these handlers."""

    def __init__(self, node: "OwnerNode") -> None:
        self._node = node
        self._state = node.state
        register = node.service.register
        register(owner_calls.Decide, ["data_owner"], self._decide_request)
        register(owner_calls.SetPolicy, ["data_owner"], self._set_policy)
        register(owner_calls.StartChange, _STAFF_ROLES, self._start_change)
        register(owner_calls.GetBudget, _STAFF_ROLES, self._get_budget)
        register(owner_calls.ListBudgets, _STAFF_ROLES, self._list_budgets)
        register(owner_calls.GetDecisions, ["data_owner"], self._get_decisions)
        register(owner_calls.GetIntegratedRequest, ["data_owner"], self._get_integrated_request)
        register(owner_calls.GetSpending, _STAFF_ROLES, self._get_spending)
        register(owner_calls.ListDebits, ["data_owner"], self._list_debits)
        register(owner_calls.GetLedgerHead, ["data_owner"], self._get_ledger_head)
        register(owner_calls.ReadLedger, ["data_owner"], self._read_ledger)
        register(owner_calls.ListDataOwners, _STAFF_ROLES, self._list_data_owners)
        register(owner_calls.AddDataOwner, ["operator"], self._add_data_owner)
        register(owner_calls.RemoveDataOwner, ["operator"], self._remove_data_owner)
        register(owner_calls.WriteSnapshotChunk, ["operator"], self._write_chunk)
        register(owner_calls.InstallSnapshot, ["operator"], self._install_snapshot)
        register(owner_calls.PublishDataset, ["operator"], self._publish_dataset)
        register(tasks.RunTask, ["owner"], self._run_task)
        register(tasks.GetPeerStatus, ["owner"], self._get_peer_status)
        register(tasks.ReadSnapshotChunk, ["owner"], self._read_chunk)

    def _check_dataset(self, caller: Identity, dataset: str) -> None:
        if get_owner(dataset) != caller.group:
            raise PermissionDeniedError(f"{caller.name} cannot act for {get_owner(dataset)}")

    async def _begin_read(self, caller: Identity, dataset: str | None) -> None:
        if dataset:
            self._check_dataset(caller, dataset)
        await self._node.replica.read_barrier()
        if caller.role == "data_owner":
            self._state.governance.check_data_owner(caller.name, caller.public_key, dataset)
        if dataset and dataset not in self._state.governance.datasets:
            raise NotFoundError(f"{caller.group} has no dataset {dataset!r}")
        if dataset:
            await self._wait_for_current_budgets()
        # A read just after a result should show that run's debit as settled, not as still held.
        position = self._state.ledger.position
        await self._wait_until(
            lambda: not self._state.debits.has_held_debit(position), _SETTLEMENT_WAIT_SECONDS
        )

    async def _wait_for_current_budgets(self) -> None:
        if not await self._wait_until(self._node.are_budgets_current, _REPORT_WAIT_SECONDS):
            raise UnavailableError(
                "most replicas were rebooted or restored, so the debits may be out of date until "
                "they are compared with the hub's receipts; `audit export` shows them as they are"
            )

    async def _wait_until(self, condition: Callable[[], bool], timeout_seconds: float) -> bool:
        loop = asyncio.get_running_loop()
        expires_at = loop.time() + timeout_seconds
        delay_seconds = _FIRST_BARRIER_SECONDS
        while not condition():
            if loop.time() >= expires_at:
                return False
            if not await self._node.waiters.wait_for_key("applied", delay_seconds):
                # A follower otherwise learns of the leader's commits only with a heartbeat.
                await self._node.replica.read_barrier()
                delay_seconds = min(2 * delay_seconds, _MAX_BARRIER_SECONDS)
        return True

    async def _decide_request(self, caller: Identity, call: owner_calls.Decide) -> None:
        if self._node.credentials.verifier.verify("decision", call.decision) != caller:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's decision")
        decision = decode(call.decision.payload, DecisionDocument)
        self._check_dataset(caller, decision.dataset)
        check_prose(decision.reason, "reason")
        now = get_unix_milliseconds()
        command = commands.Decide(now, caller.name, caller.public_key, call.decision)
        position = await self._node.commit_command(command)
        if not await self._wait_until(
            lambda: self._state.reported_position >= position, _REPORT_WAIT_SECONDS
        ):
            raise UnavailableError(
                "the hospital has committed the decision, and the hub has not yet answered"
            )
        if not self._state.ledger.is_reported(position):
            raise UnavailableError("a recovery has annulled the approval; repeat it")

    async def _start_change(self, caller: Identity, call: owner_calls.StartChange) -> object:
        if caller.role == "data_owner":
            await self._node.replica.read_barrier()
            self._state.governance.check_data_owner(caller.name, caller.public_key, None)
        entry = ChangeStartEntry(caller.name, call.salt)
        return await self._node.commit_command(commands.StartChange(get_unix_milliseconds(), entry))

    async def _commit_change(self, command: commands.Change) -> None:
        """Put a change in force, and return once no restore can undo it."""
        await self._node.commit_command(command)
        state = self._state
        if not await self._wait_until(
            lambda: state.reported_position >= state.changes.find_position(command.nonce),
            _REPORT_WAIT_SECONDS,
        ):
            raise UnavailableError(
                "the change is in force, but the hub has no receipt of it yet, so a restore "
                "could undo it; repeat it when the hub is reachable"
            )

    async def _set_policy(self, caller: Identity, call: owner_calls.SetPolicy) -> BudgetStatus:
        self._check_dataset(caller, call.dataset)
        author = (caller.name, caller.public_key)
        await self._commit_change(
            commands.SetPolicy(
                get_unix_milliseconds(),
                call.nonce,
                *author,
                call.dataset,
                call.changes,
                allows_move=True,
            )
        )
        await self._wait_for_current_budgets()
        return self._state.budgets.get_budget(call.dataset)

    async def _get_budget(self, caller: Identity, call: owner_calls.GetBudget) -> BudgetStatus:
        await self._begin_read(caller, call.dataset)
        return self._state.budgets.get_budget(call.dataset, call.year)

    async def _list_own_datasets(self, caller: Identity) -> list[str]:
        await self._node.replica.read_barrier()
        governance = self._state.governance
        names: tuple[str, ...] = ()
        if caller.role == "data_owner":
            names = governance.check_data_owner(caller.name, caller.public_key, None).datasets
        return [name for name in sorted(governance.datasets) if not names or name in names]

    async def _list_budgets(
        self, caller: Identity, _call: owner_calls.ListBudgets
    ) -> list[BudgetStatus]:
        datasets = await self._list_own_datasets(caller)
        await self._wait_for_current_budgets()
        return [self._state.budgets.get_budget(dataset) for dataset in datasets]

    async def _get_decisions(
        self, caller: Identity, call: owner_calls.GetDecisions
    ) -> owner_calls.RecordedDecisions:
        if call.dataset not in await self._list_own_datasets(caller):
            raise PermissionDeniedError(f"{caller.name} is not a data owner of {call.dataset!r}")
        return self._state.governance.read_decisions(call.request_id, call.dataset)

    async def _get_integrated_request(
        self, caller: Identity, call: owner_calls.GetIntegratedRequest
    ) -> Signed | None:
        for dataset in await self._list_own_datasets(caller):
            if entry := self._state.governance.find_integration(call.request_id, dataset):
                return entry.request
        return None

    async def _get_spending(
        self, caller: Identity, call: owner_calls.GetSpending
    ) -> owner_calls.SpendingRows:
        await self._begin_read(caller, call.dataset)
        budgets = self._state.budgets
        budget = budgets.get_budget(call.dataset, call.year)
        scopes = ("day", "researcher", "request")
        return owner_calls.SpendingRows(budget, *(budgets.list_spending(budget, s) for s in scopes))

    async def _list_debits(self, caller: Identity, call: owner_calls.ListDebits) -> object:
        await self._begin_read(caller, call.dataset)
        return self._state.debits.list_debits(call)

    async def _begin_ledger_read(self, caller: Identity) -> None:
        """The chain covers all of the hospital's datasets, so its reader must too."""
        await self._begin_read(caller, None)
        for dataset in self._state.governance.datasets:
            self._state.governance.check_data_owner(caller.name, caller.public_key, dataset)

    async def _get_ledger_head(self, caller: Identity, _call: owner_calls.GetLedgerHead) -> Signed:
        await self._begin_ledger_read(caller)
        ledger = self._state.ledger
        head = owner_calls.LedgerHeadDocument(
            position=ledger.position,
            record_hash=ledger.record_hash,
            signed_at=get_unix_milliseconds(),
        )
        return self._node.credentials.sign("audit", encode(head))

    async def _read_ledger(self, caller: Identity, call: owner_calls.ReadLedger) -> object:
        await self._begin_ledger_read(caller)
        return self._state.debits.read_ledger(call.first_position, call.last_position)

    async def _list_data_owners(
        self, caller: Identity, _call: owner_calls.ListDataOwners
    ) -> list[owner_calls.DataOwner]:
        await self._begin_read(caller, None)
        entries = self._state.governance.list_data_owners()
        return [owner_calls.DataOwner(entry.name, entry.datasets) for entry in entries]

    async def _add_data_owner(self, caller: Identity, call: owner_calls.AddDataOwner) -> None:
        member = self._node.credentials.verifier.identify(call.certificate)
        if (member.role, member.group) != ("data_owner", caller.group):
            raise PermissionDeniedError(
                f"the certificate is for {member.role} {member.name} of {member.group}, "
                f"not for a data_owner of {caller.group}"
            )
        for dataset in call.datasets:
            self._check_dataset(caller, dataset)
        entry = DataOwnerEntry(caller.name, member.name, member.public_key, call.datasets)
        await self._commit_change(commands.SetDataOwner(get_unix_milliseconds(), call.nonce, entry))

    async def _remove_data_owner(self, caller: Identity, call: owner_calls.RemoveDataOwner) -> None:
        await self._node.replica.read_barrier()
        if not self._state.governance.has_listed(call.name):
            raise NotFoundError(f"{caller.group} lists no data owner {call.name!r}")
        entry = DataOwnerEntry(caller.name, call.name, b"", ())
        await self._commit_change(commands.SetDataOwner(get_unix_milliseconds(), call.nonce, entry))

    async def _write_chunk(self, _caller: Identity, call: owner_calls.WriteSnapshotChunk) -> None:
        snapshots = self._node.snapshots
        await snapshots.write_chunk(call.snapshot_id, call.file_name, call.offset, call.data)

    async def _install_snapshot(self, _caller: Identity, call: owner_calls.InstallSnapshot) -> bool:
        self._node.snapshots.touch_snapshot(call.snapshot_id)
        return await self._node.snapshots.install_snapshot(call.snapshot_id)

    async def _publish_dataset(self, caller: Identity, call: owner_calls.PublishDataset) -> None:
        node = self._node
        self._check_dataset(caller, call.dataset)
        check_dataset_name(call.dataset)
        validate_epsilon(call.budget, "budget", allow_zero=True)
        if not await node.snapshots.install_snapshot(call.snapshot_id):
            raise UnavailableError(f"{node.config.name} lacks snapshot {call.snapshot_id}")
        await node.peers.refresh_statuses()
        statuses = [peer.status for peer in node.peers.list_peers() if peer.status]
        copy_count = 1 + sum(call.snapshot_id in status.snapshot_ids for status in statuses)
        if copy_count <= len(node.replica.members) // 2:
            raise UnavailableError(f"no majority of replicas has snapshot {call.snapshot_id}")
        schema = node.snapshots.get_manifest(call.snapshot_id).schema
        validate_schema(schema)
        entry = SaltedDatasetEntry(
            caller.name, call.dataset, call.snapshot_id, schema, os.urandom(16)
        )
        await node.commit_command(
            commands.PublishDataset(get_unix_milliseconds(), call.nonce, entry, call.budget)
        )

    async def _run_task(self, _caller: Identity, call: tasks.RunTask) -> msgspec.Raw:
        node, task = self._node, call.task
        snapshot_id = None if isinstance(task, tasks.VerifyIntegration) else task.snapshot_id
        if snapshot_id and not node.snapshots.has_snapshot(snapshot_id):
            raise UnavailableError(f"{node.config.name} lacks snapshot {snapshot_id}")
        try:
            assignment = node.approved_code.authorize_task(task)
        except ConflictError:
            # This replica may not yet have applied the integration.
            await node.replica.read_barrier()
            assignment = node.approved_code.authorize_task(task)
        return msgspec.Raw(await node.workers.call_worker(call.worker_index, assignment))

    async def _get_peer_status(
        self, _caller: Identity, _call: tasks.GetPeerStatus
    ) -> tasks.PeerStatus:
        node = self._node
        is_ready = node.replica.is_active and node.workers.is_ready()
        worker_count = node.workers.worker_count if is_ready else 0
        return tasks.PeerStatus(worker_count, node.snapshots.list_snapshot_ids(), time.time())

    async def _read_chunk(self, _caller: Identity, call: tasks.ReadSnapshotChunk) -> bytes:
        try:
            return await self._node.snapshots.read_chunk(call)
        except OSError as error:
            raise InvalidRequestError(f"cannot read {call.file_name}: {error}") from None
