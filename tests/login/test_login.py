"""A login gives a researcher's profile, under a name that stays hers."""

import asyncio
import base64
import hashlib
import json
import os
import subprocess
import time
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from urllib.parse import parse_qsl, urlsplit

import flask
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from joserfc import jws, jwt
from joserfc.jwk import OctKey, RSAKey
from msgspec.structs import replace
from oidc_provider_mock._storage import storage

import riverbend
from riverbend import ConflictError, InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.client.renewal import load_credentials
from riverbend.deploy.addresses import choose_addresses
from riverbend.login.browser import log_in
from riverbend.login.store import Account, IssuerStore
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import encode_private_key
from tests.deploy.proxy import run_proxy
from tests.login.conftest import send_request, submit_sign_in_form
from tests.portability.test_restricted_client import CLIENT_COMMAND


def replace_id_token(key=None, algorithm="RS256", omitted_names=(), **changes):
    """Return an edit_tokens that signs changed claims, by default with the provider's key."""

    def edit_tokens(tokens):
        token = jws.extract_compact(tokens["id_token"].encode())
        header, claims = token.headers() | {"alg": algorithm}, json.loads(token.payload) | changes
        claims = {name: value for name, value in claims.items() if name not in omitted_names}
        if algorithm == "none":
            parts = (
                base64.urlsafe_b64encode(json.dumps(item).encode()) for item in (header, claims)
            )
            return tokens | {"id_token": b".".join([*parts, b""]).decode().replace("=", "")}
        provider_key = RSAKey.import_key(storage.jwk.as_dict(is_private=True))
        return tokens | {"id_token": jwt.encode(header, claims, key or provider_key)}

    return edit_tokens


def test_a_restricted_client_gets_from_login_to_the_datasets(issuer, tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "RIVERBEND_PROFILE"}
    options = {
        "env": environment | {"HOME": str(tmp_path)},
        "text": True,
        "stdout": subprocess.PIPE,
    }
    issuer.provider.set_claims("1001", email=f"Rika@{issuer.name}", email_verified=True)
    arguments = [*CLIENT_COMMAND, "login", issuer.url, "--no-browser"]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, **options) as process:
        assert process.stderr.readline().startswith("Sign in at")
        submit_sign_in_form(process.stderr.readline().strip(), sub="1001")
        # The authority has certified another researcher as rika.
        assert process.communicate()[0].startswith(f"You are rika@{issuer.name}.")
    listing = subprocess.run([*CLIENT_COMMAND, "dataset", "list"], check=True, **options)
    assert "hospital-01/visits" in listing.stdout
    assert {path.stat().st_mode & 0o077 for path in (tmp_path / ".riverbend").iterdir()} == {0}


def test_a_second_machine_has_the_same_name_cap_and_results(
    cluster, issuer, request_path, tmp_path
):
    first = issuer.log_in("subject-1", tmp_path / "first")
    with (
        riverbend.connect(first.profile_path) as client,
        cluster.connect("hospital-01-owner-1") as owner,
    ):
        owner.set_policy("hospital-01/visits", named_caps={first.name: 1})
        request = client.submit_request(request_path)
        owner.approve_request(request.id)
        client.wait_for_request(request.id)
        run = client.submit_run(request.id)
        expected_rows = client.wait_for_result(run.id).rows
    issuer.kill_process()
    issuer.start_process()

    second = issuer.log_in("subject-1", tmp_path / "second", email=f"renamed@{issuer.name}")
    assert second.name == first.name
    with riverbend.connect(second.profile_path) as client:
        assert client.wait_for_result(run.id).rows == expected_rows != []
        result = client.wait_for_result(
            client.submit_run(request.id, epsilon="0.7", min_contributors=1).id
        )
        assert "cap" in result.excluded["hospital-01"]

    other = issuer.log_in("subject-2", tmp_path / "other")
    with (
        riverbend.connect(other.profile_path) as client,
        pytest.raises((PermissionDeniedError, riverbend.NotFoundError)),
    ):
        client.wait_for_result(run.id)
    assert len({path.read_bytes() for path in tmp_path.glob("*/login.partial-key")}) == 2


