"""An issuer's data directory.

    secret              derives each researcher's partial key
    accounts/NAME.json  the provider and subject that own NAME
    sessions/KEY.json   the login of one hexadecimal public key

The caller holds lock_directory() around each read that a write depends on.
"""

import contextlib
import hmac
import os
import secrets
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from riverbend.deploy.files import check_file_is_new, write_private_file
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.files import lock_path, replace_file, sync_path

_SECRET_BYTES = 32
_Record = TypeVar("_Record")


class Account(msgspec.Struct, frozen=True):
    """A person, by the claims iss and sub, which a provider never reassigns."""

    provider: str
    subject: str
    format_version: Literal[1] = 1


class Session(msgspec.Struct, frozen=True):
    """One login on one machine. Times are Unix seconds."""

    name: str
    # Empty if the provider gave none, or if the session was ended.
    refresh_token: str
    renewable_until: float
    certificate_expires_at: float = 0.0
    format_version: Literal[1] = 1


def create_store(directory: Path) -> None:
    """Create the directory of a new issuer. An existing secret is never replaced."""
    if not (directory / "secret").exists() and any(directory.glob("*/*.json")):
        raise ConflictError(
            f"{directory} has accounts or sessions but no secret, and a new one would not open "
            "their results; restore the secret from a backup"
        )
    check_file_is_new(directory / "secret")
    for path in (directory, directory / "accounts", directory / "sessions"):
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_private_file(directory / "secret", secrets.token_bytes(_SECRET_BYTES))
    for path in (directory / "secret", directory, directory.parent):
        sync_path(path)


class IssuerStore:
    """Every write is durable before it returns."""

    def __init__(self, directory: Path) -> None:
        self._directory, path = directory, directory / "secret"
        self._secret = path.read_bytes() if path.exists() else b""
        if len(self._secret) != _SECRET_BYTES or not (directory / "accounts").is_dir():
            raise InvalidRequestError(
                f"{directory} lacks its secret or its accounts; restore it from a backup or, for a "
                "new issuer only, run `riverbend issuer init`"
            )
        (directory / "sessions").mkdir(mode=0o700, exist_ok=True)

    def lock_directory(self) -> contextlib.AbstractContextManager[None]:
        """Exclude other threads and processes."""
        return lock_path(self._directory)

    def derive_partial_key(self, account: Account) -> X25519PrivateKey:
        """Return the key that opens account's results. Her name has no part in it."""
        message = msgspec.json.encode(["partial-key", account.provider, account.subject])
        return X25519PrivateKey.from_private_bytes(hmac.digest(self._secret, message, "sha256"))

    def read_account(self, name: str) -> Account:
        """Return the owner of a registered name."""
        return _read_record(self._get_path("accounts", name), Account)

    def list_accounts(self) -> dict[str, Account]:
        """Return the owner of each name."""
        return {name: self.read_account(name) for name in self._list_stems("accounts")}

    def find_name(self, account: Account) -> str | None:
        """Return the name that account got at its first login."""
        return next((name for name, item in self.list_accounts().items() if item == account), None)

    def check_name_is_free(self, name: str) -> None:
        """Raise PermissionDeniedError if name has an owner."""
        if self._get_path("accounts", name).exists():
            raise PermissionDeniedError(
                f"the name {name} belongs to another subject of the provider, and is never reused"
            )

    def register_name(self, name: str, account: Account) -> None:
        """Give account a name that no other has had."""
        self.check_name_is_free(name)
        self.save_account(name, account)

    def save_account(self, name: str, account: Account) -> None:
        """Create or replace the owner of name. A second name would give account a second cap."""
        if (other_name := self.find_name(account)) not in (None, name):
            raise ConflictError(f"the subject {account.subject!r} has the name {other_name}")
        replace_file(self._get_path("accounts", name), msgspec.json.encode(account), 0o600)

    def find_session(self, key_id: str) -> Session | None:
        """Return the session of the hexadecimal public key key_id."""
        path = self._get_path("sessions", key_id)
        return _read_record(path, Session) if path.exists() else None

    def list_sessions(self) -> dict[str, Session]:
        """Return every session by its key_id."""
        key_ids = self._list_stems("sessions")
        return {key_id: session for key_id in key_ids if (session := self.find_session(key_id))}

    def save_session(self, key_id: str, session: Session) -> None:
        """Create or replace a session."""
        replace_file(self._get_path("sessions", key_id), msgspec.json.encode(session), 0o600)

    def end_sessions(self, name: str) -> list[Session]:
        """Prevent every renewal for name's present keys, and return their sessions."""
        sessions = {key: item for key, item in self.list_sessions().items() if item.name == name}
        for key_id, session in sessions.items():
            self.save_session(key_id, Session(name, "", 0, session.certificate_expires_at))
        return list(sessions.values())

    def delete_expired_sessions(self, now: float) -> None:
        """Delete the sessions, with their refresh tokens, that can have no valid certificate."""
        for key_id, session in self.list_sessions().items():
            if max(session.renewable_until, session.certificate_expires_at) < now:
                self._get_path("sessions", key_id).unlink()

    def _get_path(self, kind: str, stem: str) -> Path:
        return self._directory / kind / f"{stem}.json"

    def _list_stems(self, kind: str) -> list[str]:
        file_names = sorted(os.listdir(self._directory / kind))
        return [name.removesuffix(".json") for name in file_names if name.endswith(".json")]


def _read_record(path: Path, record_type: type[_Record]) -> _Record:
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except (OSError, msgspec.MsgspecError) as error:
        raise UnavailableError(f"the issuer cannot read {path.name}: {error}") from None
