"""Firewalls that drop connections, host names with several addresses, and proxy variables."""

import asyncio
import contextlib
import socket
from functools import partial
from unittest import mock

import pytest
import uvloop

from riverbend import UnavailableError
from riverbend.client import operator
from riverbend.deploy.addresses import choose_addresses
from riverbend.protocol.calls import GetNodeStatus, Vouch
from riverbend.protocol.encoding import decode_union, encode
from riverbend.protocol.hub_calls import PublishRevocations
from riverbend.protocol.owner_calls import SNAPSHOT_CHUNK_BYTES, InstallSnapshot, WriteSnapshotChunk
from riverbend.system.configuration import split_address
from riverbend.transport import endpoint, routes, sockets
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import GroupClient
from tests.transport.test_group_client import Replica, identities  # noqa: F401

needs_ipv6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="IPv6 is disabled")


class Network:
    """Hub replicas, a resolver and a CONNECT proxy that reaches only those replicas."""

    def __init__(self, server, user, monkeypatch):
        self.server, self.user = server, user
        self.host_records, self.proxy_routes, self.proxy_requests = {}, {}, []
        self.stack, self._dropped_count = contextlib.ExitStack(), 0
        self._monkeypatch = monkeypatch

    def run_scenario(self, check, run_loop=asyncio.run):
        async def run():
            self._monkeypatch.setattr(socket, "getaddrinfo", self._resolve_host)
            proxy = await asyncio.start_server(self._serve_tunnel, "127.0.0.1", 0)
            self.proxy_port = proxy.sockets[0].getsockname()[1]
            self.proxy_url = f"http://127.0.0.1:{self.proxy_port}"
            with self.stack:
                self.stack.callback(proxy.close)
                async with asyncio.timeout(120):
                    await check()

        run_loop(run())

    def _resolve_host(self, host, port, *arguments, resolve=socket.getaddrinfo, **options):
        options["flags"] = socket.AI_NUMERICHOST
        hosts = self.host_records.get(host, [host])
        return [
            record for item in hosts for record in resolve(item, port, *arguments[:3], **options)
        ]

    async def start_replica(self, address=None, listen_host="", credentials=None):
        replica = Replica(address or choose_addresses(1)[0])
        listener = sockets.bind_socket(replica.address, listen_host)
        server = await sockets.listen(
            listener, credentials or self.server, replica.accept_connection
        )
        self.stack.callback(server.close)
        self.proxy_routes[replica.address] = replica.address
        return replica

    def create_client(self, addresses, proxy=""):
        client = GroupClient(addresses, self.user, "hub", proxy)
        return self.stack.enter_context(contextlib.closing(client))

    def drop_open_tunnels(self):
        self._dropped_count = len(self.proxy_requests)

    def drop_connection_attempts(self, host, port):
        """Fill an accept queue, so that the kernel drops further SYNs."""
        self.stack.enter_context(socket.create_server((host, port), backlog=0))
        with contextlib.suppress(TimeoutError):
            while True:
                self.stack.enter_context(socket.create_connection((host, port), timeout=0.3))

    async def _serve_tunnel(self, reader, writer):
        async def copy_bytes(source, target):
            while data := await source.read(2**16):
                if index >= self._dropped_count:
                    target.write(data)

        with (
            contextlib.suppress(OSError, EOFError, asyncio.CancelledError),
            contextlib.closing(writer),
        ):
            request = (await reader.readuntil(b"\r\n\r\n")).decode()
            index = len(self.proxy_requests)
            self.proxy_requests.append(request)
            if not (target := self.proxy_routes.get(request.split()[1])):
                writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
                return
            target_reader, target_writer = await asyncio.open_connection(*split_address(target))
            with contextlib.closing(target_writer):
                writer.write(b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\nVia: mock\r\n\r\n")
                await asyncio.gather(
                    copy_bytes(reader, target_writer), copy_bytes(target_reader, writer)
                )


@pytest.fixture
def network(identities, monkeypatch):  # noqa: F811
    for name in ("https_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    # Only a second route or connection, and no timeout, can make these tests pass.
    monkeypatch.setattr(sockets, "CONNECT_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(endpoint, "_MAX_SILENCE_SECONDS", 600)
    return Network(*identities, monkeypatch)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("byte_count", [0, 2**20])
def test_a_call_outlasts_the_drop_of_every_connection(network, replica_count, byte_count):
    async def check():
        addresses = [(await network.start_replica()).address for _ in range(replica_count)]
        client = network.create_client(addresses, network.proxy_url)
        for item in client.endpoints:
            await item.call(Vouch(), 60)
        network.drop_open_tunnels()
        await client.call(PublishRevocations(bytes(byte_count)), 60)

    network.run_scenario(check)


def test_a_drop_during_a_call_is_detected_without_a_further_call(network):
    async def check():
        replica = await network.start_replica()
        [item] = network.create_client([replica.address], network.proxy_url).endpoints
        replica.is_answering = False
        reply = item.send_call(encode(Vouch()))
        while not replica.calls:
            await asyncio.sleep(0.01)
        network.drop_open_tunnels()
        with pytest.raises(UnavailableError, match="was dropped"):
            await reply
        replica.is_answering = True
        await item.call(Vouch(), 60)

    network.run_scenario(check)


@pytest.mark.parametrize("fault", ["drop", "reset"])
def test_a_snapshot_upload_outlasts_the_loss_of_its_connection(network, fault, tmp_path):
    (directory := tmp_path / ("0" * 64)).mkdir()
    (directory / "segment-0000.bin").write_bytes(bytes(2 * SNAPSHOT_CHUNK_BYTES + 1))
    offsets = []

    def handle_call(connection, call_id, body):
        call = decode_union(body, WriteSnapshotChunk | InstallSnapshot | GetNodeStatus)
        is_chunk = isinstance(call, WriteSnapshotChunk)
        offsets.extend([call.offset // SNAPSHOT_CHUNK_BYTES] if is_chunk else [])
        if is_chunk and offsets == [0, 1]:
            network.drop_open_tunnels() if fault == "drop" else connection.close()
        connection.reply(call_id, encode(None if is_chunk else True))

    async def check():
        with mock.patch.object(Replica, "_handle_call", staticmethod(handle_call)):
            replica = await network.start_replica()
            proxy = network.proxy_url * (fault == "drop")
            client = mock.Mock(credentials=network.user, group="hub", _timeout_seconds=60)
            client._list_upload_addresses = mock.AsyncMock(return_value=([replica.address], 1))
            client._install_snapshot = partial(operator.OperatorClient._install_snapshot, client)
            with mock.patch.object(operator, "Endpoint", partial(Endpoint, proxy=proxy)):
                await operator.OperatorClient.upload_snapshot(client, directory)
        assert offsets == [0, 1, 1, 2]

    network.run_scenario(check)


def test_a_long_call_keeps_a_connection_that_answers_pings(network, monkeypatch):
    monkeypatch.setattr(endpoint, "_REPLACEMENT_STEP_SECONDS", 0.05, raising=False)

    async def check():
        replica = await network.start_replica()
        replica.is_answering = False
        with contextlib.closing(Endpoint(replica.address, network.user, "hub")) as item:
            reply, pings = item.send_call(encode(Vouch())), set()
            while len(pings) < 6:
                pings.add(item._replacement_ping)
                await asyncio.sleep(0.01)
            [(connection, call_id)] = replica.calls
            connection.reply(call_id, b"reply")
            assert await reply == b"reply"

    network.run_scenario(check)


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("has_proxy", [False, True])
def test_both_ends_send_tcp_keepalives(network, run_loop, has_proxy):
    async def check():
        replica = await network.start_replica()
        client = network.create_client([replica.address], network.proxy_url * has_proxy)
        await client.call(Vouch(), 60)
        for connection in (client.endpoints[0]._connection, replica.calls[0][0]):
            stream = connection._transport.get_extra_info("socket")
            assert stream.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 60
            assert stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)

    network.run_scenario(check, run_loop)


@pytest.mark.parametrize("fault", ["drops packets", "never answers", "is another server"])
@pytest.mark.parametrize("is_proxy_name", [False, True])
def test_the_next_address_of_a_host_name_is_tried(network, fault, is_proxy_name):
    async def check():
        replica = await network.start_replica()
        host, port = split_address(replica.address)
        address, proxy = f"name.test:{port}", ""
        if is_proxy_name:
            host, port = "127.0.0.1", network.proxy_port
            address, proxy = replica.address, f"http://name.test:{port}"
        bad_host, _ = split_address(choose_addresses(1)[0])
        network.host_records["name.test"] = [bad_host, host]
        if fault == "drops packets":
            network.drop_connection_attempts(bad_host, port)
        elif fault == "never answers":
            network.stack.enter_context(socket.create_server((bad_host, port)))
        else:
            await network.start_replica(f"{bad_host}:{port}", credentials=network.user)
        connection = await sockets.dial(address, network.user, "hub", proxy)
        assert connection.peer.name == "hub-1"
        connection.close()

    network.run_scenario(check)


@needs_ipv6
def test_address_families_alternate(network):
    async def check():
        network.host_records["name.test"] = ["::1", "::2", "::3", "127.0.0.1", "::1"]
        assert await routes.resolve_host("name.test") == ["::1", "127.0.0.1", "::2", "::3"]

    network.run_scenario(check)


@needs_ipv6
@pytest.mark.parametrize(
    ("host", "dialed_host"), [("[::1]", "[::1]"), ("name.test", "name.test"), ("[::]", "127.0.0.1")]
)
def test_a_node_listens_on_ipv6(network, host, dialed_host):
    async def check():
        # The first address belongs to no interface, so it cannot be bound.
        network.host_records["name.test"] = ["2001:db8::1", "::1"]
        with socket.create_server(("::1", 0), family=socket.AF_INET6) as probe:
            port = probe.getsockname()[1]
        await network.start_replica(f"{host}:{port}")
        network.host_records["name.test"] = ["::1"]
        await network.create_client([f"{dialed_host}:{port}"]).call(Vouch(), 60)

    network.run_scenario(check)


@pytest.mark.parametrize("name", ["HTTPS_PROXY", "https_proxy", "ALL_PROXY"])
@pytest.mark.parametrize("fault", ["no record", "drops packets"])
def test_the_environment_proxy_is_used_if_the_direct_route_fails(network, monkeypatch, name, fault):
    async def check():
        replica = await network.start_replica()
        host, port = split_address(choose_addresses(1)[0])
        network.proxy_routes[f"hub.test:{port}"] = replica.address
        if fault == "drops packets":
            network.host_records["hub.test"] = [host]
            network.drop_connection_attempts(host, port)
        monkeypatch.setenv(name, f"rika:p%40ss@127.0.0.1:{network.proxy_port}/")
        await network.create_client([f"hub.test:{port}"]).call(Vouch(), 60)
        assert "Proxy-Authorization: Basic cmlrYTpwQHNz\r\n" in network.proxy_requests[0]

    network.run_scenario(check)


@pytest.mark.parametrize("url", [None, "socks5://127.0.0.1:1", "http://127.0.0.1:port"])
def test_an_unusable_environment_proxy_breaks_no_direct_route(network, monkeypatch, url):
    async def check():
        replica = await network.start_replica()
        network.proxy_routes.clear()
        monkeypatch.setenv("HTTPS_PROXY", url or network.proxy_url)
        await network.create_client([replica.address]).call(Vouch(), 60)
        with pytest.raises(UnavailableError, match="through the proxy in HTTPS_PROXY"):
            await sockets.dial("hub.test:7400", network.user, "hub")

    network.run_scenario(check)


@pytest.mark.parametrize("case", ["NO_PROXY", "hospital", "hub peer"])
def test_the_environment_proxy_gets_no_exempt_or_internal_dial(network, monkeypatch, case):
    async def check():
        monkeypatch.setenv("HTTPS_PROXY", network.proxy_url)
        monkeypatch.setenv("NO_PROXY", "localhost, .test" * (case == "NO_PROXY"))
        credentials = network.server if case == "hub peer" else network.user
        with pytest.raises(UnavailableError):
            await sockets.dial("a.test:7400", credentials, case if case == "hospital" else "hub")
        assert not network.proxy_requests

    network.run_scenario(check)


def test_a_remote_environment_proxy_is_no_route_to_loopback(network, monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy.test:3128")
    assert routes.find_environment_proxy("hub.test", 7400)
    assert not any(routes.find_environment_proxy(host, 7400) for host in ("127.1.2.3", "::1"))


def test_a_client_that_never_connected_names_the_proxy_key(network):
    async def check():
        with pytest.raises(UnavailableError, match="set `proxy` in the profile"):
            await network.create_client(choose_addresses(3)).call(Vouch(), 0.2)

    network.run_scenario(check)
