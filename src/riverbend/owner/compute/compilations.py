"""Interrupts a compilation that has not been scheduled as a long job."""

import contextlib
import signal
import traceback
from collections.abc import Iterator
from types import FrameType

from riverbend.owner.compute.tasks import SlowCompilationError
from riverbend.query.compiler import compile_statistic

_RETRY_SECONDS = 0.01


class _CompilationInterrupt(BaseException):
    """The compiler catches no BaseException."""


@contextlib.contextmanager
def limit_compilation(max_cpu_seconds: float) -> Iterator[None]:
    """Raise SlowCompilationError once the body has compiled for max_cpu_seconds, unless it is 0."""
    is_interrupted = False

    def interrupt_compilation(_: int, frame: FrameType | None) -> None:
        nonlocal is_interrupted
        codes = [item.f_code for item, _ in traceback.walk_stack(frame)]
        # An interrupted import can leave a module unusable.
        is_importing = any(code.co_filename.startswith("<frozen importlib") for code in codes)
        if compile_statistic.__code__ in codes and not is_importing:
            is_interrupted = True
            raise _CompilationInterrupt

    signal.signal(signal.SIGPROF, interrupt_compilation)
    signal.setitimer(signal.ITIMER_PROF, max_cpu_seconds, _RETRY_SECONDS)
    try:
        yield
    except (_CompilationInterrupt, Exception):
        # DuckDB replaces a signal handler's exception with one of its own.
        if not is_interrupted:
            raise
        raise SlowCompilationError(f"the compilation takes over {max_cpu_seconds} s") from None
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
