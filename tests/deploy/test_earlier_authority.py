"""An authority's directory as release 0.2 may have left it."""

import datetime

from cryptography import x509

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport.identity import read_identity
from tests.deploy.test_authority import create_request
from tests.deploy.test_revocation_finality import copy_authority, merge_lists


def test_repeating_a_revocation_adds_its_key(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    old = authority.sign_request(create_request(tmp_path / "old"))
    renewed = copy_authority(authority, tmp_path / "lost").renew_certificate(old)
    new = authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    entry = x509.RevokedCertificateBuilder(old.serial_number, datetime.datetime.now(datetime.UTC))
    authority._revocation_file.append_entries([entry.build()])
    published = authority.revocation_list_path.read_bytes()
    authority.revoke_certificates("rika", keep_newest_key=True)
    merged = merge_lists(authority, published, authority.revocation_list_path.read_bytes())
    revocations = merge_lists(authority, merged.encoded)
    assert revocations.is_revoked(read_identity(renewed))
    assert not revocations.is_revoked(read_identity(new))


def test_an_empty_record_is_no_member(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    authority.issue_identity("node-1", "owner", "hospital-01", tmp_path)
    (authority.directory / "issued/rika.pem").touch()
    assert len(authority.list_members()) == 1
    assert authority.revoke_certificates(group="hospital-01") == 1
