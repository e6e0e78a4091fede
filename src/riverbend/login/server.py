"""The HTTPS server of a login issuer."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections.abc import AsyncIterator, Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from riverbend.login.configuration import IssuerConfig
from riverbend.login.issuer import Issuer
from riverbend.login.store import IssuerStore
from riverbend.protocol import login
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.transport.https import ErrorReply
from riverbend.transport.sockets import bind_socket

_logger = logging.getLogger(__name__)
_MAX_BODY_BYTES = 2**15
_CLEANUP_INTERVAL_SECONDS = 3600


def _create_handler(answer_call: Callable[[bytes], object]) -> Handler:
    async def handle_call(request: web.Request) -> web.Response:
        try:
            status, reply = 200, await asyncio.to_thread(answer_call, await request.read())
        except (InvalidRequestError, msgspec.MsgspecError, UnicodeError) as error:
            status, reply = 400, ErrorReply("invalid_request", str(error))
        except (UnavailableError, OSError) as error:
            status, reply = 503, ErrorReply("temporarily_unavailable", str(error))
        except PermissionDeniedError as error:
            status, reply = 403, ErrorReply("access_denied", str(error))
        if isinstance(reply, ErrorReply):
            _logger.warning("%s failed: %r", request.path, reply.error_description)
        body, headers = msgspec.json.encode(reply), {"Cache-Control": "no-store"}
        return web.json_response(body=body, status=status, headers=headers)

    return handle_call


def _create_tls_context(config: IssuerConfig) -> ssl.SSLContext | None:
    if not config.tls_certificate:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.tls_certificate, config.tls_private_key or None)
    except OSError as error:
        raise InvalidRequestError(
            f"cannot load tls_certificate and tls_private_key: {error}"
        ) from None
    return context


async def _delete_expired_sessions(store: IssuerStore) -> None:
    def delete_sessions() -> None:
        with store.lock_directory():
            store.delete_expired_sessions(time.time())

    while True:
        try:
            await asyncio.to_thread(delete_sessions)
        except (UnavailableError, OSError) as error:
            _logger.warning("cannot delete expired sessions: %s", error)
        await asyncio.sleep(_CLEANUP_INTERVAL_SECONDS)


@contextlib.asynccontextmanager
async def serve_issuer(config: IssuerConfig) -> AsyncIterator[Issuer]:
    """Answer logins and renewals at config.address during the block."""
    issuer, tls_context = Issuer(config), _create_tls_context(config)
    decode_login = msgspec.json.Decoder(login.LoginCall).decode
    decode_renewal = msgspec.json.Decoder(login.RenewalCall).decode
    routes: list[tuple[str, str, Callable[[bytes], object]]] = [
        ("GET", login.SETTINGS_PATH, lambda _: issuer.fetch_settings()),
        ("POST", login.LOGIN_PATH, lambda body: issuer.complete_login(decode_login(body))),
        ("POST", login.RENEWAL_PATH, lambda body: issuer.renew_certificate(decode_renewal(body))),
    ]
    app = web.Application(client_max_size=_MAX_BODY_BYTES)
    for method, path, answer_call in routes:
        app.router.add_route(method, path, _create_handler(answer_call))
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    cleanup_task = asyncio.create_task(_delete_expired_sessions(issuer.store))
    try:
        await web.SockSite(runner, bind_socket(config.address), ssl_context=tls_context).start()
        yield issuer
    finally:
        cleanup_task.cancel()
        await runner.cleanup()
