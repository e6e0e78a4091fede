"""The form in which the ledger has an import. Only the hospital can read its snapshot's id.

The id is a hash of the rows, with which the hub could test a guess of them. The entry also holds
the patients that the import excludes, padded so that its length does not depend on their number.
"""

import hmac
from typing import Annotated, NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from riverbend.model.exclusion_lists import FINGERPRINT_BYTES, MAX_EXCLUSION_CAPACITY
from riverbend.model.schema import Schema
from riverbend.protocol.encoding import Name, decode, encode
from riverbend.protocol.ledger import PublicationEntry


class Publication(NamedTuple):
    """An operator's import of a dataset. publication_id is random."""

    operator: Name
    dataset: Name
    publication_id: Name
    schema: Schema
    snapshot_id: Name
    # True for an import by release 0.1 or 0.2, which misread some files.
    may_be_misread: bool = False
    # True for an import by any release before 0.4, which ranked shorter text identifiers first.
    may_be_misordered: bool = False
    # What it adds to the dataset's exclusion list, which has at most exclusion_capacity patients.
    added_exclusions: bytes = b""
    # 0 only for a dataset without a list.
    exclusion_capacity: Annotated[int, msgspec.Meta(ge=0, le=MAX_EXCLUSION_CAPACITY)] = 0
    # True if added_exclusions is only a part of a list that is given again after a loss.
    leaves_list_incomplete: bool = False


class _Plaintext(NamedTuple):
    snapshot_id: str
    may_be_misread: bool
    may_be_misordered: bool
    # added_exclusions, a byte 1, and zeros.
    padded_exclusions: bytes = b""
    leaves_list_incomplete: bool = False


def derive_threshold_secret(noise_secret: bytes, dataset: str) -> bytes:
    """A debit's recomputation needs noise_secret too, so a restore keeps both or neither."""
    return hmac.digest(noise_secret, encode(("riverbend/4/thresholds", dataset)), "sha256")


def _create_cipher(noise_secret: bytes, entry: Publication | PublicationEntry) -> AESSIV:
    """AES-SIV needs no nonce, so every replica computes the same ciphertext."""
    message = encode(("riverbend/4/publication", entry.dataset, entry.publication_id))
    return AESSIV(hmac.digest(noise_secret, message, "sha512"))


def encrypt_publication(publication: Publication, noise_secret: bytes) -> PublicationEntry:
    """Return the ledger entry of publication."""
    assert noise_secret
    padded_length = publication.exclusion_capacity * FINGERPRINT_BYTES + 1
    padded_exclusions = (publication.added_exclusions + b"\1").ljust(padded_length, b"\0")
    plaintext = encode(
        _Plaintext(*publication[4:7], padded_exclusions, publication.leaves_list_incomplete)
    )
    cipher = _create_cipher(noise_secret, publication)
    return PublicationEntry(*publication[:4], cipher.encrypt(plaintext, []))


def decrypt_publication(entry: PublicationEntry, noise_secret: bytes) -> Publication | None:
    """Invert encrypt_publication, or return None if it had another noise_secret."""
    try:
        plaintext = _create_cipher(noise_secret, entry).decrypt(entry.ciphertext, [])
    except InvalidTag:
        return None
    fields = (entry.operator, entry.dataset, entry.publication_id, entry.schema)
    content = decode(plaintext, _Plaintext)
    added_exclusions = content.padded_exclusions.rstrip(b"\0")[:-1]
    capacity = len(content.padded_exclusions) // FINGERPRINT_BYTES
    exclusions = (added_exclusions, capacity, content.leaves_list_incomplete)
    return Publication(*fields, *content[:3], *exclusions)
