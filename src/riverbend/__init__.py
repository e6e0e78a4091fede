"""Approved SQL across many private datasets, with one combined, noised answer."""

import os
from typing import TYPE_CHECKING

from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NeedsRevisionError,
    NotFoundError,
    OverloadedError,
    PermissionDeniedError,
    RiverbendError,
    UnaffordableMarginError,
    UnavailableError,
)

if TYPE_CHECKING:
    from riverbend.client.asynchronous import AsyncClient
    from riverbend.client.synchronous import Client

__version__ = SOFTWARE_VERSION
__all__ = [
    "ConflictError",
    "InvalidRequestError",
    "NeedsRevisionError",
    "NotFoundError",
    "OverloadedError",
    "PermissionDeniedError",
    "RiverbendError",
    "UnaffordableMarginError",
    "UnavailableError",
    "connect",
    "connect_async",
]


def connect(
    profile: str | os.PathLike[str], address: str | None = None, timeout_seconds: float = 30.0
) -> "Client":
    """Return a client for a profile file.

    address, as host:port, pins one replica. timeout_seconds limits each call, retries included.
    """
    from riverbend.client.synchronous import Client

    return Client(profile, address, timeout_seconds)


def connect_async(
    profile: str | os.PathLike[str], address: str | None = None, timeout_seconds: float = 30.0
) -> "AsyncClient":
    """Return an asynchronous client for use with `async with`. The arguments are as for connect."""
    from riverbend.client.asynchronous import AsyncClient

    return AsyncClient(profile, address, timeout_seconds)
