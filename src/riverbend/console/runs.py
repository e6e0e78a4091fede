"""A researcher's runs and results, and the withdrawal of a request."""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable, Callable, Mapping
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from aiohttp import web

from riverbend.audit.export import format_result
from riverbend.client.models import Run
from riverbend.client.result import Result, format_range, list_charge_notices
from riverbend.client.retries import refuse_unequal_retry
from riverbend.console.calls import PendingCall
from riverbend.console.pages import (
    PAGE_SIZE,
    Notice,
    Page,
    get_download_headers,
    get_error_status,
)
from riverbend.model.design import FIT_ID
from riverbend.model.scalars import parse_decimal
from riverbend.model.statistic import EncodedParameters, encode_parameters
from riverbend.protocol.ballots import encode_min_contributors
from riverbend.protocol.documents import (
    DEFAULT_DEADLINE_SECONDS,
    check_deadline,
    compute_run_id,
    has_unlisted_texts,
    normalize_parameters,
)
from riverbend.protocol.encoding import encode
from riverbend.protocol.fits import format_round_key, is_counted_run
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.errors import ConflictError, NotFoundError, RiverbendError, UnavailableError
from riverbend.views.charts import build_chart, build_estimates_chart, list_chart_columns
from riverbend.views.formatting import SHORT_ID_LENGTH, format_value
from riverbend.views.results import describe_hidden_differences
from riverbend.views.survival import list_survival_columns
from riverbend.views.svg import render_chart

if TYPE_CHECKING:
    from riverbend.inference.estimates import Estimates

routes = web.RouteTableDef()

_PARAMETER_PREFIX = "parameter:"
_SEARCH_PAGE_SIZE = 1000
# A call of several runs that takes longer gets a page with its progress.
_FORM_WAIT_SECONDS = 1.0
# The request's id, the parameters, and the datasets unless they are all.
_Question = tuple[str, dict[str, str], list[str] | None]


def _build_estimates_view(table: "Estimates") -> object:
    """Return the table of a declared analysis, and its chart if it has several estimates."""
    chart = build_estimates_chart(table.keys, table.rows, table.style == "curve")
    return {"table": table, "chart": chart, "svg": chart and render_chart(chart)}


def _build_result_view(page: Page, result: Result) -> object:
    """Return the table and the chart of the column that the "chart" argument selects."""
    rows, intervals = result.rows, result.noise_intervals
    view: dict[str, Any] = {"result": result, "chart": None}
    view["table"] = result.tabulate_rows()
    curve_names = list_survival_columns(result.request.release)
    if result.estimates:
        view["estimates"] = list(map(_build_estimates_view, result.estimates))
    elif chart_columns := list_chart_columns(rows, intervals, curve_names):
        column = page.request.query.get("chart", "")
        column = column if column in chart_columns else chart_columns[0]
        chart = build_chart(column, rows, intervals, column in curve_names)
        view |= {"chart": chart, "svg": render_chart(chart)}
        view["noise_note"] = describe_hidden_differences([item[column] for item in intervals])
        view |= {"column": column, "chart_columns": chart_columns}
    return view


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
        return await _refuse_form(page, request.match_info["id"], form, error)


async def _refuse_form(
    page: Page, request_id: str, form: Mapping[str, str], error: RiverbendError
) -> web.Response:
    heading = "No run was started."
    # The record of a fit stays only if a round may have been charged.
    with contextlib.suppress(RiverbendError):
        if await page.client.has_open_fit(request_id):
            heading = "A fit is unfinished. The form continues it, and pays no round twice."
    form_id = page.console.refused_forms.add_value(dict(form))
    path = f"requests/{quote(request_id, safe='')}?form={form_id}"
    return page.build_redirect(path, Notice("failure", heading, [str(error)]))


