"""`certificate revoke --generation` shows a restored hub that a revocation list is current."""

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport.identity import Credentials


def test_the_list_gets_the_generation_once_and_revokes_nobody(cli, tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    member = Credentials(authority.issue_identity("rika", "researcher", "consortium", tmp_path))
    for _ in range(2):
        cli.run("certificate", "revoke", "--generation", 255, "--authority", authority.directory)
    revocations = member.verifier.load_revocation_list(authority.revocation_list_path.read_bytes())
    assert revocations.serial_numbers == {"ff"} and not revocations.is_revoked(member.identity)
