"""The calls that read or change a hospital's decisions, budgets and data owners."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import RESUBMIT_ADVICE, STATISTIC_VERSION
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.owner.state import commands, listings
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.recovery import UNCONFIRMED_MESSAGE
from riverbend.protocol import owner_calls
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.ledger import DataOwnerEntry
from riverbend.system.errors import (
    NeedsRevisionError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import check_prose
from riverbend.transport.identity import Credentials, Identity, Role

_MAX_RETURNABLE_REQUEST_BYTES = 2 * 2**20
_STAFF_ROLES: list[Role] = ["data_owner", "operator"]
_REPORT_WAIT_SECONDS = 3.0
_SETTLEMENT_WAIT_SECONDS = 0.45
# A read waits this long for the receipt of what it shows.
_RECEIPT_WAIT_SECONDS = 1.0
_DatasetRead = owner_calls.GetBudget | owner_calls.GetSpending | owner_calls.ListDebits


def check_own_dataset(caller: Identity, dataset: str) -> None:
    """Raise PermissionDeniedError unless dataset belongs to the caller's hospital."""
    if get_owner(dataset) != caller.group:
        raise PermissionDeniedError(f"{caller.name} cannot act for {get_owner(dataset)}")


@dataclass
class OwnerApi:
    """Only members of this hospital reach these handlers."""

    _state: OwnerState
    _replica: Replica
    _credentials: Credentials
    # Has the leader send the receipt of every record at once.
    _request_receipt: Callable[[], None]
    # Set by the node after each batch of commands.
    has_applied: asyncio.Event = field(default_factory=asyncio.Event)

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        register = service.register
        register(owner_calls.Decide, ["data_owner"], self._decide_request)
        register(owner_calls.SetPolicy, ["data_owner"], self._set_policy)
        register(owner_calls.ConfirmBudget, ["data_owner"], self._confirm_budget)
        register(owner_calls.OpenYear, ["data_owner"], self._open_year)
        register(owner_calls.StartChange, _STAFF_ROLES, self._start_change)
        register(owner_calls.GetBudget, _STAFF_ROLES, self._read_dataset)
        register(owner_calls.ListBudgets, _STAFF_ROLES, self._list_budgets)
        register(owner_calls.GetDecisions, ["data_owner"], self._get_decisions)
        register(owner_calls.ListRequestDatasets, ["data_owner"], self._list_request_datasets)
        register(owner_calls.GetIntegratedRequest, ["data_owner"], self._get_integrated_request)
        register(owner_calls.GetSpending, _STAFF_ROLES, self._read_dataset)
        register(owner_calls.ListDebits, ["data_owner"], self._read_dataset)
        register(owner_calls.GetLedgerHead, ["data_owner"], self._read_ledger)
        register(owner_calls.ReadLedger, ["data_owner"], self._read_ledger)
        register(owner_calls.ListDataOwners, _STAFF_ROLES, self._list_data_owners)
        register(owner_calls.AddDataOwner, ["operator"], self._add_data_owner)
        register(owner_calls.RemoveDataOwner, ["operator"], self._remove_data_owner)

    async def _begin_read(self, caller: Identity, dataset: str | None = None) -> list[str]:
        """Bring the state up to date, check a data owner's listing, and return her datasets."""
        await self._replica.read_barrier()
        self._state.check_certificate(caller)
        async with self._confirm_refusal():
            return self._list_own_datasets(caller, dataset)

    @contextlib.asynccontextmanager
    async def _confirm_refusal(self) -> AsyncIterator[None]:
        """Raise the block's refusal only if its ledger had every acknowledged change."""
        is_confirmed = self._state.ledger.is_confirmed
        try:
            yield
        except RiverbendError as error:
            if is_confirmed:
                raise
            raise UnavailableError(f"{UNCONFIRMED_MESSAGE}; it refuses with: {error}") from None

    async def _begin_ledger_read(self, caller: Identity, dataset: str | None = None) -> list[str]:
        """Do as _begin_read, once the ledger is known to have every acknowledged change."""
        await self.wait_for_confirmed_ledger()
        return self._list_own_datasets(caller, dataset)

    def _list_own_datasets(self, caller: Identity, dataset: str | None = None) -> list[str]:
        self._state.check_certificate(caller)
        governance = self._state.governance
        names: tuple[str, ...] = ()
        if caller.role == "data_owner":
            names = governance.check_data_owner(caller.name, caller.public_key, dataset).datasets
        return [name for name in governance.list_dataset_names() if not names or name in names]

    async def _wait_until(
        self, condition: Callable[[], bool], failure: str, seconds: float = _REPORT_WAIT_SECONDS
    ) -> None:
        """Raise UnavailableError with failure unless the state meets condition within seconds."""
        try:
            async with asyncio.timeout(seconds):
                while not condition():
                    self.has_applied.clear()
                    with self._replica.subscribe_to_commits():
                        await self.has_applied.wait()
        except TimeoutError:
            raise UnavailableError(failure) from None

    async def _wait_for_verdicts(self) -> None:
        """A read just after a result should show that run's debit as settled, with its values."""
        state, position = self._state, self._state.ledger.position
        with contextlib.suppress(UnavailableError):
            await self._wait_until(
                lambda: all(debit.position > position for debit in state.debits.outbox.values()),
                "a debit is still held",
                _SETTLEMENT_WAIT_SECONDS,
            )
        if not state.ledger.is_confirmed:
            raise UnavailableError(UNCONFIRMED_MESSAGE)

    async def wait_for_confirmed_ledger(self) -> None:
        """Return once the state is current, and has every acknowledged change."""
        await self._replica.read_barrier()
        await self._wait_until(lambda: self._state.ledger.is_confirmed, UNCONFIRMED_MESSAGE)

    async def wait_for_receipt(self, position: int, failure: str, seconds: float) -> None:
        """Raise UnavailableError unless the hub has the record that is at position now."""
        state, record_hash = self._state, self._state.ledger.find_record_hash(position)
        await self._wait_until(
            lambda: state.ledger.receipted_position >= position, failure, seconds
        )
        if state.ledger.find_record_hash(position) != record_hash:
            raise UnavailableError(UNCONFIRMED_MESSAGE)

    async def _confirm_read(self, position: int) -> bool:
        """Tell whether no restore can undo the records up to position, after a short wait."""
        if position > self._state.ledger.receipted_position:
            self._request_receipt()
        with contextlib.suppress(UnavailableError):
            await self.wait_for_receipt(position, "no receipt", _RECEIPT_WAIT_SECONDS)
            return True
        return False

    async def commit_change(self, command: commands.Change) -> int | None:
        """Return a change's position once no restore can undo it, or None if it was overtaken."""
        await self.wait_for_confirmed_ledger()
        if not await commit_command(self._replica, command):
            return None
        failure = (
            "the change is in force, but the hub has no receipt of it yet, so a restore "
            "could undo it; repeat it when the hub is reachable"
        )
        if not (position := self._state.changes.find_position(command.nonce)):
            raise UnavailableError(UNCONFIRMED_MESSAGE)
        await self.wait_for_receipt(position, failure, _REPORT_WAIT_SECONDS)
        return position

    def _is_returnable(self, request: Signed | None, request_id: str) -> bool:
        """Return whether request is the authentic document. No fault in it may stop a decision."""
        if request is None or len(encode(request)) > _MAX_RETURNABLE_REQUEST_BYTES:
            return False
        try:
            signer = self._credentials.verifier.verify("request", request)
            document = decode(request.payload, RequestDocument)
            validate_draft(document.draft)
        except RiverbendError:
            return False
        return signer.name == document.author and compute_request_id(request.payload) == request_id

    async def _check_statistic_version(
        self, caller: Identity, approval: DecisionDocument, request: Signed
    ) -> None:
        """Refuse the first approval of a request with earlier SQL rules. A repetition is valid."""
        if decode(request.payload, RequestDocument).draft.statistic.version == STATISTIC_VERSION:
            return
        await self._begin_read(caller, approval.dataset)
        async with self._confirm_refusal():
            record = self._state.governance.requests[approval.request_id, approval.dataset]
            if not record.approval_position:
                raise NeedsRevisionError(
                    f"the request is of an earlier release; ask its author to {RESUBMIT_ADVICE}"
                )

    async def _decide_request(self, caller: Identity, call: owner_calls.Decide) -> int | None:
        if self._credentials.verifier.verify("decision", call.decision) != caller:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's decision")
        decision = decode(call.decision.payload, DecisionDocument)
        check_own_dataset(caller, decision.dataset)
        check_prose(decision.reason, "reason")
        if decision.kind == "approve" and call.request:
            await self._check_statistic_version(caller, decision, call.request)
        request = call.request if self._is_returnable(call.request, decision.request_id) else None
        fields = (caller, call.attempt_id, call.decision, request)
        command = commands.Decide(get_unix_milliseconds(), *fields)
        # An unconfirmed ledger keeps a rejection or revocation, but gives it no position yet.
        position: int | None
        while (position := await commit_command(self._replica, command)) == 0:
            await self.wait_for_confirmed_ledger()
        if position:
            failure = "the hospital has committed the decision, and the hub has not yet answered"
            await self.wait_for_receipt(position, failure, _REPORT_WAIT_SECONDS)
        return position

    async def _start_change(self, caller: Identity, _call: owner_calls.StartChange) -> bytes:
        await self._begin_ledger_read(caller)
        ledger = self._state.ledger
        return owner_calls.build_nonce(ledger.position, ledger.record_hash, os.urandom(16))

    async def _set_policy(self, caller: Identity, call: owner_calls.SetPolicy) -> object:
        fields = (caller, call.nonce, call.dataset, call.changes, call.expected_version)
        return await self._change_budget(commands.SetPolicy(get_unix_milliseconds(), *fields))

    async def _confirm_budget(self, caller: Identity, call: owner_calls.ConfirmBudget) -> object:
        fields = (caller, call.nonce, call.dataset, call.remaining)
        return await self._change_budget(commands.ConfirmBudget(get_unix_milliseconds(), *fields))

    async def _change_budget(
        self, command: commands.SetPolicy | commands.ConfirmBudget
    ) -> BudgetStatus | None:
        check_own_dataset(command.caller, command.dataset)
        if not await self.commit_change(command):
            return None
        return (await self._confirm_budgets([self._get_budget(command.dataset)]))[0]

    async def _open_year(self, caller: Identity, call: owner_calls.OpenYear) -> object:
        fields = (get_unix_milliseconds(), caller, call.nonce, call.year)
        return await self.commit_change(commands.OpenYearManually(*fields))

    def _get_budget(self, dataset: str, year: int | None = None) -> BudgetStatus:
        budget = self._state.budgets.get_budget(dataset, year)
        if budget.year != self._state.budgets.year:
            return budget
        return replace(
            budget,
            policy_version=self._state.changes.compute_policy_version(dataset),
            needs_confirmation=self._state.budgets.needs_confirmation(dataset),
        )

    async def _confirm_budgets(self, budgets: list[BudgetStatus]) -> list[BudgetStatus]:
        """Set is_confirmed in budgets, which were read without an await since."""
        positions = [self._state.budgets.get_last_position(item.dataset) for item in budgets]
        if await self._confirm_read(max(positions, default=0)):
            return budgets
        receipted_position = min(self._state.ledger.receipted_position, max(positions) - 1)
        items = zip(budgets, positions, strict=True)
        return [replace(item, is_confirmed=key <= receipted_position) for item, key in items]

    async def _read_dataset(self, caller: Identity, call: _DatasetRead) -> object:
        check_own_dataset(caller, call.dataset)
        if call.dataset not in await self._begin_ledger_read(caller, call.dataset):
            raise NotFoundError(f"{caller.group} has no dataset {call.dataset!r}")
        await self._wait_for_verdicts()
        if isinstance(call, owner_calls.ListDebits):
            rows = list(listings.iterate_debits(self._state, call))
            position = max((position for _, position in rows), default=0)
            if not await self._confirm_read(position):
                position = min(self._state.ledger.receipted_position, position - 1)
            return [replace(row, is_confirmed=key <= position) for row, key in rows]
        budget = self._get_budget(call.dataset, call.year)
        scopes = ("day", "researcher", "request", "reuse", "paced_day") * isinstance(
            call, owner_calls.GetSpending
        )
        omits_requests = isinstance(call, owner_calls.GetSpending) and call.omits_requests
        list_spending = self._state.budgets.list_spending
        totals = [
            {} if omits_requests and scope == "request" else list_spending(budget, scope)
            for scope in scopes
        ]
        (budget,) = await self._confirm_budgets([budget])
        return owner_calls.SpendingRows(budget, *totals) if totals else budget

    async def _list_budgets(self, caller: Identity, _call: object) -> list[BudgetStatus]:
        datasets = await self._begin_ledger_read(caller)
        return await self._confirm_budgets(list(map(self._get_budget, datasets)))

    async def _list_request_datasets(
        self, caller: Identity, call: owner_calls.ListRequestDatasets
    ) -> tuple[list[str], list[str]]:
        own_datasets, governance = await self._begin_read(caller), self._state.governance
        names = governance.list_dataset_names()
        records = {name: governance.requests[call.request_id, name] for name in names}
        return [name for name in records if records[name].approval_position], own_datasets

    async def _get_decisions(self, caller: Identity, call: owner_calls.GetDecisions) -> object:
        await self._begin_read(caller)
        async with self._confirm_refusal():
            if call.dataset not in self._list_own_datasets(caller):
                raise PermissionDeniedError(
                    f"{caller.name} is not a data owner of {call.dataset!r}"
                )
        state, key = self._state, (call.request_id, call.dataset)
        decisions = state.governance.read_decisions(*key)
        return replace(decisions, block=decisions.block or state.recovery.find_deferred_block(*key))

    async def _get_integrated_request(
        self, caller: Identity, call: owner_calls.GetIntegratedRequest
    ) -> Signed | None:
        for dataset in await self._begin_read(caller):
            if request := self._state.governance.find_integrated_request(call.request_id, dataset):
                return request
        return None

    async def _read_ledger(self, caller: Identity, call: object) -> object:
        """The chain covers all of the hospital's datasets, so its reader must too."""
        await self._begin_ledger_read(caller)
        await self._wait_for_verdicts()
        for dataset in self._state.governance.list_dataset_names():
            self._list_own_datasets(caller, dataset)
        if isinstance(call, owner_calls.ReadLedger):
            return list(
                listings.iterate_ledger(self._state, call.first_position, call.last_position)
            )
        head = owner_calls.LedgerHeadDocument(
            position=self._state.ledger.position,
            record_hash=self._state.ledger.record_hash,
            signed_at=get_unix_milliseconds(),
            chain=listings.summarize_chain(self._state),
        )
        return self._credentials.sign("audit", encode(head))

    async def _list_data_owners(self, caller: Identity, _call: object) -> object:
        await self._begin_ledger_read(caller)
        entries = self._state.governance.list_data_owners()
        return [owner_calls.DataOwner(entry.name, entry.datasets) for entry in entries]

    async def _add_data_owner(self, caller: Identity, call: owner_calls.AddDataOwner) -> object:
        member = self._credentials.verifier.identify(call.certificate)
        if (member.role, member.group) != ("data_owner", caller.group):
            raise PermissionDeniedError(
                f"the certificate is for {member.role} {member.name} of {member.group}, "
                f"not for a data_owner of {caller.group}"
            )
        for dataset in call.datasets:
            check_own_dataset(caller, dataset)
        entry = DataOwnerEntry(caller.name, member.name, member.public_key, call.datasets)
        return await self._set_data_owner(caller, call.nonce, entry, member)

    async def _remove_data_owner(
        self, caller: Identity, call: owner_calls.RemoveDataOwner
    ) -> object:
        await self.wait_for_confirmed_ledger()
        if call.name not in self._state.governance.data_owners:
            raise NotFoundError(f"{caller.group} lists no data owner {call.name!r}")
        entry = DataOwnerEntry(caller.name, call.name, b"", ())
        return await self._set_data_owner(caller, call.nonce, entry)

    async def _set_data_owner(
        self, caller: Identity, nonce: bytes, entry: DataOwnerEntry, member: Identity | None = None
    ) -> object:
        command = commands.SetDataOwner(get_unix_milliseconds(), caller, nonce, entry, member)
        return await self.commit_change(command)
