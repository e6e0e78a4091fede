"""A data owner's pages of debits and released values. None needs the hub."""

import asyncio
import contextlib

from aiohttp import web

from riverbend.audit.export import stream_ledger
from riverbend.client.models import Spending
from riverbend.console.budgets import choose_dataset
from riverbend.console.pages import Page, get_download_headers
from riverbend.system.errors import NotFoundError, RiverbendError
from riverbend.views.formatting import format_csv
from riverbend.views.results import tabulate_estimates

routes = web.RouteTableDef()

_LEDGER_PAGE_SIZE = 50


@routes.get("/ledger")
async def show_ledger(request: web.Request) -> web.Response:
    """List a dataset's debits, newest first."""
    page = Page(request)
    dataset, budgets = await choose_dataset(page)
    researcher = (page.get_text("researcher") or "").lower()
    prefix = (page.get_text("request") or "").lower()
    spendings = await _list_spendings(page, dataset) if researcher or prefix else []
    names = sorted({n for item in spendings for n in item.by_researcher if researcher in n})
    names = names if researcher else []
    # Resolving a prefix here needs no hub.
    ids = {key for item in spendings for key in item.by_request if key.startswith(prefix)}
    debits = await page.client.list_debits(
        dataset,
        researcher=names[0] if len(names) == 1 else researcher or None,
        request_id=ids.pop() if prefix and len(ids) == 1 else prefix or None,
        before_position=page.get_number("before"),
        limit=_LEDGER_PAGE_SIZE + 1,
    )
    request_ids = list({debit.request_id for debit in debits})
    documents = await asyncio.gather(*map(page.client.find_debited_request, request_ids))
    return page.render_template(
        "ledger",
        dataset=dataset,
        budgets=budgets,
        debits=debits[::-1][:_LEDGER_PAGE_SIZE],
        documents=dict(zip(request_ids, documents, strict=True)),
        researchers=names,
        has_more=len(debits) > _LEDGER_PAGE_SIZE,
    )


async def _list_spendings(page: Page, dataset: str) -> list[Spending]:
    """Return each year's spending, back to a year without any."""
    spendings = []
    year = None
    with contextlib.suppress(NotFoundError):
        while True:
            spending = await page.client.get_spending(dataset, year)
            if year and not spending.by_researcher:
                break
            spendings.append(spending)
            year = spending.budget.year - 1
    return spendings


@routes.get("/ledger/{position:[1-9][0-9]{0,14}}")
async def show_release(request: web.Request) -> web.Response:
    """Show one debit with every value that left the hospital, or download them."""
    page = Page(request)
    dataset, _ = await choose_dataset(page)
    debit = await page.client.get_debit(dataset, int(request.match_info["position"]))
    document = await page.client.find_debited_request(debit.request_id)
    release = await page.client.label_debit(debit) if document else None
    tables = await asyncio.to_thread(lambda: release.tables) if release else []
    if page.get_text("format") == "csv":
        sent_tables = release.sent_tables if release else []
        text = "\n".join(format_csv(rows, list(rows[0])) for rows in sent_tables)
        headers = get_download_headers(f"release-{debit.position}.csv", "text/csv")
        return web.Response(body=text.encode(), headers=headers)
    table = await asyncio.to_thread(lambda: release.estimates) if release else None
    return page.render_template(
        "release",
        dataset=dataset,
        debit=debit,
        document=document,
        tables=tables,
        estimates=table and tabulate_estimates(table.columns, table.rows, table.intervals),
    )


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
