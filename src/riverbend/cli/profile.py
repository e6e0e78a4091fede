"""`riverbend profile`: the file that holds a user's identity and addresses."""

import datetime
from collections.abc import Sequence
from pathlib import Path

import click

from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import (
    ca_certificate_option,
    certificate_option,
    format_option,
    get_identity_files,
    private_key_option,
    profile_option,
    proxy_option,
)
from riverbend.cli.output import OutputFormat, print_record, print_text
from riverbend.deploy.configuration import create_profile
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import Credentials

command = CommandGroup()


@command.command("init")
@click.argument("path", type=Path, metavar="FILE", help="The profile to create.")
@certificate_option
@ca_certificate_option
@click.option(
    "--hub",
    "hub_addresses",
    multiple=True,
    required=True,
    metavar="HOST:PORT",
    help="A hub replica. Repeatable.",
)
@click.option(
    "--hospital",
    "hospital_addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="A replica of a data owner's or an operator's hospital. Repeatable.",
)
@private_key_option
@proxy_option
def initialize_profile(
    path: Path,
    certificate: Path,
    ca_certificate: Path,
    hub_addresses: Sequence[str],
    hospital_addresses: Sequence[str],
    private_key: Path | None,
    proxy: str,
) -> None:
    """Create a profile from a signed certificate."""
    files = get_identity_files(certificate, ca_certificate, private_key)
    subject = create_profile(path, files, list(hub_addresses), list(hospital_addresses), proxy)
    print_text(f"Wrote {path} for {subject.role} {subject.name} of {subject.group}.")


@command.command("show")
@profile_option
@format_option
def show_profile(profile: Path, output_format: OutputFormat) -> None:
    """Show whom a profile identifies, and which addresses it calls."""
    config = load_config(profile, Profile)
    identity = Credentials(config).identity
    record = {
        "name": identity.name,
        "role": identity.role,
        "group": identity.group,
        "expires_at": datetime.datetime.fromtimestamp(identity.expires_at, datetime.UTC),
        "hub_addresses": config.hub_addresses,
        "owner_addresses": config.owner_addresses,
    }
    print_record(record, output_format)
