import os
import stat
from pathlib import Path

import pytest
from cryptography import x509

from riverbend.deploy.authority import (
    CertificateAuthority,
    Subject,
    check_issuer,
    create_signing_request,
    create_subject,
    get_subject,
    load_signing_request,
)
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError
from riverbend.transport.identity import ISSUE_LIMITS_OID, load_certificate


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.create(tmp_path / "authority")


def create_request(directory, name="rika", role="researcher"):
    return load_signing_request(create_signing_request(create_subject(name, role), directory))


def load_revocations(authority):
    revocations = x509.load_pem_x509_crl(authority.revocation_list_path.read_bytes())
    assert revocations.is_signature_valid(load_certificate(authority.certificate_path).public_key())
    number = revocations.extensions.get_extension_for_class(x509.CRLNumber).value.crl_number
    return number, {
        entry.serial_number
        for entry in revocations
        if all(extension.oid != ISSUE_LIMITS_OID for extension in entry.extensions)
    }


def test_signed_request_names_the_subject_and_keys_are_private(authority, tmp_path):
    certificate = authority.sign_request(create_request(tmp_path / "site"))
    assert get_subject(certificate) == Subject("rika", "researcher", "consortium")
    check_issuer(certificate, load_certificate(authority.certificate_path))
    for name in ("site/rika.key", "site/rika.partial-key", "authority/ca.key"):
        assert stat.S_IMODE((tmp_path / name).stat().st_mode) == 0o600


def test_existing_keys_are_never_overwritten(authority, tmp_path):
    create_request(tmp_path)
    with pytest.raises(ConflictError, match="already exists"):
        create_request(tmp_path)
    with pytest.raises(ConflictError, match="already exists"):
        CertificateAuthority.create(authority.directory)


def test_a_name_belongs_to_one_member(authority, tmp_path):
    authority.sign_request(create_request(tmp_path / "first"))
    with pytest.raises(ConflictError, match="another key"):
        authority.sign_request(create_request(tmp_path / "second"))
    with pytest.raises(ConflictError, match="already issued as"):
        authority.sign_request(create_request(tmp_path / "third", role="admin"), allow_new_key=True)


def test_revocation_covers_renewals_and_increments_the_list_number(authority, tmp_path):
    request = create_request(tmp_path)
    original = authority.sign_request(request, validity_days=1)
    renewed = authority.renew_certificate(original)
    assert renewed.public_key() == original.public_key()
    assert renewed.not_valid_after_utc > original.not_valid_after_utc
    assert load_revocations(authority) == (0, set())
    assert authority.revoke_certificates("rika") == 2
    assert load_revocations(authority) == (1, {original.serial_number, renewed.serial_number})
    assert authority.revoke_certificates("rika") == 0
    assert load_revocations(authority) == (2, {original.serial_number, renewed.serial_number})
    with pytest.raises(ConflictError, match="revoked"):
        authority.renew_certificate(renewed)
    with pytest.raises(ConflictError, match="revoked"):
        authority.sign_request(request)
    with pytest.raises(NotFoundError):
        authority.revoke_certificates("../ca")


def test_key_rotation_revokes_only_the_old_key(authority, tmp_path):
    old = authority.sign_request(create_request(tmp_path / "old"))
    authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    authority.revoke_certificates("rika", keep_newest_key=True)
    assert load_revocations(authority) == (1, {old.serial_number})


def test_a_certificate_of_another_authority_is_not_renewed(authority, tmp_path):
    other = CertificateAuthority.create(tmp_path / "other")
    identity = other.issue_identity("admin", "admin", "", tmp_path)
    with pytest.raises(InvalidRequestError, match="not issued by"):
        authority.renew_certificate(load_certificate(Path(identity.certificate)))


@pytest.mark.parametrize(
    ("name", "role", "group", "expected_message"),
    [
        ("../rika", "researcher", "", "name '../rika'"),
        ("rika\n", "researcher", "", "lowercase"),
        ("rika", "root", "", "role 'root'"),
        ("rika", "researcher", "hospital-01", "requires group 'consortium'"),
        ("node-1", "owner", "", "requires a hospital"),
        ("node-1", "owner", "hub", "requires a hospital"),
    ],
)
def test_invalid_subjects_are_refused(name, role, group, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        create_subject(name, role, group)


def test_a_certificate_is_recorded_durably_before_it_is_returned(authority, tmp_path, monkeypatch):
    request = create_request(tmp_path / "site")
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    authority.sign_request(request)
    record_path = authority.directory / "issued" / "rika.pem"
    assert synced_inodes == [record_path.stat().st_ino, record_path.parent.stat().st_ino]
