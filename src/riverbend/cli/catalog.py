"""`riverbend catalog`: free queries of published cells."""

from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import (
    format_option,
    min_contributors_option,
    note_omissions,
    parameters_option,
    profile_option,
    request_id_argument,
)
from riverbend.cli.output import OutputFormat, print_json, print_rows, print_text, show_progress
from riverbend.cli.repetition import advise_idempotency_key, idempotency_key_option
from riverbend.cli.results import describe_result, print_table_or_csv
from riverbend.client.catalogs import CatalogSummary
from riverbend.client.repetition import report_lost_run
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.text import parse_assignments
from riverbend.views.terminal import format_blocks

command = CommandGroup()


@command.command("list")
@profile_option
@format_option
def list_catalogs(profile: Path, output_format: OutputFormat) -> None:
    """List the published catalogs, with the columns of their cells."""
    with connect(profile) as client, show_progress("Calling the hub"):
        summaries = client.list_catalogs(allow_omissions=note_omissions(client))
    rows = list(map(msgspec.structs.asdict, summaries))
    columns = CatalogSummary.__struct_fields__
    if output_format == "table":
        rows = [row | {"datasets": len(row["datasets"])} for row in rows]
        columns = ("id", "datasets", "computed_at", "parameters", "columns", "title")
    print_rows(rows, columns, output_format)


@command.command("query")
@request_id_argument
@click.argument("sql", metavar="SQL", help="A SELECT over the table cells.")
@profile_option
@click.option(
    "--dataset", "datasets", multiple=True, metavar="NAME", help="Repeatable. Default: all."
)
@click.option("--by-hospital", is_flag=True, help="Give each hospital's own rows.")
@format_option
def query_catalog(
    request_id: str,
    sql: str,
    profile: Path,
    datasets: Sequence[str],
    by_hospital: bool,
    output_format: OutputFormat,
) -> None:
    """Query a catalog's cells. It spends nothing, and needs no hospital."""
    with connect(profile) as client, show_progress("Loading the cells"):
        result = client.query_catalog(request_id, sql, datasets or None, by_hospital=by_hospital)
    if output_format == "json":
        print_json(describe_result(result))
    else:
        print_table_or_csv(result, output_format)
    if not result.contributors:
        raise RiverbendError("the hub serves the cells of none of the datasets")


@command.command("refresh")
@request_id_argument
@profile_option
@parameters_option
@click.option(
    "--deadline",
    "deadline_seconds",
    type=float,
    default=600,
    metavar="SECONDS",
    help="Later hospitals are excluded.",
)
@min_contributors_option
@idempotency_key_option
def refresh_catalog(
    request_id: str,
    profile: Path,
    assignments: Sequence[str],
    deadline_seconds: float,
    min_contributors: str | None,
    idempotency_key: str | None,
) -> None:
    """Run your own catalog, which is charged like any run, and publish its cells."""
    parameters = parse_assignments(assignments, "--param")
    with connect(profile) as client:
        with show_progress("Calling the hub"):
            request = client.get_request(request_id)
        if not request.document.draft.catalog:
            raise InvalidRequestError(
                f"request {request.id} lacks catalog = true; run it with `riverbend run submit`"
            )
        with advise_idempotency_key(idempotency_key) as key:
            arguments = request.id, parameters, None, None, deadline_seconds, key
            with show_progress("Submitting the run"):
                run = client.submit_run(
                    *arguments,
                    min_contributors=min_contributors,
                    _is_key_new=idempotency_key is None,
                )
            print_text(
                f"Run {run.id} has started. If this is interrupted, use `riverbend run wait`."
            )
            with show_progress("Waiting for the hospitals"), report_lost_run():
                result = client.wait_for_result(run.id)
            print_text(format_blocks(result.list_remarks()))
    if not result.is_published:
        raise RiverbendError(
            f"the publication of the cells is not confirmed; `riverbend run wait {run.id}` "
            "repeats it at no charge"
            if result.contributors
            else f"no hospital contributed to run {run.id}"
        )
