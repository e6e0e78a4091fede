"""The sender's key schedule of HPKE's base mode with X25519, HKDF-SHA256 and AES-256-GCM.

It follows sections 4.1 and 5.1 of RFC 9180. The library, which opens every envelope, does not
return the key, with which a hospital stores its values once. See journal/hospital-storage.md.
"""

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF, HKDFExpand

_KEM_PREFIX = b"HPKE-v1KEM\x00\x20"
_SUITE_PREFIX = b"HPKE-v1HPKE\x00\x20\x00\x01\x00\x02"
_BASE_MODE = b"\x00"
_KEY_BYTES, _NONCE_BYTES = 32, 12


def _extract_key(salt: bytes, labeled_input: bytes) -> bytes:
    return HKDF.extract(hashes.SHA256(), salt, labeled_input)


def _expand_key(key: bytes, labeled_info: bytes, byte_count: int) -> bytes:
    return HKDFExpand(hashes.SHA256(), byte_count, byte_count.to_bytes(2) + labeled_info).derive(
        key
    )


_PSK_ID_HASH = _extract_key(b"", _SUITE_PREFIX + b"psk_id_hash")


def encapsulate_key(public_key: bytes, info: bytes) -> tuple[bytes, bytes]:
    """Return a new encapsulated key, and the key and nonce of the one message that follows it.

    Raise ValueError if public_key is malformed or has a small order.
    """
    ephemeral_key = X25519PrivateKey.generate()
    encapsulated = ephemeral_key.public_key().public_bytes_raw()
    exchanged = ephemeral_key.exchange(X25519PublicKey.from_public_bytes(public_key))
    extracted = _extract_key(b"", _KEM_PREFIX + b"eae_prk" + exchanged)
    kem_info = _KEM_PREFIX + b"shared_secret" + encapsulated + public_key
    secret = _extract_key(_expand_key(extracted, kem_info, 32), _SUITE_PREFIX + b"secret")
    context = _BASE_MODE + _PSK_ID_HASH + _extract_key(b"", _SUITE_PREFIX + b"info_hash" + info)
    key = _expand_key(secret, _SUITE_PREFIX + b"key" + context, _KEY_BYTES)
    nonce = _expand_key(secret, _SUITE_PREFIX + b"base_nonce" + context, _NONCE_BYTES)
    return encapsulated, key + nonce


def encrypt_message(envelope_key: bytes, plaintext: bytes) -> bytes:
    """Return the ciphertext under the second result of encapsulate_key, which serves no other."""
    return AESGCM(envelope_key[:_KEY_BYTES]).encrypt(envelope_key[_KEY_BYTES:], plaintext, None)
