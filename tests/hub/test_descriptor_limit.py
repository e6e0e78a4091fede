"""A hub with more clients than its processes have descriptors."""

import asyncio
import resource

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport import sockets
from riverbend.transport.identity import Credentials


def test_node_raises_its_soft_limit(create_cluster):
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(1000, hard_limit - 1), hard_limit))
    try:
        cluster = create_cluster(hospital_count=1)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    [node] = cluster.get_status(["hub-1"])
    assert resource.prlimit(node.pid, resource.RLIMIT_NOFILE) == (hard_limit, hard_limit)


async def test_full_listener_closes_the_idlest_user_and_no_node(tmp_path, monkeypatch):
    authority = CertificateAuthority.create(tmp_path / "authority")
    node = Credentials(authority.issue_identity("hub-1", "hub", "hub", tmp_path))
    user = Credentials(authority.issue_identity("operator", "operator", "hub", tmp_path))
    monkeypatch.setattr(resource, "getrlimit", lambda _: (6, 6))
    listener = sockets.bind_socket("127.0.0.1:0")
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    connections = []
    async with await sockets.listen(listener, node, lambda _: None):
        try:
            for credentials in (node, user, user, user):
                connections.append(await sockets.dial(address, credentials, "hub"))
                for connection in (connections[-1], *connections[1:2]):
                    await connection.ping()
            await asyncio.wait_for(connections[2].wait_until_closed(), 30)
            await asyncio.gather(*(connections[index].ping() for index in (0, 1, 3)))
        finally:
            for connection in connections:
                connection.close()
