"""Creating the files of a deployment that hold secrets."""

import contextlib
import errno
import os
from pathlib import Path

import msgspec

from riverbend.system.configuration import IdentityFiles
from riverbend.system.errors import ConflictError


def check_file_is_new(path: Path) -> None:
    """Raise ConflictError if path exists."""
    if path.exists():
        raise ConflictError(f"{path} already exists and is not overwritten")


def write_private_file(path: Path, content: bytes) -> None:
    """Create path with mode 0600. An existing file is never replaced: it may be the only copy."""
    temporary_path = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    try:
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
        link_new_file(temporary_path, path)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from None
    finally:
        with contextlib.suppress(OSError):
            temporary_path.unlink()


def link_new_file(source: Path, path: Path) -> None:
    """Give a complete temporary file the name path, which must not exist. source may remain."""
    try:
        path.hardlink_to(source)
    except FileExistsError:
        raise ConflictError(f"{path} already exists and is not overwritten") from None
    except OSError as error:
        # The file system has no hard links. Linux reports an existing file first.
        if error.errno not in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS):
            raise
        source.rename(path)


def write_config(path: Path, config: IdentityFiles) -> None:
    """Create a configuration or profile, with mode 0600 since a proxy URL may hold a password."""
    write_private_file(path, msgspec.toml.encode(config))
