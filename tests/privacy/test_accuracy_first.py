"""Gaussian noise, steps and margins on a cluster, through Python, the commands and the console."""

import asyncio
import math
from decimal import Decimal
from itertools import pairwise

import pytest

from riverbend import ConflictError, InvalidRequestError, UnaffordableMarginError
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.client import accuracy
from riverbend.console.server import serve_console
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, post_form, submit_study, wait_for_settlement

ROW_COUNT = 2_000
STUDY = {
    "sql": "SELECT count(*) AS n FROM visits WHERE age >= $age",
    "parameters": {"age": {"type": "int", "min": 0, "max": 200, "step": 5}},
    "noise": "gaussian",
    "epsilon": 10,
    "max_runs": 50,
    "max_rows_per_patient": 400,
}
EVERYONE, NOBODY = {"age": 0}, {"age": 200}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """hospital-03 keeps the basic accountant."""
    cluster = create_module_cluster(budget=100_000, row_counts=[ROW_COUNT] * 3)
    for dataset in cluster.datasets[:2]:
        set_policy(cluster, dataset, accountant="zcdp")
    return cluster


@pytest.fixture
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def set_policy(cluster, dataset, **fields):
    with cluster.connect(dataset.replace("/visits", "-owner-1")) as data_owner:
        data_owner.set_policy(dataset, **fields)


def integrate_study(cluster, hospital_count=2, **fields):
    request = submit_study(
        cluster, **STUDY | {"datasets": cluster.datasets[:hospital_count]} | fields
    )
    return approve_study(cluster, request, cluster.hospitals[:hospital_count]).id


def list_debits(cluster, request_id):
    with cluster.connect("hospital-01-owner-1") as data_owner:
        return data_owner.list_debits(cluster.datasets[0], request_id=request_id)


def get_remaining_rho(cluster):
    wait_for_settlement(cluster, "hospital-01")
    with cluster.connect("hospital-01-owner-1") as data_owner:
        return float(data_owner.get_budget(cluster.datasets[0]).remaining_rho)


def get_margin(result):
    return result.noise_intervals[0]["n"][1] - result.rows[0]["n"]


def test_a_gaussian_run_is_charged_its_rho_and_passes_both_audits(cluster, rika, tmp_path):
    sql = "SELECT visit_type, count(*) AS n, avg(age) AS x FROM visits WHERE age >= $age GROUP BY 1"
    request_id = integrate_study(cluster, sql=sql, max_row_norm=150, weights={"n": 9})
    remaining_rho = get_remaining_rho(cluster)
    result = rika.execute_run(request_id, EVERYONE)
    sigma = 150 / 10 / math.sqrt(0.98 * 0.9)
    assert get_margin(result) == round(1.96 * sigma * math.sqrt(2))
    assert abs(sum(row["n"] for row in result.rows) - 2 * ROW_COUNT) < 6 * sigma * math.sqrt(8)
    assert remaining_rho - get_remaining_rho(cluster) == pytest.approx(50)
    assert [(draw.id, draw.rho) for draw in result.draws["hospital-01"]] == [(result.run.id, 50)]
    export_result(result, tmp_path / "result.jsonl")
    with cluster.connect("hospital-01-owner-1") as data_owner:
        export_ledger(data_owner, tmp_path / "ledger.jsonl")
    ca_path = cluster.directory / "authority/ca.pem"
    assert verify_export(tmp_path / "result.jsonl", ca_path).intervals == result.intervals
    verify_export(tmp_path / "ledger.jsonl", ca_path)


def test_one_basic_accountant_or_a_value_between_steps_charges_nobody(cluster, rika):
    request_id = integrate_study(cluster, hospital_count=3)
    with pytest.raises(InvalidRequestError, match=r"basic at hospital-03/visits\. Nothing"):
        rika.submit_run(request_id, EVERYONE)
    with pytest.raises(InvalidRequestError, match="such as 60"):
        rika.submit_run(request_id, {"age": 64}, cluster.datasets[:2])
    assert (rika.get_request(request_id).run_count, list_debits(cluster, request_id)) == (0, [])
    assert rika.execute_run(request_id, {"age": 65}, cluster.datasets[:2]).state == "complete"


