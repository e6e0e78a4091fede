"""Reading, hashing, locking and durably writing whole files."""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

from riverbend.system.errors import InvalidRequestError

# Beside a busy thread, each block waits twice for the GIL, 5 ms each time. With the 256 KiB blocks
# of hashlib.file_digest that made hashing 13 times slower.
_HASH_BLOCK_BYTES = 8 * 2**20


def read_file(path: Path) -> bytes:
    """Return the content of path, or raise InvalidRequestError with the cause."""
    try:
        return path.read_bytes()
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None


def read_boot_id() -> bytes:
    """Return the kernel's identifier of this boot, or b"" on a system without one."""
    path = Path("/proc/sys/kernel/random/boot_id")
    return path.read_bytes() if path.exists() else b""


def hash_file(path: Path) -> str:
    """Return the hexadecimal SHA-256 of a file of any size."""
    digest = hashlib.sha256()
    with path.open("rb", buffering=0) as file:
        buffer = memoryview(bytearray(min(os.fstat(file.fileno()).st_size + 1, _HASH_BLOCK_BYTES)))
        while byte_count := file.readinto(buffer):
            digest.update(buffer[:byte_count])
    return digest.hexdigest()


def try_lock_file(descriptor: int, operation: int = fcntl.LOCK_EX) -> bool:
    """Take a flock without blocking, and return False if another holder prevents it."""
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def sync_path(path: Path) -> None:
    """Make a file or a directory durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes) -> None:
    """Durably replace path, so that a reader or a crash finds its old or its new content."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_path(path.parent)


@contextlib.contextmanager
def lock_directory(
    directory: Path, operation: int = fcntl.LOCK_EX | fcntl.LOCK_NB
) -> Iterator[None]:
    """Hold a flock on directory during the block."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
