"""`riverbend data-owner`: the people whose decisions a hospital accepts."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from riverbend import connect
from riverbend.cli.options import FormatOption, ProfileOption
from riverbend.cli.output import print_rows, print_text, show_progress

app = typer.Typer()


@app.command("add")
def add_data_owner(
    certificate: Annotated[Path, typer.Argument(metavar="FILE", help="Her certificate.")],
    profile: ProfileOption,
    datasets: Annotated[
        list[str] | None,
        typer.Option("--dataset", metavar="NAME", help="Repeatable. Default: all the hospital's."),
    ] = None,
) -> None:
    """List a data owner's key in your hospital's log, as its operator."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        client.add_data_owner(certificate, datasets or ())
    scope = ", ".join(datasets) if datasets else f"every dataset of {client.group}"
    print_text(f"The holder of {certificate} now decides for {scope}.")


@app.command("remove")
def remove_data_owner(
    name: Annotated[str, typer.Argument(metavar="NAME", help="As in `data-owner list`.")],
    profile: ProfileOption,
) -> None:
    """Remove a data owner, as the hospital's operator. Her earlier decisions stand."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        client.remove_data_owner(name)
    print_text(f"{name} is no longer a data owner of {client.group}.")


@app.command("list")
def list_data_owners(profile: ProfileOption, output_format: FormatOption = "table") -> None:
    """List your hospital's data owners."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        rows = [msgspec.structs.asdict(item) for item in client.list_data_owners()]
    if output_format == "table":
        rows = [row | {"datasets": row["datasets"] or "all"} for row in rows]
    print_rows(rows, ["name", "datasets"], output_format)