@pytest.mark.parametrize(("noise", "hospital_count"), [("gaussian", 2), ("laplace", 3)])
def test_an_unaffordable_margin_is_refused_with_the_best_one(cluster, rika, noise, hospital_count):
    request_id = integrate_study(cluster, hospital_count, noise=noise)
    first = rika.execute_run(request_id, EVERYONE, margin=500, idempotency_key="first")
    assert get_margin(first) == 500
    other_id, dataset = (
        integrate_study(cluster, hospital_count, noise=noise),
        first.run.datasets[-1],
    )
    set_policy(cluster, dataset, request_cap=1)
    try:
        with pytest.raises(UnaffordableMarginError, match=dataset) as refusal:
            rika.submit_run(other_id, EVERYONE, margin=500)
        assert list_debits(cluster, other_id) == []
        best = rika.execute_run(other_id, EVERYONE, margin=refusal.value.best_margin)
        assert (best.state, get_margin(best)) == ("complete", refusal.value.best_margin)
        assert Decimal("0.99") < best.charges[best.contributors[-1]] <= 1
        repeated = rika.submit_run(request_id, EVERYONE, margin=500, idempotency_key="first")
        assert repeated.id == first.run.id
    finally:
        set_policy(cluster, dataset, request_cap="default")


def test_refinement_pays_only_for_its_last_run_and_repeats_free(cluster, rika):
    request_id, remaining_rho = integrate_study(cluster), get_remaining_rho(cluster)
    result = rika.execute_run(request_id, EVERYONE, relative_margin=0.1, idempotency_key="key")
    assert result.accuracy.is_met and get_margin(result) <= 0.1 * result.rows[0]["n"]
    assert abs(result.rows[0]["n"] - 2 * ROW_COUNT) < 3 * get_margin(result)
    epsilons = [rika.get_run(run_id).epsilon for run_id in result.accuracy.run_ids]
    assert epsilons[1:] and all(b**2 >= 2 * a**2 for a, b in pairwise(epsilons))
    assert {draw.id for draw in result.draws["hospital-02"]} == set(result.accuracy.run_ids)
    repeated = rika.execute_run(request_id, EVERYONE, relative_margin=0.1, idempotency_key="key")
    assert (repeated.run.id, repeated.rows) == (result.run.id, result.rows)
    with pytest.raises(ConflictError):
        rika.execute_run(request_id, NOBODY, relative_margin=0.1, idempotency_key="key")
    assert remaining_rho - get_remaining_rho(cluster) == pytest.approx(float(epsilons[-1]) ** 2 / 2)


def test_a_paced_limit_sets_the_best_margin_and_another_researcher_reuses_it(cluster, rika):
    request_id = integrate_study(cluster, paced=True, shared=True, collaborators="all")
    set_policy(cluster, cluster.datasets[1], paced_share="0.7")
    try:
        with pytest.raises(UnaffordableMarginError, match=r"paced limit.*hospital-02") as refusal:
            rika.submit_run(request_id, EVERYONE, margin=150)
        best = rika.execute_run(request_id, EVERYONE, margin=refusal.value.best_margin)
        assert (best.state, get_margin(best)) == ("complete", refusal.value.best_margin)
        with cluster.connect("researcher-0001") as colleague:
            reused = colleague.execute_run(request_id, EVERYONE, relative_margin=0.3)
        assert (reused.rows, set(reused.charges.values())) == (best.rows, {0})
        assert reused.accuracy.is_met and reused.draws["hospital-01"][0].is_reused
    finally:
        set_policy(cluster, cluster.datasets[1], paced_share=0)


def test_a_target_out_of_reach_returns_what_was_paid_for(cluster, rika):
    result = rika.execute_run(integrate_study(cluster), NOBODY, relative_margin=0.001)
    assert (result.accuracy.stop_reason, result.accuracy.run_ids) == (
        "unaffordable",
        [result.run.id],
    )
    assert "NOT met" in result.list_remarks()[-1]


