"""A CONNECT proxy between the nodes of one test cluster, which taps and cuts their links.

A node names itself as the proxy user, and only the cluster's own addresses are served. Connections
to the hub's API are decrypted with the cluster's keys. A cut holds back the bytes and the close of
one direction, as TCP does while packets are lost, and they arrive when the cut ends. A hospital's
connections to the hub can also share a link with a delay and a limited bandwidth.
"""

import asyncio
import base64
import collections
import contextlib
import functools
import http
import http.server
import socket
import ssl
import sys
import threading
import time

import msgspec

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.system.configuration import HUB_GROUP, split_address
from tests.faults.history import Fault, HistoryWriter, HubVerdict
from tests.faults.tap import Tap, UploadLog

_PACKET_BYTES = 1460


def build_proxy_url(address, node_name):
    """Return the value for NodeConfig.proxy or NodeConfig.peer_proxy."""
    return f"http://{node_name}@{address}"


class _TunnelEnd(asyncio.Protocol):
    """Forwards what the node link[0] sends to the node link[1]."""

    def __init__(self, proxy, link, observe=None):
        self._proxy, self._link, self._observe = proxy, link, observe
        self.transport = self.other_end = None
        self._chunks = []
        # The (arrival time, bytes) on their way over a slow link.
        self._packets = collections.deque()
        self._is_closed = False

    def connection_made(self, transport):
        self.transport = transport
        self.other_end.forward()

    def data_received(self, data):
        if self._observe:
            self._observe(data)
        if not (self._packets or self._proxy.link_conditions):
            self._chunks.append(data)
            self.forward()
            return
        is_delivering = bool(self._packets)
        self._packets += self._proxy.schedule_packets(self._link, data)
        if not is_delivering:
            self._deliver_packets()

    def _deliver_packets(self):
        loop = self._proxy.loop
        while self._packets and self._packets[0][0] <= loop.time():
            self._chunks.append(self._packets.popleft()[1])
        if self._packets:
            loop.call_at(self._packets[0][0], self._deliver_packets)
        self.forward()

    def connection_lost(self, exc):
        self._is_closed = True
        self.forward()

    def forward(self):
        output = self.other_end.transport
        if self._proxy.is_link_cut(self._link):
            self._proxy.blocked_ends.add(self)
        elif output and not output.is_closing():
            output.write(b"".join(self._chunks))
            self._chunks.clear()
            if self._is_closed and not self._packets:
                output.close()


class _ConnectHandler(http.server.BaseHTTPRequestHandler):
    def handle(self):
        # A node that is killed or times out closes its connection before the reply.
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            super().handle()

    def do_CONNECT(self):
        proxy = self.server.proxy
        token = self.headers.get("Proxy-Authorization", "").removeprefix("Basic ")
        source = base64.b64decode(token).decode().partition(":")[0]
        if source not in proxy.configs or self.path not in proxy.node_names:
            self.send_error(http.HTTPStatus.FORBIDDEN)
            return
        try:
            upstream = socket.create_connection(split_address(self.path))
        except OSError:
            self.send_error(http.HTTPStatus.BAD_GATEWAY)
            return
        self.send_response(http.HTTPStatus.OK)
        self.end_headers()
        tunnel = proxy.open_tunnel(source, self.path, self.connection.dup(), upstream)
        asyncio.run_coroutine_threadsafe(tunnel, proxy.loop)

    def log_message(self, *arguments):
        pass


class _ConnectServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def shutdown_request(self, request):
        # The base class also calls shutdown, which would end the duplicated socket.
        request.close()


def _create_tls_context(files, protocol):
    context = ssl.SSLContext(protocol)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(files.certificate, files.private_key)
    context.load_verify_locations(files.ca_certificate)
    return context


