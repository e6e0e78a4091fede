"""Certificates as identities, TLS contexts and document signatures.

A certificate is signed directly by the consortium CA. Its subject names the member (CN), the role
(OU) and the group (O). One Ed25519 key signs both TLS handshakes and documents; the context prefix
keeps a signature for one kind of document from being valid for another, or for a handshake.
"""

import functools
import hashlib
import re
from typing import Literal

import msgspec
from cryptography import x509

Role = Literal["hub", "owner", "data_owner", "operator", "researcher", "admin"]

_LIST_PATTERN = re.compile(rb"-----BEGIN X509 CRL-----[^-]*-----END X509 CRL-----")
# A serial number is the certificate's issue number, and then this many random bits.
SERIAL_RANDOM_BIT_COUNT = 64


class Identity(msgspec.Struct, frozen=True, array_like=True):
    """What a certificate says. serial_number is hexadecimal, and expires_at is Unix time."""

    name: str
    role: Role
    group: str
    public_key: bytes
    serial_number: str
    expires_at: float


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
        limit = self.get_issue_limit(identity.name, identity.group, identity.public_key)
        if limit and read_issue_number(int(identity.serial_number, 16)) < limit:
            return True
        has_revoked_key = identity.public_key in self.public_keys
        return has_revoked_key or identity.serial_number in self.serial_numbers

    def get_issue_limit(self, name: str, group: str, public_key: bytes) -> int:
        """Return the lowest issue number that is not revoked for a member's key."""
        limits = self.issue_limits
        limit = max(limits.get(f"CN={name}", 0), limits.get(f"O={group}", 0))
        if f"CN={name}" not in limits:
            return limit
        # The latest rotation names the valid key, whatever the earlier ones say.
        own_limit = limits.get(format_rotation_subject(name, public_key), 0)
        prefix = format_rotation_subject(name, b"")
        rotation_limits = [value for key, value in limits.items() if key.startswith(prefix)]
        return max([limit, *(value for value in rotation_limits if value > own_limit)])

    def compute_digest(self) -> int:
        """Return a hash of the serial numbers. Lists of a restored authority can share a number."""
        return _hash_serial_numbers(self.serial_numbers)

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


def format_rotation_subject(name: str, kept_key: bytes) -> str:
    """Return the subject in issue_limits for all keys of name except kept_key."""
    return f"CN={name},except={kept_key.hex()}"


def read_issue_number(serial_number: int) -> int:
    """Return a certificate's issue number, or 0 for the 159 random bits of release 0.1 or 0.2."""
    issue_number = serial_number >> SERIAL_RANDOM_BIT_COUNT
    return 0 if issue_number >> 64 else issue_number


def _merge_issue_limits(issue_limits: list[dict[str, int]]) -> dict[str, int]:
    """Return the highest limit of each subject, which is the last in sorted order."""
    return dict(sorted(item for limits in issue_limits for item in limits.items()))


@functools.lru_cache(maxsize=16)
def _hash_serial_numbers(serial_numbers: frozenset[str]) -> int:
    return int.from_bytes(hashlib.sha256(" ".join(sorted(serial_numbers)).encode()).digest()[:8])


def _read_serial_numbers(pem: bytes) -> list[str]:
    return [f"{entry.serial_number:x}" for entry in x509.load_pem_x509_crl(pem)]
