"""The calls that read or change a hospital's decisions, budgets and data owners."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import RESUBMIT_ADVICE, STATISTIC_VERSION
from riverbend.node.base import get_unix_milliseconds, record_command
from riverbend.node.service import Service
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import (
    DecisionDocument,
    RequestDocument,
    compute_request_id,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import BudgetStatus
from riverbend.protocol.ledger import ChangeStartEntry, DataOwnerEntry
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
_UNKNOWN_NAME_WAIT_SECONDS = 0.5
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
    # Set by the node after each batch of commands.
    has_applied: asyncio.Event = field(default_factory=asyncio.Event)

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        register = service.register
        register(owner_calls.Decide, ["data_owner"], self._decide_request)
        register(owner_calls.SetPolicy, ["data_owner"], self._set_policy)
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
    async def _confirm_refusal(self, is_write: bool = False) -> AsyncIterator[None]:
        """Raise the block's refusal only if its ledger had every acknowledged change.

        The block must follow a read barrier or commit a command, so that the epoch is current.
        """
        recovered_id = self._state.restoration.get_recovered_id()
        try:
            yield
        except RiverbendError as error:
            # A stale nonce makes the client start again, which must not depend on the hub.
            is_stale = str(error) == owner_calls.STALE_CHANGE_MESSAGE
            if is_stale or isinstance(error, UnavailableError):
                raise
            failure = (
                f"most replicas were rebooted or restored, so a refusal ({error}) may be out of "
                "date; repeat the call once the ledger is compared with the hub's receipts"
            )
            await self._wait_until(self._is_ledger_confirmed, failure)
            if self._state.restoration.get_recovered_id() != recovered_id:
                raise UnavailableError(failure) from None
            if is_write and recovered_id:
                raise type(error)(f"{error}{owner_calls.RECOVERY_SUFFIX}") from None
            raise

    def _is_ledger_confirmed(self) -> bool:
        return self._state.restoration.confirmed_epoch >= self._replica.epoch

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

    async def _wait_for_current_budgets(self) -> None:
        await self._wait_until(
            lambda: self._state.restoration.are_budgets_current(self._replica.epoch),
            "most replicas were rebooted or restored, so the debits may be out of date until "
            "they are compared with the hub's receipts",
        )

    async def _wait_for_confirmed_ledger(self, seconds: float = _REPORT_WAIT_SECONDS) -> None:
        """Return once the ledger is known to have every acknowledged change."""
        await self._wait_until(
            self._is_ledger_confirmed,
            "most replicas were rebooted or restored, so the list of data owners may be out of "
            "date until it is compared with the hub's receipts",
            seconds,
        )

    async def wait_for_receipt(self, nonce: bytes) -> None:
        """Return once no restore can undo a committed change."""
        await self._wait_until(
            lambda: self._state.reported_position >= self._state.changes.find_position(nonce),
            "the change is in force, but the hub has no receipt of it yet, so a restore "
            "could undo it; repeat it when the hub is reachable",
        )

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

    async def _decide_request(self, caller: Identity, call: owner_calls.Decide) -> None:
        if self._credentials.verifier.verify("decision", call.decision) != caller:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's decision")
        decision = decode(call.decision.payload, DecisionDocument)
        check_own_dataset(caller, decision.dataset)
        check_prose(decision.reason, "reason")
        if decision.kind == "approve" and call.request:
            await self._check_statistic_version(caller, decision, call.request)
        request = call.request if self._is_returnable(call.request, decision.request_id) else None
        fields = (caller.name, caller.public_key, call.decision, call.attempt_id)
        async with self._confirm_refusal(is_write=True):
            position = await record_command(
                self._replica, commands.Decide, *fields, caller.serial_number, caller.group, request
            )
        await self._wait_until(
            lambda: self._state.reported_position >= position,
            "the hospital has committed the decision, and the hub has not yet answered",
        )
        if not self._state.ledger.is_reported(position):
            raise UnavailableError("a recovery has annulled the approval; repeat it")

    async def _start_change(self, caller: Identity, call: owner_calls.StartChange) -> object:
        await self._begin_read(caller)
        if not self._state.ledger.is_upgraded:
            await record_command(self._replica, commands.UpgradeRules)
        entry = ChangeStartEntry(caller.name, call.salt)
        return await record_command(self._replica, commands.StartChange, entry, self._replica.epoch)

    async def _set_policy(self, caller: Identity, call: owner_calls.SetPolicy) -> BudgetStatus:
        check_own_dataset(caller, call.dataset)
        if call.expected_version:
            # Before a recovery, the backup's policy could match although a later one was in force.
            await self._replica.read_barrier()
            await self._wait_for_current_budgets()
        fields = (call.nonce, caller.name, caller.public_key, call.dataset, call.changes)
        async with self._confirm_refusal(is_write=True):
            await record_command(
                self._replica,
                commands.SetPolicy,
                *fields,
                allows_move=True,
                expected_version=call.expected_version,
                serial_number=caller.serial_number,
                group=caller.group,
            )
        await self.wait_for_receipt(call.nonce)
        await self._wait_for_current_budgets()
        return self._get_budget(call.dataset)

    def _get_budget(self, dataset: str, year: int | None = None) -> BudgetStatus:
        budget = self._state.budgets.get_budget(dataset, year)
        if budget.year != self._state.budgets.year:
            return budget
        return replace(budget, policy_version=self._state.changes.compute_policy_version(dataset))

    async def _read_dataset(self, caller: Identity, call: _DatasetRead) -> object:
        check_own_dataset(caller, call.dataset)
        await self._begin_read(caller, call.dataset)
        async with self._confirm_refusal():
            if call.dataset not in self._list_own_datasets(caller, call.dataset):
                raise NotFoundError(f"{caller.group} has no dataset {call.dataset!r}")
        await self._wait_for_current_budgets()
        await self._wait_for_verdicts()
        # A recovery may have removed the caller meanwhile.
        self._list_own_datasets(caller, call.dataset)
        if isinstance(call, owner_calls.ListDebits):
            return self._state.debits.list_debits(call)
        budgets, scopes = self._state.budgets, ("day", "researcher", "request")
        budget = self._get_budget(call.dataset, call.year)
        if isinstance(call, owner_calls.GetBudget):
            return budget
        return owner_calls.SpendingRows(budget, *(budgets.list_spending(budget, s) for s in scopes))

    async def _list_budgets(self, caller: Identity, _call: object) -> list[BudgetStatus]:
        await self._begin_read(caller)
        await self._wait_for_current_budgets()
        return list(map(self._get_budget, self._list_own_datasets(caller)))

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
        return self._state.governance.read_decisions(call.request_id, call.dataset)

    async def _get_integrated_request(
        self, caller: Identity, call: owner_calls.GetIntegratedRequest
    ) -> Signed | None:
        for dataset in await self._begin_read(caller):
            if request := self._state.governance.find_integrated_request(call.request_id, dataset):
                return request
        return None

    async def _read_ledger(self, caller: Identity, call: object) -> object:
        """The chain covers all of the hospital's datasets, so its reader must too."""
        await self._begin_read(caller)
        await self._wait_for_confirmed_ledger()
        await self._wait_for_verdicts()
        for dataset in self._state.governance.list_dataset_names():
            self._list_own_datasets(caller, dataset)
        if isinstance(call, owner_calls.ReadLedger):
            return self._state.debits.read_ledger(call.first_position, call.last_position)
        head = owner_calls.LedgerHeadDocument(
            position=self._state.ledger.position,
            record_hash=self._state.ledger.record_hash,
            signed_at=get_unix_milliseconds(),
            withheld_run_ids=self._state.debits.list_withheld_run_ids() or UNSET,
        )
        return self._credentials.sign("audit", encode(head))

    async def _list_data_owners(self, caller: Identity, _call: object) -> object:
        await self._begin_read(caller)
        await self._wait_for_confirmed_ledger()
        self._list_own_datasets(caller)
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
        await self._set_data_owner(caller, call.nonce, entry)

    async def _remove_data_owner(self, caller: Identity, call: owner_calls.RemoveDataOwner) -> None:
        await self._replica.read_barrier()
        # Until the ledger is confirmed, a recovery may still list her.
        with contextlib.suppress(UnavailableError):
            if call.name not in self._state.governance.data_owners:
                await self._wait_for_confirmed_ledger(_UNKNOWN_NAME_WAIT_SECONDS)
            if call.name not in self._state.governance.data_owners:
                raise NotFoundError(f"{caller.group} lists no data owner {call.name!r}")
        entry = DataOwnerEntry(caller.name, call.name, b"", ())
        await self._set_data_owner(caller, call.nonce, entry)

    async def _set_data_owner(self, caller: Identity, nonce: bytes, entry: DataOwnerEntry) -> None:
        fields = (nonce, entry, caller.serial_number, caller.public_key, caller.group)
        await record_command(self._replica, commands.SetDataOwner, *fields)
        await self.wait_for_receipt(nonce)
