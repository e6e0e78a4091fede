"""A data owner's pages: the inbox, decisions, the budget and the ledger."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from decimal import Decimal

from aiohttp import web

from riverbend.audit.export import stream_ledger
from riverbend.client.models import Budget, Request
from riverbend.client.request_text import list_declarations
from riverbend.console.pages import PAGE_SIZE, Notice, Page, get_download_headers
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.views.drawing import draw_spending
from riverbend.views.formatting import SHORT_ID_LENGTH, format_csv
from riverbend.views.results import tabulate_estimates

routes = web.RouteTableDef()

_OUTCOMES = {"approve": "approved", "reject": "rejected", "revoke": "revoked"}
_CONCURRENT_DECISION_COUNT = 16
_LEDGER_PAGE_SIZE = 50
_TOP_REQUEST_COUNT = 10


async def _list_own_budgets(page: Page) -> dict[str, Budget]:
    """Return the budgets of the profile's hospital, as it last reported them to the hub."""
    datasets = await page.client.list_datasets()
    return {item.name: item.budget for item in datasets if item.owner == page.client.group}


async def _choose_dataset(page: Page) -> tuple[str, list[str]]:
    """Return the selected dataset, by default the first, and all of the hospital's."""
    names = list(await _list_own_budgets(page))
    if not names:
        raise NotFoundError(f"{page.client.group} has not published a dataset yet")
    return page.get_text("dataset") or names[0], names


@routes.get("/inbox")
async def show_inbox(request: web.Request) -> web.Response:
    """List the requests that await this hospital's decision."""
    page = Page(request)
    summaries, budgets = await asyncio.gather(
        page.client.list_requests(
            state="pending", decision="pending", author=page.get_text("author"), limit=MAX_PAGE_SIZE
        ),
        _list_own_budgets(page),
    )
    return page.render_template(
        "inbox", summaries=summaries, budgets=budgets, is_full=len(summaries) == MAX_PAGE_SIZE
    )


async def _read_selection(request: web.Request) -> tuple[str, list[str], str]:
    """Return the action, the request ids and the reason of a form."""
    form = await request.post()
    action = str(form.get("action"))
    request_ids = list(dict.fromkeys(map(str, form.getall("id", []))))
    if action not in _OUTCOMES or not 1 <= len(request_ids) <= PAGE_SIZE:
        raise InvalidRequestError(f"Select an action, and from 1 to {PAGE_SIZE} requests.")
    return action, request_ids, str(form.get("reason", "")).replace("\r\n", "\n").strip()


@routes.post("/review")
async def review_selection(request: web.Request) -> web.Response:
    """Show the code and the total cost of several requests, before any is decided."""
    page = Page(request)
    action, request_ids, _ = await _read_selection(request)
    requests = await asyncio.gather(*map(page.client.get_request, request_ids))
    totals = []
    for dataset, budget in (await _list_own_budgets(page)).items():
        charges = [
            budget.compute_charge(item.epsilon, item.max_runs)
            for item in requests
            if dataset in item.datasets
        ]
        if charges:
            totals.append((budget, sum(charges, Decimal(0))))
    return page.render_template(
        "review",
        action=action,
        requests=requests,
        totals=totals,
        list_declarations=list_declarations,
    )


@routes.post("/decide")
async def decide_requests(request: web.Request) -> web.Response:
    """Decide the requests of a form. One failure does not keep the others from being decided."""
    page = Page(request)
    client = page.client
    action, request_ids, reason = await _read_selection(request)
    if action == "reject" and not reason:
        raise InvalidRequestError("A rejection needs a reason, which its author will see.")
    methods: dict[str, Callable[[str], Awaitable[Request]]] = {
        "approve": client.approve_request,
        "reject": lambda request_id: client.reject_request(request_id, reason),
        "revoke": lambda request_id: client.revoke_request(request_id, reason),
    }
    decided, failures = await _apply_decisions(methods[action], request_ids)
    outcome = _OUTCOMES[action]
    if failures:
        # No redirect: the next page may be unavailable too, and would hide what was decided.
        summary = f"{len(decided)} of {len(request_ids)} {outcome}."
        return page.render_template("outcome", summary=summary, failures=failures, status=409)
    subject = f"“{decided[0].title}”" if len(decided) == 1 else f"{len(decided)} requests"
    notice = Notice("success", f"You {outcome} {subject}.")
    return page.build_redirect("requests" if action == "revoke" else "inbox", notice)


