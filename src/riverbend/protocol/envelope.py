"""Sealing a partial to a run's key with HPKE, and opening it."""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from riverbend.protocol.documents import PartialDocument
from riverbend.protocol.hpke_sender import encapsulate_key, encrypt_message
from riverbend.protocol.values import (
    Draw,
    merge_draws,
    pack_draws,
    pack_values,
    unpack_draws,
    unpack_values,
)
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
SALT_BYTES = 16


class SealedPartial(NamedTuple):
    """An unsigned partial. encrypt_message(envelope_key, plaintext) is the end of its envelope."""

    document: PartialDocument
    plaintext: bytes
    envelope_key: bytes


def _build_info(run_digest: bytes, owner: str) -> bytes:
    return b"riverbend/1/envelope\0" + run_digest + owner.encode()


def seal_values(
    values: Sequence[int],
    salt: bytes,
    run_payload: bytes,
    partial_key: bytes,
    owner: str,
    omitted_count: int | None = None,
) -> SealedPartial:
    """Return the partial of noised values."""
    plaintext = salt + pack_values(values, omitted_count)
    return _seal_plaintext(plaintext, run_payload, partial_key, owner)


def seal_draws(
    draws: Sequence[Draw], salt: bytes, run_payload: bytes, partial_key: bytes, owner: str
) -> SealedPartial:
    """Return the partial of a run that reuses draws."""
    return _seal_plaintext(salt + pack_draws(draws), run_payload, partial_key, owner)


def _seal_plaintext(
    plaintext: bytes, run_payload: bytes, partial_key: bytes, owner: str
) -> SealedPartial:
    run_digest = hashlib.sha256(run_payload).digest()
    try:
        encapsulated, envelope_key = encapsulate_key(partial_key, _build_info(run_digest, owner))
    except ValueError:
        raise InvalidRequestError("the run's partial_key is not a valid X25519 key") from None
    envelope = encapsulated + encrypt_message(envelope_key, plaintext)
    commitment = hashlib.sha256(plaintext).digest()
    document = PartialDocument(
        run_digest=run_digest, owner=owner, commitment=commitment, envelope=envelope
    )
    return SealedPartial(document, plaintext, envelope_key)


def open_envelope(partial: PartialDocument, private_key: X25519PrivateKey) -> bytes:
    """Return the plaintext of a partial."""
    try:
        info = _build_info(partial.run_digest, partial.owner)
        return _SUITE.decrypt(partial.envelope, private_key, info)
    except (InvalidTag, ValueError):
        raise PermissionDeniedError(
            f"the profile's partial_key does not open the partial of {partial.owner}"
        ) from None


def check_commitment(plaintext: bytes, commitment: bytes) -> None:
    """Raise PermissionDeniedError unless plaintext matches commitment."""
    if hashlib.sha256(plaintext).digest() != commitment:
        raise PermissionDeniedError("the values of a partial do not match its signed commitment")


def read_values(plaintext: bytes, commitment: bytes) -> list[int]:
    """Return the values in a plaintext that matches commitment. Several draws are merged."""
    check_commitment(plaintext, commitment)
    return unpack_values(plaintext[SALT_BYTES:])


def read_draws(plaintext: bytes, run_id: str = "", run_epsilon: int = 0) -> list[Draw]:
    """Return the draws in the plaintext of a partial of the run with run_id and run_epsilon."""
    return unpack_draws(plaintext[SALT_BYTES:], run_id, run_epsilon)


def read_omitted_count(plaintext: bytes) -> int | None:
    """Return the noised number of patients whom engine errors left out, or None before 0.3."""
    return merge_draws(read_draws(plaintext)).omitted_count
