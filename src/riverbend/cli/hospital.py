"""`riverbend hospital`: the admin's list of hospitals. A new one joins by its certificates."""

from pathlib import Path

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import profile_option
from riverbend.cli.output import print_text, show_progress

command = CommandGroup()

hospital_argument = click.argument("name", metavar="NAME", help="Such as hospital-01.")


@command.command("remove")
@hospital_argument
@profile_option
def remove_hospital(name: str, profile: Path) -> None:
    """Unlist a hospital's datasets and exclude it from new runs, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.set_hospital_removed(name)
    print_text(f"{name} is removed. Its certificates are valid until they are revoked.")


@command.command("admit")
@hospital_argument
@profile_option
def admit_hospital(name: str, profile: Path) -> None:
    """Undo a removal, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.set_hospital_removed(name, is_removed=False)
    print_text(f"{name} takes part in runs again.")
