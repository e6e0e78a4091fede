"""The paid operations beyond a plain command are interrupted at each call, and charged once."""

import ast
import asyncio
import contextlib
import functools
import itertools
import re

import pytest

from riverbend import UnavailableError
from riverbend.cli.main import run_command
from riverbend.client.asynchronous import AsyncClient
from riverbend.console.server import serve_console
from tests.cli.test_interrupted_spending import (
    LOGISTIC,
    OUTAGE_MESSAGE,
    approve_request,
    fail_calls,
    list_advised_options,
    wait_for_runs,
)
from tests.console.studies import post_form, reboot_hub, stop_groups, wait_for_settlement
from tests.deploy.waiting import wait_until

# Each interruption has a question of its own.
QUESTIONS = {
    "sql": "SELECT COUNT(DISTINCT patient_id) AS n FROM visits WHERE age + $index >= 0",
    "parameters": {"index": {"type": "int", "min": 0, "max": 100}},
}
MAX_CALL_COUNT = 14


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(
        hospital_count=2, budget=10**8, row_counts=[8000] * 2, keeps_results=True
    )


@pytest.fixture(scope="module")
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def list_charges(cluster, request):
    """Return, by hospital, the charges that the request's debits have kept."""
    charges = {}
    for hospital in cluster.hospitals:
        wait_for_settlement(cluster, hospital)
        with cluster.connect(f"{hospital}-owner-1") as owner:
            debits = owner.list_debits(f"{hospital}/visits", request_id=request.id)
        charges[hospital] = [d.charge for d in debits if d.charge and d.state != "voided"]
    return charges


@contextlib.contextmanager
def lose_replies(first_index):
    counter = itertools.count(-first_index)
    with pytest.MonkeyPatch.context() as patch:
        fail_calls(patch, lambda _: next(counter) >= 0, UnavailableError(OUTAGE_MESSAGE))
        yield


def interrupt_command(cli, cluster, capsys, build_arguments):
    """Interrupt and repeat the command of each call index. Return the output of each command."""
    outputs = []
    for index in itertools.count():
        arguments = [*build_arguments(index), f"--profile={cluster.get_profile_path('rika')}"]
        capsys.readouterr()
        with lose_replies(index), pytest.raises(SystemExit) as exit_info:
            run_command(arguments)
        stdout, stderr = capsys.readouterr()
        if exit_info.value.code == 0:
            assert index >= 2
            return [*outputs, stdout]
        assert exit_info.value.code == 7, stderr
        outputs.append(cli.run(*arguments, *list_advised_options(stderr)).stdout)


@pytest.mark.parametrize(
    ("method", "fields", "options"),
    [
        ("submit_run", {"paced": True}, {}),
        ("execute_run", {}, {}),
        ("execute_run", {}, {"margin": 5}),
        ("execute_run", {"epsilon": 2}, {"relative_margin": 0.004, "reuse": False}),
        ("fit_model", LOGISTIC, {}),
    ],
)
def test_repeated_call_is_free(cluster, rika, method, fields, options):
    request = approve_request(cluster, **fields)
    call = functools.partial(getattr(rika, method), request.id, **options)
    call()
    run_count = len(rika.list_runs(request_id=request.id))
    for index in itertools.count():
        try:
            with lose_replies(index):
                call()
            break
        except UnavailableError as error:
            advice = re.findall(r"with (\w+)=('.*')", str(error))
        call(**{name: ast.literal_eval(value) for name, value in advice})
    wait_for_runs(rika, request)
    counts = set(map(len, list_charges(cluster, request).values()))
    # A submission alone is one call.
    assert index >= 2 - (method == "submit_run") and counts == {(index + 2) * run_count}


def test_fit_with_a_retried_round_is_paid_once(cli, cluster, capsys, monkeypatch):
    request, submit_run = approve_request(cluster, **LOGISTIC), AsyncClient.submit_run

    async def submit_late_run(client, *arguments, **options):
        *question, deadline_seconds, key = arguments
        deadline_seconds = 0.001 if key.endswith("/2") else deadline_seconds
        return await submit_run(client, *question, deadline_seconds, key, **options)

    monkeypatch.setattr(AsyncClient, "submit_run", submit_late_run)
    outputs = interrupt_command(cli, cluster, capsys, lambda _: ["model", "fit", request.id])
    assert all("2 of 2 hospitals" in output for output in outputs)
    totals = set(map(sum, list_charges(cluster, request).values()))
    assert totals == {len(outputs) * request.epsilon}


