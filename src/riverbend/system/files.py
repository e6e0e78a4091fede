"""Reading, hashing, locking and durably writing whole files."""

import contextlib
import hashlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from riverbend.system.errors import InvalidRequestError

try:
    import fcntl
except ImportError:
    _HAS_FLOCK = False
else:
    _HAS_FLOCK = True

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


def try_lock_file(descriptor: int, is_shared: bool = False) -> bool:
    """Take a flock without blocking, and return False if another holder prevents it."""
    try:
        fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def sync_path(path: Path) -> None:
    """Make a file or a directory durable. Windows can sync only a file that is open to write."""
    is_posix = hasattr(os, "O_DIRECTORY")
    if not is_posix and path.is_dir():
        return
    descriptor = os.open(path, os.O_RDONLY if is_posix else os.O_RDWR)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes, mode: int = 0o644) -> None:
    """Durably replace path, so that a reader or a crash finds its old or its new content."""
    temporary_path = path.with_name(f".{path.name}.tmp")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_path(path.parent)


@contextlib.contextmanager
def lock_path(path: Path, is_blocking: bool = True) -> Iterator[None]:
    """Hold an exclusive lock on an existing file or directory during the block.

    Without is_blocking, another holder causes an OSError.
    """
    if not _HAS_FLOCK:
        import filelock

        # Windows cannot open a directory, and a lock on a file there would block its readers.
        digest = hashlib.sha256(os.fsencode(path.resolve())).hexdigest()
        lock_file_path = Path(tempfile.gettempdir(), f"riverbend-{digest[:32]}.lock")
        with filelock.FileLock(lock_file_path, blocking=is_blocking):
            yield
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
        yield
    finally:
        os.close(descriptor)
