"""A data owner's inbox, the review of a study or of several requests, and decisions."""

import asyncio
from collections.abc import Sequence
from typing import Any, NamedTuple
from urllib.parse import urlencode

from aiohttp import web

from riverbend.client.decisions import STATES_BY_KIND
from riverbend.client.forecasts import build_preview
from riverbend.client.models import Request, RequestSummary
from riverbend.console.pages import PAGE_SIZE, Notice, Page, find_return_path
from riverbend.console.requests import load_reviews
from riverbend.protocol.documents import DecisionKind
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.system.errors import InvalidRequestError, UnavailableError

routes = web.RouteTableDef()


class _Selection(NamedTuple):
    action: DecisionKind
    request_ids: list[str]


def _read_selection(fields: Any) -> _Selection:
    """Read the fields of a form or a query."""
    action, request_ids = fields.get("action"), list(dict.fromkeys(fields.getall("id", [])))
    if action not in STATES_BY_KIND or not 1 <= len(request_ids) <= PAGE_SIZE:
        raise InvalidRequestError(f"Select an action, and from 1 to {PAGE_SIZE} requests.")
    return _Selection(action, request_ids)


@routes.get("/inbox")
async def show_inbox(request: web.Request) -> web.Response:
    """List the requests that await this data owner's decision."""
    page = Page(request)
    client = page.client
    summaries, budgets = await asyncio.gather(
        client.list_inbox(author=page.get_text("author"), search=page.get_text("search")),
        client.list_budgets(),
    )
    match_count, selected_ids = len(summaries), set(request.query.getall("id", []))
    if unmatched_ids := selected_ids.difference(item.id for item in summaries):
        summaries += (item for item in await client.list_inbox() if item.id in unmatched_ids)
    # Only the boxes of the first page are sent with its form.
    summaries.sort(key=lambda item: item.id not in selected_ids)
    spendings = {item.dataset: await client.get_spending(item.dataset) for item in budgets}
    rows = page.slice_rows(summaries)[0]
    previews = {
        item.id: build_preview(spendings[str(item.dataset)], [runs], [])
        for item, runs in zip(rows, await client.list_unused_runs(rows), strict=True)
    }
    studies: dict[str, list[RequestSummary]] = {}
    for item in sorted(summaries, key=lambda item: item.submitted_at):
        if item.study:
            studies.setdefault(item.study, []).append(item)
    return page.render_template(
        "inbox",
        studies=list(studies.items())[:PAGE_SIZE],
        summaries=summaries,
        match_count=match_count,
        selected_ids=selected_ids,
        previews=previews,
        budgets={item.dataset: item for item in budgets},
        is_full=match_count == MAX_PAGE_SIZE,
    )


@routes.get("/study")
async def review_study(request: web.Request) -> web.Response:
    """Show the code of a study's waiting requests, and the approvals that can be revoked."""
    page = Page(request)
    client = page.client
    study = await client.get_study(request.query.get("name", ""))
    requests = await asyncio.gather(*(client.get_request(s.id) for s in study.waiting[:PAGE_SIZE]))
    reviews, threads, previews = await asyncio.gather(
        load_reviews(page, requests),
        client.load_comment_threads(requests),
        client.preview_approval(requests),
    )
    return page.render_template(
        "study",
        study=study,
        requests=requests,
        reviews=reviews,
        threads=threads,
        previews=previews,
        page_size=PAGE_SIZE,
    )


@routes.get("/review")
async def review_selection(request: web.Request) -> web.Response:
    """Show the code and the total cost of those selected requests that the action can change."""
    page, (action, request_ids) = Page(request), _read_selection(request.query)
    try:
        requests = await asyncio.gather(*map(page.client.get_request, request_ids))
    except UnavailableError:
        if action == "approve":
            raise
        documents = await asyncio.gather(*map(page.client.find_debited_request, request_ids))
        selected = dict(zip(request_ids, documents, strict=True))
        return page.render_template("review_without_hub", action=action, documents=selected)
    datasets = [budget.dataset for budget in await page.client.list_budgets()]
    obstacles = {item.id: _find_obstacle(item, action, datasets) for item in requests}
    decidable = [item for item in requests if not obstacles[item.id]]
    approvable = decidable if action == "approve" else []
    return page.render_template(
        "review",
        action=action,
        requests=decidable,
        skipped=[(item, obstacles[item.id]) for item in requests if obstacles[item.id]],
        datasets=datasets,
        reviews=await load_reviews(page, approvable),
        threads=await page.client.load_comment_threads(approvable),
        previews=await page.client.preview_approval(approvable),
    )


def _find_obstacle(request: Request, action: DecisionKind, datasets: Sequence[str]) -> str:
    """Return why action cannot change request for any of datasets, or "" if it can."""
    decision = next(
        (request.decisions[name] for name in datasets if name in request.datasets), None
    )
    if decision is None:
        return "You are not a data owner of a dataset that it reads."
    if decision.state in ("rejected", "revoked", STATES_BY_KIND[action]):
        return f"{decision.data_owner} has already {decision.state} it."
    return "" if request.state in ("pending", "integrated") else f"It is already {request.state}."


@routes.post("/decide")
async def decide_requests(request: web.Request) -> web.Response:
    """Decide the requests of a form. One failure does not keep the others from being decided."""
    page, form = Page(request), await request.post()
    action, request_ids = _read_selection(form)
    reason = str(form.get("reason", "")).replace("\r\n", "\n").strip()
    # A study's form has one reason field, which is for a rejection.
    reason = "" if action == "approve" else reason
    if action == "reject" and not reason:
        raise InvalidRequestError("A rejection needs a reason, which its author will see.")
    if action == "approve" and "confirmed" not in form and await _is_costly(page, request_ids):
        text = "Nothing was approved: this could take over a tenth of the budget that is left."
        query = urlencode({"action": action, "id": request_ids}, doseq=True)
        return page.build_redirect(f"review?{query}", Notice("warning", text))
    outcomes = await page.client.decide_requests(request_ids, action, reason)
    titles = {
        key: outcome.request.title if outcome.request else str(form.get(f"title:{key}", key))
        for key, outcome in outcomes.items()
    }
    if any(outcome.remark for outcome in outcomes.values()):
        # Any other page needs the network, whose failure would hide what was decided.
        values: dict[str, object] = {
            "outcomes": outcomes,
            "titles": titles,
            "state": STATES_BY_KIND[action],
        }
        values["is_confirmed"] = "confirmed" in form
        return page.redirect_to_outcome("outcome", action=action, reason=reason, **values)
    subject = f"“{titles[request_ids[0]]}”" if len(titles) == 1 else f"{len(titles)} requests"
    notice = Notice("success", f"You {STATES_BY_KIND[action]} {subject}.")
    default_path = "requests" if action == "revoke" else "inbox"
    return page.build_redirect(find_return_path(form) or default_path, notice)


async def _is_costly(page: Page, request_ids: Sequence[str]) -> bool:
    """The budget may have shrunk since the form was shown. A repeated approval adds no cost."""
    requests = await asyncio.gather(*map(page.client.get_request, request_ids))
    datasets = [budget.dataset for budget in await page.client.list_budgets()]
    undecided = [item for item in requests if not _find_obstacle(item, "approve", datasets)]
    previews = await page.client.preview_approval(undecided)
    return any(preview.needs_confirmation for preview in previews)
