"""Reading and writing the small files of a deployment."""

import os
from pathlib import Path

import msgspec

from riverbend.consensus.files import sync_path
from riverbend.protocol.config import IdentityFiles
from riverbend.protocol.errors import ConflictError, InvalidRequestError


def read_file(path: Path) -> bytes:
    """Return the content of path, or raise InvalidRequestError with the cause."""
    try:
        return path.read_bytes()
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None


def write_private_file(path: Path, content: bytes) -> None:
    """Create path with mode 0600. An existing file is never replaced: it may be the only copy."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError:
        raise ConflictError(f"{path} already exists and is not overwritten") from None
    with os.fdopen(descriptor, "wb") as file:
        file.write(content)


def replace_file(path: Path, content: bytes) -> None:
    """Replace path atomically and durably, so that no reader sees partial content."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    with os.fdopen(descriptor, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(descriptor)
    temporary_path.replace(path)
    sync_path(path.parent)


def write_config(path: Path, config: IdentityFiles) -> None:
    """Create a configuration or profile, with mode 0600 since a proxy URL may hold a password."""
    write_private_file(path, msgspec.toml.encode(config))
