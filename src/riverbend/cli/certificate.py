"""`riverbend certificate`: the offline authority, and its members' keys."""

import datetime
import re
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec
from cryptography import x509

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.deploy.authority import (
    CERTIFIED_ROLES,
    DEFAULT_VALIDITY_DAYS,
    CertificateAuthority,
    create_signing_request,
    create_subject,
    get_subject,
    load_signing_request,
    write_certificate,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.files import read_file
from riverbend.system.text import format_count, quote_value
from riverbend.transport.identity import load_certificate

command = CommandGroup()

authority_option = click.option(
    "--authority",
    "directory",
    type=Path,
    required=True,
    metavar="DIR",
    help="The directory that init-ca created.",
)
role_option = click.option(
    "--role",
    type=click.Choice(CERTIFIED_ROLES),
    required=True,
    help="owner is a hospital's node, and issuer serves logins.",
)
group_option = click.option(
    "--group",
    default="",
    show_default=False,
    metavar="NAME",
    help='The hospital, or "hub" for an operator of the hub.',
)
days_option = click.option(
    "--days",
    "validity_days",
    type=int,
    default=DEFAULT_VALIDITY_DAYS,
    help="How long the certificate is valid.",
)


@command.command("init-ca")
@click.argument("directory", type=Path, metavar="DIR", help="The directory to create.")
@click.option("--name", default="Riverbend consortium CA", help="The root's common name.")
def create_authority(directory: Path, name: str) -> None:
    """Create the consortium's certificate authority."""
    CertificateAuthority.create(directory, name)
    print_text(f"Give {directory / 'ca.pem'} to every member. Keep {directory} offline.")


@command.command("request")
@click.argument("name", metavar="NAME", help="Unique in the consortium.")
@role_option
@group_option
@click.option(
    "--output-directory",
    type=Path,
    default=Path(),
    metavar="DIR",
    help="Where the key and the request are written.",
)
def request_certificate(name: str, role: str, group: str, output_directory: Path) -> None:
    """Create a private key on this machine, and a signing request to send to the authority."""
    request_path = create_signing_request(create_subject(name, role, group), output_directory)
    print_text(f"Send {request_path} to the consortium. The key beside it stays on this machine.")


@command.command("sign")
@click.argument("request_path", type=Path, metavar="FILE", help="A request, NAME.csr.")
@authority_option
@role_option
@group_option
@days_option
@click.option(
    "--new-key",
    "allow_new_key",
    is_flag=True,
    help="The member already has a certificate of another key.",
)
@click.option(
    "--output", "output_path", type=Path, metavar="FILE", help="Default: NAME.pem beside the input."
)
def sign_request(
    request_path: Path,
    directory: Path,
    role: str,
    group: str,
    validity_days: int,
    allow_new_key: bool,
    output_path: Path | None,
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


@command.command("renew")
@click.argument("certificate_path", type=Path, required=False, metavar="[FILE]", help="NAME.pem.")
@click.option(
    "--expiring-within",
    "period",
    metavar="DAYS",
    help="In place of FILE: every unrevoked member's that expires within this, such as 60d.",
)
@authority_option
@days_option
@click.option(
    "--output",
    "output_path",
    type=Path,
    metavar="PATH",
    help="Default: replace FILE. With --expiring-within it is a directory, by default renewed.",
)
def renew_certificate(
    certificate_path: Path | None,
    period: str | None,
    directory: Path,
    validity_days: int,
    output_path: Path | None,
) -> None:
    """Certify the same member and key for a new period."""
    if (certificate_path is None) == (period is None):
        raise InvalidRequestError("give either a certificate's FILE or --expiring-within")
    authority = CertificateAuthority(directory)
    if certificate_path:
        certificate = authority.renew_certificate(load_certificate(certificate_path), validity_days)
        _save_certificate(certificate, output_path or certificate_path)
    else:
        _renew_expiring(authority, str(period), validity_days, output_path or Path("renewed"))


def _renew_expiring(
    authority: CertificateAuthority, period: str, validity_days: int, output_directory: Path
) -> None:
    if not (match := re.fullmatch(r"([0-9]{1,4})d?", period.strip())):
        raise InvalidRequestError(f"period is {quote_value(period)}, expected days such as 60d")
    output_directory.mkdir(parents=True, exist_ok=True)
    count = 0
    for certificate in authority.renew_expiring_certificates(int(match[1]), validity_days):
        _save_certificate(certificate, output_directory / f"{get_subject(certificate).name}.pem")
        count += 1
    print_text(f"Wrote {format_count(count, 'certificate')}. Send each to its member.")
    now, members = datetime.datetime.now(datetime.UTC), authority.list_members()
    expired = [item for item, revoked in members if item.not_valid_after_utc < now and not revoked]
    if names := ", ".join(get_subject(item).name for item in expired):
        print_text(
            f"Renew these by their FILE if they are still members. They have expired: {names}"
        )


def _save_certificate(certificate: x509.Certificate, path: Path) -> None:
    write_certificate(path, certificate)
    subject = get_subject(certificate)
    print_text(
        f"Wrote {path} for {subject.role} {subject.name} of {subject.group}, "
        f"valid until {certificate.not_valid_after_utc:%F}."
    )


@command.command("revoke")
@authority_option
@click.argument("names", nargs=-1, metavar="[NAME]...", help="Members.")
@click.option("--group", metavar="NAME", help="Every member of a hospital.")
@click.option("--keep-newest-key", is_flag=True, help="Only the keys that have been replaced.")
@click.option(
    "--generation",
    type=click.IntRange(1, 2**62),
    metavar="ID",
    help="Nobody: shows the restored hub that names this id that the list is current.",
)
def revoke_certificates(
    directory: Path,
    names: Sequence[str],
    group: str | None,
    keep_newest_key: bool,
    generation: int | None,
) -> None:
    """Add every certificate of members to the revocation list."""
    if sum(map(bool, (names, group, generation))) != 1:
        raise InvalidRequestError("give either members' names or --group or --generation")
    authority = CertificateAuthority(directory)
    count = authority.revoke_certificates(*names, group=group, keep_newest_key=keep_newest_key)
    if generation:
        authority.confirm_revocations(generation)
    print_text(
        f"Revoked {count} certificate(s). This takes effect when an admin runs:\n"
        f"  riverbend certificate publish {directory / authority.revocation_list_path.name}"
    )


@command.command("reinstate")
@authority_option
@click.argument("name", metavar="NAME", help="A researcher with single sign-on, USER@ISSUER.")
def reinstate_login(directory: Path, name: str) -> None:
    """Lift the revocation of a login's name. Her unexpired certificates become valid again."""
    authority = CertificateAuthority(directory)
    reinstated_at = datetime.datetime.fromtimestamp(authority.reinstate_login(name), datetime.UTC)
    print_text(
        f"Reinstated {name}. Certificates that expired by {reinstated_at:%F %T} UTC stay revoked.\n"
        "This takes effect when an admin runs:\n"
        f"  riverbend certificate publish {directory / authority.revocation_list_path.name}"
    )


@command.command("publish")
@click.argument("path", type=Path, metavar="FILE", help="The authority's revocations.crl.")
@profile_option
def publish_revocations(path: Path, profile: Path) -> None:
    """Distribute the revocation list to every node, as the consortium's admin."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.publish_revocation_list(path)
    print_text("The hub has the list. Each hospital receives it with its next call to the hub.")


@command.command("recover")
@click.argument("path", type=Path, metavar="FILE", help="NAME.crl, beside the admin's certificate.")
@authority_option
def recover_revocations(path: Path, directory: Path) -> None:
    """Add the published revocations to an authority that was restored or copied."""
    count = CertificateAuthority(directory).recover_revocations(read_file(path))
    print_text(
        f"The list lacked {count} published entries. Renew each certificate in use that was signed "
        "after the backup, so that the authority has its record. If you have revoked a member "
        "since the restore, publish the list again, and check her key with `certificate list`."
    )


@command.command("list")
@authority_option
@format_option
def list_members(directory: Path, output_format: OutputFormat) -> None:
    """List each member's newest certificate, the earliest expiry first."""
    members = CertificateAuthority(directory).list_members()
    rows = [
        msgspec.structs.asdict(get_subject(certificate))
        | {"expires_at": certificate.not_valid_after_utc, "revoked": is_revoked}
        for certificate, is_revoked in sorted(members, key=lambda item: item[0].not_valid_after_utc)
    ]
    print_rows(rows, ["name", "role", "group", "expires_at", "revoked"], output_format)
