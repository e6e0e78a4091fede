"""Certificates as identities, TLS contexts and document signatures.

A certificate is signed by the consortium CA, or as in delegation.py. Its subject names the member
(CN), the role (OU) and the group (O).
One Ed25519 key signs both TLS handshakes and documents; the context prefix
keeps a signature for one kind of document from being valid for another, or for a handshake.
"""

import functools
import hashlib
import itertools
import logging
import math
import re
import time
from collections.abc import Container
from pathlib import Path
from typing import Literal, cast, get_args

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat import asn1
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.x509.oid import NameOID
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey
from OpenSSL import SSL

from riverbend.protocol.encoding import Signed
from riverbend.protocol.merkle import compute_root
from riverbend.system.configuration import CONSORTIUM_GROUP, IdentityFiles
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, RiverbendError
from riverbend.system.files import lock_path, read_file, replace_file
from riverbend.system.text import MEMBER_NAME_PATTERN
from riverbend.transport import delegation
from riverbend.transport.tls import create_context, decline_unneeded_handshakes

Role = Literal["hub", "owner", "data_owner", "operator", "researcher", "admin"]
ROLES: tuple[Role, ...] = get_args(Role)
NODE_ROLES: tuple[Role, ...] = ("hub", "owner")
DocumentKind = Literal[
    "request",
    "decision",
    "endorsement",
    "run",
    "partial",
    "receipt",
    "audit",
    "closure",
    "closure_root",
    "membership",
    "catalog",
    "comment",
]

# The role that may sign each kind of document. A data owner may also sign a comment.
_SIGNER_ROLES: dict[DocumentKind, Role] = {
    "request": "researcher",
    "run": "researcher",
    "decision": "data_owner",
    "endorsement": "owner",
    "partial": "owner",
    "receipt": "owner",
    "audit": "owner",
    "closure": "hub",
    "closure_root": "hub",
    "membership": "admin",
    "catalog": "researcher",
    "comment": "researcher",
}
_CONTEXTS = {kind: f"riverbend/1/{kind}\0".encode() for kind in _SIGNER_ROLES}
_SIGNATURE_BYTES = 64
_CERTIFICATE_ERRORS = (
    ValueError,
    TypeError,
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.DuplicateExtension,
    x509.InvalidVersion,
    x509.UnsupportedGeneralNameType,
)
_LIST_PATTERN = re.compile(rb"-----BEGIN X509 CRL-----[^-]*-----END X509 CRL-----")
# An entry's extension with the issue_limits of RevocationList, as a JSON object in a UTF8String.
ISSUE_LIMITS_OID = x509.ObjectIdentifier("2.25.135856554613058141225500881787702901457")
# A serial number is the certificate's issue number, and then this many random bits.
SERIAL_RANDOM_BIT_COUNT = 64
# An issue number is the value of the authority's revocation counter when it signed the key. Release
# 0.3 used Unix nanoseconds, so the counter starts above all of those.
_FIRST_COUNTER_VALUE = 2**63
# Every signed document holds a certificate. A login's, with the longest names, is under half this.
MAX_CERTIFICATE_BYTES = 4096
_logger = logging.getLogger(__name__)


class Identity(msgspec.Struct, frozen=True, array_like=True):
    """What a certificate says. serial_number is hexadecimal, and expires_at is Unix time."""

    name: str
    role: Role
    group: str
    public_key: bytes
    serial_number: str
    expires_at: float


def load_certificate(path: Path) -> x509.Certificate:
    """Read a PEM certificate."""
    try:
        return x509.load_pem_x509_certificate(read_file(path))
    except ValueError:
        raise InvalidRequestError(f"{path} is not a PEM certificate") from None


def encode_private_key(private_key: Ed25519PrivateKey | X25519PrivateKey) -> bytes:
    """Return an unencrypted PEM private key."""
    return private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def read_identity(certificate: x509.Certificate, roles: Container[str] = ROLES) -> Identity:
    """Return the identity in a certificate whose issuer the caller has already verified."""
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    role = subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME)
    public_key = certificate.public_key()
    if role not in roles or not isinstance(public_key, Ed25519PublicKey):
        raise PermissionDeniedError("the certificate lacks a Riverbend role or an Ed25519 key")
    return Identity(
        name=subject.get(NameOID.COMMON_NAME, ""),
        role=cast(Role, role),
        group=subject.get(NameOID.ORGANIZATION_NAME, ""),
        public_key=public_key.public_bytes_raw(),
        serial_number=f"{certificate.serial_number:x}",
        expires_at=certificate.not_valid_after_utc.timestamp(),
    )


