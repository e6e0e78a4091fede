"""Asking individual replicas for their status."""

import asyncio
import contextlib
from collections.abc import Sequence

from riverbend.protocol.calls import GetNodeStatus, NodeStatus
from riverbend.system.errors import RiverbendError
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials

PROBE_TIMEOUT_SECONDS = 3.0
# Few enough that the prober's own TLS handshakes cannot use up the timeout.
_MAX_CONCURRENT_PROBES = 64


async def probe_node(
    address: str, group: str, credentials: Credentials, proxy: str = ""
) -> NodeStatus | RiverbendError:
    """Return the status of the replica at address, or the reason why there is none."""
    try:
        with contextlib.closing(Endpoint(address, credentials, group, proxy)) as endpoint:
            return await endpoint.call(GetNodeStatus(), PROBE_TIMEOUT_SECONDS)
    except RiverbendError as error:
        return error


async def probe_nodes(
    targets: Sequence[tuple[str, str, Credentials]], proxy: str = ""
) -> list[NodeStatus | RiverbendError]:
    """Probe each (address, group, credentials) concurrently."""
    semaphore = asyncio.Semaphore(_MAX_CONCURRENT_PROBES)

    async def probe_target(target: tuple[str, str, Credentials]) -> NodeStatus | RiverbendError:
        async with semaphore:
            return await probe_node(*target, proxy)

    return await asyncio.gather(*map(probe_target, targets))