async def _start_run(page: Page, request_id: str, form: Mapping[str, str]) -> web.Response:
    parameters = {
        name.removeprefix(_PARAMETER_PREFIX): value
        for name, value in form.items()
        if name.startswith(_PARAMETER_PREFIX)
    }
    if padded_names := [name for name, value in parameters.items() if value != value.strip()]:
        # Import trims every text, so a pasted space would match nothing. A listed value is exact.
        domains = (await page.client.get_request(request_id)).document.draft.statistic.parameters
        for name in padded_names:
            if name in domains and domains[name].values is None:
                parameters[name] = parameters[name].strip()
    margin, epsilon = form.get("margin", "").strip() or None, form.get("epsilon") or None
    is_relative = "%" in (margin or "")
    draft = (await page.client.get_request(request_id)).document.draft
    datasets = [name for name in draft.datasets if f"omit:{name}" not in form]
    question = (request_id, parameters, datasets if len(datasets) < len(draft.datasets) else None)
    # The form has a nonce, so sending the same form again returns the same run.
    key = hashlib.sha256(encode(form)).hexdigest()
    statistic = draft.statistic
    run = None
    if "repeat" not in form and not is_relative and not statistic.model:
        run = await page.client.find_earlier_run(
            *question, epsilon, margin=margin, _is_retry="reuse" in form
        )
    # Equal arguments share one call, whichever copy of the form has them.
    values = normalize_parameters(encode_parameters(statistic.own_parameters, parameters))
    call_id = hashlib.sha256(encode([request_id, values, datasets, margin])).hexdigest()[:32]
    if (call := page.console.calls.get(call_id)) and not call.task.done():
        return await _follow_call(page, call_id)
    if call and is_relative and not form.keys() & {"repeat", "reuse"}:
        run_id = call.find_result_id()
        if run_id and await page.client.is_run_current(run_id):
            run = await page.client.get_run(run_id)
    if statistic.model and "repeat" not in form and key not in page.console.fit_ids:
        run = await _find_earlier_fit(page, question, values, datasets)
    if run and statistic.model:
        text = "You have fitted this exact model before. This is that fit, and nothing was spent."
        remedy = "To fit it anew, tick “Fit again”. That charges each contributing hospital again."
        return page.build_redirect(f"runs/{run.id}", Notice("warning", text, [remedy]))
    is_retry = "reuse" in form and "repeat" not in form and not run and not statistic.model
    if is_retry and not await page.client.is_key_used(request_id, key):
        runs = await page.client.list_runs(request_id=request_id, allow_omissions=True)
        remedy = "tick “Run again” too, to pay for a new run"
        refuse_unequal_retry(runs, draft, parameters, question[2], remedy)
    if "reuse" in form and run and run.state == "incomplete":
        run = None
    if run and not await page.client.is_key_used(request_id, key):
        text = "You have asked this exact question before. This is that run, and nothing was spent."
        remedy = "To ask again, tick “Run again”. That charges each contributing hospital again."
        if run.state == "incomplete":
            remedy += " Tick “Reuse released values” to charge only the excluded hospitals."
        return page.build_redirect(f"runs/{run.id}", Notice("warning", text, [remedy]))
    deadline = parse_decimal(form.get("deadline") or DEFAULT_DEADLINE_SECONDS, "the deadline")
    check_deadline(float(deadline), "the deadline in seconds")
    min_contributors = form.get("min_contributors", "").strip() or None
    encode_min_contributors(min_contributors)
    needs_check = "ignore_warnings" not in form and has_unlisted_texts(statistic)
    if needs_check and (warnings := await page.client.check_run(request_id, parameters)):
        form_id = page.console.refused_forms.add_value({**form, "has_warnings": "true"})
        remedy = "Correct the value, or tick “Run despite the warnings”."
        notice = Notice("warning", "No run was started.", [*warnings, remedy])
        return page.build_redirect(f"requests/{request_id}?form={form_id}", notice)
    if statistic.model:
        fit_ids = page.console.fit_ids
        fit_id, is_id_new = (
            (fit_ids[key], False) if key in fit_ids else await page.client.choose_fit_id(*question)
        )
        # Two copies of a form can arrive together.
        if fit_ids.setdefault(key, fit_id) != fit_id:
            fit_id, is_id_new = fit_ids[key], False
        fit_arguments = (*question, float(deadline), fit_id)

        async def fit_model(call: PendingCall) -> str:
            def note_round(finished_count: int, round_count: int) -> None:
                round_key = format_round_key(fit_id, finished_count + 1)
                call.run_id = compute_run_id(page.client.name, request_id, round_key)
                call.round_label = f"Round {finished_count + 1} of {round_count}"

            # The tab may be closed before the redirect, so only show_run delivers the fit.
            fit = await page.client.fit_model(
                *fit_arguments,
                min_contributors=min_contributors,
                on_progress=note_round,
                _is_id_new=is_id_new,
                _is_delivered=False,
            )
            return fit.run_ids[-1]

        return await _start_call(page, call_id, request_id, form, fit_model)
    # Only this process accepts its forms, so a key that it has not sent can have no result.
    is_key_new = key not in page.console.sent_run_keys
    page.console.sent_run_keys.add(key)
    # The form always has an epsilon, which a margin replaces.
    arguments = (*question, None if margin else epsilon, float(deadline), key)
    # A catalog's earlier values are published again at no charge.
    reuse = True if "reuse" in form else False if "repeat" in form else draft.catalog or None
    if is_relative:

        async def refine_run(call: PendingCall) -> str:
            def note_step(step: Run) -> None:
                call.run_id = step.id

            result = await page.client.execute_run(
                *arguments,
                relative_margin=margin,
                reuse=reuse,
                min_contributors=min_contributors,
                on_progress=note_step,
                _is_key_new=is_key_new,
            )
            if result.accuracy:
                page.console.accuracy_reports.store_value(result.run.id, result.accuracy)
            return result.run.id

        return await _start_call(page, call_id, request_id, form, refine_run)
    run = await page.client.submit_run(
        *arguments,
        margin=margin,
        reuse=reuse,
        min_contributors=min_contributors,
        _is_key_new=is_key_new,
    )
    return page.build_redirect(f"runs/{run.id}")


