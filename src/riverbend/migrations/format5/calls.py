"""The base of all remote calls, and the calls that every node answers."""

from typing import Generic, TypeVar

import msgspec

Reply = TypeVar("Reply")


class Call(msgspec.Struct, Generic[Reply], frozen=True, tag=True, array_like=True):
    """A remote call whose reply has type Reply. Every call is idempotent."""