class RevocationList(msgspec.Struct, frozen=True):
    """The union of verified certificate revocation lists, whose PEM blocks are in encoded.

    number counts the entries, so it grows with every revocation. The authority's own
    CRL number, which format_version 1 has there, repeats after its directory is restored.
    """

    number: int = 0
    serial_numbers: frozenset[str] = frozenset()
    encoded: bytes = b""
    format_version: int = 1
    # The keys of the revoked certificates. Release 0.2 recorded none.
    public_keys: frozenset[bytes] = frozenset()
    # For "CN=name" and "O=group", the issue number below which their certificates are revoked.
    # "CN=name,except=KEY" spares one hexadecimal key, and is accompanied by "CN=name".
    issue_limits: dict[str, int] = {}

    def is_revoked(self, identity: Identity) -> bool:
        """Tell whether the identity's certificate, its key, its member or its group is revoked."""
        if not (self.serial_numbers or self.public_keys or self.issue_limits):
            return False
        limit = self.get_issue_limit(identity.name, identity.group, identity.public_key)
        if limit and read_issue_number(int(identity.serial_number, 16)) < limit:
            return True
        if "@" in identity.name and identity.expires_at <= self.get_reinstated_at(identity.name):
            # A login's runs outlast its certificate, and must stay revoked.
            return True
        has_revoked_key = identity.public_key in self.public_keys
        return has_revoked_key or identity.serial_number in self.serial_numbers

    def get_issue_limit(self, name: str, group: str, public_key: bytes) -> int:
        """Return the lowest issue number that is not revoked for a member's key."""
        limits = self.issue_limits
        limit = max(limits.get(f"CN={name}", 0), limits.get(f"O={group}", 0))
        if issuer_name := delegation.get_issuer_name(name):
            # A login's certificate has the issue number of its issuer, and is revoked with it.
            limit = max(limits.get(f"CN={issuer_name}", 0), limits.get(f"O={group}", 0))
            return 2**64 if self.is_login_revoked(name) else limit
        if f"CN={name}" not in limits:
            return limit
        # The latest rotation names the valid key, whatever the earlier ones say.
        own_limit = limits.get(format_rotation_subject(name, public_key), 0)
        prefix = format_rotation_subject(name, b"")
        rotation_limits = [value for key, value in limits.items() if key.startswith(prefix)]
        return max([limit, *(value for value in rotation_limits if value > own_limit)])

    def is_login_revoked(self, name: str) -> bool:
        """Return whether all certificates of USER@ISSUER are revoked, future ones included."""
        reinstatement = self.issue_limits.get(delegation.format_reinstatement_subject(name), 0)
        return self.issue_limits.get(f"CN={name}", 0) > reinstatement

    def get_reinstated_at(self, name: str) -> int:
        """Return the Unix time of the latest reinstatement of USER@ISSUER, or 0."""
        reinstatement = self.issue_limits.get(delegation.format_reinstatement_subject(name), 0)
        return self.issue_limits.get(delegation.format_expiry_subject(name, reinstatement), 0)

    def get_counter(self) -> int:
        """Return the issue number of a key that is signed now. Each revocation increases it."""
        return max([_FIRST_COUNTER_VALUE, *self.issue_limits.values()])

    def compute_next_limit(self) -> int:
        """Return a new revocation's issue limit. The clock orders it after those of a lost list."""
        # The bound on the clock keeps issue numbers within 64 bits.
        return max(self.get_counter() + 1, _FIRST_COUNTER_VALUE + min(time.time_ns(), 2**62))

    def has_diverged_from(self, other: "RevocationList") -> bool:
        """Return whether the authority signed none of the lists knowing all of their entries."""
        serial_numbers = self.serial_numbers | other.serial_numbers
        blocks = _LIST_PATTERN.findall(self.encoded + other.encoded)
        is_covered = any(serial_numbers.issubset(_read_serial_numbers(item)) for item in blocks)
        return bool(serial_numbers) and not is_covered

    def compute_digest(self) -> int:
        """Return a hash of the serial numbers. Lists of a restored authority can share a number."""
        return _hash_serial_numbers(self.serial_numbers)

    def may_extend(self, digest: int) -> bool:
        """Return whether this list may have a revocation that the list with digest lacks."""
        return bool(self.serial_numbers) and digest != self.compute_digest()

    def merge(self, other: "RevocationList") -> "RevocationList":
        """Return the revocations of both, without the blocks that other makes redundant."""
        serial_numbers = self.serial_numbers | other.serial_numbers
        encoded = self.encoded
        if serial_numbers != self.serial_numbers:
            blocks = [
                block
                for block in _LIST_PATTERN.findall(self.encoded)
                if not other.serial_numbers.issuperset(_read_serial_numbers(block))
            ]
            encoded = b"\n".join([*blocks, other.encoded])
        public_keys = self.public_keys | other.public_keys
        limits = _merge_issue_limits([self.issue_limits, other.issue_limits])
        return RevocationList(len(serial_numbers), serial_numbers, encoded, 2, public_keys, limits)

    def check_identity(self, identity: Identity, grace_seconds: float = 0) -> None:
        """Raise PermissionDeniedError if the identity's certificate is revoked or has expired."""
        if self.is_revoked(identity):
            raise PermissionDeniedError(
                f"the certificate of {identity.name} is revoked", is_certificate_invalid=True
            )
        if identity.expires_at + grace_seconds < time.time():
            raise PermissionDeniedError(
                f"the certificate of {identity.name} has expired", is_certificate_invalid=True
            )

    def list_serial_numbers(self) -> list[str]:
        """Return the serial numbers in the order of their revocation."""
        blocks = _LIST_PATTERN.findall(self.encoded)
        return list(dict.fromkeys(item for block in blocks for item in _read_serial_numbers(block)))