@pytest.mark.parametrize(
    ("edit_tokens", "message"),
    [
        (replace_id_token(RSAKey.generate_key()), "bad_signature"),
        (replace_id_token(OctKey.generate_key(), "HS256"), "ID token is invalid"),
        (replace_id_token(algorithm="none"), "ID token is invalid"),
        (replace_id_token(exp=int(time.time()) - 120), "expired"),
        (replace_id_token(aud="another-client"), "'aud'"),
        (replace_id_token(aud="another-client", azp="riverbend"), "'aud'"),
        (replace_id_token(aud=["riverbend", "another-client"], azp="another-client"), "'azp'"),
        (replace_id_token(iss="https://other.example.org"), "'iss'"),
        (replace_id_token(nonce="of another key"), "'nonce'"),
        (replace_id_token(sub=""), "'sub'"),
        (replace_id_token(sub=7), "'sub'"),
        (lambda tokens: tokens | {"id_token": "a.b"}, "ID token is invalid"),
        (lambda tokens: tokens | {"id_token": None}, "no ID token"),
        (replace_id_token(email_verified=False), "has not verified"),
        (replace_id_token(email="rika@other.example.org"), "must be USER or"),
        (replace_id_token(email="../secret"), "must be USER or"),
        (replace_id_token(email="ri\N{KELVIN SIGN}a"), "must be USER or"),
        (replace_id_token(email="a" * 64), "must be USER or"),
        (replace_id_token(email=None), "must be USER or"),
    ],
)
def test_a_bad_token_changes_nothing(issuer, monkeypatch, tmp_path, edit_tokens, message):
    expected_files = issuer.read_files()
    monkeypatch.setattr(issuer.provider, "edit_tokens", edit_tokens)
    with pytest.raises(PermissionDeniedError, match=message):
        issuer.log_in("subject-3", tmp_path / "profile")
    assert issuer.read_files() == expected_files
    assert not any(tmp_path.iterdir())


def test_the_user_info_cannot_verify_another_address(issuer, monkeypatch, tmp_path):
    options = {"omitted_names": ["email_verified"]}
    edit_tokens = replace_id_token(email=f"director@{issuer.name}", **options)
    monkeypatch.setattr(issuer.provider, "edit_tokens", edit_tokens)
    with pytest.raises(PermissionDeniedError, match="has not verified the address director@"):
        issuer.log_in("intern", tmp_path)
    monkeypatch.setattr(issuer.provider, "edit_tokens", replace_id_token(**options))
    assert issuer.log_in("intern", tmp_path).name == f"intern@{issuer.name}"


def test_a_reassigned_address_does_not_give_its_name(issuer, tmp_path):
    name = issuer.log_in("subject-4", tmp_path / "first").name
    with pytest.raises(PermissionDeniedError, match="belongs to another subject"):
        issuer.log_in("subject-5", tmp_path / "second", email=name.upper())


def test_a_login_replaces_only_the_same_researchers_key(issuer, tmp_path):
    issuer.log_in("subject-6", tmp_path)
    files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    with pytest.raises(ConflictError, match="belongs to subject-6@"):
        issuer.log_in("subject-7", tmp_path)
    assert all(path.read_bytes() == content for path, content in files.items())
    issuer.log_in("subject-6", tmp_path)
    assert [path.name for path in files if path.read_bytes() != files[path]] == ["login.key"]


def test_the_flow_checks_state_and_sends_the_pkce_verifier(issuer, monkeypatch, tmp_path):
    observed = {}

    def open_browser(url):
        observed.update(parse_qsl(urlsplit(url).query))
        observed["status"], _ = send_request("GET", observed["redirect_uri"] + "?code=1&state=2")
        submit_sign_in_form(url, sub="subject-8")

    def record_form(tokens):
        observed.update(flask.request.form.items())
        return replace_id_token()(tokens)

    monkeypatch.setattr(issuer.provider, "edit_tokens", record_form)
    issuer.provider.set_claims("subject-8", email=f"subject-8@{issuer.name}", email_verified=True)
    log_in(issuer.url, tmp_path, open_browser=open_browser)
    assert observed["status"] == 400
    digest = hashlib.sha256(observed["code_verifier"].encode()).digest()
    assert base64.urlsafe_b64decode(observed["code_challenge"] + "=") == digest