async def _find_earlier_fit(
    page: Page, question: _Question, values: EncodedParameters, datasets: list[str]
) -> Run | None:
    """Return the first round of one's latest delivered fit of question on today's data."""
    client, request_id = page.client, question[0]
    if not (await client.choose_fit_id(*question))[1]:
        return None
    before = None
    while runs := await client.list_runs(request_id=request_id, before=before):
        for run in runs:
            parameters = normalize_parameters(run.parameters)
            has_values = all(parameters.get(name) == value for name, value in values.items())
            is_equal = has_values and sorted(run.datasets) == sorted(datasets)
            if is_equal and is_counted_run(run.parameters) and await client.is_run_current(run.id):
                fit = await client.get_fit(run.id)
                return run if fit.is_finished and fit.contributors else None
        before = runs[-1].id
    return None


async def _start_call(
    page: Page,
    call_id: str,
    request_id: str,
    form: Mapping[str, str],
    execute_call: Callable[[PendingCall], Awaitable[str]],
) -> web.Response:
    # Two copies of a form can arrive together.
    if not (call := page.console.calls.get(call_id)) or call.task.done():
        page.console.calls[call_id] = PendingCall(request_id, form, execute_call)
    return await _follow_call(page, call_id)


async def _follow_call(page: Page, call_id: str) -> web.Response:
    """Answer a form with its call's outcome or, unless that comes soon, with its progress."""
    call = page.console.calls[call_id]
    await asyncio.wait([call.task], timeout=_FORM_WAIT_SECONDS)
    if call.task.done():
        return page.build_redirect(f"runs/{call.task.result()}")
    return page.build_redirect(f"calls/{call_id}")


@routes.get("/calls/{id}")
async def show_call(request: web.Request) -> web.Response:
    """Show the run that a fit or a relative margin waits for, and then redirect to the outcome."""
    page = Page(request)
    if not (call := page.console.calls.get(request.match_info["id"])):
        raise web.HTTPNotFound
    if call.task.done():
        try:
            return page.build_redirect(f"runs/{call.task.result()}")
        except UnavailableError as error:
            form = (f"{page.console.root}/requests/{call.request_id}", list(call.form.items()))
            status = get_error_status(error)
            return page.redirect_to_outcome("error", status=status, message=str(error), form=form)
        except RiverbendError as error:
            return await _refuse_form(page, call.request_id, call.form, error)
    draft = (await page.client.get_request_document(call.request_id)).draft
    # The hub may not have admitted the run yet.
    with contextlib.suppress(NotFoundError):
        if call.run_id:
            run, view = await page.client.get_run(call.run_id), None
            # A round's values are sums that only the whole fit makes readable.
            if not draft.statistic.model:
                run, view = await _add_provisional_view(page, run)
            return page.render_template("run", run=run, draft=draft, view=view, call=call)
    return page.render_template("call", draft=draft, call=call)


