"""A node's tasks end before its replica closes the database that they read."""

import asyncio
from unittest import mock

from riverbend.owner.node import OwnerNode


async def test_no_task_of_an_owner_outlives_its_database(cluster):
    cluster.stop("hospital-01-1")
    fork_server = mock.Mock(fork_child=lambda _: asyncio.Event().wait())
    node = OwnerNode(fork_server, cluster.load_node_config("hospital-01-1"))
    node._request_exit(0)
    assert await node.run_until_stopped() == 0
    assert not node._tasks
