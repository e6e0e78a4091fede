"""What a margin pays and publishes if a hospital has left, or leaves between its steps."""

import asyncio

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError, UnavailableError
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.result_store import ResultStore
from riverbend.protocol.documents import compute_run_id
from riverbend.protocol.hub_calls import STALE_ATTEMPT_MESSAGE, ListRuns, RefuseAttempts, SubmitRun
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


def test_paid_margin_is_returned_once_its_quote_has_passed_the_request(cluster, rika):
    request = approve_request(cluster, rika, epsilon="0.1")
    margin = 0.9 * rika.quote_margin(request.id, 1000).best_margins["n"]
    with cluster.connect("admin") as admin:
        admin.set_hospital_removed("hospital-01")
        try:
            paid = rika.execute_run(request.id, margin=margin, idempotency_key="a")
        finally:
            admin.set_hospital_removed("hospital-01", False)
    assert rika.execute_run(request.id, margin=margin, idempotency_key="a").run.id == paid.run.id
    with pytest.raises(InvalidRequestError, match="Nothing was charged"):
        rika.execute_run(request.id, margin=margin, idempotency_key="b")


def test_continued_fit_awaits_no_hospital_that_cannot_pay(cluster, rika, monkeypatch):
    request, call_hub = approve_request(cluster, rika, **fixtures.LOGISTIC), AsyncClient.call_hub
    fixtures.interrupt_fit(rika, request, 1)

    async def call_rebooted_hub(self, call, *arguments, **options):
        if isinstance(call, RefuseAttempts) and "hospital-01" in call.owners:
            raise UnavailableError("hospital-01 may hold a result for this idempotency_key")
        return await call_hub(self, call, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "call_hub", call_rebooted_hub)
    with cluster.connect("hospital-01-owner-1") as owner:
        fixtures.set_request_cap(owner, rika, "0.6")
        try:
            assert rika.fit_model(request.id).excluded == {"hospital-01": "cannot_finish"}
        finally:
            fixtures.set_request_cap(owner, rika, "1000")


def test_margin_continues_the_other_probe_of_a_concurrent_call(cluster, rika, monkeypatch):
    request, submit_run, probes = approve_request(cluster, rika), AsyncClient.submit_run, []

    async def submit_after_other_probe(self, *arguments, **options):
        if not probes:
            probes.append(await submit_run(self, request.id, epsilon="0.05", idempotency_key="a"))
        return await submit_run(self, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "submit_run", submit_after_other_probe)
    result = rika.execute_run(request.id, relative_margin=0.5, idempotency_key="a")
    assert result.accuracy.run_ids[0] == probes[0].id


def test_ended_margin_needs_no_absent_hospital(cluster, rika, monkeypatch):
    request, send_run = approve_request(cluster, rika, epsilon="0.01"), AsyncClient._send_run
    keys = []

    async def send_run_after_reboot(self, run, started_at, is_key_new, *arguments, **options):
        keys.append(run.idempotency_key)
        if not is_key_new:
            raise UnavailableError("hospital-02 may hold a result for this idempotency_key")
        return await send_run(self, run, started_at, is_key_new, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "_send_run", send_run_after_reboot)
    result = rika.execute_run(request.id, relative_margin=0.001)
    assert not result.accuracy.is_met and keys[-1].startswith("last-step-")


def test_refinement_that_a_restore_has_interrupted_asks_for_its_resumption(
    cluster, rika, monkeypatch
):
    count = rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]
    request, get_run = approve_request(cluster, rika), AsyncClient.get_run
    target = 2 * rika.quote_margin(request.id, 1).best_margins["n"] / count
    probe_id, wait_for_result = compute_run_id("rika", request.id, "a"), AsyncClient.wait_for_result

    async def get_interrupted_run(self, run_id):
        run = await get_run(self, run_id)
        return run if run_id == probe_id else replace(run, state="interrupted")

    async def interrupt_refinement(self, run_id, **options):
        if run_id != probe_id:
            raise ConflictError("continue it with resume_run")
        return await wait_for_result(self, run_id, **options)

    options = {"relative_margin": target, "idempotency_key": "a"}
    with monkeypatch.context() as patch:
        patch.setattr(AsyncClient, "get_run", get_interrupted_run)
        patch.setattr(AsyncClient, "wait_for_result", interrupt_refinement)
        for _ in range(2):
            with pytest.raises(ConflictError, match=r"resume_run.*idempotency_key='a'"):
                rika.execute_run(request.id, **options)
    assert rika.execute_run(request.id, **options).accuracy.run_ids[1:]


@pytest.mark.parametrize("is_admitted", [False, True])
def test_refusal_of_a_margin_holds_for_the_probe_of_an_earlier_call(
    cluster, rika, monkeypatch, is_admitted
):
    request, call_hub = approve_request(cluster, rika, max_runs=2), AsyncClient.call_hub
    submissions, refusals = [], []

    async def delay_first_submission(self, call, *arguments, **options):
        if isinstance(call, SubmitRun) and not submissions:
            submissions.append(call)
            raise UnavailableError("injected timeout")
        if isinstance(call, RefuseAttempts):
            refusals.append(call)
            if is_admitted:
                await call_hub(self, submissions[0])
        return await call_hub(self, call, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "call_hub", delay_first_submission)
    options = {"relative_margin": 0.5, "idempotency_key": "a"}
    with pytest.raises(UnavailableError, match="injected"):
        rika.execute_run(request.id, **options)
    rika.execute_run(request.id)
    if is_admitted:
        assert rika.execute_run(request.id, **options).contributors
    else:
        with pytest.raises(InvalidRequestError, match="Nothing was charged"):
            rika.execute_run(request.id, **options)
        with pytest.raises(ConflictError, match=STALE_ATTEMPT_MESSAGE):
            rika.run_coroutine(rika.asynchronous.call_hub(submissions[0]))
    assert refusals[0].owners == tuple(cluster.hospitals)


def test_only_an_unknown_key_waits_for_an_absent_hospital_of_its_request(
    cluster, rika, monkeypatch
):
    request, call_hub = approve_request(cluster, rika), AsyncClient.call_hub
    client, run = rika.asynchronous, rika.submit_run(request.id, idempotency_key="known")

    async def call_restored_hub(self, call, *arguments, **options):
        if isinstance(call, ListRuns) and not call.allows_omissions:
            raise UnavailableError("hospital-02 has not connected")
        return await call_hub(self, call, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "call_hub", call_restored_hub)
    monkeypatch.setattr(ResultStore, "load_record", lambda *_: None)
    assert rika.run_coroutine(client._find_keyed_run(request.id, "known")).id == run.id
    with pytest.raises(UnavailableError, match="has not connected"):
        rika.run_coroutine(client._find_keyed_run(request.id, "unknown"))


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