async def _add_provisional_view(page: Page, run: Run) -> tuple[Run, object]:
    if run.state == "running" and (shown := await page.client.find_provisional_result(run.id)):
        return shown.run, _build_result_view(page, shown)
    return run, None


@routes.get("/runs")
async def show_runs(request: web.Request) -> web.Response:
    """List the researcher's runs, newest first."""
    page = Page(request)
    search, before = (page.get_text("search") or "").casefold(), page.get_text("before")
    limit = _SEARCH_PAGE_SIZE if search else PAGE_SIZE + 1
    runs: list[Run] = []
    notice = await page.find_omission_notice()
    while len(runs) <= PAGE_SIZE:
        listed = await page.client.list_runs(
            request_id=page.get_text("request"),
            before=before,
            limit=limit,
            allow_omissions=bool(notice),
        )
        runs += (
            run
            for run in listed
            if run.id.startswith(search)
            or search in format_value([run.title, run.state, run.parameters]).casefold()
        )
        if len(listed) < limit:
            break
        before = listed[-1].id
    return page.render_template(
        "runs", runs=runs[:PAGE_SIZE], has_more=len(runs) > PAGE_SIZE, notice=notice
    )


@routes.get("/runs/{id}")
async def show_run(request: web.Request) -> web.Response:
    """Show a run's progress, and then its result."""
    page = Page(request)
    run = await page.client.get_run(request.match_info["id"])
    if run.state in FINAL_RUN_STATES and FIT_ID in run.parameters:
        fit = await page.client.get_fit(run.id)
        response = page.render_template("fit", fit=fit)
        if fit.is_finished:
            await page.client.mark_fit_delivered(fit)
        return response
    view, costs = None, []
    if run.state in FINAL_RUN_STATES:
        result = await page.client.wait_for_result(run.id)
        run = result.run
        result.accuracy = result.accuracy or page.console.accuracy_reports.find_value(run.id)
        view = _build_result_view(page, result)
        costs = list_charge_notices(await page.client.list_step_results(result))
        if result.contributors and set(result.epsilons.values()) != {run.epsilon}:
            costs.append(f"Its noise is that of epsilon {format_range(result.epsilons.values())}.")
    else:
        run, view = await _add_provisional_view(page, run)
    # A stored result needs no hub, and has its request.
    request_document = await page.client.get_request_document(run.request_id)
    return page.render_template(
        "run", run=run, draft=request_document.draft, view=view, costs=costs, call=None
    )


@routes.post("/runs/{id}/resume")
async def resume_run(request: web.Request) -> web.Response:
    """Continue an interrupted run."""
    page = Page(request)
    run = await page.client.resume_run(request.match_info["id"])
    return page.build_redirect(f"runs/{run.id}")


@routes.get("/runs/{id}/result.{extension:csv|html|jsonl}")
async def download_result(request: web.Request) -> web.Response:
    """Send a result as CSV, as a report, or as an export with its signed partials."""
    client, extension = Page(request).client, request.match_info["extension"]
    run = await client.get_run(request.match_info["id"])
    if run.state not in FINAL_RUN_STATES:
        raise ConflictError(f"the run is still {run.state}")
    report = await client.build_report(run.id)
    if extension == "csv":
        text, content_type = (report.fit or report.result).to_csv(), "text/csv"
    elif extension == "html":
        text, content_type = await asyncio.to_thread(report.to_html), "text/html"
    else:
        text, content_type = format_result(report.result), "application/jsonl"
    headers = get_download_headers(f"run-{run.id[:SHORT_ID_LENGTH]}.{extension}", content_type)
    return web.Response(body=text.encode(), headers=headers)
