"""The pages of requests and datasets, which every role has."""

import asyncio
import secrets
from collections.abc import Mapping
from typing import Any, get_args

from aiohttp import web

from riverbend.aggregator.description import describe_release, estimate_errors
from riverbend.client.request_text import diff_requests, find_earlier_request, list_declarations
from riverbend.console.pages import PAGE_SIZE, Notice, Page
from riverbend.model.statistic import describe_domain
from riverbend.protocol.hub_calls import RequestState
from riverbend.system.errors import InvalidRequestError, NotFoundError
from riverbend.system.text import quote_value

routes = web.RouteTableDef()

_RECENT_RUN_COUNT = 10


@routes.get("/requests")
async def show_requests(request: web.Request) -> web.Response:
    """List the requests that the profile may see, or open the one with a given id."""
    page = Page(request)
    if prefix := page.get_text("id"):
        return page.build_redirect(f"requests/{await page.client.resolve_id('request', prefix)}")
    state: Any = page.get_text("state")
    if state not in (None, *get_args(RequestState)):
        raise InvalidRequestError(f"unknown state {quote_value(state)}")
    summaries = await page.client.list_requests(
        state=state,
        author=page.get_text("author"),
        before=page.get_text("before"),
        limit=PAGE_SIZE + 1,
    )
    return page.render_template(
        "requests", summaries=summaries[:PAGE_SIZE], has_more=len(summaries) > PAGE_SIZE
    )


@routes.get("/requests/{id}")
async def show_request(request: web.Request) -> web.Response:
    """Show all that a decision or a run needs."""
    return await render_request(Page(request))


async def render_request(
    page: Page, form: Mapping[str, object] | None = None, failure: str = "", status: int = 200
) -> web.Response:
    """Render the request that the path names. form and failure are those of a refused run."""
    client = page.client
    request = await client.get_request(page.request.match_info["id"])
    datasets, earlier = await asyncio.gather(
        client.list_datasets(request.datasets), find_earlier_request(client, request)
    )
    draft, release = request.document.draft, request.document.release
    own_dataset = next((dataset for dataset in datasets if dataset.owner == client.group), None)
    runs = []
    if client.role == "researcher" and request.run_count:
        runs = await client.list_runs(request_id=request.id, limit=_RECENT_RUN_COUNT)
    return page.render_template(
        "request",
        status=status,
        request=request,
        draft=draft,
        summary=describe_release(release),
        errors=estimate_errors(release, draft.epsilon, len(draft.datasets)),
        declarations=list_declarations(request),
        budgets={dataset.name: dataset.budget for dataset in datasets},
        own_dataset=own_dataset,
        earlier=earlier,
        # The first two lines only name the two requests.
        difference=diff_requests(earlier, request)[2:] if earlier else [],
        runs=runs,
        describe_domain=describe_domain,
        nonce=secrets.token_hex(16),
        form=form or {},
        **({"notice": Notice("failure", "No run was started.", [failure])} if failure else {}),
    )


@routes.get("/datasets")
async def show_datasets(request: web.Request) -> web.Response:
    """List every dataset with its budget."""
    page = Page(request)
    return page.render_template("datasets", datasets=await page.client.list_datasets())


@routes.get("/datasets/{owner}/{table}")
async def show_dataset(request: web.Request) -> web.Response:
    """Show a dataset's columns and budget."""
    page = Page(request)
    name = "{owner}/{table}".format_map(request.match_info)
    datasets = await page.client.list_datasets([name])
    if not datasets:
        raise NotFoundError(f"unknown dataset {quote_value(name)}")
    return page.render_template("dataset", dataset=datasets[0])
