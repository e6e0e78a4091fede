"""Blocking HTTPS calls with JSON replies, to a login issuer or an OpenID provider."""

import contextlib
import http.client
import ipaddress
import ssl
from collections.abc import Mapping
from typing import TypeVar
from urllib.parse import urlsplit, urlunsplit

import msgspec

from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.transport.blocking import open_http_connection
from riverbend.transport.proxies import (
    HTTPS_PORT,
    ProxyAuthenticationError,
    ProxyDeniedError,
    find_system_proxy,
)

Reply = TypeVar("Reply")
_MAX_REPLY_BYTES = 2**20
_REFUSAL_STATUSES = (400, 401, 403)
_DEFAULT_HEADERS = {
    "Accept": "application/json",
    "Content-Type": "application/json",
    "User-Agent": "riverbend",
}


class ErrorReply(msgspec.Struct):
    """The body of a failed call, as in RFC 6749."""

    error: str
    error_description: str = ""


def is_loopback(host: str) -> bool:
    """Return whether traffic to host stays on this machine."""
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


def check_url(url: str) -> None:
    """Raise InvalidRequestError unless url has HTTPS, or HTTP on loopback."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        is_local = parts.scheme == "http" and is_loopback(parts.hostname or "")
        if parts.hostname and parts.port != 0 and (parts.scheme == "https" or is_local):
            return
    raise InvalidRequestError(f"URL {url[:300]!r} is not of the form https://host[:port][/path]")


def fetch_json(
    url: str,
    reply_type: type[Reply],
    body: bytes | None = None,
    *,
    headers: Mapping[str, str] | None = None,
    proxy: str = "",
    timeout_seconds: float = 30.0,
) -> Reply:
    """GET url, or POST body to it. A refusal raises PermissionDeniedError.

    No redirect is followed, since it could take the call's secrets to another host.
    """
    check_url(url)
    parts = urlsplit(url)
    tls_context = ssl.create_default_context() if parts.scheme == "https" else None
    if tls_context:
        proxy = proxy or find_system_proxy(parts.hostname or "", parts.port or HTTPS_PORT)
    else:
        proxy = ""
    target = urlunsplit(("", "", parts.path or "/", parts.query, ""))
    headers = _DEFAULT_HEADERS | dict(headers or {})
    try:
        with open_http_connection(parts.netloc, tls_context, timeout_seconds, proxy) as connection:
            connection.request("GET" if body is None else "POST", target, body, headers)
            with connection.getresponse() as response:
                status, content = response.status, response.read(_MAX_REPLY_BYTES)
    except ProxyAuthenticationError as error:
        raise ProxyDeniedError(f"cannot call {url}: {error}") from None
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise UnavailableError(f"cannot call {url}: {error}") from None
    try:
        if status == http.client.OK:
            return msgspec.json.decode(content, type=reply_type)
        failure = msgspec.json.decode(content, type=ErrorReply)
    except (msgspec.MsgspecError, ValueError) as error:
        raise UnavailableError(f"{url} answered {status} with an invalid body: {error}") from None
    error_type = PermissionDeniedError if status in _REFUSAL_STATUSES else UnavailableError
    raise error_type(
        f"{parts.netloc} answered: {(failure.error_description or failure.error)[:500]}"
    )
