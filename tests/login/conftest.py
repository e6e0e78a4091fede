"""An OpenID provider and a login issuer on loopback, for a module's cluster."""

import contextlib
import http.client
import json
import operator
import secrets
import subprocess
import sys
import threading
import time
from urllib.parse import urlencode, urlsplit

import flask
import msgspec
import oidc_provider_mock
import pytest
from authlib.integrations.flask_oauth2.requests import FlaskOAuth2Request
from oidc_provider_mock._app import OpenIDCode
from oidc_provider_mock._storage import storage
from werkzeug.serving import make_server

from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.login.browser import log_in
from riverbend.login.store import create_store
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import Credentials
from tests.cli.conftest import cli  # noqa: F401
from tests.portability.test_restricted_client import request_path  # noqa: F401

# The provider was written for an earlier interface of Authlib's server classes.
PROVIDER_ADAPTERS = [
    (FlaskOAuth2Request, "data", property(operator.attrgetter("payload.data"))),
    (FlaskOAuth2Request, "redirect_uri", property(operator.attrgetter("payload.redirect_uri"))),
    (OpenIDCode, "get_client_claims", lambda *_: {"iss": flask.request.host_url.rstrip("/")}),
    (OpenIDCode, "resolve_client_private_key", lambda *_: storage.jwk.as_dict(is_private=True)),
]


def send_request(method, url, body=None, content_type="application/x-www-form-urlencoded"):
    """Return the status and the Location header."""
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc)) as connection:
        target = f"{parts.path}?{parts.query}"
        connection.request(method, target, body, {"Content-Type": content_type})
        with connection.getresponse() as response:
            response.read()
            return response.status, response.getheader("Location")


def submit_sign_in_form(url, **fields):
    """Do what a browser does: submit the provider's form, and follow its redirect."""
    _, location = send_request("POST", url, urlencode(fields))
    send_request("GET", location)


def read_identity(login):
    return Credentials(load_config(login.profile_path, Profile)).identity


def wait_until_expired(identity):
    time.sleep(max(identity.expires_at + 0.1 - time.time(), 0))


class Provider:
    """edit_tokens may change each reply of the token endpoint."""

    def __init__(self):
        self.edit_tokens = None
        app = oidc_provider_mock.app(require_nonce=True)
        app.after_request(self._edit_response)
        self.server = make_server("127.0.0.1", 0, app, threaded=True)
        self.url = f"http://127.0.0.1:{self.server.server_port}"

    def _edit_response(self, response):
        if self.edit_tokens and flask.request.path == "/oauth2/token":
            response.set_data(json.dumps(self.edit_tokens(response.get_json())))
        return response

    def set_claims(self, subject, **claims):
        send_request("PUT", f"{self.url}/users/{subject}", json.dumps(claims), "application/json")


class IssuerProcess:
    """`riverbend issuer run`, under a name of its own."""

    def __init__(self, cluster, provider, directory, **fields):
        self.provider, self.directory = provider, directory
        self.name = f"{secrets.token_hex(4)}.example.org"
        self.authority = CertificateAuthority(cluster.directory / "authority")
        self.files = self.authority.issue_identity(self.name, "issuer", "", directory)
        address = fields.get("address") or choose_addresses(1)[0]
        self.url = f"{'https' if 'tls_certificate' in fields else 'http'}://{address}"
        config = msgspec.structs.asdict(self.files) | {
            "address": address,
            "data_directory": "data",
            "hub_addresses": load_config(cluster.get_profile_path("rika"), Profile).hub_addresses,
            "provider_url": provider.url,
            "client_id": "riverbend",
            "client_secret": "secret",
        }
        self.config_path = directory / "issuer.toml"
        self.config_path.write_bytes(msgspec.toml.encode(config | fields))
        create_store(directory / "data")

    def start_process(self):
        arguments = [sys.executable, "-m", "riverbend", "issuer", "run", self.config_path]
        self._process = subprocess.Popen(arguments, stdout=subprocess.PIPE)
        assert self._process.stdout.readline().startswith(b"Issuing")

    def kill_process(self):
        self._process.kill()
        self._process.wait()
        self._process.stdout.close()

    def log_in(self, subject, directory, **claims):
        defaults = {"email": f"{subject}@{self.name}", "email_verified": True}
        self.provider.set_claims(subject, **defaults | claims)
        return log_in(
            self.url, directory, open_browser=lambda url: submit_sign_in_form(url, sub=subject)
        )

    def read_files(self):
        return {path: path.read_bytes() for path in self.directory.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def provider():
    provider = Provider()
    threading.Thread(target=provider.server.serve_forever, daemon=True).start()
    with pytest.MonkeyPatch.context() as patch:
        for target, name, value in PROVIDER_ADAPTERS:
            patch.setattr(target, name, value, raising=False)
        yield provider
    provider.server.shutdown()


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


@pytest.fixture(scope="module")
def start_issuer(cluster, provider, tmp_path_factory):
    def start_issuer(**fields):
        issuer = IssuerProcess(cluster, provider, tmp_path_factory.mktemp("issuer"), **fields)
        stack.callback(issuer.kill_process)
        issuer.start_process()
        return issuer

    with contextlib.ExitStack() as stack:
        yield start_issuer


@pytest.fixture(scope="module")
def issuer(start_issuer):
    return start_issuer()


@pytest.fixture
def change_revocations(cluster, cli):  # noqa: F811
    def change_revocations(*arguments):
        directory, admin = cluster.directory / "authority", cluster.get_profile_path("admin")
        cli.run("certificate", *arguments, "--authority", directory)
        cli.run("certificate", "publish", directory / "revocations.crl", "--profile", admin)

    return change_revocations
