"""A data owner's calls: decisions, policies, budgets and debits."""

from collections.abc import Mapping
from typing import Literal

from riverbend.client import models
from riverbend.client.base import BaseClient
from riverbend.client.changes import make_change
from riverbend.client.releases import Release
from riverbend.client.researcher import Epsilon
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.statistic import check_count
from riverbend.privacy.accountant import Accountant
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import DecisionDocument, DecisionKind, get_owner
from riverbend.protocol.encoding import MAX_REASON_LENGTH, encode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.protocol.ledger import NAMED_CAP_PREFIX
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
)
from riverbend.system.text import MEMBER_NAME_PATTERN, check_prose, quote_value

# "default" restores the default escrow allowance, or removes a cap.
PolicyAmount = Epsilon | Literal["default"] | None


def _check_year(year: int | None) -> None:
    if year is not None:
        check_count(year, "year", 2**61)


class DataOwnerClient(BaseClient):
    """The calls of the data_owner role. A decision returns only after the hub has committed it."""

    async def _decide_request(
        self, request_id: str, kind: DecisionKind, reason: str
    ) -> tuple[models.Request, str]:
        """Return the request after the decision, and the state of this hospital's dataset in it."""
        self._require_role(f"{kind} requests", "data_owner")
        if not isinstance(reason, str):
            raise InvalidRequestError(f"reason must be text, got {quote_value(reason)}")
        check_count(len(reason), "the length of reason", MAX_REASON_LENGTH, 0)
        check_prose(reason, "reason")
        request_id = await self.resolve_id("request", request_id)
        signed, limits = await self._load_request(request_id)
        request = limits.request
        if self.credentials.verifier.verify("request", signed).name != request.author:
            raise PermissionDeniedError(
                f"the request is not signed by its author, {request.author}"
            )
        datasets = [name for name in request.draft.datasets if get_owner(name) == self.group]
        if not datasets:
            raise PermissionDeniedError(f"the request reads no dataset of {self.group}")
        decision = DecisionDocument(
            request_id=request_id, dataset=datasets[0], kind=kind, reason=reason
        )
        await self.call_hospital(
            owner_calls.Decide(self.credentials.sign("decision", encode(decision)))
        )
        outcome = await self.get_request(request_id)
        return outcome, outcome.decisions[datasets[0]].state

    async def approve_request(self, request_id: str) -> models.Request:
        """Approve a request for one's hospital's dataset."""
        request, decision = await self._decide_request(request_id, "approve", "")
        if decision != "approved" and request.state != "integrated":
            raise ConflictError(f"the approval has no effect: the request is {request.state}")
        if decision != "approved":
            raise ConflictError(
                f"the request is integrated, but {self.group} has revoked its dataset for good"
            )
        return request

    async def reject_request(self, request_id: str, reason: str = "") -> models.Request:
        """Reject a request. If integration came first, this revokes and raises ConflictError."""
        request, _ = await self._decide_request(request_id, "reject", reason)
        if request.state == "integrated":
            raise ConflictError(
                "the request was already integrated, so the rejection acts as a revocation: "
                f"{self.group} takes part in no further run"
            )
        if request.state == "withdrawn":
            raise ConflictError("the request was already withdrawn")
        return request

    async def revoke_request(self, request_id: str, reason: str = "") -> models.Request:
        """Exclude one's dataset from all further runs. A pending request is rejected."""
        return (await self._decide_request(request_id, "revoke", reason))[0]

    async def get_budget(self, dataset: str, year: int | None = None) -> models.Budget:
        """Return a dataset's budget from its hospital's log, by default for the open year."""
        _check_year(year)
        return models.build_budget(await self.call_hospital(owner_calls.GetBudget(dataset, year)))

    async def get_spending(self, dataset: str, year: int | None = None) -> models.Spending:
        """Return a dataset's spending by day, researcher and request."""
        _check_year(year)
        rows = await self.call_hospital(owner_calls.GetSpending(dataset, year))
        return models.build_spending(rows)

    async def set_policy(
        self,
        dataset: str,
        *,
        budget: Epsilon | None = None,
        accountant: Accountant | None = None,
        escrow_allowance: PolicyAmount = None,
        request_cap: PolicyAmount = None,
        researcher_cap: PolicyAmount = None,
        named_caps: Mapping[str, PolicyAmount] | None = None,
    ) -> models.Budget:
        """Change a dataset's policy. None keeps a field; "default" resets an allowance or cap.

        named_caps changes the caps of the researchers that it names, and keeps the others.
        """
        if not isinstance(named_caps or {}, Mapping):
            raise InvalidRequestError(f"named_caps must be a dict, got {quote_value(named_caps)}")
        for name in named_caps or {}:
            if not isinstance(name, str) or not MEMBER_NAME_PATTERN.fullmatch(name):
                raise InvalidRequestError(
                    f"no researcher can have the name {quote_value(name)}; give the lowercase name "
                    "that requests and the ledger show"
                )
        amounts = {
            "budget": budget,
            "escrow_allowance": escrow_allowance,
            "request_cap": request_cap,
            "researcher_cap": researcher_cap,
        } | {NAMED_CAP_PREFIX + name: cap for name, cap in (named_caps or {}).items()}
        changes: owner_calls.PolicyChanges = {
            name: None if value == "default" else parse_epsilon(value, name, allow_zero=True)
            for name, value in amounts.items()
            if value is not None
        }
        if accountant:
            changes["accountant"] = accountant
        status = await make_change(
            self.call_hospital, lambda nonce: owner_calls.SetPolicy(nonce, dataset, changes)
        )
        return models.build_budget(status)

    async def list_debits(
        self,
        dataset: str,
        *,
        researcher: str | None = None,
        request_id: str | None = None,
        before_position: int | None = None,
        limit: int | None = None,
    ) -> list[models.Debit]:
        """Return a dataset's debits in ledger order: all, or the last limit before a position."""
        request_id = request_id and await self.resolve_id("request", request_id)
        debits: list[models.Debit] = []
        while limit is None or len(debits) < limit:
            page_size = MAX_PAGE_SIZE if limit is None else min(limit - len(debits), MAX_PAGE_SIZE)
            call = owner_calls.ListDebits(
                dataset, researcher, request_id, before_position, page_size
            )
            rows = await self.call_hospital(call)
            if not rows:
                break
            debits += map(models.build_debit, rows)
            before_position = rows[-1].position
        return models.ModelList(reversed(debits))

    async def get_release(self, dataset: str, position: int) -> Release:
        """Return the debit at a ledger position, with each released value under its labels."""
        check_count(position, "position", 2**61)
        debits = await self.list_debits(dataset, before_position=position + 1, limit=1)
        if not debits or debits[0].position != position:
            raise NotFoundError(f"ledger position {position} is not a debit of {dataset}")
        return await self.label_debit(debits[0])

    async def label_debit(self, debit: models.Debit) -> Release:
        """Join a debit with its request, which gives each released value a meaning."""
        _, limits = await self._load_request(debit.request_id)
        return Release(debit, limits.request)
