"""Whether this installation can run nodes, or only the client."""

import importlib.util
import sys

from riverbend.system.errors import InvalidRequestError


def require_node_support(action: str) -> None:
    """Raise InvalidRequestError, naming action, if this installation has only the client."""
    if sys.platform != "linux" or not importlib.util.find_spec("llvmlite"):
        raise InvalidRequestError(
            f"{action} requires Linux and llvmlite, and this installation has only the client; "
            "install Riverbend on Linux"
        )
