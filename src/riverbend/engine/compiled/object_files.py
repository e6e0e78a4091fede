"""Compiles IR in a child process, once for all processes that share a directory.

A file is named and checksummed by the IR that it was compiled from. A process emits that IR itself
from the approved plan, so it loads no code of another plan. A damaged file is compiled again.
"""

import contextlib
import fcntl
import hashlib
import hmac
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from riverbend.engine.compiled import toolchain
from riverbend.system.cores import ProcessTimeout

COMPILER_COMMAND = (sys.executable, "-P", toolchain.__file__)
DEFAULT_TIMEOUT_SECONDS = 20.0
_MAX_COMPILER_BYTES = 2 << 30
# A file replaces any other whose key has the same remainder, which bounds the directory's size.
_MAX_FILE_COUNT, _MAX_OBJECT_BYTES = 4096, 1 << 20
_DIGEST_BYTES, _LOCK_POLL_SECONDS, _TIMEOUT_POLL_SECONDS = 32, 0.01, 0.1
_TOOLCHAIN_DIGEST = hashlib.sha256(Path(toolchain.__file__).read_bytes()).hexdigest()


class CompilerError(Exception):
    """The child process could not start, or gave no object code."""


class CompilerTimeoutError(CompilerError):
    """The child process has computed or been blocked for the whole timeout."""


def compile_in_child(source: str, instruction_set: str, timeout_seconds: float) -> bytes:
    """Return the object code of source, or raise CompilerError.

    The child's waits for a core do not count towards timeout_seconds.
    """
    # The limit on CPU time also ends a child whose parent has been killed.
    limits = str(int(timeout_seconds) + 1), str(_MAX_COMPILER_BYTES)
    command, pipe = [*COMPILER_COMMAND, instruction_set, *limits], subprocess.PIPE
    try:
        # After a timeout, communicate would not write the rest of its input to a pipe.
        with open(os.memfd_create("riverbend-ir"), "w+b", 0) as file:
            os.pwrite(file.fileno(), source.encode(), 0)
            process = subprocess.Popen(command, stdin=file, stdout=pipe, stderr=pipe)
    except OSError as error:
        raise CompilerError(f"the compiler did not start: {error}") from None
    with process:
        try:
            object_code, errors = _read_output(process, timeout_seconds)
        finally:
            process.kill()
    if process.returncode or not object_code:
        message = errors.decode(errors="replace").strip()[-300:]
        raise CompilerError(f"the compiler exited with status {process.returncode}: {message}")
    return object_code


def _read_output(process: "subprocess.Popen[bytes]", timeout_seconds: float) -> tuple[bytes, bytes]:
    timeout = ProcessTimeout(process.pid, timeout_seconds)
    while not timeout.has_expired():
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.communicate(timeout=_TIMEOUT_POLL_SECONDS)
    raise CompilerTimeoutError(f"the compiler took over {timeout_seconds:.3g} s")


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
        object_code = compile_in_child(source, instruction_set, timeout_seconds)
        if len(object_code) <= _MAX_OBJECT_BYTES:
            file.truncate(0)
            file.write(hmac.digest(key, object_code, "sha256") + object_code)
    return object_code or compile_in_child(source, instruction_set, timeout_seconds)
