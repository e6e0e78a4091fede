"""A large envelope travels in encrypted slices, and its claim then carries only their key.

The key is random and stays in the hospital until the claim, so the slices release nothing. They may
therefore precede the debit, and an upload that ends too late costs no budget.
"""

import hashlib

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count
from riverbend.protocol.hub_calls import Digest

UPLOAD_KEY_BYTES = 32
# Each key encrypts one message.
_NONCE = bytes(12)


class UploadSlice(Call[Count], frozen=True):
    """Store data if the gateway has at least offset bytes, and return how many it has."""

    upload_id: Digest
    offset: Count
    data: bytes


def compute_upload_id(key: bytes) -> bytes:
    """Return the id of the upload that key decrypts."""
    return hashlib.sha256(b"riverbend/5/upload\0" + key).digest()


def encrypt_upload(key: bytes, partial: bytes) -> bytes:
    """Return the bytes to upload for an encoded, signed partial."""
    return AESGCM(key).encrypt(_NONCE, partial, None)


def decrypt_upload(key: bytes, ciphertext: bytes) -> bytes:
    """Invert encrypt_upload. The result is empty if ciphertext is incomplete or key is wrong."""
    try:
        return AESGCM(key).decrypt(_NONCE, ciphertext, None)
    except (InvalidTag, ValueError):
        return b""
