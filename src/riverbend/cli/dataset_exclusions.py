"""`riverbend dataset exclude-patients`, and what `dataset import` shares with it."""

from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import Command
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_record, print_text, show_progress
from riverbend.model.exclusion_lists import DEFAULT_EXCLUSION_CAPACITY
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import format_count
from riverbend.system.toml_files import read_text

_MAX_FILE_LENGTH = 32 << 20

capacity_option = click.option(
    "--capacity",
    type=int,
    default=DEFAULT_EXCLUSION_CAPACITY,
    metavar="N",
    help="The most patients that are newly excluded. The hub learns only this number.",
)
complete_list_option = click.option(
    "--complete-list",
    is_flag=True,
    help="After a recovery: the file has every patient ever excluded. Never schedule this.",
)


def read_patient_file(path: Path) -> list[str]:
    """Return the lines of a file of identifiers."""
    try:
        text = read_text(path, _MAX_FILE_LENGTH)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{path}: {error}") from None
    if len(text) > _MAX_FILE_LENGTH:
        raise InvalidRequestError(f"{path} has over {_MAX_FILE_LENGTH:,} characters")
    return text.split("\n")


@click.command("exclude-patients", cls=Command)
@click.argument("path", type=Path, metavar="FILE", help="One patient's identifier per line.")
@profile_option
@click.option("--dataset", metavar="NAME", help="Default: the hospital's only dataset.")
@capacity_option
@complete_list_option
@format_option
def exclude_patients(
    path: Path,
    profile: Path,
    dataset: str | None,
    capacity: int,
    complete_list: bool,
    output_format: OutputFormat,
) -> None:
    """Remove patients from a dataset and from all of its later imports. This cannot be undone."""
    lines = read_patient_file(path)
    with connect(profile) as client, show_progress("Rewriting the dataset"):
        names = [dataset] if dataset else [budget.dataset for budget in client.list_budgets()]
        if len(names) != 1:
            raise InvalidRequestError(
                f"your hospital has the datasets {', '.join(names) or 'none'}; pass --dataset"
            )
        merged = client.exclude_patients(
            names[0], lines, capacity=capacity, is_complete=complete_list
        )
    if output_format != "table":
        print_record({"dataset": names[0]} | msgspec.structs.asdict(merged), output_format)
        return
    print_text(
        f"Removed {format_count(merged.excluded_row_count, 'row')} of "
        f"{format_count(merged.excluded_patient_count, 'patient')} from {names[0]}; the file lists "
        f"{sum(bool(line.strip()) for line in lines):,}. Their rows are off every replica once "
        f"`riverbend dataset snapshots` lists only the state current."
    )
