"""One stored copy of each certificate, which is over half of a small signed document."""

import hashlib

import msgspec

from riverbend.node.store import Store
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import InvalidRequestError

_MAX_KNOWN_DIGEST_COUNT = 4096


class _StoredDocument(msgspec.Struct, frozen=True, array_like=True):
    """A Signed whose certificate is in the table. Rows of format 5 still have theirs."""

    payload: bytes
    certificate: bytes
    signature: bytes
    certificate_digest: bytes = b""


class Certificates:
    """Converts between signed documents and the columns that store them."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Some of the digests that the table has.
        self._known_digests: set[bytes] = set()

    def pack_document(self, document: Signed) -> bytes:
        """Store the certificate of document, and return the rest."""
        digest = hashlib.sha256(document.certificate).digest()
        if digest not in self._known_digests:
            if len(self._known_digests) >= _MAX_KNOWN_DIGEST_COUNT:
                self._known_digests.clear()
            query = "INSERT OR IGNORE INTO certificates VALUES (?, ?)"
            self._store.execute(query, (digest, document.certificate))
            self._known_digests.add(digest)
        return encode(_StoredDocument(document.payload, b"", document.signature, digest))

    def unpack_document(self, packed: bytes) -> Signed:
        """Undo pack_document."""
        stored = decode(packed, _StoredDocument)
        query = "SELECT certificate FROM certificates WHERE digest = ?"
        certificate = stored.certificate or self._store.fetch_value(
            query, stored.certificate_digest
        )
        return Signed(stored.payload, certificate or b"", stored.signature)

    def pack_partial(self, partial: bytes) -> bytes:
        """Like pack_document. The release rule takes any bytes, so all others stay as they are."""
        try:
            return self.pack_document(decode(partial, Signed)) if partial else b""
        except InvalidRequestError:
            return partial

    def unpack_partial(self, packed: bytes) -> bytes:
        """Undo pack_partial."""
        try:
            return encode(self.unpack_document(packed)) if packed else b""
        except InvalidRequestError:
            return packed
