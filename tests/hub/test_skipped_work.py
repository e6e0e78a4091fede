"""Checks that must survive the shortcuts of the hub's followers and of the client."""

import contextlib
from unittest import mock

import msgspec
import pytest

from riverbend import PermissionDeniedError
from riverbend.deploy.authority import CertificateAuthority

REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": ["hospital-01/visits"],
    "epsilon": 0.1,
    "max_runs": 10,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(*) AS n FROM visits",
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


@pytest.fixture(scope="module")
def request_id(cluster):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        return data_owner.approve_request(rika.submit_request(REQUEST).id).id


def test_a_client_verifies_a_run_unless_it_is_the_one_that_it_signed(cluster, request_id):
    with cluster.connect("rika") as rika:
        own_id, changed_id, _ = (rika.submit_run(request_id).id for _ in range(3))
        verifier = rika.asynchronous.credentials.verifier
        with mock.patch.object(verifier, "verify", wraps=verifier.verify) as verify:
            assert rika.wait_for_result(own_id).state == "complete"
        assert [call.args[0] for call in verify.call_args_list] == ["partial", "closure"]
        call_hub = rika.asynchronous.call_hub

        async def change_signature(call, *arguments, **options):
            status = await call_hub(call, *arguments, **options)
            run = msgspec.structs.replace(status.run, signature=bytes(64))
            return msgspec.structs.replace(status, run=run)

        with (
            mock.patch.object(rika.asynchronous, "call_hub", change_signature),
            pytest.raises(PermissionDeniedError, match="signature of the run"),
        ):
            rika.wait_for_result(changed_id)


def test_every_replica_refuses_a_revoked_certificate_once_it_is_published(cluster):
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates("researcher-0001")
    leader = cluster.load_node_config(cluster.find_leader("hub").name).get_own_member()
    with contextlib.ExitStack() as stack:
        admin = stack.enter_context(cluster.connect("admin", leader.address))
        clients = [
            stack.enter_context(cluster.connect("researcher-0001", address))
            for address in admin.asynchronous.profile.hub_addresses
        ]
        assert all(client.list_datasets() for client in clients)
        admin.publish_revocation_list(authority.revocation_list_path)
        for client in clients:
            with pytest.raises(PermissionDeniedError, match="revoked"):
                client.list_datasets()
