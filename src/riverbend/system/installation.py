"""Whether this installation can run nodes, or only the client."""

import functools
import importlib.util

from riverbend.system.errors import InvalidRequestError


@functools.cache
def has_kernels() -> bool:
    """Return whether the C extension was built, which requires Linux and a compiler."""
    return importlib.util.find_spec("riverbend.engine._kernels") is not None


def require_kernels(action: str) -> None:
    """Raise InvalidRequestError, naming action, if this installation has only the client."""
    if not has_kernels():
        raise InvalidRequestError(
            f"{action} requires the compiled kernels, and this installation has only the client; "
            "install Riverbend on Linux with a C compiler and the Python headers"
        )
