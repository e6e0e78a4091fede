"""`riverbend library`: the requests that every researcher may run."""

from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, note_omissions, profile_option
from riverbend.cli.output import OutputFormat, print_note, print_rows, show_progress
from riverbend.client.library import LIBRARY_SCHEMAS
from riverbend.views.formatting import SHORT_ID_LENGTH

command = CommandGroup()


@command.command("list")
@profile_option
@format_option
def list_library(profile: Path, output_format: OutputFormat) -> None:
    """List the approved requests that every researcher may run."""
    with connect(profile) as client, show_progress("Calling the hub"):
        summaries = client.list_library(allow_omissions=note_omissions(client))
    rows = list(map(msgspec.structs.asdict, summaries))
    columns = ["id", "dataset_count", "epsilon", "run_count", "max_runs", "title"]
    print_rows(rows, columns, output_format)


@command.command("submit")
@profile_option
@click.option(
    "--schema", type=click.Choice(LIBRARY_SCHEMAS), default="visits", help="The datasets' schema."
)
@click.option(
    "--dataset",
    "datasets",
    multiple=True,
    metavar="NAME",
    help="Repeatable. Default: every dataset of the schema.",
)
@format_option
def submit_library(
    profile: Path, schema: str, datasets: Sequence[str], output_format: OutputFormat
) -> None:
    """Submit the starter library, a catalog and three statistics, to the data owners."""
    with connect(profile) as client, show_progress("Submitting the requests"):
        requests = client.submit_library(schema, datasets or None)
    rows = [{"id": item.id, "state": item.state, "title": item.title} for item in requests]
    print_rows(rows, list(rows[0]), output_format)
    print_note(
        "Once the catalog is integrated, publish it with: riverbend catalog refresh "
        f"{requests[0].id[:SHORT_ID_LENGTH]} --param year=LAST_YEAR_WITH_DATA"
    )


@command.command("histogram")
@profile_option
@click.option(
    "--dataset",
    "datasets",
    multiple=True,
    metavar="NAME",
    help="Repeatable. Default: every dataset.",
)
@format_option
def submit_row_histogram(
    profile: Path, datasets: Sequence[str], output_format: OutputFormat
) -> None:
    """Submit the catalog of rows per patient, which bounds what row limits cut off."""
    with connect(profile) as client, show_progress("Submitting the request"):
        requests = client.submit_row_histogram(datasets or None)
    rows = [{"id": item.id, "state": item.state, "title": item.title} for item in requests]
    print_rows(rows, list(rows[0]), output_format)
    print_note("Once a request is integrated, publish it with: riverbend catalog refresh ID")
