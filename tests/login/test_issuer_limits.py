"""Nodes and clients accept only researchers of its own suffix from an issuer, until revoked."""

import datetime
import shutil
from pathlib import Path

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding

import riverbend
from riverbend import PermissionDeniedError, UnavailableError
from riverbend.client.renewal import write_identity
from riverbend.deploy.authority import (
    CertificateAuthority,
    Subject,
    build_member_certificate,
    load_private_key,
)
from riverbend.system.configuration import IdentityFiles, Profile, load_config
from riverbend.system.retries import iterate_attempts
from riverbend.transport import delegation
from riverbend.transport.delegation import ISSUER_CERTIFICATE_OID
from riverbend.transport.identity import (
    MAX_CERTIFICATE_BYTES,
    Credentials,
    Identity,
    RevocationList,
    load_certificate,
    read_issue_number,
    read_revocations,
)
from tests.console.studies import approve_study, submit_study


def write_delegated_certificate(
    path,
    files,
    name,
    role="researcher",
    group="consortium",
    validity_seconds=3600,
    number_offset=0,
    padding_bytes=0,
):
    """Sign any subject with the key of files. The key in path is kept, if there is one."""
    key = load_private_key(path) if path.exists() else Ed25519PrivateKey.generate()
    issuer = load_certificate(Path(files.certificate))
    extension = x509.UnrecognizedExtension(
        ISSUER_CERTIFICATE_OID, issuer.public_bytes(Encoding.DER)
    )
    builder = build_member_certificate(
        Subject(name, role, group),
        key.public_key(),
        issuer,
        datetime.timedelta(seconds=validity_seconds),
        read_issue_number(issuer.serial_number) + number_offset,
    ).add_extension(extension, False)
    if padding_bytes:
        padding = x509.UnrecognizedExtension(x509.ObjectIdentifier("2.25.1"), bytes(padding_bytes))
        builder = builder.add_extension(padding, False)
    certificate = builder.sign(load_private_key(Path(files.private_key)), None)
    write_identity(path, key, certificate.public_bytes(Encoding.PEM).decode())
    return IdentityFiles(ca_certificate="", certificate=str(path), private_key=str(path))


def connect_with_files(cluster, files, directory):
    profile = msgspec.structs.replace(
        load_config(cluster.get_profile_path("rika"), Profile),
        certificate=files.certificate,
        private_key=files.private_key,
    )
    (path := directory / "profile.toml").write_bytes(msgspec.toml.encode(profile))
    return riverbend.connect(path)


def assert_refused_everywhere(cluster, files, directory):
    with connect_with_files(cluster, files, directory) as client:
        credentials = client.asynchronous.credentials
        with pytest.raises(PermissionDeniedError):
            credentials.verifier.identify(credentials.certificate)
        for group in ("hub", "hospital-01"):
            address = cluster.load_node_config(f"{group}-1").get_own_member().address
            with pytest.raises(UnavailableError, match="unknown ca"):
                client.get_node_status(address, group, 60)


def test_a_researcher_with_the_issuers_suffix_is_accepted(cluster, issuer, tmp_path):
    files = write_delegated_certificate(tmp_path / "key", issuer.files, f"rika@{issuer.name}")
    with connect_with_files(cluster, files, tmp_path) as client:
        assert len(client.list_datasets()) == 1


@pytest.mark.parametrize(
    "fields",
    [
        {"role": "admin"},
        {"role": "hub", "group": "hub"},
        {"role": "owner", "group": "hospital-01"},
        {"role": "data_owner", "group": "hospital-01"},
        {"role": "operator", "group": "hospital-01"},
        {"group": "hospital-01"},
        {"name": "rika"},
        {"name": "rika@other.example.org"},
        {"number_offset": 1},
        {"validity_seconds": 1000 * 86_400},
    ],
    ids=str,
)
def test_the_issuers_key_certifies_nothing_else(cluster, issuer, tmp_path, fields):
    fields = {"name": f"rika@{issuer.name}"} | fields
    files = write_delegated_certificate(tmp_path / "key", issuer.files, **fields)
    assert_refused_everywhere(cluster, files, tmp_path)


def test_only_the_authority_makes_an_issuer(cluster, issuer, tmp_path):
    other_authority = CertificateAuthority.create(tmp_path / "authority")
    for signer in (
        load_config(cluster.get_profile_path("rika"), Profile),
        other_authority.issue_identity("rika", "issuer", "", tmp_path),
        write_delegated_certificate(
            tmp_path / "nested", issuer.files, "rika", "issuer", validity_seconds=7200
        ),
    ):
        files = write_delegated_certificate(tmp_path / "key", signer, "user@rika")
        assert_refused_everywhere(cluster, files, tmp_path)


def test_an_issuer_is_no_member_and_no_member_has_a_login_name(issuer, tmp_path):
    with pytest.raises(PermissionDeniedError, match="lacks a Riverbend role"):
        Credentials(issuer.files)
    with pytest.raises(riverbend.InvalidRequestError, match="lowercase letters"):
        issuer.authority.issue_identity(f"rika@{issuer.name}", "researcher", "", tmp_path)


