"""A login issuer's directory and a researcher's profile, as a login writes them.

The issuer runs in this process, with a stub in place of the OpenID provider, because no
configuration file can make a certificate valid for as long as an archive needs it.
"""

import contextlib
import http.client
from unittest import mock
from urllib.parse import parse_qsl, urlsplit

import msgspec

import riverbend
from riverbend.deploy.addresses import choose_addresses
from riverbend.login.browser import log_in
from riverbend.login.configuration import load_issuer_config
from riverbend.login.issuer import Issuer
from riverbend.login.store import create_store
from riverbend.protocol.login import LoginCall
from riverbend.system.configuration import Profile, load_config

ISSUER_NAME = "example.org"
LOGIN_NAME, REINSTATED_NAME = f"researcher@{ISSUER_NAME}", f"reinstated@{ISSUER_NAME}"
PROVIDER_URL = "https://accounts.example.org"
CLAIMS = {"iss": PROVIDER_URL, "sub": "subject-1", "email": LOGIN_NAME, "email_verified": True}
REFRESH_TOKEN = "stored-refresh-token"
VALIDITY_DAYS = 40 * 365


@contextlib.contextmanager
def open_issuer(cluster, validity_days=VALIDITY_DAYS):
    """Yield the stored issuer, whose provider accepts every code and token as that of CLAIMS."""
    config = msgspec.structs.replace(
        load_issuer_config(cluster.directory / "issuer" / "issuer.toml"),
        certificate_seconds=validity_days * 86_400,
        session_days=validity_days,
    )
    grant = mock.Mock(refresh_token=REFRESH_TOKEN, **{"fetch_claims.return_value": CLAIMS})
    metadata = mock.Mock(authorization_endpoint=f"{PROVIDER_URL}/authorize")
    with mock.patch.multiple(
        "riverbend.login.issuer",
        Grant=mock.Mock(return_value=grant),
        fetch_metadata=mock.Mock(return_value=metadata),
    ):
        yield Issuer(config)


def send_redirect(authorization_url):
    query = dict(parse_qsl(urlsplit(authorization_url).query))
    connection = http.client.HTTPConnection(urlsplit(query["redirect_uri"]).netloc)
    with contextlib.closing(connection):
        connection.request("GET", f"/callback?code=code&state={query['state']}")
        connection.getresponse().read()


def create_login(cluster, authority):
    """Write issuer/ and login/ into the directory of the running cluster."""
    directory, (address,) = cluster.directory / "issuer", choose_addresses(1)
    authority.issue_identity(ISSUER_NAME, "issuer", "", directory)
    config = {
        "ca_certificate": "../authority/ca.pem",
        "certificate": f"{ISSUER_NAME}.pem",
        "private_key": f"{ISSUER_NAME}.key",
        "data_directory": "data",
        "address": address,
        "hub_addresses": load_config(cluster.get_profile_path("rika"), Profile).hub_addresses,
        "provider_url": PROVIDER_URL,
        "client_id": "riverbend",
    }
    (directory / "issuer.toml").write_bytes(msgspec.toml.encode(config))
    create_store(directory / "data")
    with open_issuer(cluster) as issuer:

        def call_issuer(url, reply_type, body=None, **options):
            if body is None:
                return issuer.fetch_settings()
            return issuer.complete_login(msgspec.json.decode(body, type=LoginCall))

        with mock.patch("riverbend.login.browser.fetch_json", call_issuer):
            log_in(f"http://{address}", cluster.directory / "login", open_browser=send_redirect)


def connect_login(cluster):
    return riverbend.connect(cluster.directory / "login" / "profile.toml")
