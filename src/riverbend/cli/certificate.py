"""`riverbend certificate`: the offline authority, and its members' keys."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer
from cryptography import x509

from riverbend import connect
from riverbend.cli.options import FormatOption, ProfileOption
from riverbend.cli.output import print_rows, print_text, show_progress
from riverbend.deploy.authority import (
    DEFAULT_VALIDITY_DAYS,
    CertificateAuthority,
    create_signing_request,
    create_subject,
    get_subject,
    load_signing_request,
    write_certificate,
)
from riverbend.protocol.errors import InvalidRequestError, NotFoundError
from riverbend.transport.identity import Role, load_certificate

app = typer.Typer()

AuthorityOption = Annotated[
    Path, typer.Option("--authority", metavar="DIR", help="The directory that init-ca created.")
]
RoleOption = Annotated[Role, typer.Option("--role", help="owner is a hospital's node.")]
GroupOption = Annotated[
    str,
    typer.Option(
        "--group", metavar="NAME", help='The hospital, or "hub" for an operator of the hub.'
    ),
]
DaysOption = Annotated[int, typer.Option("--days", help="How long the certificate is valid.")]
OutputOption = Annotated[
    Path | None,
    typer.Option("--output", metavar="FILE", help="Default: NAME.pem beside the input."),
]


@app.command("init-ca")
def create_authority(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="The directory to create.")],
    name: Annotated[str, typer.Option(help="The root's common name.")] = "Riverbend consortium CA",
) -> None:
    """Create the consortium's certificate authority."""
    CertificateAuthority.create(directory, name)
    print_text(f"Give {directory / 'ca.pem'} to every member. Keep {directory} offline.")


@app.command("request")
def request_certificate(
    name: Annotated[str, typer.Argument(metavar="NAME", help="Unique in the consortium.")],
    role: RoleOption,
    group: GroupOption = "",
    output_directory: Annotated[
        Path, typer.Option(metavar="DIR", help="Where the key and the request are written.")
    ] = Path(),
) -> None:
    """Create a private key on this machine, and a signing request to send to the authority."""
    request_path = create_signing_request(create_subject(name, role, group), output_directory)
    print_text(f"Send {request_path} to the consortium. The key beside it stays on this machine.")


@app.command("sign")
def sign_request(
    request_path: Annotated[Path, typer.Argument(metavar="FILE", help="A request, NAME.csr.")],
    directory: AuthorityOption,
    role: RoleOption,
    group: GroupOption = "",
    validity_days: DaysOption = DEFAULT_VALIDITY_DAYS,
    allow_new_key: Annotated[
        bool, typer.Option("--new-key", help="The member already has a certificate of another key.")
    ] = False,
    output_path: OutputOption = None,
) -> None:
    """Sign a request, if it asks for exactly the given role and group."""
    request = load_signing_request(request_path)
    subject = get_subject(request)
    expected = create_subject(subject.name, role, group)
    if subject != expected:
        raise InvalidRequestError(
            f"{request_path} asks for role {subject.role} in {subject.group}, "
            f"not for role {expected.role} in {expected.group}"
        )
    certificate = CertificateAuthority(directory).sign_request(
        request, validity_days, allow_new_key
    )
    _save_certificate(certificate, output_path or request_path.with_name(f"{subject.name}.pem"))


@app.command("renew")
def renew_certificate(
    certificate_path: Annotated[Path, typer.Argument(metavar="FILE", help="NAME.pem.")],
    directory: AuthorityOption,
    validity_days: DaysOption = DEFAULT_VALIDITY_DAYS,
    output_path: Annotated[
        Path | None, typer.Option("--output", metavar="FILE", help="Default: replace the input.")
    ] = None,
) -> None:
    """Certify the same member and key for a new period."""
    authority = CertificateAuthority(directory)
    certificate = authority.renew_certificate(load_certificate(certificate_path), validity_days)
    _save_certificate(certificate, output_path or certificate_path)


def _save_certificate(certificate: x509.Certificate, path: Path) -> None:
    write_certificate(path, certificate)
    subject = get_subject(certificate)
    print_text(
        f"Wrote {path} for {subject.role} {subject.name} of {subject.group}, "
        f"valid until {certificate.not_valid_after_utc:%F}."
    )


@app.command("revoke")
def revoke_certificates(
    directory: AuthorityOption,
    names: Annotated[list[str] | None, typer.Argument(metavar="NAME", help="Members.")] = None,
    group: Annotated[
        str | None, typer.Option("--group", metavar="NAME", help="Every member of a hospital.")
    ] = None,
    keep_newest_key: Annotated[
        bool, typer.Option("--keep-newest-key", help="Only the keys that have been replaced.")
    ] = False,
) -> None:
    """Add every certificate of members to the revocation list."""
    if bool(names) == bool(group):
        raise InvalidRequestError("give either members' names or --group")
    authority = CertificateAuthority(directory)
    if not names:
        subjects = [get_subject(certificate) for certificate, _ in authority.list_members()]
        names = [subject.name for subject in subjects if subject.group == group]
    if not names:
        raise NotFoundError(f"no certificate was issued to a member of {group!r}")
    count = authority.revoke_certificates(*names, keep_newest_key=keep_newest_key)
    print_text(
        f"Revoked {count} certificate(s). This takes effect when an admin runs:\n"
        f"  riverbend certificate publish {directory / authority.revocation_list_path.name}"
    )


@app.command("publish")
def publish_revocations(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The authority's revocations.crl.")],
    profile: ProfileOption,
) -> None:
    """Distribute the revocation list to every node, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.publish_revocation_list(path)
    print_text("The hub has the list. Each hospital receives it with its next call to the hub.")


@app.command("list")
def list_members(directory: AuthorityOption, output_format: FormatOption = "table") -> None:
    """List each member's newest certificate, the earliest expiry first."""
    members = CertificateAuthority(directory).list_members()
    rows = [
        msgspec.structs.asdict(get_subject(certificate))
        | {"expires_at": certificate.not_valid_after_utc, "revoked": is_revoked}
        for certificate, is_revoked in sorted(members, key=lambda item: item[0].not_valid_after_utc)
    ]
    print_rows(rows, ["name", "role", "group", "expires_at", "revoked"], output_format)
