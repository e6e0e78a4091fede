"""A researcher's pages: writing a request, runs and results."""

import hashlib
from collections.abc import Mapping
from typing import Any

from aiohttp import web

from riverbend.audit.export import format_result
from riverbend.client.models import Dataset
from riverbend.console.pages import (
    PAGE_SIZE,
    Notice,
    Page,
    get_download_headers,
    get_error_status,
)
from riverbend.console.requests import render_request
from riverbend.model.request_file import parse_request_text
from riverbend.model.scalars import parse_decimal
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS, check_deadline
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError
from riverbend.views.charts import build_chart, list_chart_columns
from riverbend.views.drawing import draw_chart
from riverbend.views.formatting import SHORT_ID_LENGTH, Rows
from riverbend.views.results import tabulate_estimates

routes = web.RouteTableDef()

_PARAMETER_PREFIX = "parameter:"
_TEMPLATE_DATASET_COUNT = 12
_REQUEST_TEMPLATE = '''title = "Patients in total"
purpose = "Say what the answer is for. Data owners read this."
datasets = [
{datasets}]
epsilon = 0.1               # the most that one run may spend per dataset
max_runs = 5
max_rows_per_patient = 1
sql = """
SELECT COUNT(DISTINCT {schema.privacy_unit}) AS patients
FROM {schema.table}
"""
'''


def _build_template(datasets: list[Dataset]) -> str:
    """Return a valid request for this network, as a starting point."""
    if not datasets:
        return ""
    schema = datasets[0].schema
    names = {item.owner: item.name for item in datasets if item.schema == schema}.values()
    lines = [f'    "{name}",\n' for name in names][:_TEMPLATE_DATASET_COUNT]
    return _REQUEST_TEMPLATE.format(datasets="".join(lines), schema=schema)


def _build_result_view(page: Page, columns: list[str], rows: Rows, intervals: Rows) -> object:
    """Return the table and the chart of the column that the "chart" argument selects."""
    view: dict[str, Any] = {"columns": columns, "chart": None}
    view["table"] = tabulate_estimates(columns, rows, intervals)
    if chart_columns := list_chart_columns(rows, intervals):
        column = page.request.query.get("chart", "")
        column = column if column in chart_columns else chart_columns[0]
        chart = build_chart(column, rows, intervals)
        view |= {"chart": chart, "drawings": draw_chart(chart)}
        view |= {"column": column, "chart_columns": chart_columns}
    return view


@routes.get("/new")
async def show_editor(request: web.Request) -> web.Response:
    """Show the editor of a request file."""
    page = Page(request)
    return page.render_template("editor", source=_build_template(await page.client.list_datasets()))


@routes.post("/new")
async def process_draft(request: web.Request) -> web.Response:
    """Check the editor's request, run it on synthetic data, or submit it."""
    page, form = Page(request), await request.post()
    client = page.client
    # A browser sends each line break as CRLF.
    source = str(form.get("source", "")).replace("\r\n", "\n")
    try:
        draft = parse_request_text(source)
        if form.get("action") == "submit":
            submitted = await client.submit_request(draft)
            notice = Notice("success", "The request is with the data owners.")
            if submitted.state != "pending":
                text = f"You have submitted this exact request before, and it is {submitted.state}."
                notice = Notice(
                    "warning",
                    text,
                    ["To make it new, give it a higher revision, such as revision = 1"],
                )
            return page.build_redirect(f"requests/{submitted.id}", notice)
        if form.get("action") == "dry-run":
            dry_run = await client.dry_run(draft)
            table = tabulate_estimates(dry_run.columns, dry_run.rows, dry_run.intervals)
            return page.render_template("editor", source=source, dry_run=dry_run, table=table)
        check = await client.check_request(draft)
        datasets = await client.list_datasets(check.datasets)
        return page.render_template("editor", source=source, check=check, datasets=datasets)
    except RiverbendError as error:
        is_unknown = isinstance(error, UnavailableError)
        text = "The network did not answer. It is safe to try again."
        failure = (text if is_unknown else "The request is not valid.", str(error))
        return page.render_template(
            "editor", status=get_error_status(error), source=source, failure=failure
        )


