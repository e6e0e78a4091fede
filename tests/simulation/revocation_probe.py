"""Revokes a certificate again and again, while its holder reads a request that gateways cache."""

import asyncio
import contextlib
import itertools

from msgspec.structs import replace

from riverbend.node.store import StoreRevocations
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import GetRequestDocument
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import RevocationList
from tests.simulation.fakes import FakeCredentials

_SERIAL_NUMBER = "second certificate"
# Less than publishing a list takes.
_PUBLICATION_SECONDS = 0.25


async def probe_revocations(deployment, workload):
    """No gateway may answer the holder once its replica has had the list for that long."""
    credentials = FakeCredentials("researcher-1", "researcher", "consortium")
    credentials.identity = replace(credentials.identity, serial_number=_SERIAL_NUMBER)
    call = GetRequestDocument(workload.request_ids[0])
    group, numbers = deployment.groups["hub"], itertools.count(1)

    def get_revocations(replica):
        return replica.state_machine.node.state.store.revocations

    async def read_request(replica, earlier_list):
        with (
            contextlib.closing(Endpoint(replica.name, credentials, "hub")) as endpoint,
            contextlib.suppress(UnavailableError),
        ):
            try:
                await endpoint.call(call, 0.3)
            except PermissionDeniedError:
                deployment.simulation.path_counts["revoked caller refused"] += 1
            else:
                is_revoked = (
                    earlier_list.serial_numbers and get_revocations(replica) is earlier_list
                )
                assert not is_revoked, "a gateway answered a revoked caller"

    while workload.is_running:
        for serial_numbers in (frozenset(), frozenset([_SERIAL_NUMBER])):
            if leader := group.find_leader():
                command = StoreRevocations(RevocationList(next(numbers), serial_numbers, b""))
                leader.propose(encode(command), lambda *_: None)
            await asyncio.sleep(0.1)
            lists = [(replica, get_revocations(replica)) for replica in group.replicas.values()]
            await asyncio.sleep(_PUBLICATION_SECONDS)
            await asyncio.gather(*itertools.starmap(read_request, lists))
