"""Blocking HTTPS calls with JSON replies, to a login issuer or an OpenID provider."""

import contextlib
import http.client
import urllib.request
from collections.abc import Mapping
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec

from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.transport.routes import is_loopback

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

    No redirect is followed, since it could take the call's secrets to another host. Only HTTPS
    passes through proxy, or else the system's. timeout_seconds limits each wait for the server.
    """
    check_url(url)
    proxy = proxy or urllib.request.getproxies().get("https", "")
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.ProxyHandler({"https": proxy} if proxy else {}))
    opener.add_handler(urllib.request.HTTPHandler())
    opener.add_handler(urllib.request.HTTPSHandler())
    request = urllib.request.Request(url, body, _DEFAULT_HEADERS | dict(headers or {}))
    try:
        with opener.open(request, timeout=timeout_seconds) as response:
            status, content = response.status, response.read(_MAX_REPLY_BYTES)
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise UnavailableError(f"cannot call {url}: {getattr(error, 'reason', error)}") from None
    try:
        if status == http.client.OK:
            return msgspec.json.decode(content, type=reply_type)
        failure = msgspec.json.decode(content, type=ErrorReply)
    except (msgspec.MsgspecError, ValueError) as error:
        raise UnavailableError(f"{url} answered {status} with an invalid body: {error}") from None
    error_type = PermissionDeniedError if status in _REFUSAL_STATUSES else UnavailableError
    raise error_type(
        f"{urlsplit(url).netloc} answered: {(failure.error_description or failure.error)[:500]}"
    )
