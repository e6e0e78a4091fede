"""The calls that read or change a hospital's decisions, budgets and data owners."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.node.waiters import Waiters
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import DecisionDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import BudgetStatus
from riverbend.protocol.ledger import ChangeStartEntry, DataOwnerEntry
from riverbend.system.errors import (
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.text import check_prose
from riverbend.transport.identity import Credentials, Identity, Role

_STAFF_ROLES: list[Role] = ["data_owner", "operator"]
_REPORT_WAIT_SECONDS = 3.0
_SETTLEMENT_WAIT_SECONDS = 0.3
_FIRST_BARRIER_SECONDS, _MAX_BARRIER_SECONDS = 0.005, 0.04


def check_own_dataset(caller: Identity, dataset: str) -> None:
    """Raise PermissionDeniedError unless dataset belongs to the caller's hospital."""
    if get_owner(dataset) != caller.group:
        raise PermissionDeniedError(f"{caller.name} cannot act for {get_owner(dataset)}")


class OwnerApi:
    """Only members of this hospital reach these handlers. waiters gets the key "applied"."""

    def __init__(
        self,
        state: OwnerState,
        replica: Replica,
        credentials: Credentials,
        waiters: Waiters,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._state = state
        self._replica = replica
        self._credentials = credentials
        self._waiters = waiters
        self._commit_command = commit_command

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        register = service.register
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

    async def _begin_read(self, caller: Identity, dataset: str | None) -> None:
        if dataset:
            check_own_dataset(caller, dataset)
        await self._replica.read_barrier()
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
        def is_current() -> bool:
            return self._state.restoration.are_budgets_current(self._replica.epoch)

        if not await self._wait_until(is_current, _REPORT_WAIT_SECONDS):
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
            if not await self._waiters.wait_for_key("applied", delay_seconds):
                # A follower otherwise learns of the leader's commits only with a heartbeat.
                await self._replica.read_barrier()
                delay_seconds = min(2 * delay_seconds, _MAX_BARRIER_SECONDS)
        return True

    async def _decide_request(self, caller: Identity, call: owner_calls.Decide) -> None:
        if self._credentials.verifier.verify("decision", call.decision) != caller:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's decision")
        decision = decode(call.decision.payload, DecisionDocument)
        check_own_dataset(caller, decision.dataset)
        check_prose(decision.reason, "reason")
        now = get_unix_milliseconds()
        command = commands.Decide(now, caller.name, caller.public_key, call.decision)
        position = await self._commit_command(command)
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
            await self._replica.read_barrier()
            self._state.governance.check_data_owner(caller.name, caller.public_key, None)
        entry = ChangeStartEntry(caller.name, call.salt)
        return await self._commit_command(commands.StartChange(get_unix_milliseconds(), entry))

    async def _commit_change(self, command: commands.Change) -> None:
        """Put a change in force, and return once no restore can undo it."""
        await self._commit_command(command)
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
        check_own_dataset(caller, call.dataset)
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
        await self._replica.read_barrier()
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
        return self._credentials.sign("audit", encode(head))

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
        member = self._credentials.verifier.identify(call.certificate)
        if (member.role, member.group) != ("data_owner", caller.group):
            raise PermissionDeniedError(
                f"the certificate is for {member.role} {member.name} of {member.group}, "
                f"not for a data_owner of {caller.group}"
            )
        for dataset in call.datasets:
            check_own_dataset(caller, dataset)
        entry = DataOwnerEntry(caller.name, member.name, member.public_key, call.datasets)
        await self._commit_change(commands.SetDataOwner(get_unix_milliseconds(), call.nonce, entry))

    async def _remove_data_owner(self, caller: Identity, call: owner_calls.RemoveDataOwner) -> None:
        await self._replica.read_barrier()
        if not self._state.governance.has_listed(call.name):
            raise NotFoundError(f"{caller.group} lists no data owner {call.name!r}")
        entry = DataOwnerEntry(caller.name, call.name, b"", ())
        await self._commit_change(commands.SetDataOwner(get_unix_milliseconds(), call.nonce, entry))