class Proxy:
    def __init__(self, cluster_directory, address, history_path):
        cluster = LocalCluster(cluster_directory)
        self.configs = {name: cluster.load_node_config(name) for name in cluster.get_node_names()}
        members = [config.get_own_member() for config in self.configs.values()]
        self.node_names = {member.address: member.name for member in members}
        self.node_names |= {member.peer_address: member.name for member in members}
        self._cut_links, self.blocked_ends = set(), set()
        # The owners whose next new envelope cuts their links, and those for which one has.
        self._armed_owners, self._triggered_owners = set(), set()
        # The (one-way delay in seconds, bytes per second) of slow links, by hospital.
        self.link_conditions = {}
        self._link_free_times = collections.defaultdict(float)
        # Each (owner, run_id) with an envelope or a verdict.
        self._observed_claims = set()
        self._uploads = UploadLog()
        self.loop = asyncio.get_running_loop()
        self._writer = HistoryWriter(history_path, is_new=not history_path.exists())
        self._get_context = functools.cache(
            lambda name, protocol: _create_tls_context(self.configs[name], protocol)
        )
        server = _ConnectServer(split_address(address), _ConnectHandler)
        server.proxy = self
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def is_link_cut(self, link):
        sender_group, receiver_group = (self.configs[name].group for name in link)
        is_triggered = sender_group in self._triggered_owners and receiver_group == HUB_GROUP
        return is_triggered or link in self._cut_links

    def schedule_packets(self, link, data):
        """Yield the packets of data with their arrival times."""
        groups, now = tuple(self.configs[name].group for name in link), self.loop.time()
        hospital = groups[1 - groups.index(HUB_GROUP)] if HUB_GROUP in groups else None
        if hospital not in self.link_conditions:
            yield now, data
            return
        delay_seconds, bytes_per_second = self.link_conditions[hospital]
        for offset in range(0, len(data), _PACKET_BYTES):
            packet = data[offset : offset + _PACKET_BYTES]
            sent_at = max(self._link_free_times[groups], now) + len(packet) / bytes_per_second
            self._link_free_times[groups] = sent_at
            yield sent_at + delay_seconds, packet

    def _record_event(self, event):
        """Record a tap's event, before the bytes that complete its frame are forwarded."""
        self._writer.append(event)
        claim = (event.owner, event.run_id)
        if isinstance(event, HubVerdict):
            self._observed_claims.add(claim)
        elif event.commitment and claim not in self._observed_claims:
            self._observed_claims.add(claim)
            if event.owner in self._armed_owners - self._triggered_owners:
                self._triggered_owners.add(event.owner)
                self._writer.append(
                    Fault(injected_at=time.monotonic(), action="delay_envelope", targets=[*claim])
                )

    def set_cuts(self, links, armed_owners, link_conditions):
        self.link_conditions = link_conditions
        self._cut_links, self._armed_owners = links, armed_owners
        self._triggered_owners &= armed_owners
        ends, self.blocked_ends = self.blocked_ends, set()
        for end in ends:
            end.forward()

    async def open_tunnel(self, source, address, downstream, upstream):
        target = self.node_names[address]
        source_group = self.configs[source].group
        tap, upstream_options, downstream_options = None, {}, {}
        if self.configs[target].group == HUB_GROUP != source_group:
            tap = Tap(self._record_event, source_group, source, self._uploads)
            client_context = self._get_context(source, ssl.PROTOCOL_TLS_CLIENT)
            upstream_options = {"ssl": client_context, "server_hostname": ""}
            downstream_options = {"ssl": self._get_context(target, ssl.PROTOCOL_TLS_SERVER)}
        source_end = _TunnelEnd(self, (source, target), tap and tap.observe_owner)
        target_end = _TunnelEnd(self, (target, source), tap and tap.observe_hub)
        source_end.other_end, target_end.other_end = target_end, source_end
        try:
            await self.loop.create_connection(lambda: target_end, sock=upstream, **upstream_options)
            await self.loop.connect_accepted_socket(
                lambda: source_end, downstream, **downstream_options
            )
        except OSError:
            if target_end.transport:
                target_end.transport.abort()
            downstream.close()


async def serve_proxy(cluster_directory, address, history_path, reads_cuts):
    """Serve until cancelled or, with reads_cuts, until stdin ends.

    Each line of stdin is a JSON list, and is acknowledged: all cut [sender, receiver] links, the
    owners whose links to the hub are cut from their next new envelope on, and link_conditions.
    """
    proxy = Proxy(cluster_directory, address, history_path)
    print("ready", flush=True)
    if not reads_cuts:
        await asyncio.Future()
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        proxy.set_cuts(*msgspec.json.decode(line, type=tuple[set[tuple[str, str]], set[str], dict]))
        print("applied", flush=True)
