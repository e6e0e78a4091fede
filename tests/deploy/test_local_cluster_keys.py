"""A LocalCluster asks for its nodes' status with the key that is in the profile now."""

from riverbend.deploy.authority import CertificateAuthority


def test_status_is_available_after_the_admin_key_is_replaced(create_module_cluster, tmp_path):
    cluster = create_module_cluster(hospital_count=1)
    assert cluster.get_status(["hub-1"])[0].role != "unreachable"
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates("admin")
    authority.issue_identity("admin", "admin", "consortium", tmp_path)
    for name in ("admin.key", "admin.pem"):
        (cluster.directory / "keys" / name).write_bytes((tmp_path / name).read_bytes())
    with cluster.connect("admin") as admin:
        admin.publish_revocation_list(cluster.directory / "authority" / "revocations.crl")
    assert cluster.get_status(["hub-1"])[0].role != "unreachable"
