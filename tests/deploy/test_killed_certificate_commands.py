"""`certificate init-ca` and `certificate request` can be repeated after a kill."""

import subprocess
import sys

import pytest

from riverbend.deploy.authority import (
    CertificateAuthority,
    check_issuer,
    create_signing_request,
    create_subject,
    load_private_key,
    load_signing_request,
)
from riverbend.system.errors import ConflictError
from riverbend.transport.identity import load_certificate
from tests.deploy.test_killed_backups import KILLED_COMMAND


def kill_command(event_index, *arguments):
    command = [sys.executable, "-B", "-c", KILLED_COMMAND, str(event_index), "certificate"]
    assert subprocess.call([*command, *arguments]) == 9


@pytest.mark.parametrize("event_index", range(3))
def test_killed_request_can_be_repeated(tmp_path, event_index):
    options = ["--role", "researcher", "--output-directory", tmp_path]
    kill_command(event_index, "request", "rika", *options)
    subject = create_subject("rika", "researcher")
    request_path = create_signing_request(subject, tmp_path)
    with pytest.raises(ConflictError, match="already exists"):
        create_signing_request(subject, tmp_path)
    public_key = load_private_key(tmp_path / "rika.key").public_key()
    assert load_signing_request(request_path).public_key() == public_key
    assert (tmp_path / "rika.partial-key").exists()


@pytest.mark.parametrize("event_index", range(3))
def test_killed_authority_creation_can_be_repeated(tmp_path, event_index):
    directory = tmp_path / "authority"
    kill_command(event_index, "init-ca", directory)
    authority = CertificateAuthority.create(directory)
    authority.issue_identity("rika", "researcher", "", tmp_path)
    authority.revocation_list_path.unlink()
    with pytest.raises(ConflictError, match="already exists"):
        CertificateAuthority.create(directory)
    check_issuer(load_certificate(tmp_path / "rika.pem"), load_certificate(directory / "ca.pem"))
