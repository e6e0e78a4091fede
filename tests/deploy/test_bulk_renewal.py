"""`certificate renew --expiring-within`."""

import datetime

import pytest

from riverbend.cli import certificate as certificate_commands
from riverbend.deploy import authority as authorities
from riverbend.transport.identity import load_certificate
from tests.cli.conftest import cli  # noqa: F401


@pytest.fixture
def authority(tmp_path, monkeypatch):
    authority = authorities.CertificateAuthority.create(tmp_path / "ca")
    start_certificate = authorities._start_certificate

    def issue_certificate(name, days, directory=tmp_path):
        subject = authorities.create_subject(name, "researcher")
        path = authorities.create_signing_request(subject, directory)
        authority.sign_request(authorities.load_signing_request(path), days, allow_new_key=True)

    for name in ("due", "due-2", "revoked", "rotated"):
        issue_certificate(name, 30)
    issue_certificate("later", 90)
    issue_certificate("rotated", 90, tmp_path / "new")
    with monkeypatch.context() as patch:
        validity = -datetime.timedelta(seconds=1)
        patch.setattr(
            authorities, "_start_certificate", lambda *a: start_certificate(*a[:3], validity)
        )
        issue_certificate("expired", 1)
    authority.revoke_certificates("revoked")
    return authority


def test_only_valid_certificates_that_expire_soon_are_renewed(
    authority,
    cli,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    def fail_to_write(*_):
        raise OSError("no space")

    output_directory = tmp_path / "renewed"
    command = ("certificate", "renew", "--authority", authority.directory)
    command += ("--output", output_directory, "--expiring-within")
    with monkeypatch.context() as patch:
        patch.setattr(certificate_commands, "write_certificate", fail_to_write)
        cli.read_error(1, *command, "60d")
    assert "expired: expired" in cli.run(*command, "60d").stdout
    assert sorted(path.name for path in output_directory.iterdir()) == ["due-2.pem", "due.pem"]
    for name in ("due", "due-2"):
        old, new = authority.list_certificates(name)
        assert load_certificate(output_directory / f"{name}.pem") == new
        assert (new.subject, new.public_key()) == (old.subject, old.public_key())
        assert (new.not_valid_after_utc - old.not_valid_after_utc).days == 700
    for period in ("2m", "-1d", "", "9" * 30):
        assert "such as 60d" in cli.read_error(3, *command, period)
    assert "--days" in cli.read_error(3, *command, "60d", "--days", "60")
    cli.read_error(3, *command, "60d", output_directory / "due.pem")
    cli.read_error(3, *command[:4])
