"""A LocalCluster asks for its nodes' status with the key that is in the profile now."""

from riverbend.deploy.authority import CertificateAuthority
from riverbend.system.errors import PermissionDeniedError
from tests.deploy.waiting import wait_until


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


def test_status_is_available_without_the_key_of_an_operator(create_module_cluster):
    cluster = create_module_cluster(hospital_count=1)
    names = cluster.get_node_names("hospital-01")
    CertificateAuthority(cluster.directory / "authority").revoke_certificates(
        "hospital-01-operator"
    )
    with cluster.connect("admin") as admin:
        admin.publish_revocation_list(cluster.directory / "authority" / "revocations.crl")

    def is_operator_refused(node):
        try:
            with cluster.connect("hospital-01-operator") as operator:
                operator.get_node_status(node.address, node.group, 30)
        except PermissionDeniedError:
            return True
        return False

    wait_until(lambda: all(map(is_operator_refused, cluster.get_status(names))))
    assert {node.role for node in cluster.get_status(names)} <= {"leader", "follower", "candidate"}
    cluster.get_profile_path("hospital-01-operator").unlink()
    cluster.wait_until_ready(names)