def format_rotation_subject(name: str, kept_key: bytes) -> str:
    """Return the subject in issue_limits for all keys of name except kept_key."""
    return f"CN={name},except={kept_key.hex()}"


def read_issue_number(serial_number: int) -> int:
    """Return a certificate's issue number, or 0 for the 159 random bits of release 0.1 or 0.2."""
    issue_number = serial_number >> SERIAL_RANDOM_BIT_COUNT
    return 0 if issue_number >> 64 else issue_number


def split_revocation_lists(pem: bytes) -> list[x509.CertificateRevocationList]:
    """Return the lists in pem, without verifying their signatures."""
    return list(map(x509.load_pem_x509_crl, _LIST_PATTERN.findall(pem)))


def read_revocations(pem: bytes, selected_serials: Container[str] | None = None) -> RevocationList:
    """Return the revocations in PEM lists whose signatures the caller trusts.

    With selected_serials, only those entries count, although encoded still has all.
    """
    serial_numbers, public_keys, issue_limits = set(), set(), []
    for entry in itertools.chain.from_iterable(split_revocation_lists(pem)):
        serial_number = f"{entry.serial_number:x}"
        if selected_serials is not None and serial_number not in selected_serials:
            continue
        serial_numbers.add(serial_number)
        for extension in entry.extensions:
            if extension.oid == x509.SubjectKeyIdentifier.oid:
                public_keys.add(asn1.decode_der(bytes, extension.value.public_bytes()))
            elif extension.oid == ISSUE_LIMITS_OID:
                text = asn1.decode_der(str, extension.value.public_bytes())
                issue_limits.append(msgspec.json.decode(text, type=dict[str, int]))
    keys, limits = frozenset(public_keys), _merge_issue_limits(issue_limits)
    return RevocationList(len(serial_numbers), frozenset(serial_numbers), pem, 2, keys, limits)


def _merge_issue_limits(issue_limits: list[dict[str, int]]) -> dict[str, int]:
    """Return the highest limit of each subject, which is the last in sorted order."""
    return dict(sorted(item for limits in issue_limits for item in limits.items()))


@functools.lru_cache(maxsize=16)
def _hash_serial_numbers(serial_numbers: frozenset[str]) -> int:
    return int.from_bytes(hashlib.sha256(" ".join(sorted(serial_numbers)).encode()).digest()[:8])


