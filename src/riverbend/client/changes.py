"""Changes to a hospital's policies, data owners and datasets."""

import os
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.protocol import owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.system.errors import ConflictError

_MAX_ATTEMPT_COUNT = 20


async def make_change(
    call_hospital: Callable[[Call[Any]], Awaitable[Any]], build_call: Callable[[bytes], Call[Reply]]
) -> Reply:
    """Make the call that build_call returns for a nonce, again after a concurrent change."""
    for _ in range(_MAX_ATTEMPT_COUNT):
        nonce = await call_hospital(owner_calls.StartChange(os.urandom(16)))
        try:
            reply: Reply = await call_hospital(build_call(nonce))
        except ConflictError as error:
            if str(error) != owner_calls.STALE_CHANGE_MESSAGE:
                raise
        else:
            return reply
    raise ConflictError(owner_calls.STALE_CHANGE_MESSAGE)
