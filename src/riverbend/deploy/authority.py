"""The consortium's offline certificate authority, and the keys and requests that members make.

An authority is a directory:

    ca.pem            the public root certificate
    ca.key            its private key
    issued/NAME.pem   every certificate issued to the member NAME, oldest key first
    revocations.crl   the numbered list of revoked certificates
    revocations.json  when that file was last written; see revocation_file.py
"""

import datetime
import functools
import re
import secrets
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Concatenate, ParamSpec, Self, TypeVar

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from riverbend.deploy.files import check_file_is_new, write_private_file
from riverbend.deploy.revocation_file import (
    BACKDATING,
    RevocationFile,
    build_generation_entry,
    build_key_entry,
    build_limit_entry,
)
from riverbend.system.configuration import CONSORTIUM_GROUP, HUB_GROUP, IdentityFiles
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError
from riverbend.system.files import lock_path, read_file, replace_file, sync_path
from riverbend.system.text import MEMBER_NAME_PATTERN
from riverbend.transport.delegation import (
    ISSUER_ROLE,
    format_expiry_subject,
    format_reinstatement_subject,
    get_issuer_name,
)
from riverbend.transport.identity import (
    ROLES,
    SERIAL_RANDOM_BIT_COUNT,
    Identity,
    RevocationList,
    encode_private_key,
    format_rotation_subject,
    load_certificate,
    read_identity,
    read_issue_number,
)

CERTIFIED_ROLES = (*ROLES, ISSUER_ROLE)
NODE_ROLES = ("hub", "owner")
DEFAULT_VALIDITY_DAYS = 730

_FIXED_GROUPS = {
    "hub": HUB_GROUP,
    "researcher": CONSORTIUM_GROUP,
    "admin": CONSORTIUM_GROUP,
    ISSUER_ROLE: CONSORTIUM_GROUP,
}
_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9._-]{0,63}")
_CERTIFICATE_PATTERN = re.compile(
    rb"(?m)-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----\r?$"
)
_ROOT_VALIDITY = datetime.timedelta(days=20 * 365)
_PEM = serialization.Encoding.PEM
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_read_identity = functools.partial(read_identity, roles=CERTIFIED_ROLES)


class Subject(msgspec.Struct, frozen=True):
    """The member that a certificate names: CN, OU and O."""

    name: str
    role: str
    group: str


def create_subject(name: str, role: str, group: str = "") -> Subject:
    """Validate a subject. group may be empty for a role that has only one possible group."""
    if role not in CERTIFIED_ROLES:
        raise InvalidRequestError(f"role {role!r} is not one of {', '.join(CERTIFIED_ROLES)}")
    fixed_group = _FIXED_GROUPS.get(role)
    group = group or fixed_group or ""
    if fixed_group and group != fixed_group:
        raise InvalidRequestError(f"role {role} requires group {fixed_group!r}, not {group!r}")
    reserved_groups = {"", CONSORTIUM_GROUP} | (set() if role == "operator" else {HUB_GROUP})
    if not fixed_group and group in reserved_groups:
        raise InvalidRequestError(f"role {role} requires a hospital as its group, not {group!r}")
    for field, value in (("name", name), ("group", group)):
        if not _NAME_PATTERN.fullmatch(value):
            raise InvalidRequestError(
                f"{field} {value!r} must be 1 to 64 lowercase letters, digits, '.', '_' or '-', "
                "starting with a letter or digit"
            )
    return Subject(name, role, group)


def get_subject(document: x509.Certificate | x509.CertificateSigningRequest) -> Subject:
    """Return the validated subject of a certificate or signing request."""
    values = []
    for oid in (NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.ORGANIZATION_NAME):
        attributes = document.subject.get_attributes_for_oid(oid)
        if len(attributes) != 1:
            raise InvalidRequestError(
                f"subject {document.subject.rfc4514_string()!r} must have one CN, one OU and one O"
            )
        values.append(str(attributes[0].value))
    return create_subject(*values)


def load_private_key(path: Path) -> Ed25519PrivateKey:
    """Read an unencrypted PEM Ed25519 private key."""
    try:
        private_key = serialization.load_pem_private_key(read_file(path), password=None)
    except (ValueError, TypeError):
        raise InvalidRequestError(f"{path} is not an unencrypted PEM private key") from None
    if not isinstance(private_key, Ed25519PrivateKey):
        raise InvalidRequestError(f"{path} is not an Ed25519 private key")
    return private_key


