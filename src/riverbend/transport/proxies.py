"""Choosing an HTTP proxy, and opening a CONNECT tunnel through it."""

import contextlib
import socket
from urllib.parse import SplitResult, unquote, urlsplit

from riverbend.system.errors import InvalidRequestError, PermissionDeniedError

HTTPS_PORT = 443


class ProxyAuthenticationError(OSError):
    """The proxy answered with status 407."""


class ProxyDeniedError(PermissionDeniedError):
    """A call has failed on the proxy's password. Retries with it could lock the account."""


def find_system_proxy(host: str, port: int) -> str:
    """Return the proxy of HTTPS_PROXY, or of the settings of Windows or macOS, or ""."""
    import urllib.request

    proxy = urllib.request.getproxies().get("https", "").strip()
    if not proxy or urllib.request.proxy_bypass(f"{host}:{port}"):
        return ""
    return proxy if "://" in proxy else f"http://{proxy}"


def parse_proxy(proxy: str) -> SplitResult:
    """Split a proxy's URL. The error omits it, since it may hold a password."""
    with contextlib.suppress(ValueError):
        url = urlsplit(proxy)
        if url.scheme == "http" and url.hostname and url.port != 0:
            return url
    raise InvalidRequestError("proxy is not of the form http://[user:password@]host:port")


def open_tunnel(proxy: str, host: str, port: int, timeout_seconds: float) -> socket.socket:
    """Return a blocking socket that proxy has connected to host and port, or raise OSError."""
    from base64 import b64encode
    from http.client import PROXY_AUTHENTICATION_REQUIRED, HTTPConnection, HTTPException

    url = parse_proxy(proxy)
    authority = f"[{host}]:{port}" if ":" in host else f"{host.encode('idna').decode()}:{port}"
    headers = {"Host": authority}
    if url.username:
        secret = f"{unquote(url.username)}:{unquote(url.password or '')}"
        headers["Proxy-Authorization"] = "Basic " + b64encode(secret.encode()).decode()
    client = HTTPConnection(url.hostname or "", url.port, timeout=timeout_seconds)
    # Before Python 3.12, set_tunnel sends neither the Host header nor an IPv6 address's brackets.
    with contextlib.closing(client):
        try:
            client.request("CONNECT", authority, headers=headers)
        except OSError as error:
            raise OSError(f"cannot reach the proxy {url.hostname}: {error}") from None
        # The client closes its own descriptor with the response.
        with client.sock.dup() as tunnel:
            try:
                with client.getresponse() as response:
                    answer = f"the proxy answered {response.status} {response.reason!r}"
            except HTTPException as error:
                raise OSError(f"malformed reply from the proxy: {error!r}") from None
            if response.status == PROXY_AUTHENTICATION_REQUIRED:
                raise ProxyAuthenticationError(
                    f"{answer}; give a valid user and password as http://user:password@host:port"
                )
            if response.status // 100 != 2:
                raise OSError(answer)
            return socket.socket(fileno=tunnel.detach())
