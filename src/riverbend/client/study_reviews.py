"""A data owner's review of a study, and one decision on several requests."""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple

from riverbend.client import models
from riverbend.client.data_owner import DataOwnerClient
from riverbend.client.decisions import STATES_BY_KIND, DecisionOutcome
from riverbend.client.models import RequestSummary
from riverbend.protocol.documents import DecisionKind
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import format_count, quote_value

_CONCURRENT_DECISION_COUNT = 16
_UNSENT_REMARK = "The decision was not sent, because the network did not answer."


class Study(NamedTuple):
    """The requests with one study label on a data owner's datasets, each list oldest first."""

    name: str
    # Those that await her hospital's decision.
    waiting: list[RequestSummary]
    # Those whose approval stands, and so can be revoked.
    approved: list[RequestSummary]
    # Those that are rejected, withdrawn or revoked, or that expired without a decision.
    ended: list[RequestSummary]
    # What a reviewer must know because any researcher can use any label.
    cautions: list[str]


class StudyReviewClient(DataOwnerClient):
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
        study = Study(name, models.ModelList(), models.ModelList(), models.ModelList(), [])
        summaries = [item for item in reversed(summaries) if item.dataset in datasets]
        if not summaries:
            raise NotFoundError(
                f"no request on a dataset of {self.name} has the study {quote_value(name)}; the "
                "name must match exactly"
            )
        documents = await asyncio.gather(*(self.get_request_document(s.id) for s in summaries))
        expiring_ids = set()
        for item, document in zip(summaries, documents, strict=True):
            is_open = item.state in ("pending", "integrated")
            if is_open and item.decision == "pending" and not await self.is_expired(document.draft):
                study.waiting.append(item)
            elif is_open and item.decision in ("approved", "unknown"):
                study.approved.append(item)
            else:
                study.ended.append(item)
                continue
            if document.draft.expires_on:
                expiring_ids.add(item.id)
        return study._replace(cautions=_list_cautions(study, expiring_ids))

    async def decide_requests(
        self,
        request_ids: Sequence[str],
        kind: DecisionKind,
        reason: str = "",
        on_progress: Callable[[int], None] = lambda _completed_count: None,
    ) -> dict[str, DecisionOutcome]:
        """Return each request's outcome. Only an approval's timeout leaves later ones unsent."""
        if isinstance(request_ids, str) or kind not in STATES_BY_KIND:
            raise InvalidRequestError(
                f"request_ids must be a list of ids, and kind one of {', '.join(STATES_BY_KIND)}"
            )
        outcomes: dict[str, DecisionOutcome] = {}
        unsent = DecisionOutcome(None, _UNSENT_REMARK, UnavailableError)
        unique_ids = dict.fromkeys(request_ids)
        remaining_ids = iter(unique_ids)

        async def decide_remaining() -> None:
            for key in remaining_ids:
                try:
                    outcomes[key] = await self.decide_request(key, kind, reason)
                except UnavailableError:
                    outcomes[key] = unsent
                except RiverbendError as error:
                    remark = f"Nothing was decided: {error}"
                    outcomes[key] = DecisionOutcome(None, remark, type(error))
                on_progress(len(outcomes))
                # A rejection or revocation applies without the hub, so each is worth its timeout.
                if outcomes[key].error_type is UnavailableError and kind == "approve":
                    return

        await asyncio.gather(*(decide_remaining() for _ in range(_CONCURRENT_DECISION_COUNT)))
        return {key: outcomes.get(key, unsent) for key in unique_ids}


def _list_cautions(study: Study, expiring_ids: set[str]) -> list[str]:
    requests, cautions = study.waiting + study.approved, []
    if len(authors := sorted({item.author for item in requests})) > 1:
        cautions.append(
            f"Its requests have several authors: {', '.join(authors)}. Any researcher can "
            "use a study's name, so check that each belongs to it."
        )
    if len({item.ethics_reference for item in requests}) > 1:
        cautions.append("Its requests do not all have the same ethics reference.")
    if expiring_ids and (count := sum(item.id not in expiring_ids for item in study.waiting)):
        subject = format_count(count, "waiting request")
        cautions.append(f"Some of its requests expire, but {subject} would not.")
    return cautions
