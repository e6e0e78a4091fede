"""The admin's removal or admission of a hospital."""

from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.protocol import hub_calls
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import encode
from riverbend.protocol.network_records import MembershipDocument
from riverbend.system.errors import ConflictError, UnavailableError
from riverbend.transport.identity import Credentials

_MAX_ATTEMPT_COUNT = 5


async def change_membership(
    call_hub: Callable[[Call[Any]], Awaitable[Any]],
    credentials: Credentials,
    owner: str,
    is_removed: bool,
) -> None:
    """Sign the change under a new number, again if that number becomes stale."""
    for _ in range(_MAX_ATTEMPT_COUNT):
        number = await call_hub(hub_calls.StartMembershipChange(owner))
        document = MembershipDocument(owner=owner, is_removed=is_removed, number=number)
        signed = credentials.sign("membership", encode(document))
        try:
            await call_hub(hub_calls.SetMembership(signed))
        except ConflictError as error:
            if str(error) != hub_calls.STALE_MEMBERSHIP_MESSAGE:
                raise
        else:
            return
    raise UnavailableError(f"{hub_calls.STALE_MEMBERSHIP_MESSAGE}; repeating it is safe")