def test_no_document_has_an_oversized_certificate(cluster, issuer, request_path, tmp_path):
    login = issuer.log_in("padded", tmp_path)
    with riverbend.connect(login.profile_path) as client:
        request = approve_study(cluster, submit_study(cluster, collaborators=[login.name]))
        client.wait_for_request(request.id)
        credentials, path = client.asynchronous.credentials, tmp_path / "padded.key"
        assert len(credentials.certificate) < MAX_CERTIFICATE_BYTES / 3
        files = write_delegated_certificate(
            path, issuer.files, login.name, padding_bytes=MAX_CERTIFICATE_BYTES
        )
        ca_path = str(tmp_path / "ca.pem")
        credentials.sign = Credentials(msgspec.structs.replace(files, ca_certificate=ca_path)).sign
        for submit_document in (
            lambda: client.submit_request(request_path),
            lambda: client.submit_run(request.id),
            lambda: client.add_comment(request.id, "Padded"),
        ):
            with pytest.raises(PermissionDeniedError, match="bytes, and the limit is 4096"):
                submit_document()
    assert_refused_everywhere(cluster, files, tmp_path)


def wait_until_revocation_is(is_expected, login):
    """A replica applies a list shortly after its leader has."""
    for _ in iterate_attempts(60, 0.05):
        try:
            with riverbend.connect(login.profile_path) as client:
                is_revoked = not client.list_datasets()
        except PermissionDeniedError as error:
            assert "revoked" in str(error)
            is_revoked = True
        if is_revoked == is_expected:
            break
    assert is_revoked == is_expected


def test_a_revoked_name_is_refused_until_it_is_reinstated(issuer, change_revocations, tmp_path):
    login = issuer.log_in("subject-1", tmp_path / "first")
    change_revocations("revoke", login.name)
    wait_until_revocation_is(True, login)
    wait_until_revocation_is(True, later := issuer.log_in("subject-1", tmp_path / "second"))
    wait_until_revocation_is(False, issuer.log_in("subject-2", tmp_path / "other"))
    # A client may have stored the list that revokes it.
    stored_list = issuer.authority.revocation_list_path.read_bytes()
    later.profile_path.with_name("login.crl").write_bytes(stored_list)
    change_revocations("reinstate", login.name)
    wait_until_revocation_is(False, later)
    change_revocations("revoke", login.name)
    wait_until_revocation_is(True, later)


def test_a_revoked_issuer_is_replaced_without_a_change_of_names(
    start_issuer, change_revocations, tmp_path
):
    issuer = start_issuer()
    login, revoked = (issuer.log_in(name, tmp_path / name) for name in ("subject-1", "subject-2"))
    change_revocations("revoke", issuer.name, revoked.name)
    wait_until_revocation_is(True, login)
    wait_until_revocation_is(True, issuer.log_in("subject-1", tmp_path / "later"))
    issuer.kill_process()
    Path(issuer.files.private_key).unlink()
    issuer.authority.issue_identity(issuer.name, "issuer", "", issuer.directory)
    issuer.start_process()
    wait_until_revocation_is(False, issuer.log_in("subject-1", tmp_path / "later"))
    wait_until_revocation_is(True, login)
    wait_until_revocation_is(True, issuer.log_in("subject-2", tmp_path / "subject-2"))


def test_the_latest_reinstatement_sets_the_expiry_limit():
    name, subject = "rika@example.org", delegation.format_reinstatement_subject("rika@example.org")
    limits = {f"CN={name}": 3, subject: 4}
    limits[delegation.format_expiry_subject(name, 2)] = 9000
    limits[delegation.format_expiry_subject(name, 4)] = 100
    identities = (Identity(name, "researcher", "consortium", b"", "1", at) for at in (100, 101))
    assert list(map(RevocationList(issue_limits=limits).is_revoked, identities)) == [True, False]


def test_a_recovered_authority_does_not_lift_a_lost_revocation(tmp_path):
    def restore_authority():
        shutil.copytree(tmp_path / "backup", tmp_path / "restored")
        restored = CertificateAuthority(tmp_path / "restored")
        restored.recover_revocations(restored.revocation_list_path.read_bytes())
        return restored

    authority, name = CertificateAuthority.create(tmp_path / "ca"), "rika@example.org"
    authority.issue_identity("example.org", "issuer", "", tmp_path)
    authority.revoke_certificates(name)
    shutil.copytree(tmp_path / "ca", tmp_path / "backup")
    (restored := restore_authority()).reinstate_login(name)
    authority.reinstate_login(name)
    authority.revoke_certificates(name)
    restored.recover_revocations(authority.revocation_list_path.read_bytes())
    assert read_revocations(restored.revocation_list_path.read_bytes()).is_login_revoked(name)
