"""Changes to a hospital's policies, data owners and datasets."""

from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.protocol import owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.system.errors import ConflictError

_MAX_ATTEMPT_COUNT = 20


async def make_change(
    call_hospital: Callable[[Call[Any]], Awaitable[Any]],
    build_call: Callable[[bytes], Call[Reply | None]],
) -> Reply:
    """Make the call that build_call returns for a nonce, again after a concurrent change.

    Only the hospital's word that no copy of a call applies leads to another nonce. After an unknown
    outcome, that could apply the change twice.
    """
    for _ in range(_MAX_ATTEMPT_COUNT):
        nonce = await call_hospital(owner_calls.StartChange())
        reply: Reply | None = await call_hospital(build_call(nonce))
        if reply:
            return reply
    raise ConflictError("other changes were made at the same time; repeat this one")
