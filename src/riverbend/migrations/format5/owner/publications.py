"""The form in which the ledger has an import. Only the hospital can read its id and row counts.

The id is a hash of the rows, with which the hub could test a guess of them.
"""

import hmac
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from riverbend.migrations.format5.ledger import PublicationEntry
from riverbend.model.schema import Schema
from riverbend.protocol.encoding import Name, decode, encode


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
    # From pack_row_counts, or empty before release 0.5. They outlive a loss of every copy.
    row_counts: bytes = b""


class _EncryptedFields(NamedTuple):
    snapshot_id: str
    may_be_misread: bool
    may_be_misordered: bool
    row_counts: bytes = b""


def _create_cipher(noise_secret: bytes, entry: Publication | PublicationEntry) -> AESSIV:
    """AES-SIV needs no nonce, so every replica computes the same ciphertext."""
    message = encode(("riverbend/4/publication", entry.dataset, entry.publication_id))
    return AESSIV(hmac.digest(noise_secret, message, "sha512"))


def encrypt_publication(publication: Publication, noise_secret: bytes) -> PublicationEntry:
    """Return the ledger entry of publication."""
    assert noise_secret
    fields = publication[4:] if publication.row_counts else publication[4:7]
    cipher, plaintext = _create_cipher(noise_secret, publication), encode(fields)
    return PublicationEntry(*publication[:4], cipher.encrypt(plaintext, []))


def decrypt_publication(entry: PublicationEntry, noise_secret: bytes) -> Publication | None:
    """Invert encrypt_publication, or return None if it had another noise_secret."""
    try:
        plaintext = _create_cipher(noise_secret, entry).decrypt(entry.ciphertext, [])
    except InvalidTag:
        return None
    fields = (entry.operator, entry.dataset, entry.publication_id, entry.schema)
    return Publication(*fields, *decode(plaintext, _EncryptedFields))
