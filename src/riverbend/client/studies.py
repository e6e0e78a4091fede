"""A data owner's review of several requests: a study, and earlier decisions on the same code."""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple

from riverbend.client import bulk_decisions, models
from riverbend.client.data_owner import DataOwnerClient
from riverbend.client.decisions import STATES_BY_KIND, DecisionOutcome, read_decision
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests
from riverbend.model.epsilon import format_epsilon
from riverbend.protocol.documents import DecisionKind
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE, Decision, ListRequests
from riverbend.system.errors import InvalidRequestError, NotFoundError
from riverbend.system.text import format_count, quote_value

# A decision is looked for among this many of the newest requests with the same code.
_SAME_CODE_CANDIDATE_COUNT = 200


class Study(NamedTuple):
    """The requests with one study label on a data owner's datasets, each list oldest first."""

    name: str
    # Those that await her hospital's decision.
    waiting: list[RequestSummary]
    # Those whose approval stands, and so can be revoked.
    approved: list[RequestSummary]
    # Those that are rejected, withdrawn or revoked, or that expired without a decision.
    ended: list[RequestSummary]

    def list_cautions(self) -> list[str]:
        """Return what a reviewer must know because any researcher can use any label."""
        requests, cautions = self.waiting + self.approved, []
        if len(authors := sorted({item.author for item in requests})) > 1:
            cautions.append(
                f"Its requests have several authors: {', '.join(authors)}. Any researcher can "
                "use a study's name, so check that each belongs to it."
            )
        if len({item.ethics_reference for item in requests}) > 1:
            cautions.append("Its requests do not all have the same ethics reference.")
        unlimited_count = sum(not item.expires_on for item in self.waiting)
        if unlimited_count and any(item.expires_on for item in requests):
            subject = format_count(unlimited_count, "waiting request")
            cautions.append(f"Some of its requests expire, but {subject} would not.")
        return cautions


class SameCode(NamedTuple):
    """Another request with the same code, its decision, and the diff lines of all that differs."""

    request: Request
    decision: Decision
    changes: list[str]
    # Epsilon sets the amount of noise, but is a limit of the request and no part of its code.
    has_same_epsilon: bool

    def describe_decision(self, reader: str) -> str:
        """Return a sentence for the data owner named reader."""
        name, reason = self.decision.data_owner, self.decision.reason
        text = f"{'You have' if name == reader else f'{name} has'} already {self.decision.state}"
        text += " the same code"
        if not self.has_same_epsilon:
            epsilon = format_epsilon(self.request.document.draft.epsilon)
            text += f", but at another epsilon ({epsilon})"
        return text + (f", with the reason “{reason}”." if reason else ".")


class StudyClient(DataOwnerClient):
    """No call decides by a study's name: each decision signs an id that its caller has passed."""

    async def get_study(self, name: str) -> Study:
        """Return the requests on one's own datasets whose study is exactly name."""
        self._require_role("review studies", "data_owner")
        datasets = {budget.dataset for budget in await self.list_budgets()}
        summaries: list[RequestSummary] = []
        # Her own hospital has returned all that it has decided.
        allow_omissions = self.group not in await self.list_absent_hospitals()
        while page := await self.list_requests(
            study=name or "",
            before=summaries[-1].id if summaries else None,
            limit=MAX_PAGE_SIZE,
            allow_omissions=allow_omissions,
        ):
            summaries += page
        study = Study(name, models.ModelList(), models.ModelList(), models.ModelList())
        for item in (item for item in reversed(summaries) if item.dataset in datasets):
            is_open = item.state in ("pending", "integrated")
            if is_open and item.decision == "pending" and not item.is_expired:
                study.waiting.append(item)
            elif is_open and item.decision in ("approved", "unknown"):
                study.approved.append(item)
            else:
                study.ended.append(item)
        if not (study.waiting or study.approved or study.ended):
            raise NotFoundError(
                f"no request on a dataset of {self.name} has the study {quote_value(name)}; the "
                "name must match exactly"
            )
        return study

    async def decide_requests(
        self,
        request_ids: Sequence[str],
        kind: DecisionKind,
        reason: str = "",
        on_progress: Callable[[int], None] = lambda _completed_count: None,
    ) -> dict[str, DecisionOutcome]:
        """Make one decision on each request, and return the outcomes by id."""
        if isinstance(request_ids, str) or kind not in STATES_BY_KIND:
            raise InvalidRequestError(
                f"request_ids must be a list of ids, and kind one of {', '.join(STATES_BY_KIND)}"
            )
        return await bulk_decisions.decide_requests(self, request_ids, kind, reason, on_progress)

    async def find_same_code(self, request: Request) -> SameCode | None:
        """Return the newest other request with request's code that one's hospital has decided.

        The hub only finds it. Its hash and the hospital's own ledger confirm what is returned.
        """
        self._require_role("compare approvals", "data_owner")
        digest = request.document.compute_code_digest()
        dataset, limit = self._get_own_dataset(request.document), _SAME_CODE_CANDIDATE_COUNT
        call = ListRequests(
            None, None, None, None, limit, allows_omissions=True, code_digest=digest
        )
        for row in await self.call_hub(call):
            is_decided = row.decision in STATES_BY_KIND.values()
            if is_decided and row.dataset == dataset and row.id != request.id:
                other, recorded = await asyncio.gather(
                    self.get_request(row.id), self._find_recorded_decisions(row.id, dataset)
                )
                entry = recorded and (recorded.block or recorded.approval)
                if not entry or other.document.compute_code_digest() != digest:
                    return None
                lines = diff_requests(other, request)[2:]
                changes = [line for line in lines if line.startswith(("+", "-"))]
                has_same_epsilon = other.epsilon == request.epsilon
                return SameCode(other, read_decision(entry), changes, has_same_epsilon)
        return None
