"""One researcher's large runs, requests and lists leave the hub available to the others."""

import asyncio

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError, OverloadedError
from riverbend.hub.gateway import runs, throttle
from riverbend.hub.listings import Listings
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import ListRuns
from riverbend.transport.rpc import MAX_NODE_MESSAGE_BYTES
from tests.hub.harness import DATASETS, HubHarness, build_request, build_run, wrap_document


def test_a_run_list_is_read_in_pages_of_bounded_size(create_cluster):
    cluster, codes = create_cluster(hospital_count=1), [f"C{index:0195}" for index in range(320)]
    source = {
        "title": "Visits",
        "purpose": "Large parameters",
        "datasets": ["hospital-01/visits"],
        "epsilon": 0.001,
        "max_runs": 100,
        "max_rows_per_patient": 1,
        "parameters": {"codes": {"type": "text[]", "min": "A", "max": "ZZ"}},
        "sql": "SELECT COUNT(*) AS n FROM visits WHERE diagnosis_code IN $codes",
    }
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(source).id).id
        run_ids = [rika.submit_run(request_id, {"codes": codes}).id for _ in range(40)][::-1]
        assert [run.id for run in rika.list_runs()] == run_ids
        assert [run.id for run in rika.list_runs(before=run_ids[1], limit=30)] == run_ids[2:32]
        assert [run.id for run in rika.list_runs(before=run_ids[1][:12], limit=1)] == [run_ids[2]]
        assert not rika.list_requests(before=request_id[:12])


def test_a_page_of_runs_has_about_one_mebibyte():
    hub = HubHarness().integrate()
    hub.state.store.execute("UPDATE requests SET max_runs = 100")
    for index in range(100):
        run = replace(build_run(hub.request_id, str(index)), parameters={"x": "x" * 60_000})
        hub.apply_batch(
            admissions=[commands.Admission.from_document(wrap_document(run), run, 0, 0)]
        )
    rows = Listings(hub.state).list_runs("rika", ListRuns(None, None, None, 100))
    assert 2**20 <= sum(len(record) for _, record in rows) < 2**20 + 2**16


def test_a_request_rewrites_no_page_of_earlier_requests_collaborators():
    hub, request = HubHarness(), build_request(DATASETS)
    names = tuple(f"researcher-{index}" for index in range(5000))
    for revision in range(10):
        previous_image = hub.create_backup()
        draft = replace(request.draft, collaborators=names, revision=revision)
        hub.apply(commands.AddRequest(wrap_document(replace(request, draft=draft)), 0))
    image = hub.create_backup()
    pages = [slice(offset, offset + 4096) for offset in range(0, len(previous_image), 4096)]
    assert sum(image[page] != previous_image[page] for page in pages) < len(pages) / 10


def test_large_submissions_take_turns_by_researcher_and_small_ones_never_wait():
    order = []

    async def submit_all():
        submissions = throttle.SubmissionThrottle()

        async def submit(researcher, item_count):
            async with submissions.take_turn(researcher, item_count):
                order.append(researcher)

        burst = [submit("rika", 30_000) for _ in range(50)]
        await asyncio.gather(*burst, submit("large", 30_000), submit("small", 1))

    asyncio.run(submit_all())
    assert order[:3] == ["small", "rika", "large"]


def test_a_large_submission_that_has_waited_too_long_is_refused(monkeypatch):
    monkeypatch.setattr(throttle, "MAX_WAIT_SECONDS", -1)

    async def submit():
        async with throttle.SubmissionThrottle().take_turn("rika", 30_000):
            pytest.fail("the submission was checked")

    with pytest.raises(OverloadedError, match="large submissions of rika"):
        asyncio.run(submit())


def test_a_run_whose_result_fits_no_message_is_refused():
    def check_datasets(count):
        datasets = tuple(f"hospital-{index}/visits" for index in range(count))
        runs._check_result_size(build_run("id", datasets=datasets), 100_000)

    check_datasets(160)
    with pytest.raises(InvalidRequestError, match="at most 160 datasets"):
        check_datasets(161)
    assert 8 * runs.MAX_RESULT_VALUE_COUNT + 1000 * 4096 < MAX_NODE_MESSAGE_BYTES
