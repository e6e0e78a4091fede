"""Changes to a hospital's policies, data owners and datasets."""

import os
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.protocol import owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError

_MAX_ATTEMPT_COUNT = 20


async def make_change(
    call_hospital: Callable[[Call[Any]], Awaitable[Any]], build_call: Callable[[bytes], Call[Reply]]
) -> Reply:
    """Make the call that build_call returns for a nonce, again after a concurrent change."""
    refusal: RiverbendError = ConflictError(owner_calls.STALE_CHANGE_MESSAGE)
    may_have_applied = False
    for _ in range(_MAX_ATTEMPT_COUNT):
        try:
            nonce = await call_hospital(owner_calls.StartChange(os.urandom(16)))
            reply: Reply = await call_hospital(build_call(nonce))
        except UnavailableError as error:
            # GroupClient quotes the refusal of one copy if the outcome of another is unknown.
            if owner_calls.STALE_CHANGE_MESSAGE not in str(error):
                raise
            may_have_applied = True
        except RiverbendError as error:
            if str(error) != owner_calls.STALE_CHANGE_MESSAGE:
                refusal = error
                break
        else:
            return reply
    if may_have_applied:
        raise UnavailableError(
            f"a repetition of the change was refused ({refusal}), but an earlier attempt may have "
            "applied; repeating the call is safe"
        )
    raise refusal
