"""A researcher's login: the authorization code flow with PKCE, and a redirect to loopback."""

import base64
import hashlib
import os
import secrets
import socketserver
import threading
import time
import webbrowser
from collections.abc import Callable, Mapping
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from urllib.parse import parse_qsl, urlencode

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from riverbend.client.base import check_timeout
from riverbend.client.renewal import create_key_proof, verify_issued_certificate, write_identity
from riverbend.protocol.login import (
    LOGIN_PATH,
    SETTINGS_PATH,
    LoginCall,
    LoginReply,
    LoginSettings,
    compute_nonce,
)
from riverbend.system.configuration import LOGIN_PROFILE_PATH, Profile, load_config
from riverbend.system.errors import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.system.files import lock_path, replace_file
from riverbend.system.toml_files import read_toml_file
from riverbend.transport.https import check_url, fetch_json
from riverbend.transport.identity import Credentials, Verifier

_CA_FILE_NAME, _IDENTITY_FILE_NAME, _PARTIAL_KEY_FILE_NAME = (
    "ca.pem",
    "login.key",
    "login.partial-key",
)


class Login(msgspec.Struct, frozen=True):
    """A completed login. Another is needed by the Unix time valid_until."""

    name: str
    profile_path: Path
    valid_until: float


def log_in(
    url: str,
    directory: str | os.PathLike[str] = LOGIN_PROFILE_PATH.parent,
    *,
    proxy: str = "",
    port: int = 0,
    timeout_seconds: float = 300.0,
    open_browser: Callable[[str], object] = webbrowser.open,
) -> Login:
    """Sign in at the issuer at url, and write a profile into directory. A failure writes nothing.

    open_browser gets the provider's address, on another thread. port receives the redirect.
    """
    check_timeout(timeout_seconds)
    url = url.strip().rstrip("/")
    check_url(url)
    directory = Path(directory).expanduser().absolute()
    profile_path = directory / LOGIN_PROFILE_PATH.name
    if not proxy and profile_path.exists():
        proxy = load_config(profile_path, Profile).proxy
    settings = fetch_json(url + SETTINGS_PATH, LoginSettings, proxy=proxy)
    check_url(settings.authorization_endpoint)
    private_key = Ed25519PrivateKey.generate()
    code_verifier = secrets.token_urlsafe(48)
    with _RedirectServer(port) as server:
        redirect_uri = f"http://127.0.0.1:{server.server_address[1]}/callback"
        challenge = base64.urlsafe_b64encode(hashlib.sha256(code_verifier.encode()).digest())
        query = {
            "response_type": "code",
            "client_id": settings.client_id,
            "redirect_uri": redirect_uri,
            "scope": " ".join(settings.scopes),
            "state": server.state,
            "nonce": compute_nonce(private_key.public_key()),
            "code_challenge": challenge.rstrip(b"="),
            "code_challenge_method": "S256",
        }
        separator = "&" if "?" in settings.authorization_endpoint else "?"
        authorization_url = settings.authorization_endpoint + separator + urlencode(query)
        server.start_browser(lambda: open_browser(authorization_url))
        code = server.wait_for_code(timeout_seconds)
    call = LoginCall(create_key_proof(private_key), code, code_verifier, redirect_uri)
    reply = fetch_json(url + LOGIN_PATH, LoginReply, msgspec.json.encode(call), proxy=proxy)
    verifier = Verifier(settings.ca_certificate.encode())
    identity = verify_issued_certificate(reply.certificate, private_key, verifier)

    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_path(directory):
        profile = _read_own_profile(profile_path, identity.name)
        _write_fixed_files(
            {
                directory / _CA_FILE_NAME: settings.ca_certificate.encode(),
                directory / _PARTIAL_KEY_FILE_NAME: reply.partial_key.encode(),
            }
        )
        write_identity(directory / profile.certificate, private_key, reply.certificate)
        profile = msgspec.structs.replace(
            profile,
            hub_addresses=settings.hub_addresses,
            login_url=url,
            proxy=proxy,
        )
        replace_file(profile_path, msgspec.toml.encode(profile), 0o600)
    return Login(identity.name, profile_path, max(reply.renewable_until, identity.expires_at))


class _RedirectServer(socketserver.ThreadingTCPServer):
    """Receives the browser's return from the provider. A request without state is ignored."""

    daemon_threads, timeout = True, 0.05
    # On Windows this option would let another process bind the same port.
    allow_reuse_address = os.name == "posix"

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", port), _RedirectHandler)
        self.state = secrets.token_urlsafe(32)
        self.queries: list[dict[str, str]] = []
        self._browser_error: Exception | None = None

    def start_browser(self, open_browser: Callable[[], object]) -> None:
        """Call open_browser on a thread, since a text browser returns only when it is closed."""

        def run_browser() -> None:
            try:
                open_browser()
            except Exception as error:
                self._browser_error = error

        threading.Thread(target=run_browser, daemon=True).start()

    def wait_for_code(self, timeout_seconds: float) -> str:
        deadline = time.monotonic() + timeout_seconds
        while not self.queries:
            if self._browser_error:
                raise self._browser_error
            if time.monotonic() > deadline:
                raise UnavailableError(f"nobody signed in within {timeout_seconds:g} s")
            self.handle_request()
        if "code" not in (query := self.queries[0]):
            cause = query.get("error_description") or query.get("error", "no code")
            raise PermissionDeniedError(f"the OpenID provider refused the login: {cause[:500]}")
        return query["code"]


class _RedirectHandler(BaseHTTPRequestHandler):
    server: _RedirectServer

    def do_GET(self) -> None:
        query = dict(parse_qsl(self.path.partition("?")[2]))
        if not secrets.compare_digest(query.get("state", "").encode(), self.server.state.encode()):
            self.send_error(400, "This is not the login that Riverbend started")
            return
        self.send_response(200)
        self.send_header("Content-Type", "text/plain")
        self.end_headers()
        self.wfile.write(b"Close this page, and return to Riverbend for the outcome.")
        self.server.queries.append(query)

    def log_message(self, format: str, *args: object) -> None:
        """The request line holds the authorization code."""


def _read_own_profile(path: Path, name: str) -> Profile:
    """Return the profile of name's earlier login, with her edits, or a new one."""
    if not path.exists():
        return Profile(
            ca_certificate=_CA_FILE_NAME,
            certificate=_IDENTITY_FILE_NAME,
            private_key=_IDENTITY_FILE_NAME,
            partial_key=_PARTIAL_KEY_FILE_NAME,
            hub_addresses=[],
        )
    profile = load_config(path, Profile)
    is_logged_out = profile.login_url and not Path(profile.certificate).exists()
    if not is_logged_out and (owner := Credentials(profile).identity.name) != name:
        raise ConflictError(f"{path} belongs to {owner}; log {name} in with another --directory")
    return read_toml_file(path, Profile, "profile")


def _write_fixed_files(contents: Mapping[Path, bytes]) -> None:
    """No login replaces the authority that a profile trusts, or the key that opens its results."""
    for path, content in contents.items():
        if path.exists() and path.read_bytes().split() != content.split():
            raise ConflictError(
                f"{path} differs from the issuer's and is not overwritten; use another --directory"
            )
    for path, content in contents.items():
        if not path.exists():
            replace_file(path, content, 0o600)
