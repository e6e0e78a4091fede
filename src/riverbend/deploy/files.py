"""Creating the files of a deployment that hold secrets."""

import os
from pathlib import Path

import msgspec

from riverbend.system.configuration import IdentityFiles
from riverbend.system.errors import ConflictError


def write_private_file(path: Path, content: bytes) -> None:
    """Create path with mode 0600. An existing file is never replaced: it may be the only copy."""
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError:
        raise ConflictError(f"{path} already exists and is not overwritten") from None
    with os.fdopen(descriptor, "wb") as file:
        file.write(content)


def write_config(path: Path, config: IdentityFiles) -> None:
    """Create a configuration or profile, with mode 0600 since a proxy URL may hold a password."""
    write_private_file(path, msgspec.toml.encode(config))