def test_binding_of_a_key_is_free(cli, cluster, rika, capsys):
    request = approve_request(cluster)
    run = rika.execute_run(request.id).run
    arguments = "run", "submit", request.id, "--reuse"
    outputs = interrupt_command(
        cli, cluster, capsys, lambda index: [*arguments, f"--idempotency-key={index}"]
    )
    assert all(run.id in output for output in outputs)
    assert list(list_charges(cluster, request).values()) == [[request.epsilon]] * 2


def test_retry_of_excluded_hospitals_charges_those_once(cli, cluster, rika, capsys):
    request = approve_request(cluster, **QUESTIONS)
    with cluster.connect("hospital-02-owner-1") as owner:
        owner.set_policy("hospital-02/visits", request_cap=0)
        try:
            for index in range(MAX_CALL_COUNT):
                result = rika.execute_run(request.id, {"index": index}, min_contributors=1)
                assert result.contributors == ["hospital-01"]
        finally:
            owner.set_policy("hospital-02/visits", request_cap="default")
    arguments = "run", "submit", request.id, "--retry-excluded"
    outputs = interrupt_command(
        cli, cluster, capsys, lambda index: [*arguments, f"--param=index={index}"]
    )
    assert all("2 of 2 hospitals" in output for output in outputs)
    counts = list(map(len, list_charges(cluster, request).values()))
    assert counts == [MAX_CALL_COUNT, len(outputs)]


def test_resumption_is_free(cli, cluster, rika, capsys):
    request = approve_request(cluster, **QUESTIONS)
    with stop_groups(cluster, "hospital-02"):
        run_ids = [
            rika.submit_run(request.id, {"index": index}, deadline_seconds=300).id
            for index in range(MAX_CALL_COUNT)
        ]
        wait_until(
            lambda: all(rika.get_run(key).owners["hospital-01"] != "pending" for key in run_ids)
        )
        reboot_hub(cluster)
    outputs = interrupt_command(
        cli, cluster, capsys, lambda index: ["run", "resume", run_ids[index]]
    )
    assert all("2 of 2 hospitals" in output and "resumed" in output for output in outputs)
    for run_id in run_ids[len(outputs) :]:
        rika.wait_for_result(rika.resume_run(run_id).id)
    assert set(map(len, list_charges(cluster, request).values())) == {MAX_CALL_COUNT}


@pytest.mark.parametrize(
    ("fields", "form"),
    [
        ({}, {"repeat": "on"}),
        ({}, {"repeat": "on", "margin": "5"}),
        ({"epsilon": 2}, {"repeat": "on", "margin": "0.4%"}),
        (LOGISTIC, {"repeat": "on"}),
    ],
)
def test_form_that_is_sent_again_is_free(cluster, rika, fields, form):
    request = approve_request(cluster, **fields)
    # A late run is not charged, and the first run's deadline includes the compilation of its plan.
    form = form | {"deadline": "300"}

    async def send_form(url, nonce):
        """Return whether the form led to a run's page, and not to the offer to try again."""
        response = await post_form(url, f"requests/{request.id}", form | {"nonce": nonce})
        assert response.status in (200, 503)
        return response.status == 200 and "/runs/" in response.url.path

    async def send_forms():
        async with serve_console(cluster.get_profile_path("rika")) as url:
            assert await send_form(url, "first")
            wait_for_runs(rika, request)
            states = [run.state for run in rika.list_runs(request_id=request.id)]
            assert set(states) == {"complete"}
            run_count = len(states)
            for index in itertools.count():
                with lose_replies(index):
                    if await send_form(url, index):
                        assert index >= 2
                        return (index + 2) * run_count
                assert await send_form(url, index)

    expected_count = asyncio.run(send_forms())
    wait_for_runs(rika, request)
    assert set(map(len, list_charges(cluster, request).values())) == {expected_count}
