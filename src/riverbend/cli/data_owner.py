"""`riverbend data-owner`: the people whose decisions a hospital accepts."""

from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress

command = CommandGroup()


@command.command("add")
@click.argument("certificate", type=Path, metavar="FILE", help="Her certificate.")
@profile_option
@click.option(
    "--dataset",
    "datasets",
    multiple=True,
    metavar="NAME",
    help="Repeatable. Default: all the hospital's.",
)
def add_data_owner(certificate: Path, profile: Path, datasets: Sequence[str]) -> None:
    """List a data owner's key in your hospital's log, as its operator."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        client.add_data_owner(certificate, datasets)
    scope = ", ".join(datasets) if datasets else f"every dataset of {client.group}"
    print_text(f"The holder of {certificate} now decides for {scope}.")


@command.command("remove")
@click.argument("name", metavar="NAME", help="As in `data-owner list`.")
@profile_option
def remove_data_owner(name: str, profile: Path) -> None:
    """Remove a data owner, as the hospital's operator. Her earlier decisions stand."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        client.remove_data_owner(name)
    print_text(f"{name} is no longer a data owner of {client.group}.")


@command.command("list")
@profile_option
@format_option
def list_data_owners(profile: Path, output_format: OutputFormat) -> None:
    """List your hospital's data owners."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        rows = [msgspec.structs.asdict(item) for item in client.list_data_owners()]
    if output_format == "table":
        rows = [row | {"datasets": row["datasets"] or "all"} for row in rows]
    print_rows(rows, ["name", "datasets"], output_format)
