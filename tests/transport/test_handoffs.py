"""Processes that share a listener. Each is a server on one event loop here."""

import asyncio
import contextlib

import pytest
import uvloop

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport import handoffs, sockets
from riverbend.transport.identity import Credentials


async def count_connections(tmp_path, role, paused_index=None):
    """Return how many of 6 connections each of 3 servers gets. Only the first accepts."""
    authority = CertificateAuthority.create(tmp_path / "authority")
    hub = Credentials(authority.issue_identity("hub-1", "hub", "hub", tmp_path))
    group = "hospital-1" if role == "owner" else "hub"
    caller = Credentials(authority.issue_identity("caller", role, group, tmp_path))
    listener, counts = sockets.bind_socket("127.0.0.1:0"), [0, 0, 0]
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    with contextlib.ExitStack() as stack:
        for index, (_, *ends) in enumerate(handoffs.share_listener(listener, 3)):

            def accept(connection, index=index):
                counts[index] += 1
                stack.callback(connection.close)

            stack.enter_context(ends[0])
            stack.enter_context(ends[1])
            if index != paused_index:
                own_listener = sockets.bind_socket("127.0.0.1:0") if index else listener
                stack.callback((await sockets.listen(own_listener, hub, accept, ends)).close)
                stack.callback(asyncio.get_running_loop().remove_reader, ends[0].fileno())
        for _ in range(6):
            connection = await sockets.dial(address, caller, "hub")
            stack.callback(connection.close)
            await connection.ping()
    return counts


@pytest.mark.parametrize(("role", "counts"), [("owner", [2, 2, 2]), ("operator", [6, 0, 0])])
def test_only_the_connections_of_nodes_are_spread(tmp_path, monkeypatch, role, counts):
    monkeypatch.setattr(handoffs, "_RECLAIM_DELAY_SECONDS", 3600)
    assert uvloop.run(count_connections(tmp_path, role)) == counts


def test_a_paused_process_swallows_no_connection(tmp_path):
    counts = uvloop.run(count_connections(tmp_path, "owner", paused_index=1))
    assert (sum(counts), counts[1]) == (6, 0)
