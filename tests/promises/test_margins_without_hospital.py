"""What a margin pays and publishes if a hospital has left, or leaves between its steps."""

import asyncio

from riverbend.client.asynchronous import AsyncClient
from tests.promises import test_wasted_charges as fixtures
from tests.promises.test_wasted_charges import DATASETS, approve_request

cluster, rika = fixtures.cluster, fixtures.rika


def test_removed_hospital_counts_in_no_quote(cluster, rika):
    request = approve_request(cluster, rika)

    def execute_run(key):
        return rika.execute_run(request.id, margin=50, idempotency_key=key)

    before = execute_run("before")
    with cluster.connect("admin") as admin:
        admin.set_hospital_removed("hospital-01")
        try:
            quote = rika.quote_margin(request.id, 50)
            assert quote == rika.quote_margin(request.id, 50, DATASETS[1:])
            removed = execute_run("removed")
            assert removed.charges == {"hospital-02": quote.epsilon}
            assert quote.epsilon < before.run.epsilon and execute_run("before").rows == before.rows
        finally:
            admin.set_hospital_removed("hospital-01", False)
    assert rika.quote_margin(request.id, 50).epsilon == before.run.epsilon
    assert execute_run("removed").rows == removed.rows


def test_discarded_refinement_does_not_replace_a_catalog(cluster, rika, monkeypatch):
    sql = "SELECT sex, COUNT(*) AS n FROM visits GROUP BY 1"
    request = approve_request(cluster, rika, sql=sql, catalog=True)
    send_run = AsyncClient._send_run

    def revoke_request():
        with cluster.connect("hospital-01-owner-1") as owner:
            owner.revoke_request(request.id)

    async def send_run_after_revocation(self, run, *arguments, **options):
        if run.idempotency_key.startswith("step-"):
            await asyncio.to_thread(revoke_request)
        return await send_run(self, run, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "_send_run", send_run_after_revocation)
    result = rika.execute_run(request.id, relative_margin=0.01)
    discarded = rika.wait_for_result(result.accuracy.run_ids[1])
    assert discarded.contributors == ["hospital-02"] and not discarded.is_published
    assert "not published" in discarded.list_catalog_notices()[0]
    assert result.is_published and rika.get_catalog(request.id).run_id == result.run.id
