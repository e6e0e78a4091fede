"""The online issuer: who gets a researcher's certificate, under which name, and for how long."""

import contextlib
import datetime
import logging
import time
from pathlib import Path

import msgspec
from authlib.common.urls import add_params_to_uri
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from riverbend.deploy import authority
from riverbend.login.configuration import IssuerConfig
from riverbend.login.hub_names import ACCOUNT_KEY_OID, find_account_key
from riverbend.login.provider import Claims, Grant, fetch_metadata
from riverbend.login.store import Account, IssuerStore, Session
from riverbend.protocol.login import (
    LoginCall,
    LoginReply,
    LoginSettings,
    RenewalCall,
    RenewalReply,
    compute_nonce,
)
from riverbend.system.configuration import CONSORTIUM_GROUP
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.system.text import MEMBER_NAME_PATTERN, quote_value
from riverbend.transport.delegation import ISSUER_CERTIFICATE_OID, ISSUER_ROLE, get_issuer_name
from riverbend.transport.identity import encode_private_key, load_certificate, read_issue_number

_logger = logging.getLogger(__name__)


class Issuer:
    """Its methods block, and may run on several threads."""

    def __init__(self, config: IssuerConfig) -> None:
        self._config = config
        self._ca_certificate = load_certificate(Path(config.ca_certificate))
        self.certificate = load_certificate(Path(config.certificate))
        self._private_key = authority.load_private_key(Path(config.private_key))
        authority.check_issuer(self.certificate, self._ca_certificate)
        subject = authority.get_subject(self.certificate)
        if subject.role != ISSUER_ROLE:
            raise InvalidRequestError(f"{config.certificate} has role {subject.role}, not issuer")
        if self._private_key.public_key() != self.certificate.public_key():
            raise InvalidRequestError(
                f"{config.private_key} is not the key of {config.certificate}"
            )
        self.name = subject.name
        self.store = IssuerStore(Path(config.data_directory))

    def fetch_settings(self) -> LoginSettings:
        """Return what a client needs to start a login."""
        config = self._config
        endpoint = fetch_metadata(config).authorization_endpoint
        return LoginSettings(
            add_params_to_uri(endpoint, list(config.authorization_parameters.items())),
            config.client_id,
            config.scopes,
            self._ca_certificate.public_bytes(Encoding.PEM).decode(),
            config.hub_addresses,
        )

    def complete_login(self, call: LoginCall) -> LoginReply:
        """Redeem the code at the provider, and start a session for the caller's key."""
        public_key = _read_proven_key(call.signing_request)
        grant = Grant(
            self._config,
            "authorization_code",
            code=call.code,
            code_verifier=call.code_verifier,
            redirect_uri=call.redirect_uri,
        )
        claims = grant.fetch_claims(compute_nonce(public_key))
        self._check_required_claims(claims)
        account = Account(claims["iss"], claims["sub"])
        session_seconds = self._config.session_days * 86_400 if grant.refresh_token else 0
        if not self.store.find_name(account):
            self._check_new_name(self._derive_name(claims), account)
        with self.store.lock_directory():
            if self.store.find_session(public_key.public_bytes_raw().hex()):
                raise PermissionDeniedError("signing_request has the key of an existing session")
            if not (name := self.store.find_name(account)):
                self.store.register_name(name := self._derive_name(claims), account)
            session = Session(name, grant.refresh_token, time.time() + session_seconds)
            certificate = self._certify_session(public_key, session)
        _logger.info("%s logged in", name)
        partial_key = encode_private_key(self.store.derive_partial_key(account))
        return LoginReply(certificate, partial_key.decode(), session.renewable_until)

    def renew_certificate(self, call: RenewalCall) -> RenewalReply:
        """Certify a session's key again, if the provider still accepts its researcher."""
        public_key = _read_proven_key(call.signing_request)
        key_id = public_key.public_bytes_raw().hex()
        refresh_token = self._get_open_session(key_id).refresh_token
        grant = Grant(self._config, "refresh_token", refresh_token=refresh_token)
        if grant.refresh_token not in ("", refresh_token):
            # The provider has replaced the token, even if a later step fails.
            with self.store.lock_directory():
                session = self._get_open_session(key_id)
                session = msgspec.structs.replace(session, refresh_token=grant.refresh_token)
                self.store.save_session(key_id, session)
        claims = grant.fetch_claims(nonce=None)
        self._check_required_claims(claims)
        with self.store.lock_directory():
            session = self._get_open_session(key_id)
            if claims.get("sub") != self.store.read_account(session.name).subject:
                raise PermissionDeniedError("the provider refreshed the token of another subject")
            return RenewalReply(self._certify_session(public_key, session))

    def assign_name(self, name: str, subject: str) -> list[Session]:
        """Make the provider's subject the owner of name. End its sessions, and return them."""
        if not MEMBER_NAME_PATTERN.fullmatch(name) or get_issuer_name(name) != self.name:
            raise InvalidRequestError(f"{quote_value(name)} is not a lowercase USER@{self.name}")
        if not subject or subject != subject.strip():
            raise InvalidRequestError(
                f"subject {quote_value(subject)} is empty or has outer spaces"
            )
        account = Account(fetch_metadata(self._config).issuer, subject)
        with self.store.lock_directory():
            self.store.save_account(name, account)
            return self.store.end_sessions(name)

    def _get_open_session(self, key_id: str) -> Session:
        session = self.store.find_session(key_id)
        if not session or not session.refresh_token or session.renewable_until <= time.time():
            raise PermissionDeniedError("the session has ended")
        return session

    def _check_required_claims(self, claims: Claims) -> None:
        for name, expected in self._config.required_claims.items():
            value = claims.get(name)
            if expected not in (value if isinstance(value, list) else [value]):
                raise PermissionDeniedError(f"the account lacks {expected!r} in the claim {name!r}")

    def _derive_name(self, claims: Claims) -> str:
        """No character is replaced, since two accounts could then compete for one name."""
        claim, suffix = self._config.name_claim, f"@{self.name}"
        value = claims.get(claim)
        is_text = isinstance(value, str) and value.isascii()
        name = str(value).lower().removesuffix(suffix) + suffix
        if not is_text or not MEMBER_NAME_PATTERN.fullmatch(name):
            raise PermissionDeniedError(
                f"the claim {claim!r} is {quote_value(value)}; it must be USER or USER{suffix}, "
                f"where USER has up to {64 - len(suffix)} letters, digits, '.', '_' or '-'"
            )
        if claim == "email" and claims.get("email_verified") is not True:
            raise PermissionDeniedError(f"the provider has not verified the address {value}")
        return name

    def _check_new_name(self, name: str, account: Account) -> None:
        """Refuse a name that another account has used, even if a restore has lost its record."""
        self.store.check_name_is_free(name)
        key = Ed25519PrivateKey.generate()
        certificate = self._sign_certificate(name, account, key.public_key())
        pem = certificate.public_bytes(Encoding.PEM).decode()
        if find_account_key(self._config, key, pem) not in (
            None,
            self._derive_account_key(account),
        ):
            raise PermissionDeniedError(
                f"the name {name} belongs to another subject of the provider, whose requests, "
                "runs or comments the hub has"
            )

    def _derive_account_key(self, account: Account) -> bytes:
        return self.store.derive_partial_key(account).public_key().public_bytes_raw()

    def _sign_certificate(
        self, name: str, account: Account, public_key: Ed25519PublicKey
    ) -> x509.Certificate:
        builder = authority.build_member_certificate(
            authority.Subject(name, "researcher", CONSORTIUM_GROUP),
            public_key,
            self.certificate,
            datetime.timedelta(seconds=self._config.certificate_seconds),
            read_issue_number(self.certificate.serial_number),
        )
        for oid, value in (
            (ISSUER_CERTIFICATE_OID, self.certificate.public_bytes(Encoding.DER)),
            (ACCOUNT_KEY_OID, self._derive_account_key(account)),
        ):
            builder = builder.add_extension(x509.UnrecognizedExtension(oid, value), critical=False)
        certificate = builder.sign(self._private_key, None)
        if certificate.not_valid_after_utc > self.certificate.not_valid_after_utc:
            raise UnavailableError(f"the authority must renew the certificate of {self.name}")
        return certificate

    def _certify_session(self, public_key: Ed25519PublicKey, session: Session) -> str:
        """Return a PEM certificate, after its session is durable."""
        account = self.store.read_account(session.name)
        certificate = self._sign_certificate(session.name, account, public_key)
        expires_at = max(
            certificate.not_valid_after_utc.timestamp(), session.certificate_expires_at
        )
        session = msgspec.structs.replace(session, certificate_expires_at=expires_at)
        self.store.save_session(public_key.public_bytes_raw().hex(), session)
        return certificate.public_bytes(Encoding.PEM).decode()


def _read_proven_key(signing_request: str) -> Ed25519PublicKey:
    with contextlib.suppress(ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        request = x509.load_pem_x509_csr(signing_request.encode())
        if request.is_signature_valid and isinstance(key := request.public_key(), Ed25519PublicKey):
            return key
    raise InvalidRequestError("signing_request is not a PEM request signed by its Ed25519 key")