def load_signing_request(path: Path) -> x509.CertificateSigningRequest:
    """Read a PEM signing request, and check that its author holds the private key."""
    try:
        request = x509.load_pem_x509_csr(read_file(path))
    except ValueError:
        raise InvalidRequestError(f"{path} is not a PEM certificate signing request") from None
    if not request.is_signature_valid:
        raise InvalidRequestError(f"the signature of {path} is invalid")
    return request


def check_issuer(certificate: x509.Certificate, ca_certificate: x509.Certificate) -> None:
    """Raise InvalidRequestError unless ca_certificate signed certificate."""
    try:
        certificate.verify_directly_issued_by(ca_certificate)
    except (ValueError, TypeError, InvalidSignature):
        raise InvalidRequestError(
            f"the certificate of {certificate.subject.rfc4514_string()!r} was not issued by "
            "this certificate authority"
        ) from None


def write_certificate(path: Path, certificate: x509.Certificate) -> None:
    """Write a PEM certificate, atomically because a running node may reload it."""
    replace_file(path, certificate.public_bytes(_PEM))


def get_partial_key_path(private_key_path: Path) -> Path:
    """Return where a researcher's key for opening partials is stored, beside the signing key."""
    return private_key_path.with_suffix(".partial-key")


def create_signing_request(subject: Subject, output_directory: Path) -> Path:
    """Create the subject's keys and NAME.csr, the only file that leaves the site."""
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    private_key = Ed25519PrivateKey.generate()
    builder = x509.CertificateSigningRequestBuilder().subject_name(_encode_subject(subject))
    request_path = output_directory / f"{subject.name}.csr"
    with lock_path(output_directory):
        key_path = _prepare_key_path(subject, output_directory)
        # NAME.key is written last, so that an interrupted command can be repeated.
        replace_file(request_path, builder.sign(private_key, None).public_bytes(_PEM))
        write_private_file(key_path, encode_private_key(private_key))
    for path in (*output_directory.glob(f"{subject.name}.*key"), output_directory):
        sync_path(path)
    return request_path


