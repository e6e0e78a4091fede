"""The authority's revocation list, which is used only while it is known to be current.

A directory that was restored from a backup can lack published revocations. No copy of a file keeps
its change time, so revocations.json records that time, and a mismatch reveals the restore. A disk
image does keep it. Then `certificate publish` reports that the lists have diverged.
"""

import datetime
import itertools
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.hazmat import asn1
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from riverbend.system.errors import ConflictError
from riverbend.system.files import read_file, replace_file
from riverbend.transport.identity import (
    ISSUE_LIMITS_OID,
    RevocationList,
    Verifier,
    read_revocations,
    split_revocation_lists,
)

# Certificates and lists are backdated, so that a machine with a slow clock accepts them at once.
BACKDATING = datetime.timedelta(days=1)
_PEM = serialization.Encoding.PEM


class _LastWrite(msgspec.Struct):
    # None during a write, so that a killed command can be repeated.
    change_time_nanoseconds: int | None
    format_version: Literal[1] = 1


class RevocationFile:
    """revocations.crl in directory. The caller holds the authority's lock."""

    def __init__(
        self, directory: Path, certificate: x509.Certificate, private_key: Ed25519PrivateKey
    ) -> None:
        self.path = directory / "revocations.crl"
        self._last_write_path = self.path.with_suffix(".json")
        self._certificate = certificate
        self._private_key = private_key
        self._verifier = Verifier(certificate.public_bytes(_PEM))

    def read_revocations(self) -> RevocationList:
        """Return the stored revocations, which may be outdated."""
        return self._verifier.load_revocation_list(read_file(self.path))

    def read_current_revocations(self) -> RevocationList:
        """Return the stored revocations, or raise ConflictError if the file is a copy."""
        revocations = self.read_revocations()
        try:
            last_write = msgspec.json.decode(self._last_write_path.read_bytes(), type=_LastWrite)
        except FileNotFoundError:
            # Release 0.3 wrote none.
            last_write = _LastWrite(None)
        except msgspec.DecodeError as error:
            raise self._build_copy_error() from error
        change_time = self.path.stat().st_ctime_ns
        if last_write.change_time_nanoseconds is None:
            self._record_write(change_time)
        elif last_write.change_time_nanoseconds != change_time:
            raise self._build_copy_error()
        return revocations

    def _build_copy_error(self) -> ConflictError:
        return ConflictError(
            f"{self.path} has been restored, copied or changed, so it may lack published "
            "revocations; run `riverbend certificate recover FILE` with the admin's NAME.crl or, "
            "if no list was ever published, with this file"
        )

    def add_published_entries(self, pem: bytes) -> int:
        """Merge the lists in pem into the file, and return how many entries it lacked."""
        published = self._verifier.load_revocation_list(pem)
        own = self.read_revocations()
        additions = _reissue_limits(own, published)
        # The published entries stay a prefix, which is how a run names the list that it knew.
        self._write_list(split_revocation_lists(published.encoded + own.encoded), additions)
        return len(published.serial_numbers - own.serial_numbers)

    def create_empty_list(self) -> None:
        """Write the list of a new authority."""
        self._write_list([], [])

    def append_entries(self, entries: list[x509.RevokedCertificate]) -> None:
        """Sign the list again with entries at its end."""
        self._write_list(split_revocation_lists(read_file(self.path)), entries)

    def _write_list(
        self,
        earlier_lists: list[x509.CertificateRevocationList],
        additions: list[x509.RevokedCertificate],
    ) -> None:
        extensions = (item.extensions for item in earlier_lists)
        numbers = (item.get_extension_for_class(x509.CRLNumber).value for item in extensions)
        number = max((item.crl_number + 1 for item in numbers), default=0)
        entries = {item.serial_number: item for item in itertools.chain(*earlier_lists, additions)}
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(
            self._private_key.public_key()
        )
        # No list expires, because the authority is offline.
        revocation_list = (
            x509.CertificateRevocationListBuilder(revoked_certificates=list(entries.values()))
            .issuer_name(self._certificate.subject)
            .last_update(datetime.datetime.now(datetime.UTC) - BACKDATING)
            .next_update(self._certificate.not_valid_after_utc)
            .add_extension(x509.CRLNumber(number), critical=False)
            .add_extension(key_identifier, critical=False)
            .sign(self._private_key, None)
        )
        if additions:
            self._record_write(None)
        replace_file(self.path, revocation_list.public_bytes(_PEM))
        self._record_write(self.path.stat().st_ctime_ns)

    def _record_write(self, change_time: int | None) -> None:
        replace_file(self._last_write_path, msgspec.json.encode(_LastWrite(change_time)))


def _reissue_limits(
    own: RevocationList, published: RevocationList
) -> list[x509.RevokedCertificate]:
    """Return an entry that puts own's revocations since a restore above those that it had lost.

    Otherwise they would spare a key that was signed after a lost revocation.
    """
    merged, issue_limits = published.merge(own), {}
    for block in split_revocation_lists(published.encoded):
        lost = read_revocations(block.public_bytes(_PEM))
        recent = read_revocations(own.encoded, own.serial_numbers - lost.serial_numbers)
        # A reinstatement keeps its number, so that it cannot lift a revocation that was lost.
        limits = {
            subject: limit
            for subject, limit in recent.issue_limits.items()
            if limit and subject.startswith(("CN=", "O="))
        }
        is_lost = not lost.serial_numbers <= own.serial_numbers
        if is_lost and any(limit <= lost.get_counter() for limit in limits.values()):
            issue_limits.update(limits)
    # The order decides which of a member's rotations is the latest.
    subjects = sorted(issue_limits, key=issue_limits.__getitem__)
    new_limits = dict(zip(subjects, itertools.count(merged.compute_next_limit())))
    return [build_limit_entry(new_limits)] if new_limits else []


def build_key_entry(serial_number: int, public_key: bytes) -> x509.RevokedCertificate:
    """Return an entry for a certificate, and for every other certificate of its public_key."""
    return _build_entry(serial_number, x509.SubjectKeyIdentifier(public_key))


def build_limit_entry(issue_limits: dict[str, int]) -> x509.RevokedCertificate:
    """Return an entry with RevocationList.issue_limits."""
    value = asn1.encode_der(msgspec.json.encode(issue_limits).decode())
    # Lists are compared by their serial numbers, so this entry needs one of its own.
    extension = x509.UnrecognizedExtension(ISSUE_LIMITS_OID, value)
    return _build_entry(x509.random_serial_number(), extension)


def build_generation_entry(generation: int) -> x509.RevokedCertificate:
    """Return an entry that revokes nothing: every certificate has a longer serial number."""
    return _build_entry(generation, x509.CRLReason(x509.ReasonFlags.superseded))


def _build_entry(serial_number: int, extension: x509.ExtensionType) -> x509.RevokedCertificate:
    builder = x509.RevokedCertificateBuilder(serial_number, datetime.datetime.now(datetime.UTC))
    return builder.add_extension(extension, critical=False).build()
