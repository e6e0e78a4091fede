"""The routes to an address: its host's IP addresses, and HTTP CONNECT proxies."""

import asyncio
import contextlib
import ipaddress
import itertools
import os
import re
import socket
from base64 import b64encode
from typing import Any, NamedTuple
from urllib.parse import unquote, urlsplit

from riverbend.system.errors import InvalidRequestError

_PROXY_VARIABLES = ("https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY")
_STATUS_LINE_PATTERN = re.compile(rb"HTTP/\d\.\d +(\d{3}) *([^\r\n]*)")
_HEADER_END_PATTERN = re.compile(rb"\r?\n\r?\n")
_MAX_HEADER_BYTES = 2**16
# The first keepalive probe precedes a firewall's idle timeout. macOS calls it TCP_KEEPALIVE.
_KEEPALIVE_OPTIONS = {
    "TCP_KEEPIDLE": 25,
    "TCP_KEEPALIVE": 25,
    "TCP_KEEPINTVL": 10,
    "TCP_KEEPCNT": 6,
}


class Proxy(NamedTuple):
    """An HTTP CONNECT proxy. authorization is the value of Proxy-Authorization, or empty."""

    host: str
    port: int
    authorization: str


def format_authority(host: str, port: int) -> str:
    """Return host:port in ASCII, with an IPv6 address in brackets."""
    return f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"


def parse_proxy(url_text: str) -> Proxy:
    """Raise InvalidRequestError for a malformed URL. The message omits it, for its password."""
    with contextlib.suppress(ValueError):
        url = urlsplit(url_text.strip())
        if url.scheme == "http" and url.hostname and url.hostname.encode("idna"):
            secret = f"{unquote(url.username or '')}:{unquote(url.password or '')}"
            authorization = "Basic " + b64encode(secret.encode()).decode() if url.username else ""
            return Proxy(url.hostname, url.port or 80, authorization)
    raise InvalidRequestError("proxy is not of the form http://[user:password@]host:port")


def find_environment_proxy(host: str, port: int) -> tuple[str, str] | None:
    """Return the name and URL of the first proxy variable, unless NO_PROXY exempts host."""
    name = next(filter(os.environ.get, _PROXY_VARIABLES), None)
    if not name:
        return None
    # The import takes 20 ms.
    import urllib.request

    if any(map(urllib.request.proxy_bypass, (host, format_authority(host, port)))):
        return None
    url_text = os.environ[name] if "://" in os.environ[name] else "http://" + os.environ[name]
    with contextlib.suppress(InvalidRequestError):
        # A remote proxy would connect to its own loopback interface.
        if is_loopback(host) and not is_loopback(parse_proxy(url_text).host):
            return None
    return name, url_text


def _parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_loopback(host: str) -> bool:
    """Return whether traffic to host stays on this machine."""
    ip_address = _parse_ip_address(host)
    return ip_address.is_loopback if ip_address else host == "localhost"


def get_address_family(ip_address: str) -> socket.AddressFamily:
    """Return AF_INET6 or AF_INET."""
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


async def resolve_host(host: str) -> list[str]:
    """Return the IP addresses of host in the resolver's order, with alternating families."""
    if _parse_ip_address(host):
        return [host]
    records = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_STREAM)
    by_family: dict[int, list[str]] = {}
    for family, _, _, _, address in records:
        scope = f"%{address[3]}" if len(address) == 4 and address[3] else ""
        by_family.setdefault(family, []).append(f"{address[0]}{scope}")
    alternating = itertools.chain(*itertools.zip_longest(*by_family.values()))
    return list(dict.fromkeys(filter(None, alternating)))


def set_socket_options(stream: Any) -> None:
    """Keepalives keep an idle socket in firewalls' tables, and close it once its peer is gone.

    The sockets that a listener accepts inherit its options.
    """
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in _KEEPALIVE_OPTIONS.items():
        if hasattr(socket, name):
            stream.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


async def request_tunnel(stream: socket.socket, proxy: Proxy, authority: str) -> None:
    """Have the proxy at the other end of stream connect it to authority, or raise OSError."""
    loop = asyncio.get_running_loop()
    lines = [f"CONNECT {authority} HTTP/1.1", f"Host: {authority}"]
    if proxy.authorization:
        lines.append(f"Proxy-Authorization: {proxy.authorization}")
    await loop.sock_sendall(stream, "\r\n".join([*lines, "", ""]).encode())
    # A TLS server sends nothing first, so no byte of the tunnel follows the reply.
    reply = b""
    while len(reply) < _MAX_HEADER_BYTES and (data := await loop.sock_recv(stream, 4096)):
        reply += data
        while (end := _HEADER_END_PATTERN.search(reply)) and (
            status := _STATUS_LINE_PATTERN.match(reply)
        ):
            if status[1].startswith(b"2"):
                return
            if not status[1].startswith(b"1"):
                reason = status[2][:100].decode("latin-1")
                raise OSError(f"the proxy answered {status[1].decode()} {reason!r}")
            reply = reply[end.end() :]
    raise OSError(f"malformed reply from the proxy: {reply[:100]!r}")