def _hold_lock(
    method: Callable[Concatenate["CertificateAuthority", _Parameters], _Result],
) -> Callable[Concatenate["CertificateAuthority", _Parameters], _Result]:
    """Serialize a method that reads and then rewrites the directory, across processes."""

    def call_method(
        self: "CertificateAuthority", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        with lock_path(self.certificate_path):
            return method(self, *args, **kwargs)

    functools.update_wrapper(call_method, method)
    return call_method


class CertificateAuthority:
    """Signs, renews and revokes the certificates of one consortium."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        self.certificate_path = self.directory / "ca.pem"
        self._certificate = load_certificate(self.certificate_path)
        self._private_key = load_private_key(self.directory / "ca.key")
        self._revocation_file = RevocationFile(self.directory, self._certificate, self._private_key)
        self.revocation_list_path = self._revocation_file.path

    @classmethod
    def create(cls, directory: Path, name: str = "Riverbend consortium CA") -> Self:
        """Create a new authority, with an empty revocation list, in directory."""
        if not 0 < len(name.encode()) <= 64:
            raise InvalidRequestError(f"the authority's name {name!r} must have 1 to 64 bytes")
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        key_path, record_directory = directory / "ca.key", directory / "issued"
        with lock_path(directory):
            # An interrupted call has created record_directory, but not the revocation list.
            is_unused = record_directory.is_dir() and not any(record_directory.iterdir())
            if not is_unused or (directory / "revocations.crl").exists():
                check_file_is_new(key_path)
                record_directory.mkdir()
            if not key_path.exists():
                check_file_is_new(directory / "ca.pem")
                write_private_file(key_path, encode_private_key(Ed25519PrivateKey.generate()))
            sync_path(key_path)
            certificate = _create_root_certificate(name, load_private_key(key_path))
            write_certificate(directory / "ca.pem", certificate)
            authority = cls(directory)
            authority._revocation_file.create_empty_list()
        return authority

    @_hold_lock
    def issue_identity(
        self, name: str, role: str, group: str, output_directory: Path
    ) -> IdentityFiles:
        """Create NAME.key and NAME.pem in one step, for a deployment with a single custodian."""
        subject = create_subject(name, role, group)
        output_directory = output_directory.absolute()
        private_key = Ed25519PrivateKey.generate()
        key_path = _prepare_key_path(subject, output_directory)
        write_private_file(key_path, encode_private_key(private_key))
        certificate = self._issue_certificate(
            subject, private_key.public_key(), DEFAULT_VALIDITY_DAYS
        )
        certificate_path = output_directory / f"{name}.pem"
        certificate_path.write_bytes(certificate.public_bytes(_PEM))
        return IdentityFiles(
            ca_certificate=str(self.certificate_path),
            certificate=str(certificate_path),
            private_key=str(output_directory / f"{name}.key"),
        )

    @_hold_lock
    def sign_request(
        self,
        request: x509.CertificateSigningRequest,
        validity_days: int = DEFAULT_VALIDITY_DAYS,
        allow_new_key: bool = False,
    ) -> x509.Certificate:
        """Certify a request's subject and key. None of its extensions is copied.

        A name identifies one member, so a second key for it requires allow_new_key.
        """
        subject, public_key = get_subject(request), request.public_key()
        if not isinstance(public_key, Ed25519PublicKey):
            raise InvalidRequestError(f"the key of {subject.name!r} is not an Ed25519 key")
        issued = self.list_certificates(subject.name)
        if issued and get_subject(issued[0]) != subject:
            raise ConflictError(
                f"name {subject.name!r} is already issued as {issued[0].subject.rfc4514_string()}"
            )
        is_other_key = issued and issued[-1].public_key() != public_key
        if is_other_key and not allow_new_key:
            raise ConflictError(
                f"name {subject.name!r} is already issued with another key; "
                "pass --new-key if the same member is replacing it"
            )
        self._check_key_is_not_revoked(subject.name, public_key)
        if is_other_key and any(item.public_key() == public_key for item in issued):
            raise ConflictError(f"this key of {subject.name!r} was replaced; request a new one")
        return self._issue_certificate(subject, public_key, validity_days)

    @_hold_lock
    def renew_certificate(
        self, certificate: x509.Certificate, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> x509.Certificate:
        """Certify the same subject and key for a new period. The old certificate stays valid."""
        check_issuer(certificate, self._certificate)
        subject, public_key = get_subject(certificate), certificate.public_key()
        assert isinstance(public_key, Ed25519PublicKey)
        self._check_key_is_not_revoked(subject.name, public_key, certificate)
        return self._issue_certificate(subject, public_key, validity_days, certificate)

    def renew_expiring_certificates(
        self, period_days: int, validity_days: int = DEFAULT_VALIDITY_DAYS
    ) -> Iterator[x509.Certificate]:
        """Yield a renewal for each member whose key's certificate expires within period_days.

        A revoked or expired member is left out. An earlier renewal is yielded again and not
        repeated, so an interrupted call can be repeated.
        """
        if validity_days <= period_days:
            raise InvalidRequestError(
                f"validity_days is {validity_days}, so a renewal would expire within the period too"
            )
        now = datetime.datetime.now(datetime.UTC)
        end_time = now + datetime.timedelta(days=period_days)
        for newest, is_revoked in self.list_members():
            issued = self.list_certificates(get_subject(newest).name)
            issued = [item for item in issued if item.public_key() == newest.public_key()]
            if is_revoked or not any(now < item.not_valid_after_utc <= end_time for item in issued):
                continue
            latest = max(issued, key=lambda item: item.not_valid_after_utc)
            is_renewed = latest.not_valid_after_utc > end_time
            yield latest if is_renewed else self.renew_certificate(latest, validity_days)

    @_hold_lock
    def revoke_certificates(
        self, *names: str, group: str | None = None, keep_newest_key: bool = False
    ) -> int:
        """Revoke the certificates of names and of group's members, and return how many were added.

        That includes renewals, and those that a restored directory has no record of.
        keep_newest_key spares the certificates of the newest key, to complete a key rotation.
        """
        revocations = self._revocation_file.read_current_revocations()
        subjects = [f"CN={name}" for name in names]
        if group:
            members = (get_subject(certificate) for certificate, _ in self.list_members())
            if not (member_names := [item.name for item in members if item.group == group]):
                raise NotFoundError(f"no certificate was issued to a member of {group!r}")
            names, subjects = (*names, *member_names), [*subjects, f"O={group}"]
        additions, issue_limit = [], revocations.compute_next_limit()
        issue_limits = {} if keep_newest_key else dict.fromkeys(subjects, issue_limit)
        has_replaced_key, login_names = False, set(filter(get_issuer_name, names))
        for name in dict.fromkeys(names):
            if name in login_names:
                self._check_login_name(name)
                continue
            issued = list(map(_read_identity, self.list_certificates(name)))
            if not issued:
                raise NotFoundError(f"no certificate was issued to {name!r}")
            if keep_newest_key and issued[0].role == ISSUER_ROLE:
                # Only the issuer's issue number tells the certificates of its two keys apart.
                raise ConflictError(f"revoke the issuer {name!r} whole, and then sign its new key")
            kept_key = _get_newest_key(issued) if keep_newest_key else None
            revoked = [item for item in issued if item.public_key != kept_key]
            has_replaced_key |= bool(revoked)
            if kept_key and revoked:
                issue_limits |= _build_rotation_limits(issued[-1], revocations, issue_limit)
            for item in revoked:
                if item.serial_number not in revocations.serial_numbers:
                    additions.append(build_key_entry(int(item.serial_number, 16), item.public_key))
                elif item.public_key not in revocations.public_keys:
                    # Release 0.2 listed no keys, and a list is newer only by its serial numbers.
                    additions.append(build_key_entry(x509.random_serial_number(), item.public_key))
        if keep_newest_key and not has_replaced_key:
            # An unrecorded key could be the replaced one, or the one in use.
            raise ConflictError(
                f"no replaced key of {group or ', '.join(names)!r} is recorded; sign a new key "
                "with --new-key first"
            )
        certificate_count = len(additions) + (0 if keep_newest_key else len(login_names))
        if issue_limits:
            additions.append(build_limit_entry(issue_limits))
        if additions:
            self._revocation_file.append_entries(additions)
        return certificate_count

    @_hold_lock
    def confirm_revocations(self, generation: int) -> None:
        """Add a hub generation's random id, which shows that hub that the list is current."""
        if f"{generation:x}" not in self._revocation_file.read_current_revocations().serial_numbers:
            self._revocation_file.append_entries([build_generation_entry(generation)])

    @_hold_lock
    def reinstate_login(self, name: str) -> int:
        """Lift the revocation of USER@ISSUER, and return the Unix time of this reinstatement.

        Her certificates that have expired by then stay revoked, and the others become valid.
        """
        self._check_login_name(name)
        revocations = self._revocation_file.read_current_revocations()
        if not revocations.is_login_revoked(name):
            raise ConflictError(f"{name!r} is not revoked")
        limit = revocations.compute_next_limit()
        reinstated_at = int(datetime.datetime.now(datetime.UTC).timestamp())
        issue_limits = {
            format_reinstatement_subject(name): limit,
            format_expiry_subject(name, limit): reinstated_at,
        }
        self._revocation_file.append_entries([build_limit_entry(issue_limits)])
        return reinstated_at

    def _check_login_name(self, name: str) -> None:
        """The authority has no record of logins, only of their issuers."""
        roles = {get_subject(item).role for item in self.list_certificates(get_issuer_name(name))}
        if roles != {ISSUER_ROLE} or not MEMBER_NAME_PATTERN.fullmatch(name):
            raise NotFoundError(f"{name!r} is not a lowercase USER@ISSUER of a certified issuer")

    @_hold_lock
    def recover_revocations(self, published_pem: bytes) -> int:
        """Make a restored directory usable, and return how many published entries it lacked."""
        return self._revocation_file.add_published_entries(published_pem)

    def list_certificates(self, name: str) -> list[x509.Certificate]:
        """Return every certificate issued to name, oldest key first."""
        path = self._get_record_path(name)
        if not _NAME_PATTERN.fullmatch(name) or not path.exists():
            return []
        # A record of release 0.2 can have a torn block, whose certificate nobody received.
        blocks = _CERTIFICATE_PATTERN.findall(read_file(path))
        return list(map(x509.load_pem_x509_certificate, blocks))

    def list_members(self) -> list[tuple[x509.Certificate, bool]]:
        """Return each member's newest certificate, in name order, and whether it is revoked."""
        revocations = self._revocation_file.read_revocations()
        names = sorted(path.stem for path in (self.directory / "issued").glob("*.pem"))
        certificates = [item for name in names for item in self.list_certificates(name)[-1:]]
        return [(item, revocations.is_revoked(_read_identity(item))) for item in certificates]

    def _get_record_path(self, name: str) -> Path:
        return self.directory / "issued" / f"{name}.pem"

    def _check_key_is_not_revoked(
        self, name: str, public_key: Ed25519PublicKey, *unrecorded: x509.Certificate
    ) -> None:
        revocations = self._revocation_file.read_current_revocations()
        for item in (*self.list_certificates(name), *unrecorded):
            if item.public_key() == public_key and revocations.is_revoked(_read_identity(item)):
                raise ConflictError(f"this key of {name!r} is revoked; request a new one")

    def _issue_certificate(
        self,
        subject: Subject,
        public_key: Ed25519PublicKey,
        validity_days: int,
        renewed: x509.Certificate | None = None,
    ) -> x509.Certificate:
        if not 0 < validity_days <= _ROOT_VALIDITY.days:
            raise InvalidRequestError(
                f"validity_days is {validity_days}; it must be 1 to {_ROOT_VALIDITY.days}"
            )
        validity = datetime.timedelta(days=validity_days)
        counter = self._revocation_file.read_current_revocations().get_counter()
        # A renewal keeps its number, so it escapes no revocation, even one that the list lacks.
        issue_number = read_issue_number(renewed.serial_number) if renewed else counter
        certificate = build_member_certificate(
            subject, public_key, self._certificate, validity, issue_number
        ).sign(self._private_key, None)
        # Only a recorded certificate can be revoked, so the record must be durable first.
        issued = self.list_certificates(subject.name)
        # A renewal does not make its key the newest.
        ends = [index + 1 for index, item in enumerate(issued) if item.public_key() == public_key]
        index = max(ends, default=len(issued))
        unrecorded = [renewed] if renewed and renewed not in issued else []
        issued[index:index] = [*unrecorded, certificate]
        record = b"".join(item.public_bytes(_PEM) for item in issued)
        replace_file(self._get_record_path(subject.name), record)
        return certificate


def build_member_certificate(
    subject: Subject,
    public_key: Ed25519PublicKey,
    issuer: x509.Certificate,
    validity: datetime.timedelta,
    issue_number: int,
) -> x509.CertificateBuilder:
    """Return a certificate that only lacks the signature of issuer's key."""
    usages, issuer_key = [ExtendedKeyUsageOID.CLIENT_AUTH], issuer.public_key()
    if subject.role in NODE_ROLES:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
    assert isinstance(issuer_key, Ed25519PublicKey)
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key)
    return (
        _start_certificate(_encode_subject(subject), issuer.subject, public_key, validity)
        .serial_number(_create_serial_number(issue_number))
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_create_key_usage(is_authority=False), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(key_identifier, critical=False)
    )