def _read_serial_numbers(pem: bytes) -> list[str]:
    return [f"{entry.serial_number:x}" for entry in x509.load_pem_x509_crl(pem)]


def check_signature(kind: DocumentKind, signed: Signed, signer: Identity) -> None:
    """Check the role and signature of signer, which is the verified signed.certificate."""
    if signer.role != _SIGNER_ROLES[kind] and (kind, signer.role) != ("comment", "data_owner"):
        raise PermissionDeniedError(f"role {signer.role} of {signer.name} cannot sign a {kind}")
    message, signature = _CONTEXTS[kind] + signed.payload, signed.signature
    if kind == "closure" and (path := signature[_SIGNATURE_BYTES:]):
        # The hub signs a batch of closures at once. Each has its Merkle path after that signature.
        message = _CONTEXTS["closure_root"] + compute_root(signed.payload, path)
        signature = signature[:_SIGNATURE_BYTES]
    try:
        # libsodium takes 60% of OpenSSL's time, and also refuses points of small order.
        VerifyKey(signer.public_key).verify(message, signature)
    except CryptoError:
        raise PermissionDeniedError(f"the signature of the {kind} is invalid") from None


def _identify_delegated(certificate: x509.Certificate, issuer: x509.Certificate) -> Identity:
    """Return the identity in certificate, if it is within the powers of the verified issuer."""
    issuer_name = read_identity(issuer, [delegation.ISSUER_ROLE]).name
    certificate.verify_directly_issued_by(issuer)
    identity = read_identity(certificate)
    if (
        (identity.role, identity.group) != ("researcher", CONSORTIUM_GROUP)
        or not MEMBER_NAME_PATTERN.fullmatch(identity.name)
        or delegation.get_issuer_name(identity.name) != issuer_name
        or read_issue_number(certificate.serial_number) != read_issue_number(issuer.serial_number)
        or certificate.not_valid_after_utc > issuer.not_valid_after_utc
    ):
        raise PermissionDeniedError(
            f"the issuer {issuer_name} can certify only researchers named USER@{issuer_name}, "
            "with its own issue number and within its own validity"
        )
    return identity


class Verifier:
    """Checks certificates and signatures against the CA certificate alone."""

    def __init__(self, ca_certificate_pem: bytes) -> None:
        self._ca_certificate = x509.load_pem_x509_certificate(ca_certificate_pem)
        self.identify = functools.lru_cache(maxsize=4096)(self._identify)

    def __reduce__(self) -> tuple[object, ...]:
        """Let users copy or pickle a result, which refers to its verifier."""
        return _load_verifier, (self._ca_certificate.public_bytes(serialization.Encoding.PEM),)

    def _identify(self, certificate_der: bytes) -> Identity:
        if (byte_count := len(certificate_der)) > MAX_CERTIFICATE_BYTES:
            raise PermissionDeniedError(
                f"the certificate has {byte_count} bytes, and the limit is {MAX_CERTIFICATE_BYTES}"
            )
        try:
            certificate = x509.load_der_x509_certificate(certificate_der)
            if issuer := delegation.find_issuer_certificate(certificate):
                issuer.verify_directly_issued_by(self._ca_certificate)
                return _identify_delegated(certificate, issuer)
            certificate.verify_directly_issued_by(self._ca_certificate)
            return read_identity(certificate)
        except _CERTIFICATE_ERRORS:
            raise PermissionDeniedError("the consortium CA did not issue the certificate") from None

    def verify(self, kind: DocumentKind, signed: Signed) -> Identity:
        """Return the signer. Expiry is not checked, so that stored documents stay verifiable."""
        signer = self.identify(signed.certificate)
        check_signature(kind, signed, signer)
        return signer

    def load_revocation_list(self, pem: bytes) -> RevocationList:
        """Verify one or more PEM certificate revocation lists, and return their union."""
        if not (blocks := _LIST_PATTERN.findall(pem)):
            raise InvalidRequestError("malformed revocation list: it has no X509 CRL block")
        lists = map(self._load_revocation_block, blocks)
        return functools.reduce(RevocationList.merge, lists, RevocationList())

    def _load_revocation_block(self, pem: bytes) -> RevocationList:
        ca_key = self._ca_certificate.public_key()
        try:
            crl = x509.load_pem_x509_crl(pem)
        except _CERTIFICATE_ERRORS as error:
            raise InvalidRequestError(f"malformed revocation list: {error}") from None
        if not isinstance(ca_key, Ed25519PublicKey) or not crl.is_signature_valid(ca_key):
            raise PermissionDeniedError("the consortium CA did not sign the revocation list")
        return read_revocations(pem + b"\n")