def test_an_unfinished_login_names_its_cause(issuer, tmp_path):
    def deny_access(url):
        # The provider's own denial omits the state that RFC 6749 requires.
        query = dict(parse_qsl(urlsplit(url).query))
        send_request("GET", f"{query['redirect_uri']}?error=access_denied&state={query['state']}")

    with pytest.raises(PermissionDeniedError, match="provider refused the login"):
        log_in(issuer.url, tmp_path, open_browser=deny_access)
    with pytest.raises(UnavailableError, match="nobody signed in"):
        log_in(issuer.url, tmp_path, open_browser=lambda _: None, timeout_seconds=0.1)
    with pytest.raises(InvalidRequestError, match="not of the form https"):
        log_in(issuer.url.removeprefix("http://"), tmp_path)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("body", [b"", b"\xff", b"[]", b'{"signing_request": "x"}'])
def test_a_malformed_call_is_refused(issuer, body):
    for path in ("/v1/login", "/v1/renew"):
        assert send_request("POST", issuer.url + path, body)[0] == 400


def test_https_requires_a_trusted_certificate(start_issuer, monkeypatch, tmp_path):
    key = ec.generate_private_key(ec.SECP256R1())
    name, now = x509.Name.from_rfc4514_string("CN=login"), datetime.now(UTC)
    validity = now - timedelta(days=1), now + timedelta(days=1)
    (address,) = choose_addresses(1)
    host = address.split(":")[0]
    hosts = x509.SubjectAlternativeName([x509.IPAddress(ip_address(host))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    certificate = builder.add_extension(hosts, False).sign(key, hashes.SHA256())
    path = tmp_path / "web.pem"
    path.write_bytes(encode_private_key(key) + certificate.public_bytes(Encoding.PEM))
    issuer = start_issuer(address=address, tls_certificate=str(path))
    monkeypatch.setenv("no_proxy", "*")
    with pytest.raises(UnavailableError, match="certificate verify failed"):
        issuer.log_in("subject-1", tmp_path / "profile")
    monkeypatch.setenv("SSL_CERT_FILE", str(path))
    login = issuer.log_in("subject-1", tmp_path / "profile")
    assert login.name == f"subject-1@{issuer.name}"
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("NO_PROXY", "")
    with run_proxy(("127.0.0.1", 0), {host: host}) as proxy:
        url = f"http://127.0.0.1:{proxy.server_port}"
        profile = replace(load_config(login.profile_path, Profile), proxy=url)
        os.utime(profile.certificate, (0, 0))
        asyncio.run(load_credentials(profile).renew_certificate())
    assert proxy.tunnel_count == 1 and os.stat(profile.certificate).st_mtime > 0


def test_an_issuer_neither_replaces_nor_invents_its_secret(issuer, cli, tmp_path):
    assert "not overwritten" in cli.read_error(6, "issuer", "init", issuer.config_path)
    (path := tmp_path / "issuer.toml").write_bytes(issuer.config_path.read_bytes())
    assert "restore it from a backup" in cli.read_error(3, "issuer", "run", path)
    cli.run("issuer", "init", path)
    assert cli.read_json("issuer", "list", path) == []
    IssuerStore(tmp_path / "data").register_name("rika@example.org", Account("provider", "1"))
    (tmp_path / "data/secret").unlink()
    assert "restore the secret" in cli.read_error(6, "issuer", "init", path)
    assert not (tmp_path / "data/secret").exists()


def test_a_logged_out_profile_says_how_to_log_in(issuer, tmp_path):
    login = issuer.log_in("subject-9", tmp_path)
    (tmp_path / "login.key").unlink()
    with pytest.raises(InvalidRequestError, match=r"logged out.*run `riverbend login http"):
        riverbend.connect(login.profile_path)
    assert issuer.log_in("subject-9", tmp_path).name == login.name