def _get_newest_key(issued: list[Identity]) -> bytes:
    """Release 0.2 recorded a renewal of a replaced key just like a return to it."""
    keys = [identity.public_key for identity in issued]
    if keys[-1] != list(dict.fromkeys(keys))[-1]:
        raise ConflictError(
            f"the newest key of {issued[-1].name!r} is ambiguous, because a replaced key was "
            "certified again; sign a new key with --new-key first"
        )
    return keys[-1]


def _build_rotation_limits(
    kept: Identity, revocations: RevocationList, issue_limit: int
) -> dict[str, int]:
    """Return the issue limits that make kept its member's only valid key, unless it is outdated."""
    subject = format_rotation_subject(kept.name, kept.public_key)
    # After a restore, the key in use may then be a later one without a record.
    if subject in revocations.issue_limits or revocations.is_revoked(kept):
        return {}
    return {f"CN={kept.name}": 0, subject: issue_limit}


def _create_serial_number(issue_number: int) -> int:
    return issue_number << SERIAL_RANDOM_BIT_COUNT | secrets.randbits(SERIAL_RANDOM_BIT_COUNT)


def _create_root_certificate(name: str, private_key: Ed25519PrivateKey) -> x509.Certificate:
    subject_name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    return (
        _start_certificate(subject_name, subject_name, private_key.public_key(), _ROOT_VALIDITY)
        .serial_number(x509.random_serial_number())
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_create_key_usage(is_authority=True), critical=True)
        .sign(private_key, None)
    )


def _prepare_key_path(subject: Subject, output_directory: Path) -> Path:
    """Return the path of NAME.key, which must not exist, and create a researcher's partial key."""
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    private_key_path = output_directory / f"{subject.name}.key"
    check_file_is_new(private_key_path)
    partial_key_path = get_partial_key_path(private_key_path)
    # An existing partial key outlives a key rotation, because it opens the earlier results.
    if subject.role == "researcher" and not partial_key_path.exists():
        write_private_file(partial_key_path, encode_private_key(X25519PrivateKey.generate()))
    return private_key_path


def _encode_subject(subject: Subject) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, subject.group),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, subject.role),
            x509.NameAttribute(NameOID.COMMON_NAME, subject.name),
        ]
    )


def _start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: Ed25519PublicKey,
    validity: datetime.timedelta,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .not_valid_before(now - BACKDATING)
        .not_valid_after(now + validity)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_key_usage(is_authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
