"""The check that a new machine can store the blobs, before a write quorum depends on it."""

import contextlib

from riverbend.hub.blobs import calls
from riverbend.system.configuration import HUB_GROUP, Member, NodeConfig
from riverbend.system.errors import ConflictError
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials

_CALL_TIMEOUT_SECONDS = 5.0


async def check_joiner_space(
    config: NodeConfig, credentials: Credentials, member: Member, byte_count: int
) -> None:
    """Raise ConflictError unless member has space for byte_count bytes of blobs."""
    endpoint = Endpoint(member.address, credentials, HUB_GROUP, config.peer_proxy, member.name)
    with contextlib.closing(endpoint):
        if not await endpoint.call(calls.HasSpace(byte_count), _CALL_TIMEOUT_SECONDS):
            raise ConflictError(
                f"{member.name} has too little free space for the hub's {byte_count / 1e6:,.0f} MB "
                "of blobs and a reserve for its log; enlarge its disk, and repeat the command"
            )