def test_a_refinement_continues_past_a_constant_margin(cluster, rika, monkeypatch):
    margins = iter([0.11, 0.11, 0.05])
    monkeypatch.setattr(
        "riverbend.client.accuracy._measure_result", lambda *_: {"n": next(margins)}
    )
    result = rika.execute_run(integrate_study(cluster), EVERYONE, relative_margin=0.1, reuse=False)
    assert (result.accuracy.stop_reason, len(result.accuracy.run_ids)) == ("met", 3)


def test_a_refinement_that_loses_a_hospital_is_not_the_answer(cluster, rika, monkeypatch):
    request_id, wait_for_result = integrate_study(cluster), rika.asynchronous.wait_for_result

    async def revoke_after_result(*arguments, **options):
        result = await wait_for_result(*arguments, **options)
        await data_owner.asynchronous.revoke_request(request_id)
        return result

    monkeypatch.setattr(rika.asynchronous, "wait_for_result", revoke_after_result)
    with cluster.connect("hospital-02-owner-1") as data_owner:
        result = rika.execute_run(request_id, EVERYONE, relative_margin=0.1)
    assert (result.state, result.accuracy.stop_reason) == ("complete", "interrupted")
    assert "hospital-02 (revoked)" in result.accuracy.describe_outcome()


def test_a_probe_never_takes_the_last_run_or_a_second_cost(cluster, rika):
    request_id = integrate_study(cluster, max_runs=1)
    for options, message in (
        ({"relative_margin": 0.1}, "only one run"),
        ({"relative_margin": 0.1, "margin": 5}, "only one of"),
        ({"epsilon": 1, "margin": 500}, "not both"),
    ):
        with pytest.raises(InvalidRequestError, match=message):
            rika.execute_run(request_id, EVERYONE, **options)
    assert rika.get_request(request_id).run_count == 0


@pytest.mark.parametrize("margin", [0.8, 1.5])
@pytest.mark.parametrize(("max_runs", "expected_epsilon"), [(2, 10), (3, 2.5)])
def test_the_last_run_is_no_probe(cluster, rika, monkeypatch, margin, max_runs, expected_epsilon):
    margins = iter([margin, 0.01])
    monkeypatch.setattr(accuracy, "_measure_result", lambda *_: {"n": next(margins)})
    request_id = integrate_study(cluster, max_runs=max_runs)
    result = rika.execute_run(request_id, EVERYONE, relative_margin=0.1)
    assert result.run.epsilon == expected_epsilon


def test_commands(cluster, cli):  # noqa: F811
    request_id = integrate_study(cluster, 3, noise="laplace", epsilon=20)
    profile = cluster.get_profile_path("rika")
    command = ("run", "submit", request_id, "--profile", profile, "--param", "age=0")
    output = cli.read_json(*command, "--margin", "n=700")
    assert output["rows"][0]["n"] - output["intervals"][0]["n"][0] == 700
    assert "The best margin now is ±" in cli.read_error(3, *command, "--margin", 1)
    assert "only one of" in cli.read_error(3, *command, "--margin", 700, "--epsilon", 1)

    # The probe's margin is about 3%. A plan stops as no_progress if noise raises the probe's count
    # by a third, which here takes 45 times its scale.
    request_id = integrate_study(cluster, 3, noise="laplace", epsilon=160)
    command = ("run", "submit", request_id, *command[3:], "--relative-margin", "1.25%")
    assert "The relative noise margin was met" in cli.run(*command).stdout
    assert len(list_debits(cluster, request_id)) > 1


def test_console(cluster):
    path = f"requests/{integrate_study(cluster)}"

    async def post_margins(*margins):
        async with serve_console(cluster.get_profile_path("rika")) as url:
            pages = []
            for margin in margins:
                form = {"parameter:age": "0", "epsilon": "10", "margin": margin}
                response = await post_form(url, path, form)
                assert response.status == 200
                pages.append(await response.text())
            return pages

    refusal, absolute, relative = asyncio.run(post_margins("1", "900", "10%"))
    assert (
        "The best margin now is ±112 for n" in refusal and "The best now is ±112 for n" in refusal
    )
    assert "1.24" in absolute
    assert "The relative noise margin was met" in relative
