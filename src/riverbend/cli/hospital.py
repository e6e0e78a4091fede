"""`riverbend hospital`: the admin's list of hospitals. A new one joins by its certificates."""

from typing import Annotated

import typer

from riverbend import connect
from riverbend.cli.options import ProfileOption
from riverbend.cli.output import print_text, show_progress

app = typer.Typer()

HospitalArgument = Annotated[str, typer.Argument(metavar="NAME", help="Such as hospital-01.")]


@app.command("remove")
def remove_hospital(name: HospitalArgument, profile: ProfileOption) -> None:
    """Unlist a hospital's datasets and exclude it from new runs, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.set_hospital_removed(name)
    print_text(f"{name} is removed. Its certificates are valid until they are revoked.")


@app.command("admit")
def admit_hospital(name: HospitalArgument, profile: ProfileOption) -> None:
    """Undo a removal, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.set_hospital_removed(name, is_removed=False)
    print_text(f"{name} takes part in runs again.")
