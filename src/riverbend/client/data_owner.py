"""A data owner's calls: decisions, policies, budgets and debits."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from typing import Literal

from riverbend.client import decisions, forecasts, models
from riverbend.client.base import BaseClient
from riverbend.client.changes import make_change
from riverbend.client.releases import Release
from riverbend.client.researcher import Epsilon
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.statistic import check_count
from riverbend.privacy.accountant import Accountant
from riverbend.protocol import owner_calls
from riverbend.protocol.budgets import NAMED_CAP_PREFIX, UNITS_PER_SHARE, get_preset
from riverbend.protocol.documents import DecisionDocument, DecisionKind, RequestDocument, get_owner
from riverbend.protocol.encoding import MAX_REASON_LENGTH, encode
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE, ApprovalRow, ListApprovals, ReturnRequest
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import MEMBER_NAME_PATTERN, check_prose, quote_value

# "default" restores the default escrow allowance, or removes a cap.
PolicyAmount = Epsilon | Literal["default"] | None
# The timeout of a read without which the caller can continue.
_OPTIONAL_READ_SECONDS = 2.0
# A preview fetches the documents of this many earlier approvals, and overestimates the others.
_PREVIEW_DOCUMENT_COUNT = 100


def _check_year(year: int | None) -> None:
    if year is not None:
        check_count(year, "year", 2**61)


class DataOwnerClient(BaseClient):
    """The calls of the data_owner role. A decision returns only after the hub has committed it."""

    async def decide_request(
        self, request_id: str, kind: DecisionKind, reason: str = ""
    ) -> decisions.DecisionOutcome:
        """Make a decision, and return what took effect, also if it lost or timed out."""
        self._require_role(f"{kind} requests", "data_owner")
        if not isinstance(reason, str):
            raise InvalidRequestError(f"reason must be text, got {quote_value(reason)}")
        check_count(len(reason), "the length of reason", MAX_REASON_LENGTH, 0)
        check_prose(reason, "reason")
        request_id = await self.resolve_id("request", request_id)
        if kind == "approve":
            datasets = [await self._verify_request(request_id)]
        else:
            datasets = await self._list_datasets_to_block(request_id)
        documents = [
            DecisionDocument(request_id=request_id, dataset=dataset, kind=kind, reason=reason)
            for dataset in datasets
        ]
        errors = await asyncio.gather(*map(self._send_decision, documents))
        for error in errors:
            # The hospital has refused one attempt, so the advice on an outage would mislead.
            if error and isinstance(error.__cause__, RiverbendError):
                return decisions.DecisionOutcome(None, str(error), UnavailableError)
        outcome = None
        if not any(errors):
            # A committed decision is not reported as refused, even if the hub has lost the request.
            with contextlib.suppress(RiverbendError):
                outcome = await self._get_decided_request(request_id)
        if outcome is None:
            return await self._assess_unconfirmed(documents)
        dataset = self._get_own_dataset(outcome.document)
        if dataset not in datasets:
            raise PermissionDeniedError(f"{self.name} is not a data owner of {dataset}")
        decision = documents[datasets.index(dataset)]
        if outcome.decisions[dataset].state == "unknown":
            return await self._assess_unconfirmed([decision])
        if kind == "approve":
            return decisions.assess_approval(outcome, decision.dataset, self.name)
        recorded = await self._find_decisions(decision)
        return decisions.assess_block(outcome, decision, self.name, recorded)

    async def _get_decided_request(self, request_id: str) -> models.Request:
        """Read a request, after returning it to a hub that has lost it since it was fetched."""
        if cached := self._requests.find_value(request_id):
            with contextlib.suppress(NotFoundError):
                return await self.get_request(request_id)
            await self.call_hub(ReturnRequest(cached[0]))
        return await self.get_request(request_id)

    def _get_own_dataset(self, request: RequestDocument) -> str:
        for dataset in request.draft.datasets:
            if get_owner(dataset) == self.group:
                return dataset
        raise PermissionDeniedError(f"the request reads no dataset of {self.group}")

    async def _verify_request(self, request_id: str) -> str:
        """Check the author's signature, and return the dataset of one's own hospital."""
        signed, limits = await self._load_request(request_id)
        request = limits.request
        if self.credentials.verifier.verify("request", signed).name != request.author:
            raise PermissionDeniedError(
                f"the request is not signed by its author, {request.author}"
            )
        return self._get_own_dataset(request)

    async def _list_datasets_to_block(self, request_id: str) -> list[str]:
        """Return the dataset that a request reads or, if the hub does not answer, all one's own."""
        call = owner_calls.ListRequestDatasets(request_id)
        if request_id not in self._requests:
            with contextlib.suppress(UnavailableError):
                approved_datasets, _ = await self.call_hospital(call, _OPTIONAL_READ_SECONDS)
                if approved_datasets:
                    return approved_datasets
        try:
            async with asyncio.timeout(_OPTIONAL_READ_SECONDS):
                await self._load_request(request_id)
        except (TimeoutError, UnavailableError):
            approved_datasets, datasets = await self.call_hospital(call)
            if datasets:
                return approved_datasets or datasets
        return [self._get_own_dataset(await self.get_request_document(request_id))]

    async def _send_decision(self, decision: DecisionDocument) -> UnavailableError | None:
        """Return None once the hospital and the hub have committed decision."""
        try:
            signed = self.credentials.sign("decision", encode(decision))
            if decision.kind == "approve":
                # The hospital reads the statistic's version from this document.
                request, _ = await self._load_request(decision.request_id)
                await make_change(
                    self.call_hospital, lambda nonce: owner_calls.Decide(signed, nonce, request)
                )
            else:
                cached = self._requests.find_value(decision.request_id)
                await self.call_hospital(
                    owner_calls.Decide(signed, request=cached[0] if cached else None)
                )
        except UnavailableError as error:
            return error
        return None

    async def _assess_unconfirmed(
        self, documents: list[DecisionDocument]
    ) -> decisions.DecisionOutcome:
        """Describe a decision that the hospital may lack, or else the first of documents."""
        records = await asyncio.gather(*map(self._find_decisions, documents))
        pairs = zip(documents, records, strict=True)
        decision, recorded = min(pairs, key=lambda pair: bool(pair[1] and pair[1].block))
        is_known = decision.request_id in self._requests or (recorded and recorded.approval)
        if is_known or not (recorded and recorded.block):
            return decisions.assess_unconfirmed(decision, self.name, recorded)
        remark = (
            f"{self.group} has {decisions.STATES_BY_KIND[decision.kind]} it for good on "
            f"{', '.join(document.dataset for document in documents)}. That stops nothing if the "
            "id is mistyped or the request reads another dataset. The hub has not confirmed which "
            "it reads; repeat the decision later to be sure."
        )
        return decisions.DecisionOutcome(None, remark, UnavailableError)

    async def _find_decisions(
        self, decision: DecisionDocument
    ) -> owner_calls.RecordedDecisions | None:
        call = owner_calls.GetDecisions(decision.request_id, decision.dataset)
        with contextlib.suppress(RiverbendError):
            return await self.call_hospital(call, _OPTIONAL_READ_SECONDS)
        return None

    async def approve_request(self, request_id: str) -> models.Request:
        """Approve a request for one's hospital's dataset."""
        return (await self.decide_request(request_id, "approve")).get_request()

    async def reject_request(self, request_id: str, reason: str = "") -> models.Request:
        """Reject a request. If integration came first, this revokes and raises ConflictError."""
        return (await self.decide_request(request_id, "reject", reason)).get_request()

    async def revoke_request(self, request_id: str, reason: str = "") -> models.Request:
        """Exclude one's dataset from all further runs. A pending request is rejected."""
        return (await self.decide_request(request_id, "revoke", reason)).get_request()

    async def list_inbox(
        self, *, author: str | None = None, search: str | None = None
    ) -> list[models.RequestSummary]:
        """Return the newest MAX_PAGE_SIZE requests that await a decision on one's own datasets."""
        summaries = await self.list_requests(
            state="pending", decision="pending", author=author, search=search, limit=MAX_PAGE_SIZE
        )
        datasets = {budget.dataset for budget in await self.list_budgets()}
        return models.ModelList(item for item in summaries if item.dataset in datasets)

    async def preview_approval(
        self, requests: Sequence[models.Request]
    ) -> list[forecasts.ApprovalPreview]:
        """Return what requests can take from each of one's own datasets that they read."""
        listing = self._list_approvals([item.id for item in requests])
        budgets, approvals = await asyncio.gather(self.list_budgets(), listing)
        previews = []
        for dataset in (budget.dataset for budget in budgets):
            rows = {row.id: row for row in approvals if row.dataset == dataset}
            selected = [
                forecasts.get_unused_runs(item, item.document, rows.pop(item.id, None))
                for item in {item.id: item for item in requests}.values()
                if dataset in item.datasets
            ]
            if not selected:
                continue
            others = list(rows.values())
            fetches = (self.get_request_document(a.id) for a in others[:_PREVIEW_DOCUMENT_COUNT])
            other_runs = forecasts.list_approved_runs(others, await asyncio.gather(*fetches))
            selected, other_runs = [
                [
                    await self._add_open_rounds(dataset, await self._add_expiry(runs))
                    for runs in group
                ]
                for group in (selected, other_runs)
            ]
            spending = await self.get_spending(dataset)
            previews.append(forecasts.build_preview(spending, selected, other_runs))
        return previews

    async def preview_zcdp_move(self, dataset: str) -> list[forecasts.CostIncrease]:
        """Return the approved requests that could cost more after dataset has moved to zCDP."""
        rows = [row for row in await self._list_approvals() if row.dataset == dataset]
        fetches = (self.get_request_document(row.id) for row in rows[:_PREVIEW_DOCUMENT_COUNT])
        approved = forecasts.list_approved_runs(rows, await asyncio.gather(*fetches))
        unexpired = [await self._add_expiry(runs) for runs in approved]
        return forecasts.list_zcdp_increases(await self.get_spending(dataset), unexpired)

    async def _add_expiry(self, runs: forecasts.UnusedRuns) -> forecasts.UnusedRuns:
        is_expired = bool(runs.document and await self.is_expired(runs.document.draft))
        return runs._replace(is_expired=is_expired)

    async def _add_open_rounds(
        self, dataset: str, runs: forecasts.UnusedRuns
    ) -> forecasts.UnusedRuns:
        """A started fit has used one of max_runs, but not yet all of its epsilon."""
        if not (runs.document and runs.document.draft.statistic.model) or runs.is_library:
            return runs
        debits = await self.list_debits(dataset, request_id=runs.request_id)
        return runs._replace(open_epsilons=forecasts.list_open_epsilons(runs.document, debits))

    async def list_unused_runs(
        self, summaries: Sequence[models.RequestSummary]
    ) -> list[forecasts.UnusedRuns]:
        """Return the runs that each request has left, with its document."""
        documents = await asyncio.gather(*(self.get_request_document(s.id) for s in summaries))
        unused_runs = map(forecasts.get_unused_runs, summaries, documents)
        return [await self._add_expiry(runs) for runs in unused_runs]

    async def _list_approvals(self, request_ids: Sequence[str] = ()) -> list[ApprovalRow]:
        """Return the requests that the hospital has approved, and that may yet run."""
        return await self.call_hub(ListApprovals(list(request_ids)))

    async def list_budgets(self) -> list[models.Budget]:
        """Return the open year's budget of each dataset that one may act for. No hub is needed."""
        statuses = await self.call_hospital(owner_calls.ListBudgets())
        return models.ModelList(map(models.build_budget, statuses))

    async def get_budget(self, dataset: str, year: int | None = None) -> models.Budget:
        """Return a dataset's budget from its hospital's log, by default for the open year."""
        _check_year(year)
        return models.build_budget(await self.call_hospital(owner_calls.GetBudget(dataset, year)))

    async def get_spending(
        self, dataset: str, year: int | None = None, *, omits_requests: bool = False
    ) -> models.Spending:
        """Return a dataset's spending by day, researcher and request."""
        _check_year(year)
        rows = await self.call_hospital(owner_calls.GetSpending(dataset, year, omits_requests))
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
        library_cap: PolicyAmount = None,
        named_caps: Mapping[str, PolicyAmount] | None = None,
        paced_share: PolicyAmount = None,
        preset: str | None = None,
        expected_version: str | None = None,
    ) -> models.Budget:
        """Change a dataset's policy. None keeps a field; "default" resets an allowance or cap.

        named_caps changes the caps of the researchers that it names, and keeps the others.
        paced_share is from 0 to 1. The preset "consortium" gives the accountant "zcdp" and a
        paced_share of 0.7, unless those arguments are given too.
        expected_version is the policy_version of a Budget. If the policy has changed since, and
        does not have the given values already, nothing changes and ConflictError is raised.
        """
        if expected_version is not None and not (
            expected_version and isinstance(expected_version, str)
        ):
            raise InvalidRequestError(
                "expected_version must be the policy_version that get_budget returned, "
                f"got {quote_value(expected_version)}"
            )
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
            "library_cap": library_cap,
            "paced_share": paced_share,
        } | {NAMED_CAP_PREFIX + name: cap for name, cap in (named_caps or {}).items()}
        changes: owner_calls.PolicyChanges = {
            name: None if value == "default" else parse_epsilon(value, name, allow_zero=True)
            for name, value in amounts.items()
            if value is not None
        }
        if accountant:
            changes["accountant"] = accountant
        if int(changes.get("paced_share") or 0) > UNITS_PER_SHARE:
            raise InvalidRequestError(f"paced_share must be from 0 to 1, got {paced_share}")
        if preset is not None:
            changes = get_preset(preset) | changes
        status = await make_change(
            self.call_hospital,
            lambda nonce: owner_calls.SetPolicy(nonce, dataset, changes, expected_version),
        )
        return models.build_budget(status)

    async def confirm_budget(self, dataset: str, remaining: Epsilon) -> models.Budget:
        """State what remains of a budget that needs_confirmation. The rest is unresolved."""
        units = parse_epsilon(remaining, "remaining", allow_zero=True)
        status = await make_change(
            self.call_hospital, lambda nonce: owner_calls.ConfirmBudget(nonce, dataset, units)
        )
        return models.build_budget(status)

    async def open_year(self, year: int) -> None:
        """Open the current budget year, which a long downtime keeps from opening by itself."""
        _check_year(year)
        await make_change(self.call_hospital, lambda nonce: owner_calls.OpenYear(nonce, year))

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
        researcher = researcher and researcher.lower()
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

    async def get_debit(self, dataset: str, position: int) -> models.Debit:
        """Return the debit at a ledger position."""
        check_count(position, "position", 2**61)
        debits = await self.list_debits(dataset, before_position=position + 1, limit=1)
        if not debits or debits[0].position != position:
            raise NotFoundError(f"ledger position {position} is not a debit of {dataset}")
        return debits[0]

    async def get_release(self, dataset: str, position: int) -> Release:
        """Return the debit at a ledger position, with each released value under its labels."""
        return await self.label_debit(await self.get_debit(dataset, position))

    async def label_debit(self, debit: models.Debit) -> Release:
        """Join a debit with its request, which gives each released value a meaning."""
        await self._load_integrated_request(debit.request_id)
        document = await self.get_request_document(debit.request_id)
        dataset = next(name for name in document.draft.datasets if get_owner(name) == self.group)
        current = await self.call_hospital(owner_calls.GetDatasetSchema(dataset))
        return Release(debit, document, current.schema if current else None)

    async def find_debited_request(self, request_id: str) -> RequestDocument | None:
        """Return a debit's request, or None if a restore lost it and the hub does not supply it."""
        await self._load_integrated_request(request_id)
        with contextlib.suppress(TimeoutError, UnavailableError, NotFoundError):
            async with asyncio.timeout(_OPTIONAL_READ_SECONDS):
                return await self.get_request_document(request_id)
        return None

    async def _load_integrated_request(self, request_id: str) -> None:
        """Cache the hospital's copy of a request, if it has one, so that the hub is not needed."""
        if request_id not in self._requests:
            call = owner_calls.GetIntegratedRequest(request_id)
            if signed := await self.call_hospital(call):
                self._cache_request(request_id, signed)
