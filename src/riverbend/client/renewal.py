"""The credentials of a login, whose certificate is renewed halfway through its validity."""

import asyncio
import logging
import time
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from riverbend.protocol.login import RENEWAL_PATH, RenewalCall, RenewalReply
from riverbend.system.configuration import Profile
from riverbend.system.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.files import lock_path, replace_file
from riverbend.transport.identity import Credentials, Identity, Verifier, encode_private_key

_logger = logging.getLogger(__name__)
_PEM = serialization.Encoding.PEM
# While the certificate is valid, a silent issuer delays a call by this timeout, at this interval.
_EARLY_TIMEOUT_SECONDS, _MAX_RETRY_SECONDS = 3.0, 300.0
_TIMEOUT_SECONDS, _MIN_RETRY_SECONDS = 20.0, 1.0


def create_key_proof(private_key: Ed25519PrivateKey) -> str:
    """Return the signing_request of a call to an issuer."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return builder.sign(private_key, None).public_bytes(_PEM).decode()


def verify_issued_certificate(
    certificate_pem: str, private_key: Ed25519PrivateKey, verifier: Verifier
) -> Identity:
    """Return the identity in an issuer's reply, if it is a valid one of private_key."""
    try:
        certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
    except ValueError:
        raise PermissionDeniedError("the issuer did not return a PEM certificate") from None
    identity = verifier.identify(certificate.public_bytes(serialization.Encoding.DER))
    if identity.public_key != private_key.public_key().public_bytes_raw():
        raise PermissionDeniedError("the issuer returned the certificate of another key")
    return identity


def write_identity(path: Path, private_key: Ed25519PrivateKey, certificate_pem: str) -> None:
    """Replace the key and its certificate, which share a file so that they change together."""
    replace_file(path, encode_private_key(private_key) + certificate_pem.encode(), 0o600)


class RenewingCredentials(Credentials):
    """The credentials of a profile with a login_url."""

    def __init__(self, profile: Profile) -> None:
        self._profile = profile
        self._lock = asyncio.Lock()
        self._failure: RiverbendError | None = None
        super().__init__(profile)

    def reload(self) -> None:
        if not (path := Path(self._profile.certificate)).exists():
            raise InvalidRequestError(
                f"you are logged out, since {path} is missing; {self._format_login_advice()}"
            )
        written_at = path.stat().st_mtime
        super().reload()
        expires_at = self.identity.expires_at
        self.renewal_time = (min(written_at, expires_at) + expires_at) / 2

    def _format_login_advice(self) -> str:
        return f"run `riverbend login {self._profile.login_url}`"

    def check_own_identity(self) -> None:
        """Leave it to the hub: a dial renews the certificate, and a name can be reinstated."""

    async def renew_certificate(self) -> None:
        async with self._lock:
            if time.time() >= self.renewal_time:
                self._failure = await self._attempt_renewal()
                remaining_seconds = self.identity.expires_at - time.time()
                delay = min(max(remaining_seconds / 2, _MIN_RETRY_SECONDS), _MAX_RETRY_SECONDS)
                self.renewal_time = max(self.renewal_time, time.time() + delay)
                if self._failure and remaining_seconds > 0:
                    _logger.warning("%s", self._failure)
        if self._failure and self.identity.expires_at < time.time():
            raise type(self._failure)(str(self._failure))

    async def _attempt_renewal(self) -> RiverbendError | None:
        prefix = f"cannot renew the certificate of {self.identity.name}"
        try:
            await asyncio.to_thread(self._renew_stored_certificate)
            self.reload()
        except PermissionDeniedError as error:
            return PermissionDeniedError(f"{prefix}: {error}; {self._format_login_advice()}")
        except (RiverbendError, OSError) as error:
            return UnavailableError(f"{prefix}: {error}")
        return None

    def _renew_stored_certificate(self) -> None:
        profile, path = self._profile, Path(self._profile.certificate)
        with lock_path(path.parent):
            # Another process may have renewed it, or logged in again.
            stored = RenewingCredentials(profile)
            if time.time() < stored.renewal_time:
                return
            is_early = stored.identity.expires_at > time.time() + _TIMEOUT_SECONDS
            reply = _call_issuer(
                profile,
                stored._private_key,
                _EARLY_TIMEOUT_SECONDS if is_early else _TIMEOUT_SECONDS,
            )
            identity = verify_issued_certificate(
                reply.certificate, stored._private_key, self.verifier
            )
            if identity.name != stored.identity.name:
                raise PermissionDeniedError(f"the issuer returned a certificate of {identity.name}")
            write_identity(path, stored._private_key, reply.certificate)


def _call_issuer(
    profile: Profile, private_key: Ed25519PrivateKey, timeout_seconds: float
) -> RenewalReply:
    from riverbend.transport.https import fetch_json

    body = msgspec.json.encode(RenewalCall(create_key_proof(private_key)))
    url = profile.login_url + RENEWAL_PATH
    return fetch_json(url, RenewalReply, body, proxy=profile.proxy, timeout_seconds=timeout_seconds)


def load_credentials(profile: Profile) -> Credentials:
    """Return the credentials of any profile."""
    return RenewingCredentials(profile) if profile.login_url else Credentials(profile)
