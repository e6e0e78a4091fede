"""The JSON messages between a researcher's client and a login issuer.

A signing_request is in PEM. It only proves that the caller holds a key; its subject is ignored.
"""

import hashlib
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

SETTINGS_PATH, LOGIN_PATH, RENEWAL_PATH = "/v1/settings", "/v1/login", "/v1/renew"


class LoginSettings(msgspec.Struct, frozen=True):
    """Where the browser signs in, and the network that the issuer serves."""

    authorization_endpoint: str
    client_id: str
    scopes: list[str]
    ca_certificate: str
    hub_addresses: list[str]


class LoginCall(msgspec.Struct, frozen=True):
    """Redeems an authorization code for the first certificate of a new key."""

    signing_request: str
    code: Annotated[str, msgspec.Meta(min_length=1)]
    code_verifier: str
    redirect_uri: str


class LoginReply(msgspec.Struct, frozen=True):
    """certificate and partial_key are in PEM. Renewals end at the Unix time renewable_until."""

    certificate: str
    partial_key: str
    renewable_until: float


class RenewalCall(msgspec.Struct, frozen=True):
    """Asks for another certificate of a login's key."""

    signing_request: str


class RenewalReply(msgspec.Struct, frozen=True):
    """certificate is in PEM."""

    certificate: str


def compute_nonce(public_key: Ed25519PublicKey) -> str:
    """Return the nonce that makes an ID token useless for certifying any other key."""
    return hashlib.sha256(b"riverbend/1/login\0" + public_key.public_bytes_raw()).hexdigest()