async def _apply_decisions(
    decide_request: Callable[[str], Awaitable[Request]], request_ids: Sequence[str]
) -> tuple[list[Request], list[str]]:
    """Return the decided requests, and a message for each of the others."""
    decided, failures = [], []
    remaining_ids = iter(request_ids)

    async def decide_remaining() -> None:
        for request_id in remaining_ids:
            try:
                decided.append(await decide_request(request_id))
            except UnavailableError as error:
                failures.append(
                    f"Request {request_id[:SHORT_ID_LENGTH]}: the decision may still apply, and it "
                    f"is safe to repeat it ({error})"
                )
                return
            except RiverbendError as error:
                failures.append(f"Request {request_id[:SHORT_ID_LENGTH]}: {error}")

    await asyncio.gather(*(decide_remaining() for _ in range(_CONCURRENT_DECISION_COUNT)))
    if skipped_count := len(list(remaining_ids)):
        failures.append(f"{skipped_count} more were not sent, because the network did not answer")
    return decided, failures


@routes.get("/budget")
async def show_budget(request: web.Request) -> web.Response:
    """Show a dataset's spending over time, by researcher and by request."""
    page = Page(request)
    dataset, names = await _choose_dataset(page)
    spending = await page.client.get_spending(dataset, page.get_number("year"))
    by_request = sorted(spending.by_request.items(), key=lambda item: -item[1])[:_TOP_REQUEST_COUNT]
    requests = await asyncio.gather(*(page.client.get_request(key) for key, _ in by_request))
    return page.render_template(
        "budget",
        dataset=dataset,
        dataset_names=names,
        budget=spending.budget,
        drawing=draw_spending(spending) if spending.by_day else None,
        by_researcher=sorted(spending.by_researcher.items(), key=lambda item: -item[1]),
        by_request=[(item, spending.by_request[item.id]) for item in requests],
    )


@routes.get("/ledger")
async def show_ledger(request: web.Request) -> web.Response:
    """List a dataset's debits, newest first."""
    page = Page(request)
    dataset, names = await _choose_dataset(page)
    debits = await page.client.list_debits(
        dataset,
        researcher=page.get_text("researcher"),
        request_id=page.get_text("request"),
        before_position=page.get_number("before"),
        limit=_LEDGER_PAGE_SIZE + 1,
    )
    releases = await asyncio.gather(*map(page.client.label_debit, debits[::-1][:_LEDGER_PAGE_SIZE]))
    return page.render_template(
        "ledger",
        dataset=dataset,
        dataset_names=names,
        releases=releases,
        has_more=len(debits) > _LEDGER_PAGE_SIZE,
    )


@routes.get("/ledger/{position:[1-9][0-9]{0,14}}")
async def show_release(request: web.Request) -> web.Response:
    """Show one debit with every value that left the hospital, or download them."""
    page = Page(request)
    dataset, _ = await _choose_dataset(page)
    position = int(request.match_info["position"])
    release = await page.client.get_release(dataset, position)
    if page.get_text("format") == "csv":
        text = "\n".join(format_csv(rows, list(rows[0])) for rows in release.tables)
        headers = get_download_headers(f"release-{position}.csv", "text/csv")
        return web.Response(body=text.encode(), headers=headers)
    table = await asyncio.to_thread(lambda: release.estimates)
    estimates = table and tabulate_estimates(table.columns, table.rows, table.intervals)
    return page.render_template("release", dataset=dataset, release=release, estimates=estimates)


@routes.get("/export")
async def download_ledger(request: web.Request) -> web.StreamResponse:
    """Stream the audit export. A failure on the way aborts the download."""
    client = Page(request).client
    headers = get_download_headers(f"{client.group}-ledger.jsonl", "application/jsonl")
    response = web.StreamResponse(headers=headers)
    async with contextlib.aclosing(stream_ledger(client)) as pages:
        first_page = await anext(pages)
        await response.prepare(request)
        try:
            await response.write(first_page.encode())
            async for text in pages:
                await response.write(text.encode())
        except (RiverbendError, ConnectionError):
            if request.transport:
                request.transport.abort()
    return response
