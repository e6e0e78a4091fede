"""Changes to a hospital's policies, data owners and datasets."""

from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.protocol import owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.system.errors import ConflictError

MAX_ATTEMPT_COUNT = 20
CONCURRENT_CHANGES_MESSAGE = "other changes were made at the same time; repeat this one"


async def make_change(
    call_hospital: Callable[[Call[Any]], Awaitable[Any]],
    build_call: Callable[[bytes], Call[Reply | None]],
    check_precondition: Callable[[], Awaitable[None]] | None = None,
) -> Reply:
    """Make the call that build_call returns for a nonce, again after a concurrent change.

    Only the hospital's word that no copy of a call applies leads to another nonce. After an unknown
    outcome, that could apply the change twice. check_precondition raises to stop the change. It
    follows each nonce, so any change that it has not seen invalidates that nonce.
    """
    for _ in range(MAX_ATTEMPT_COUNT):
        nonce = await call_hospital(owner_calls.StartChange())
        if check_precondition:
            await check_precondition()
        reply: Reply | None = await call_hospital(build_call(nonce))
        if reply:
            return reply
    raise ConflictError(CONCURRENT_CHANGES_MESSAGE)
