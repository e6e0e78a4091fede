"""The stored form of runs, partials and closures, from which each is rebuilt byte for byte.

A certificate, which is over half of a small signed document, is stored once. A partial's values are
stored once, as short integers with the key of their envelope. See journal/hospital-storage.md.
"""

import hashlib
import struct

import msgspec
from msgspec.structs import replace

from riverbend.node.store import Store
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hpke_sender import encrypt_message
from riverbend.protocol.values import VALUE_BYTES
from riverbend.system.errors import InvalidRequestError

_MAX_KNOWN_DIGEST_COUNT = 4096


class _Envelope(msgspec.Struct, frozen=True, array_like=True):
    """The plaintext is prefix and then numbers, in VALUE_BYTES each."""

    key: bytes
    prefix: bytes
    numbers: tuple[int, ...]

    def build_plaintext(self) -> bytes:
        return self.prefix + struct.pack(f"<{len(self.numbers)}q", *self.numbers)


class _StoredDocument(msgspec.Struct, frozen=True, array_like=True):
    """A Signed whose certificate is in the table. Rows of format 5 still have theirs."""

    payload: bytes
    certificate: bytes
    signature: bytes
    certificate_digest: bytes = b""
    # Its ciphertext continues payload.
    envelope: _Envelope | None = None


def unpack_plaintext(plaintext: bytes, packed_partial: bytes) -> bytes:
    """Return the plaintext that was passed to pack_partial, given its two results."""
    if plaintext or not (stored := _decode_stored(packed_partial)) or not stored.envelope:
        return plaintext
    return stored.envelope.build_plaintext()


def _decode_stored(data: bytes) -> _StoredDocument | None:
    """The release rule takes any bytes as a partial."""
    try:
        return decode(data, _StoredDocument) if data else None
    except InvalidRequestError:
        return None


class StoredDocuments:
    """Converts between signed documents and the columns that store them."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # By certificate, some of the digests that the table has.
        self._known_digests: dict[bytes, bytes] = {}

    def _store_certificate(self, certificate: bytes) -> bytes:
        if not (digest := self._known_digests.get(certificate)):
            if len(self._known_digests) >= _MAX_KNOWN_DIGEST_COUNT:
                self._known_digests.clear()
            digest = self._known_digests[certificate] = hashlib.sha256(certificate).digest()
            query = "INSERT OR IGNORE INTO certificates VALUES (?, ?)"
            self._store.execute(query, (digest, certificate))
        return digest

    def pack_document(self, document: Signed) -> bytes:
        """Store the certificate of document, and return the rest."""
        digest = self._store_certificate(document.certificate)
        return encode(_StoredDocument(document.payload, b"", document.signature, digest))

    def unpack_document(self, packed: bytes) -> Signed:
        """Undo pack_document."""
        return self._rebuild_document(decode(packed, _StoredDocument))

    def _rebuild_document(self, stored: _StoredDocument) -> Signed:
        query, payload = "SELECT certificate FROM certificates WHERE digest = ?", stored.payload
        certificate = stored.certificate or self._store.fetch_value(
            query, stored.certificate_digest
        )
        if stored.envelope:
            payload += encrypt_message(stored.envelope.key, stored.envelope.build_plaintext())
        return Signed(payload, certificate or b"", stored.signature)

    def pack_partial(
        self, partial: bytes, plaintext: bytes, envelope_key: bytes
    ) -> tuple[bytes, bytes]:
        """Return the columns plaintext and partial. envelope_key may be empty."""
        if not (stored := _decode_stored(partial)):
            return plaintext, partial
        digest = self._store_certificate(stored.certificate)
        stored = _StoredDocument(stored.payload, b"", stored.signature, digest)
        ciphertext = envelope_key and encrypt_message(envelope_key, plaintext)
        if not (ciphertext and stored.payload.endswith(ciphertext)):
            return plaintext, encode(stored)
        count, offset = divmod(len(plaintext), VALUE_BYTES)
        numbers = struct.unpack_from(f"<{count}q", plaintext, offset)
        envelope = _Envelope(envelope_key, plaintext[:offset], numbers)
        payload = stored.payload.removesuffix(ciphertext)
        return b"", encode(replace(stored, payload=payload, envelope=envelope))

    def unpack_partial(self, packed: bytes) -> bytes:
        """Return the partial that was passed to pack_partial, given its second result."""
        stored = _decode_stored(packed)
        return encode(self._rebuild_document(stored)) if stored else packed
