"""`riverbend profile`: the file that holds a user's identity and addresses."""

import datetime
from pathlib import Path
from typing import Annotated

import typer

from riverbend.cli.options import (
    CaCertificateOption,
    CertificateOption,
    FormatOption,
    PrivateKeyOption,
    ProfileOption,
    ProxyOption,
    get_identity_files,
)
from riverbend.cli.output import print_record, print_text
from riverbend.deploy.configuration import create_profile
from riverbend.protocol.config import Profile, load_config
from riverbend.transport.identity import Credentials

app = typer.Typer()


@app.command("init")
def initialize_profile(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The profile to create.")],
    certificate: CertificateOption,
    ca_certificate: CaCertificateOption,
    hub_addresses: Annotated[
        list[str], typer.Option("--hub", metavar="HOST:PORT", help="A hub replica. Repeatable.")
    ],
    hospital_addresses: Annotated[
        list[str] | None,
        typer.Option(
            "--hospital",
            metavar="HOST:PORT",
            help="A replica of a data owner's or an operator's hospital. Repeatable.",
        ),
    ] = None,
    private_key: PrivateKeyOption = None,
    proxy: ProxyOption = "",
) -> None:
    """Create a profile from a signed certificate."""
    files = get_identity_files(certificate, ca_certificate, private_key)
    subject = create_profile(path, files, hub_addresses, hospital_addresses or [], proxy)
    print_text(f"Wrote {path} for {subject.role} {subject.name} of {subject.group}.")


@app.command("show")
def show_profile(profile_path: ProfileOption, output_format: FormatOption = "table") -> None:
    """Show whom a profile identifies, and which addresses it calls."""
    profile = load_config(profile_path, Profile)
    identity = Credentials(profile).identity
    record = {
        "name": identity.name,
        "role": identity.role,
        "group": identity.group,
        "expires_at": datetime.datetime.fromtimestamp(identity.expires_at, datetime.UTC),
        "hub_addresses": profile.hub_addresses,
        "owner_addresses": profile.owner_addresses,
    }
    print_record(record, output_format)