class Credentials:
    """A member's key and certificate, and what it trusts.

    Every revocation that it has seen is kept beside the certificate, where the loss of a node's
    data directory does not affect it.
    """

    # The Unix time from which a connection needs a renewed certificate.
    renewal_time = math.inf

    def __init__(self, files: IdentityFiles) -> None:
        self._files = files
        self.revocation_path = Path(files.certificate).with_suffix(".crl")
        self.reload()
        self._revocations = self._read_revocations()

    @property
    def revocations(self) -> RevocationList:
        """The certificates that are refused, as callers and as servers."""
        return self._revocations

    def check_own_identity(self) -> None:
        """Raise PermissionDeniedError if no node would accept these credentials."""
        self.revocations.check_identity(self.identity)

    async def renew_certificate(self) -> None:
        """Precedes each dial. Only the credentials of a login can renew themselves."""

    def adopt_revocations(self, revocations: RevocationList) -> None:
        """Enforce and store a verified list in addition to the current one."""
        if revocations.serial_numbers <= self._revocations.serial_numbers:
            return
        # A list that release 0.2 stored has its keys and issue limits only in encoded.
        revocations = revocations.merge(read_revocations(revocations.encoded))
        self._revocations = self._revocations.merge(revocations)
        try:
            # Another process of this member may be storing a newer list.
            with lock_path(Path(self._files.certificate)):
                stored = self._read_revocations()
                if (merged := stored.merge(self._revocations)).number > stored.number:
                    replace_file(self.revocation_path, merged.encoded)
        except OSError as error:
            _logger.warning("cannot store %s: %s", self.revocation_path, error.strerror)

    def _read_revocations(self) -> RevocationList:
        """A missing or damaged file counts as empty, and the next connection replaces it."""
        try:
            return self.verifier.load_revocation_list(read_file(self.revocation_path))
        except RiverbendError:
            return RevocationList()

    def reload(self) -> None:
        """Read the files again. New connections and signatures use the new certificate."""
        files = self._files
        try:
            verifier = _load_verifier(Path(files.ca_certificate).read_bytes())
            certificate = x509.load_pem_x509_certificate(Path(files.certificate).read_bytes())
            key = serialization.load_pem_private_key(Path(files.private_key).read_bytes(), None)
        except (OSError, *_CERTIFICATE_ERRORS) as error:
            raise InvalidRequestError(f"cannot load {files.certificate}: {error}") from None
        if not isinstance(key, Ed25519PrivateKey) or key.public_key() != certificate.public_key():
            raise InvalidRequestError(f"{files.private_key} is not the key of {files.certificate}")
        self.verifier = verifier
        self.identity = read_identity(certificate)
        self.certificate = certificate.public_bytes(serialization.Encoding.DER)
        self._private_key = key
        self.__dict__.pop("tls_context", None)

    def sign(self, kind: DocumentKind, payload: bytes) -> Signed:
        """Sign an encoded document of the given kind."""
        return Signed(payload, self.certificate, self._private_key.sign(_CONTEXTS[kind] + payload))

    @functools.cached_property
    def tls_context(self) -> SSL.Context:
        """The context for new connections."""
        certificate = x509.load_der_x509_certificate(self.certificate)
        context = create_context(self._files.ca_certificate, certificate, self._private_key)
        if self.identity.role in NODE_ROLES:
            delegation.accept_delegated_peers(context, self.verifier.identify)
            decline_unneeded_handshakes(
                context, lambda digest: self._revocations.may_extend(digest)
            )
        return context


@functools.lru_cache(maxsize=16)
def _load_verifier(ca_certificate_pem: bytes) -> Verifier:
    return Verifier(ca_certificate_pem)
