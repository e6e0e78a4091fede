"""The console's HTTP server, and the checks that keep other pages and local users out.

Every path starts with a secret that is drawn at each start. A cookie would not do: browsers send
it to every port of 127.0.0.1, including one on which another local user listens.
"""

import asyncio
import contextlib
import importlib.resources
import logging
import os
import secrets
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.typedefs import Handler

from riverbend.client.asynchronous import AsyncClient
from riverbend.console import (
    budgets,
    catalogs,
    decisions,
    editor,
    ledger,
    operators,
    requests,
    runs,
)
from riverbend.console.pages import CONSOLE, Console, Page, get_error_status
from riverbend.model.request_file import MAX_REQUEST_BYTES
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.views.svg import CHART_STYLE

_logger = logging.getLogger(__name__)
_CALL_TIMEOUT_SECONDS = 10.0
# A character takes at most 12 bytes in a URL-encoded form.
_MAX_BODY_BYTES = 12 * MAX_REQUEST_BYTES + 4096
_STATIC_TYPES = {
    "console.css": "text/css",
    "console.js": "text/javascript",
    "icon.svg": "image/svg+xml",
}
_SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; script-src 'self'; "
    "img-src 'self'; connect-src 'self'; form-action 'self'; base-uri 'none'; "
    "frame-ancestors 'none'",
    "Cache-Control": "no-store",
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    # "no-referrer" would also blank the Origin header of the console's own forms.
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


@contextlib.asynccontextmanager
async def serve_console(profile: str | os.PathLike[str], port: int = 0) -> AsyncIterator[str]:
    """Serve a profile's console on 127.0.0.1, and yield its secret URL."""
    async with AsyncClient(profile, None, _CALL_TIMEOUT_SECONDS) as client:
        console = Console(client, f"/{secrets.token_urlsafe(24)}")
        runner = web.AppRunner(_create_app(console), access_log=None, shutdown_timeout=1.0)
        await runner.setup()
        try:
            try:
                await web.TCPSite(runner, "127.0.0.1", port).start()
            except OSError as error:
                raise InvalidRequestError(
                    f"cannot listen on port {port}: {os.strerror(error.errno or 0)}"
                ) from None
            yield f"http://127.0.0.1:{runner.addresses[0][1]}{console.root}/"
        finally:
            await runner.cleanup()
            tasks = [call.task for call in console.calls.values()]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


def _create_app(console: Console) -> web.Application:
    app = web.Application(
        middlewares=[_check_access, _report_errors], client_max_size=_MAX_BODY_BYTES
    )
    app[CONSOLE] = console
    app.on_response_prepare.append(_add_security_headers)
    role_routes = {
        "data_owner": [*decisions.routes, *budgets.routes, *ledger.routes],
        "researcher": [*catalogs.routes, *editor.routes, *runs.routes],
    }
    routes = [
        *role_routes.get(console.client.role, ()),
        *requests.routes,
        *operators.routes,
        web.get("", _show_home),
        web.get("/", _show_home),
        web.get("/outcomes/{key}", _show_outcome),
        web.get("/static/{name}", _send_static_file),
    ]
    for route in routes:
        assert isinstance(route, web.RouteDef)
        app.router.add_route(route.method, "/{secret}" + route.path, route.handler)
    return app


async def _add_security_headers(_request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_SECURITY_HEADERS)


@web.middleware
async def _check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse without a word about the profile. The Host check defeats DNS rebinding."""
    host = request.headers.get("Host", "")
    own_origin = f"http://{host}"
    origin = request.headers.get("Origin", own_origin if request.method == "GET" else "")
    secret = "/".join(request.raw_path.partition("?")[0].split("/")[:2])
    root = request.app[CONSOLE].root
    # Any port is accepted, so that the console works through an SSH tunnel.
    is_allowed = (
        host.partition(":")[0] in ("127.0.0.1", "localhost")
        and origin == own_origin
        and secrets.compare_digest(secret.encode(errors="replace"), root.encode())
    )
    if not is_allowed:
        raise web.HTTPForbidden(
            text="Open the whole address that `riverbend console` printed at its last start."
        )
    return await handler(request)


@web.middleware
async def _report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except RiverbendError as error:
        status, message = get_error_status(error), str(error)
        if request.method == "POST":
            form = (request.path, list((await request.post()).items()))
            return Page(request).redirect_to_outcome(
                "error", status=status, message=message, form=form
            )
    except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
        status, message = 404, "Your console has no such page."
    except web.HTTPRequestEntityTooLarge:
        status, message = 413, f"A request file may have at most {MAX_REQUEST_BYTES:,} bytes."
    except (web.HTTPException, ConnectionError):
        raise
    except Exception:
        _logger.exception("a page of the console failed")
        status, message = 500, "The console could not show this page. Its terminal has the cause."
    return Page(request).render_template("error", status=status, message=message, form=None)


async def _show_home(request: web.Request) -> web.Response:
    page = Page(request)
    return page.build_redirect(page.console.navigation[0][0])


async def _show_outcome(request: web.Request) -> web.Response:
    page = Page(request)
    if request.match_info["key"] not in page.console.outcomes:
        raise web.HTTPNotFound
    return page.render_template(**page.console.outcomes[request.match_info["key"]])


async def _send_static_file(request: web.Request) -> web.Response:
    name = request.match_info["name"]
    if name not in _STATIC_TYPES:
        raise web.HTTPNotFound
    content = (importlib.resources.files("riverbend.console") / "static" / name).read_bytes()
    content += CHART_STYLE.encode() if name == "console.css" else b""
    return web.Response(body=content, content_type=_STATIC_TYPES[name], charset="utf-8")
