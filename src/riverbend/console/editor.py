"""A researcher's editor of a request file, with its check and dry run."""

from typing import Any

from aiohttp import web

from riverbend.client.models import Dataset
from riverbend.client.request_text import format_revised_request
from riverbend.client.source_lines import convert_sql_line
from riverbend.console.pages import Notice, Page
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.model.schema import Column, Schema
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.text import parse_assignments

routes = web.RouteTableDef()

_TEMPLATE_DATASET_COUNT = 12
_REQUEST_TEMPLATE = '''title = "Patients in total"
purpose = "Say what the answer is for. Data owners read this."
datasets = [
{datasets}]
epsilon = 0.1               # the largest epsilon of one run; Check states its charge
max_runs = 5
max_rows_per_patient = 1
sql = """
SELECT COUNT(DISTINCT {schema.privacy_unit}) AS patients
FROM {schema.table}
"""
'''


def _list_table_columns(schema: Schema) -> list[tuple[str, tuple[Column, ...]]]:
    return [(table.table, table.columns) for table in schema.list_tables()]


def _build_template(datasets: list[Dataset]) -> str:
    """Return a valid request for this network, as a starting point."""
    if not datasets:
        return ""
    schema = datasets[0].schema
    columns = _list_table_columns(schema)
    matching_datasets = [item for item in datasets if _list_table_columns(item.schema) == columns]
    names = {item.owner: item.name for item in matching_datasets}.values()
    lines = [f'    "{name}",\n' for name in names][:_TEMPLATE_DATASET_COUNT]
    return _REQUEST_TEMPLATE.format(datasets="".join(lines), schema=schema.list_tables()[0])


@routes.get("/new")
async def show_editor(request: web.Request) -> web.Response:
    """Show a processed draft, a copy of an earlier request, or else a template."""
    page = Page(request)
    if draft := page.console.drafts.get(request.query.get("draft", "")):
        return page.render_template("editor", **draft)
    if request_id := page.get_text("from"):
        source = format_revised_request((await page.client.get_request(request_id)).document.draft)
    else:
        source = _build_template(await page.client.list_datasets())
    return page.render_template("editor", source=source, assignments="", origin=request_id or "")


@routes.post("/new")
async def process_draft(request: web.Request) -> web.Response:
    """Check the editor's request, run it on synthetic data, or submit it."""
    page, form = Page(request), await request.post()
    # A browser sends each line break as CRLF.
    draft: dict[str, Any] = {
        name: str(form.get(name, "")).replace("\r\n", "\n")
        for name in ("source", "assignments", "origin")
    }
    try:
        fields = parse_request_text(draft["source"])
        # This refuses paths, so that a browser cannot make the console read its machine's files.
        load_request_draft(fields)
        if form.get("action") == "submit":
            submitted = await page.client.submit_request(fields)
            return page.build_redirect(f"requests/{submitted.id}", _build_notice(submitted.state))
        if form.get("action") == "dry-run":
            lines = [line.strip() for line in draft["assignments"].split("\n") if line.strip()]
            parameters = parse_assignments(lines, "parameter")
            draft["dry_run"] = await page.client.dry_run(fields, parameters)
        draft["check"] = await page.client.check_request(fields)
        draft["datasets"] = await page.client.list_datasets(draft["check"].datasets)
    except UnavailableError:
        draft["failure"] = ("The hub did not answer.", "It is safe to try again.")
    except RiverbendError as error:
        message = convert_sql_line(str(error), draft["source"])
        draft["failure"] = ("That was not accepted.", message)
    return page.build_redirect(f"new?draft={page.console.drafts.add_value(draft)}")


def _build_notice(request_state: str) -> Notice:
    if request_state == "pending":
        return Notice("success", "The request is with the data owners.")
    text = f"You have submitted this exact request before, and it is {request_state}."
    remedy = "To make it new, give it a higher revision, such as revision = 1"
    return Notice("warning", text, [remedy])
