"""`riverbend dataset exclude-patients`."""

from pathlib import Path

import click

from riverbend import connect
from riverbend.cli.command_group import Command
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_note, print_record, print_text, show_progress
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import escape_for_terminal, format_count
from riverbend.system.toml_files import read_text

_MAX_FILE_LENGTH = 2**28


@click.command("exclude-patients", cls=Command)
@click.argument("path", type=Path, metavar="FILE")
@profile_option
@click.option("--dataset", metavar="NAME", help="Default: the hospital's only dataset.")
@click.option(
    "--complete-list",
    is_flag=True,
    help="After a restore: the file has every patient ever excluded. Never schedule this.",
)
@format_option
def exclude_patients(
    path: Path, profile: Path, dataset: str | None, complete_list: bool, output_format: OutputFormat
) -> None:
    """Leave the patients in FILE, one identifier per line, out of every later import, for ever."""
    with prefix_errors(escape_for_terminal(str(path))):
        text = read_text(path, _MAX_FILE_LENGTH)
        if len(text) > _MAX_FILE_LENGTH:
            raise InvalidRequestError(f"it has over {_MAX_FILE_LENGTH:,} characters; split it")
    with connect(profile) as client, show_progress("Storing the list"):
        names = [budget.dataset for budget in client.list_budgets()]
        if not dataset and len(names) != 1:
            raise InvalidRequestError(
                f"your hospital has the datasets {', '.join(names) or 'none'}; pass --dataset"
            )
        dataset = dataset or names[0]
        counts = client.exclude_patients(dataset, text.split("\n"), is_complete=complete_list)
    if dataset not in names:
        print_note(f"{dataset} does not exist yet, so the list applies from its first import.")
    if output_format != "table":
        print_record({"dataset": dataset} | counts._asdict(), output_format)
        return
    print_text(
        f"Added {format_count(counts.added_count, 'patient')}, so {dataset} now excludes "
        f"{counts.total_count:,}. The published rows change only with the next import."
    )