@routes.post("/requests/{id}/withdraw")
async def withdraw_request(request: web.Request) -> web.Response:
    """Withdraw a pending request."""
    page = Page(request)
    withdrawn = await page.client.withdraw_request(request.match_info["id"])
    return page.build_redirect(
        f"requests/{withdrawn.id}", Notice("success", "You withdrew the request.")
    )


@routes.post("/requests/{id}")
async def submit_run(request: web.Request) -> web.Response:
    """Start a run, unless an earlier one has the answer and the form does not insist."""
    page = Page(request)
    form = {name: str(value) for name, value in (await request.post()).items()}
    try:
        return await _start_run(page, request.match_info["id"], form)
    except UnavailableError:
        raise
    except RiverbendError as error:
        return await render_request(page, form, str(error), get_error_status(error))


async def _start_run(page: Page, request_id: str, form: Mapping[str, str]) -> web.Response:
    parameters = {
        name.removeprefix(_PARAMETER_PREFIX): value
        for name, value in form.items()
        if name.startswith(_PARAMETER_PREFIX)
    }
    question = (request_id, parameters, None, form.get("epsilon") or None)
    if "repeat" not in form and (run := await page.client.find_earlier_run(*question)):
        text = "You have asked this exact question before. This is that run, and nothing was spent."
        remedy = "To ask again, tick “Run again”. That charges each contributing hospital again."
        return page.build_redirect(f"runs/{run.id}", Notice("warning", text, [remedy]))
    deadline = parse_decimal(form.get("deadline") or DEFAULT_DEADLINE_SECONDS, "the deadline")
    check_deadline(float(deadline), "the deadline in seconds")
    # The form has a nonce, so sending the same form again returns the same run.
    key = hashlib.sha256(encode(form)).hexdigest()
    run = await page.client.submit_run(*question, float(deadline), key)
    return page.build_redirect(f"runs/{run.id}")


@routes.get("/runs")
async def show_runs(request: web.Request) -> web.Response:
    """List the researcher's runs, newest first."""
    page = Page(request)
    runs = await page.client.list_runs(
        request_id=page.get_text("request"), before=page.get_text("before"), limit=PAGE_SIZE + 1
    )
    return page.render_template("runs", runs=runs[:PAGE_SIZE], has_more=len(runs) > PAGE_SIZE)


@routes.get("/runs/{id}")
async def show_run(request: web.Request) -> web.Response:
    """Show a run's progress, and then its result."""
    page = Page(request)
    run = await page.client.get_run(request.match_info["id"])
    is_provisional = run.state == "delivering" and page.get_text("provisional")
    view = None
    if run.state in FINAL_RUN_STATES or is_provisional:
        result = await page.client.wait_for_result(run.id, provisional=True)
        run = result.run
        view = _build_result_view(page, result.columns, result.rows, result.intervals)
    return page.render_template(
        "run", run=run, request=await page.client.get_request(run.request_id), view=view
    )


@routes.get("/runs/{id}/result.{extension:csv|jsonl}")
async def download_result(request: web.Request) -> web.Response:
    """Send a result as CSV, or as an export with its signed partials."""
    client, extension = Page(request).client, request.match_info["extension"]
    run = await client.get_run(request.match_info["id"])
    if run.state not in FINAL_RUN_STATES:
        raise ConflictError(f"the run is still {run.state}")
    result = await client.wait_for_result(run.id)
    is_csv = extension == "csv"
    headers = get_download_headers(
        f"run-{run.id[:SHORT_ID_LENGTH]}.{extension}", "text/csv" if is_csv else "application/jsonl"
    )
    text = result.to_csv() if is_csv else format_result(result)
    return web.Response(body=text.encode(), headers=headers)
