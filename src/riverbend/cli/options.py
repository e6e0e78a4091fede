"""The options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from riverbend.cli.output import OutputFormat
from riverbend.protocol.config import IdentityFiles

ProfileOption = Annotated[
    Path,
    typer.Option(
        "--profile", envvar="RIVERBEND_PROFILE", metavar="FILE", help="Your profile file."
    ),
]
FormatOption = Annotated[OutputFormat, typer.Option("--format", help="The output format.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]

CertificateOption = Annotated[
    Path, typer.Option("--certificate", metavar="FILE", help="The signed certificate, NAME.pem.")
]
CaCertificateOption = Annotated[
    Path, typer.Option("--ca-certificate", metavar="FILE", help="The consortium's ca.pem.")
]
PrivateKeyOption = Annotated[
    Path | None,
    typer.Option("--private-key", metavar="FILE", help="Default: NAME.key beside the certificate."),
]
ProxyOption = Annotated[
    str,
    typer.Option(
        "--proxy", metavar="URL", help="An HTTP CONNECT proxy: http://[user:password@]host:port."
    ),
]


def get_identity_files(
    certificate: Path, ca_certificate: Path, private_key: Path | None
) -> IdentityFiles:
    """Return the files that the identity options name."""
    return IdentityFiles(
        ca_certificate=str(ca_certificate),
        certificate=str(certificate),
        private_key=str(private_key or certificate.with_suffix(".key")),
    )
