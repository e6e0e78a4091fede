"""Two replicas confirm a revoked signer's partial, however long the link needs for the result."""

import asyncio

from riverbend.deploy.authority import CertificateAuthority
from riverbend.protocol.hub_calls import GetRunStatus
from tests.console.studies import approve_study, run_study, submit_study
from tests.transport.test_revocation_clocks import publish_unconfirmed_list

TRANSFER_SECONDS = 1


def test_the_timeout_of_a_confirmation_covers_a_transfer_from_every_address(
    create_cluster, monkeypatch
):
    cluster = create_cluster(hospital_count=1)
    result = run_study(cluster, approve_study(cluster, submit_study(cluster)))
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates(*cluster.get_node_names("hospital-01"))
    publish_unconfirmed_list(cluster)
    with cluster.connect("rika") as rika:
        client, timeouts = rika.asynchronous, []
        call_hub, call_node = client.call_hub, client._call_node

        async def delay_result(call, *arguments, **options):
            await asyncio.sleep(TRANSFER_SECONDS * isinstance(call, GetRunStatus))
            return await call_hub(call, *arguments, **options)

        async def record_timeout(call, address, group, timeout_seconds):
            timeouts.append(timeout_seconds - client._timeout_seconds)
            return await call_node(call, address, group, timeout_seconds)

        monkeypatch.setattr(client, "call_hub", delay_result)
        monkeypatch.setattr(client, "_call_node", record_timeout)
        assert rika.wait_for_result(result.run.id).rows == result.rows
    assert min(timeouts) >= TRANSFER_SECONDS * len(client.profile.hub_addresses)
