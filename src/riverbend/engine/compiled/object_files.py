"""Compiles IR in a child process, once for all processes that share a directory.

A file is named and checksummed by the IR that it was compiled from. A process emits that IR itself
from the approved plan, so it loads no code of another plan. A damaged file is compiled again.
"""

import contextlib
import fcntl
import hashlib
import hmac
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from riverbend.engine.compiled import toolchain

COMPILER_COMMAND = (sys.executable, "-P", toolchain.__file__)
DEFAULT_TIMEOUT_SECONDS = 20.0
_MAX_COMPILER_BYTES = 2 << 30
# A file replaces any other whose key has the same remainder, which bounds the directory's size.
_MAX_FILE_COUNT, _MAX_OBJECT_BYTES = 4096, 1 << 20
_DIGEST_BYTES, _LOCK_POLL_SECONDS = 32, 0.01
_TOOLCHAIN_DIGEST = hashlib.sha256(Path(toolchain.__file__).read_bytes()).hexdigest()


class CompilerError(Exception):
    """The child process could not start, or gave no object code."""


class CompilerTimeoutError(CompilerError):
    """The child process, or that of another caller with the same IR, has used up the timeout."""


def compile_in_child(source: str, instruction_set: str, timeout_seconds: float) -> bytes:
    """Return the object code of source, or raise CompilerError."""
    if timeout_seconds <= 0:
        raise CompilerTimeoutError("no time is left to start the compiler")
    # The limit on CPU time also ends a child whose parent has been killed.
    limits = str(int(timeout_seconds) + 1), str(_MAX_COMPILER_BYTES)
    command = [*COMPILER_COMMAND, instruction_set, *limits]
    try:
        result = subprocess.run(
            command,
            input=source.encode(),
            capture_output=True,
            timeout=timeout_seconds,
            check=False,
        )
    except subprocess.TimeoutExpired:
        raise CompilerTimeoutError(f"the compiler took over {timeout_seconds:.3g} s") from None
    except OSError as error:
        raise CompilerError(f"the compiler did not start: {error}") from None
    if result.returncode or not result.stdout:
        message = result.stderr.decode(errors="replace").strip()[-300:]
        raise CompilerError(f"the compiler exited with status {result.returncode}: {message}")
    return result.stdout


@contextlib.contextmanager
def _lock_file(path: Path, deadline: float) -> Iterator[BinaryIO]:
    """Open path once no other process is compiling into it, or else at deadline."""
    path.parent.mkdir(exist_ok=True)
    with path.open("a+b") as file:
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            time.sleep(_LOCK_POLL_SECONDS)
        yield file


def load_object_code(
    source: str, instruction_set: str, directory: Path, timeout_seconds: float
) -> bytes:
    """Return the result of compile_in_child, from directory if a process has stored it there."""
    parts = _TOOLCHAIN_DIGEST, toolchain.describe_toolchain(instruction_set), source
    key, deadline = (
        hashlib.sha256("\0".join(parts).encode()).digest(),
        time.monotonic() + timeout_seconds,
    )
    path, object_code = directory / f"object-{int.from_bytes(key) % _MAX_FILE_COUNT}", b""
    with contextlib.suppress(OSError), _lock_file(path, deadline) as file:
        file.seek(0)
        digest, stored_code = file.read(_DIGEST_BYTES), file.read(_MAX_OBJECT_BYTES)
        if digest == hmac.digest(key, stored_code, "sha256"):
            return stored_code
        object_code = compile_in_child(source, instruction_set, deadline - time.monotonic())
        if len(object_code) <= _MAX_OBJECT_BYTES:
            file.truncate(0)
            file.write(hmac.digest(key, object_code, "sha256") + object_code)
    return object_code or compile_in_child(source, instruction_set, timeout_seconds)
