"""The form in which receipts carry an import. Only the hospital can read its snapshot's id.

The id is a hash of the rows, with which the hub could test a guess of them.
"""

import hmac

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from riverbend.migrations.format3.ledger import PublicationEntry, SaltedDatasetEntry
from riverbend.protocol.encoding import decode, encode

# Each key encrypts one message, because a publication id derives from a random salt.
_NONCE = bytes(12)
# The publication ids of an entry that withdraws a revoked certificate's import. With the first,
# the entry has the schema from before that import. With the second, an operator must choose one.
WITHDRAWN_ID, WITHDRAWN_SCHEMA_ID = "revoked", "revoked_schema"


def _create_cipher(noise_secret: bytes, publication_id: str) -> AESGCM:
    message = encode(("riverbend/3/publication", publication_id))
    return AESGCM(hmac.digest(noise_secret, message, "sha256"))


def encrypt_publication(entry: SaltedDatasetEntry, noise_secret: bytes) -> PublicationEntry:
    """Return entry as receipts carry it. Without a noise_secret, its ciphertext is empty."""
    publication_id, ciphertext = entry.compute_publication_id(), b""
    if noise_secret:
        cipher = _create_cipher(noise_secret, publication_id)
        ciphertext = cipher.encrypt(_NONCE, encode((entry.snapshot_id, entry.salt)), None)
    return PublicationEntry(entry.operator, entry.dataset, publication_id, entry.schema, ciphertext)


def decrypt_publication(entry: PublicationEntry, noise_secret: bytes) -> SaltedDatasetEntry | None:
    """Invert encrypt_publication, or return None if it had another noise_secret."""
    cipher = _create_cipher(noise_secret, entry.publication_id)
    try:
        plaintext = cipher.decrypt(_NONCE, entry.ciphertext, None)
    except InvalidTag:
        return None
    snapshot_id, salt = decode(plaintext, tuple[str, bytes])
    return SaltedDatasetEntry(entry.operator, entry.dataset, snapshot_id, entry.schema, salt)
