"""A new client submits a run before it has the request, with the outcome of one that has it."""

import asyncio
import datetime
import time

import pytest
from msgspec.structs import replace

import riverbend
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument, RunLimits, extract_signed_part
from riverbend.protocol.encoding import decode, encode
from tests.faults.recorder import build_run_document

REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": ["hospital-01/visits", "hospital-02/visits"],
    "epsilon": 0.5,
    "max_runs": 100,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(*) AS n FROM visits"
    " WHERE procedure_code = $code AND age >= $age AND admit_date >= $since",
    "parameters": {
        "code": {"type": "text", "values": ["1", "true"]},
        "age": {"type": "int", "min": 0, "max": 99},
        "since": {"type": "date", "min": "2015-01-01", "max": "2026-12-31"},
    },
}
PARAMETERS = {"code": "1", "age": 40, "since": datetime.date(2020, 1, 1)}


def submit_request(cluster, revision):
    with cluster.connect("rika") as rika:
        return rika.submit_request(REQUEST | {"revision": revision}).id


def approve_request(cluster, request_id):
    for hospital in ("hospital-01", "hospital-02"):
        with cluster.connect(f"{hospital}-owner-1") as data_owner:
            data_owner.approve_request(request_id)
    return request_id


@pytest.fixture(scope="module")
def request_id(cluster):
    return approve_request(cluster, submit_request(cluster, 0))


async def test_a_run_is_admitted_before_the_request_arrives(cluster, request_id):
    async with riverbend.connect_async(cluster.get_profile_path("rika")) as rika:
        call_hub, call_types, is_admitted = rika.call_hub, [], asyncio.Event()

        async def delay_document(call, *arguments, **options):
            if isinstance(call, hub_calls.GetRequestDocument):
                await is_admitted.wait()
            call_types.append(type(call))
            return await call_hub(call, *arguments, **options)

        rika.call_hub = delay_document
        run = await asyncio.wait_for(rika.submit_run(request_id, PARAMETERS), 60)
        assert call_types == [hub_calls.SubmitRun]
        is_admitted.set()
        result = await rika.wait_for_result(run.id)
    assert (result.contributors, float(run.epsilon)) == (["hospital-01", "hospital-02"], 0.5)


@pytest.mark.parametrize("changes", [{"age": " 040"}, {"age": 40.0}, {"since": "2020-01-01T00:00"}])
def test_every_notation_names_the_same_run(cluster, request_id, changes):
    runs = []
    for parameters in (PARAMETERS | changes, PARAMETERS):
        with cluster.connect("rika") as rika:
            runs.append(rika.submit_run(request_id, parameters, idempotency_key=str(changes)))
    assert runs[0].id == runs[1].id
    assert runs[0].parameters == {"age": "40", "code": "1", "since": "2020-01-01"}


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"code": 1}, "text in quotes"), ({"code": True}, "text in quotes"), ({"age": 100}, "domain")],
)
def test_an_invalid_value_spends_nothing(cluster, request_id, changes, message):
    with cluster.connect("rika") as observer, cluster.connect("rika") as rika:
        run_count = observer.get_request(request_id).run_count
        with pytest.raises(riverbend.InvalidRequestError, match=message):
            rika.submit_run(request_id, PARAMETERS | changes)
        assert observer.get_request(request_id).run_count == run_count


def test_a_delayed_copy_of_a_refused_submission_is_refused(cluster):
    request_id, calls = submit_request(cluster, 1), []
    with cluster.connect("rika") as rika:
        call_hub = rika.asynchronous.call_hub
        rika.asynchronous.call_hub = lambda call: calls.append(call) or call_hub(call)
        with pytest.raises(riverbend.ConflictError, match="is pending"):
            rika.submit_run(request_id, PARAMETERS, idempotency_key="key")
        approve_request(cluster, request_id)
        (submission,) = [call for call in calls if isinstance(call, hub_calls.SubmitRun)]
        with pytest.raises(riverbend.ConflictError, match=hub_calls.STALE_ATTEMPT_MESSAGE):
            rika.run_coroutine(call_hub(submission))
        assert rika.submit_run(request_id, PARAMETERS, idempotency_key="key").id


def test_the_hub_cannot_choose_the_defaults(cluster, request_id):
    with cluster.connect("rika") as rika:
        result = rika.wait_for_result(rika.submit_run(request_id, PARAMETERS).id)
    signed = result.signed_run
    run = decode(signed.payload, RunDocument)
    for changes in ({"datasets": run.datasets[:1]}, {"epsilon": 1}):
        with pytest.raises(riverbend.PermissionDeniedError, match="differs from the request's"):
            RunLimits(result.request).check_run(replace(run, **changes))
    explicit = replace(signed, payload=encode(replace(run, defaults=())))
    assert extract_signed_part(explicit) != extract_signed_part(signed)


async def test_a_wait_before_admission_takes_at_most_a_tenth_of_the_deadline(create_cluster):
    cluster = await asyncio.to_thread(create_cluster, hospital_count=2)
    request_id = approve_request(cluster, submit_request(cluster, 0))
    await asyncio.to_thread(cluster.stop, *cluster.get_node_names("hospital-01"), force=True)
    document = replace(
        build_run_document("rika", request_id, "key", ["hospital-01/visits"]),
        parameters={"age": "40", "code": "1", "since": "2020-01-01"},
        deadline_milliseconds=3000,
    )
    async with riverbend.connect_async(cluster.get_profile_path("rika")) as rika:
        started_at = time.monotonic()
        signed = rika.credentials.sign("run", encode(document))
        await rika.call_hub(hub_calls.SubmitRun(signed, waited_milliseconds=2**40))
        result = await rika.wait_for_result(document.compute_id())
    assert result.excluded == {"hospital-01": "deadline"}
    assert time.monotonic() - started_at > 2.69
