"""The pages of requests and datasets, which every role has."""

import asyncio
import contextlib
import secrets
from collections.abc import Sequence
from typing import Any, get_args

from aiohttp import web

from riverbend.aggregator.accuracy import PublicMargins
from riverbend.client.accuracy_plans import describe_margins
from riverbend.client.affordability import describe_charges
from riverbend.client.model_checks import estimate_needed_size, estimate_run_errors
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests, find_earlier_request
from riverbend.client.reviews import Review, review_request
from riverbend.console.pages import PAGE_SIZE, Notice, Page, find_return_path
from riverbend.model.statistic import describe_domain
from riverbend.protocol.documents import get_owner
from riverbend.protocol.hub_calls import RequestState
from riverbend.system.errors import InvalidRequestError, NotFoundError, UnavailableError
from riverbend.system.text import quote_value
from riverbend.views.schemas import tabulate_columns

routes = web.RouteTableDef()

_RECENT_RUN_COUNT = 10


@routes.get("/requests")
async def show_requests(request: web.Request) -> web.Response:
    """List the requests that the profile may see."""
    page = Page(request)
    state: Any = page.get_text("state")
    if state not in (None, *get_args(RequestState)):
        raise InvalidRequestError(f"unknown state {quote_value(state)}")
    notice = await page.find_omission_notice()
    summaries = await page.client.list_requests(
        state=state,
        allow_omissions=bool(notice),
        search=page.get_text("search"),
        before=page.get_text("before"),
        limit=PAGE_SIZE + 1,
    )
    return page.render_template(
        "requests",
        summaries=summaries[:PAGE_SIZE],
        expired_ids=await find_expired_ids(page, summaries[:PAGE_SIZE]),
        has_more=len(summaries) > PAGE_SIZE,
        notice=notice,
    )


async def find_expired_ids(page: Page, summaries: Sequence[RequestSummary]) -> set[str]:
    """Return the ids of the pending or integrated requests whose last day has passed."""
    ids = [item.id for item in summaries if item.state in ("pending", "integrated")]
    documents = await asyncio.gather(*map(page.client.get_request_document, ids))
    items = zip(ids, documents, strict=True)
    return {key for key, document in items if await page.client.is_expired(document.draft)}


@routes.get("/requests/{id}")
async def show_request(http_request: web.Request) -> web.Response:
    """Show all that a decision or a run needs."""
    page = Page(http_request)
    client = page.client
    request = await client.get_request(http_request.match_info["id"])
    costs, earlier, reviews, threads = await asyncio.gather(
        client.list_run_costs(request.id),
        find_earlier_request(client, request),
        load_reviews(page, [request]),
        client.load_comment_threads([request]),
    )
    draft, release = request.document.draft, request.document.release
    own_dataset = next((name for name in request.datasets if get_owner(name) == client.group), None)
    previews = None
    if client.role == "data_owner":
        with contextlib.suppress(UnavailableError):
            previews = await client.preview_approval([request])
    runs = []
    if client.role == "researcher" and request.run_count:
        runs = await client.list_runs(request_id=request.id, limit=_RECENT_RUN_COUNT)
    form = page.console.refused_forms.get(http_request.query.get("form", ""), {})
    return page.render_template(
        "request",
        request=request,
        draft=draft,
        review=reviews[request.id],
        thread=threads[request.id],
        previews=previews,
        errors=estimate_run_errors(draft, release),
        cohort_size=estimate_needed_size(draft, release),
        costs={cost.dataset: cost for cost in costs},
        is_expired=await client.is_expired(draft),
        own_dataset=own_dataset,
        earlier=earlier,
        # The first two lines only name the two requests.
        difference=diff_requests(earlier, request)[2:] if earlier else [],
        runs=runs,
        best_margins=await _describe_best_margins(page, request),
        describe_domain=describe_domain,
        describe_charges=describe_charges,
        # The form continues a fit that was interrupted, which has used one of max_runs already.
        has_open_fit=bool(draft.statistic.model and runs and await client.has_open_fit(request.id)),
        nonce=secrets.token_hex(16),
        form=form,
        # A confirmation pays for one run, so a return to this address must not show it again.
        is_repeat_confirmed=form.pop("repeat", None) is not None,
    )


@routes.post("/requests/{id}/comments")
async def add_comment(request: web.Request) -> web.Response:
    """Add a comment, and return to the page of its request or study."""
    page, form = Page(request), await request.post()
    comment = await page.client.add_comment(request.match_info["id"], str(form.get("text", "")))
    path = find_return_path(form) or f"requests/{comment.request_id}"
    return page.build_redirect(path, Notice("success", "Your comment is saved."))


async def _describe_best_margins(page: Page, request: Request) -> str:
    """Return the best margins of the counts and sums that the user can afford now, if any."""
    if page.client.role != "researcher" or request.state != "integrated":
        return ""
    limit = await page.client.find_epsilon_limit(request.id)
    margins = PublicMargins(request.document.release, limit.owner_count)
    return describe_margins(margins.compute_margins(limit.epsilon)) if limit.epsilon else ""


async def load_reviews(page: Page, requests: Sequence[Request]) -> dict[str, Review]:
    """Return the review of each request by its id."""
    # A hub that recovers from a restore lists only datasets that are named.
    names = sorted({name for request in requests for name in request.datasets})
    datasets = await page.client.list_datasets(names) if requests else []
    group = page.client.group
    return {r.id: await asyncio.to_thread(review_request, r, datasets, group) for r in requests}


@routes.get("/datasets")
async def show_datasets(request: web.Request) -> web.Response:
    """List every dataset with its budget."""
    page = Page(request)
    search = (page.get_text("search") or "").casefold()
    datasets = [
        item for item in await page.client.list_datasets() if search in item.name.casefold()
    ]
    return page.render_template("datasets", datasets=datasets)


@routes.get("/datasets/{owner}/{table}")
async def show_dataset(request: web.Request) -> web.Response:
    """Show a dataset's columns and budget."""
    page = Page(request)
    name = "{owner}/{table}".format_map(request.match_info)
    datasets = await page.client.list_datasets([name])
    if not datasets:
        raise NotFoundError(f"unknown dataset {quote_value(name)}")
    tables = {item.table: tabulate_columns(item) for item in datasets[0].schema.list_tables()}
    return page.render_template("dataset", dataset=datasets[0], tables=tables)
