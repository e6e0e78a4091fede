"""Fits, estimators and reports on a cluster of real processes."""

import concurrent.futures
import copy
import pickle
import re
import subprocess
import sys
import tomllib
from decimal import Decimal
from pathlib import Path
from unittest import mock

import pandas
import pytest
from msgspec.structs import replace

import riverbend
from benchmarks import comparisons
from benchmarks.deployment import find_snapshots
from benchmarks.models import COHORT_SQL, RESPONSES, fit_pooled
from riverbend import inference
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.fit import Fit
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design
from riverbend.protocol.documents import RunLimits
from riverbend.storage.snapshot import open_snapshot
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until
from tests.inference.test_comparisons import (
    assert_equals_statsmodels,
    compute_overlap_weights,
    read_interval,
)
from tests.query.harness import load_plain_database

HOSPITALS = ["hospital-01", "hospital-02", "hospital-03"]
DATASETS = [f"{name}/visits" for name in HOSPITALS]
EPSILON, PARAMETERS = 100_000, {"min_age": 25}
# The first round of a Cox model waits for its compilation, of about 3 s of CPU time per replica.
DEADLINE_SECONDS = 300
# Dies when the given round has been admitted, before it has read that round's result.
CRASHING_CLIENT = """
import os, sys, riverbend
from riverbend.client.asynchronous import AsyncClient
submit_run = AsyncClient.submit_run
async def submit_and_crash(self, *arguments, **options):
    run = await submit_run(self, *arguments, **options)
    if run.parameters["_fit_round"] == sys.argv[3]:
        os._exit(9)
    return run
AsyncClient.submit_run = submit_and_crash
riverbend.connect(sys.argv[1]).fit_model(sys.argv[2], {"min_age": 25})
"""


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(budget=10**8, row_counts=[8000] * 3, keeps_results=True)


@pytest.fixture(scope="module")
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def connect_data_owner(cluster, hospital):
    return cluster.connect(f"{hospital}-owner-1")


def approve_request(cluster, rika, **fields):
    request = submit_study(
        cluster, **{"title": "Admissions <b>", "epsilon": EPSILON, "max_runs": 1} | fields
    )
    return rika.wait_for_request(approve_study(cluster, request).id)


def approve_model(cluster, rika, family="logistic", **fields):
    return approve_request(
        cluster,
        rika,
        sql=f"{COHORT_SQL} AND min(age) >= $min_age",
        parameters={"min_age": {"type": "int", "min": 20, "max": 60}},
        model={"family": family, "formula": f"{RESPONSES[family]} age + female + usage"},
        **fields,
    )


def list_debits(cluster, request, hospital):
    with connect_data_owner(cluster, hospital) as owner:
        return owner.list_debits(f"{hospital}/visits", request_id=request.id)


def list_spending(cluster, request):
    return [sum(item.epsilon for item in list_debits(cluster, request, name)) for name in HOSPITALS]


def assert_equals_pooled(cluster, fit, hospitals, condition="age > 0"):
    paths = find_snapshots(cluster, cluster.get_node_names())
    databases = (load_plain_database(open_snapshot(paths[name])) for name in hospitals)
    frame = pandas.concat(
        item.execute(f"{COHORT_SQL} AND min(age) >= 25").df().assign(hospital=index)
        for index, item in enumerate(databases)
    )
    expected, errors = fit_pooled(build_design(fit.request.draft.statistic), frame.query(condition))
    assert fit.contributors == hospitals
    assert max(abs(list(fit.coefficients.values()) - expected) / errors) < 0.05


@pytest.mark.parametrize("family", RESPONSES)
def test_fit_equals_the_pooled_fit_and_costs_one_epsilon(cluster, rika, family):
    request = approve_model(cluster, rika, family)
    fit = rika.fit_model(request.id, PARAMETERS, deadline_seconds=DEADLINE_SECONDS)
    assert_equals_pooled(cluster, fit, HOSPITALS)
    assert rika.get_request(request.id).run_count == 1
    with pytest.raises(riverbend.ConflictError, match="max_runs"):
        rika.fit_model(request.id, PARAMETERS)
    with pytest.raises(riverbend.ConflictError, match="other parameters"):
        rika.fit_model(request.id, {"min_age": 30}, fit_id=fit.id)
    repeated = rika.fit_model(request.id, PARAMETERS, fit_id=fit.id)
    for other in (repeated, rika.get_fit(fit.run_ids[0]), pickle.loads(pickle.dumps(fit))):
        assert other.intervals == fit.intervals
    assert list_spending(cluster, request) == list(fit.charges.values()) == [EPSILON] * 3


def test_cox_model_with_strata_and_delayed_entry_equals_lifelines(cluster, rika):
    formula = "Surv(age, days, readmitted) ~ female + diabetes + strata(hospital)"
    sql = f"FROM ({COHORT_SQL} AND min(age) >= 25) WHERE age < days"
    request = approve_request(cluster, rika, sql=sql, model={"family": "cox", "formula": formula})
    fit = rika.fit_model(request.id, deadline_seconds=DEADLINE_SECONDS)
    assert_equals_pooled(cluster, fit, HOSPITALS, "age < days")
    assert "Each hospital had its own baseline hazard" in rika.build_report(fit.run_ids[-1]).methods


def test_comparison_equals_statsmodels_under_one_approval(cluster, rika, cli):  # noqa: F811
    request = approve_request(
        cluster, rika, sql=comparisons.COHORT_SQL, comparison=comparisons.COMPARISON
    )
    comparison = rika.compare_groups(request.id, deadline_seconds=DEADLINE_SECONDS)
    assert list_spending(cluster, request) == [EPSILON] * 3
    design = build_design(request.document.draft.statistic)
    paths = find_snapshots(cluster, cluster.get_node_names())
    frames = {
        name: load_plain_database(open_snapshot(paths[name])).execute(comparisons.COHORT_SQL).df()
        for name in HOSPITALS
    }
    pooled = pandas.concat(frames.values(), ignore_index=True)
    assert_equals_statsmodels(comparison.differences, comparison.ratios, design, pooled)
    frame = frames["hospital-02"]
    weights = compute_overlap_weights(design, frame)
    expected = weights[frame.admitted] @ (frame.treated[frame.admitted] * 2 - 1) * 2 / weights.sum()
    keys = {"hospital": "hospital-02", "outcome": "admitted"}
    estimate, low, high = read_interval(comparison.differences_by_hospital, **keys)
    assert estimate == pytest.approx(expected, abs=(high - low) / 40)
    forest = inference.estimate_heterogeneity(comparison.ratios_by_hospital)
    assert [row["hospital"] for row in forest.rows[:5]] == [*HOSPITALS, "all", "random effects"]

    assert pickle.loads(pickle.dumps(comparison)).balance == comparison.balance
    report = rika.build_report(comparison.run_ids[0])
    assert "overlap weights" in report.methods and "Balance" in report.to_html()
    options = "--fit-id", comparison.id, "--profile", cluster.get_profile_path("rika")
    arguments = "comparison", "run", request.id, *options
    assert cli.read_json(*arguments)["ratios"][0] == comparison.ratios.rows[0]
    assert list_spending(cluster, request) == [EPSILON] * 3
    fields = {"title": "T", "purpose": "P", "datasets": DATASETS, "epsilon": 1000, "max_runs": 1}
    fields |= {"sql": comparisons.COHORT_SQL, "comparison": comparisons.COMPARISON}
    assert [row["outcome"] for row in rika.dry_run(fields).rows] == fields["comparison"]["outcomes"]


def test_compare_groups_refuses_a_model_before_any_charge(cluster, rika, cli):  # noqa: F811
    request = approve_model(cluster, rika)
    with pytest.raises(riverbend.InvalidRequestError, match=r"no \[comparison\]"):
        rika.compare_groups(request.id, PARAMETERS)
    options = "--profile", cluster.get_profile_path("rika")
    assert "no [comparison]" in cli.read_error(3, "comparison", "run", request.id, *options)
    assert list_spending(cluster, request) == [0] * 3


@pytest.mark.parametrize("round_number", [1, 3, 5])
def test_crashed_client_does_not_pay_twice(cluster, rika, round_number):
    request = approve_model(cluster, rika, max_runs=2)
    arguments = cluster.get_profile_path("rika"), request.id, str(round_number)
    assert subprocess.run([sys.executable, "-c", CRASHING_CLIENT, *arguments]).returncode == 9
    wait_until(lambda: rika.list_runs(request_id=request.id)[0].state == "complete")
    assert_equals_pooled(cluster, rika.fit_model(request.id, PARAMETERS), HOSPITALS)
    assert list_spending(cluster, request) == [EPSILON] * 3


def test_concurrent_fits_are_separate(cluster, rika):
    request = approve_model(cluster, rika, max_runs=3)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        fits = list(pool.map(rika.fit_model, [request.id] * 3, [PARAMETERS] * 3))
    assert len({fit.id for fit in fits}) == 3 and all(fit.is_converged for fit in fits)
    assert list_spending(cluster, request) == [3 * EPSILON] * 3


def test_hospital_that_leaves_is_removed_from_all_rounds(cluster, rika):
    request = approve_model(cluster, rika)
    arguments = cluster.get_profile_path("rika"), request.id, "2"
    subprocess.run([sys.executable, "-c", CRASHING_CLIENT, *arguments])
    unfinished = rika.get_fit(rika.list_runs(request_id=request.id)[0].id)
    assert "stopped after round 2" in unfinished.failure and not unfinished.coefficients
    with connect_data_owner(cluster, "hospital-03") as owner:
        owner.revoke_request(request.id)
    fit = rika.fit_model(request.id, PARAMETERS)
    assert_equals_pooled(cluster, fit, HOSPITALS[:2])
    assert fit.excluded == {"hospital-03": "revoked"} and "hospital-03" in fit.to_csv()
    assert list_spending(cluster, request) == list(fit.charges.values())
    assert fit.charges["hospital-03"] == EPSILON / 5


def test_each_round_is_answered_once_at_its_share(cluster, rika):
    request = approve_model(cluster, rika, collaborators=["researcher-0001"])
    last = rika.get_run(rika.fit_model(request.id, PARAMETERS, fit_id="a").run_ids[-1])

    def submit_round(client, fit_id, number, share, key=None, **values):
        parameters = last.parameters | {FIT_ID: fit_id, FIT_ROUND: number} | values
        arguments = None, EPSILON * Decimal(share), 30, key or f"{fit_id}/{number}"
        with mock.patch.object(RunLimits, "check_run"):
            return client.wait_for_result(client.submit_run(request.id, parameters, *arguments).id)

    with pytest.raises(riverbend.InvalidRequestError, match="fit_model"):
        rika.submit_run(request.id, PARAMETERS)
    with pytest.raises(riverbend.InvalidRequestError, match="must have epsilon"):
        submit_round(rika, "b", 2, "1")
    with pytest.raises(riverbend.InvalidRequestError, match="idempotency key"):
        submit_round(rika, "a", 5, "0.5", key="again")
    with pytest.raises(riverbend.ConflictError):
        submit_round(rika, "a", 5, "0.5", _fit_coefficient_1=7)
    with cluster.connect("researcher-0001") as colleague:
        for client, fit_id in ((rika, "b"), (colleague, "a")):
            result = submit_round(client, fit_id, 5, "0.5")
            assert result.excluded == dict.fromkeys(HOSPITALS, "invalid_run")
    assert list_spending(cluster, request) == [EPSILON] * 3


def test_unaffordable_fit_spends_nothing(cluster, rika):
    request = approve_model(cluster, rika, epsilon=2 * 10**8)
    with pytest.raises(riverbend.ConflictError, match="Nothing was charged"):
        rika.fit_model(request.id, PARAMETERS)
    assert rika.get_request(request.id).run_count == 0


def test_commands(cluster, rika, cli, tmp_path):  # noqa: F811
    request, profile = approve_model(cluster, rika, "cox"), cluster.get_profile_path("rika")
    review = cli.run("request", "show", request.id, "--profile", profile).stdout
    assert "A Cox regression" in review and "5 rounds" in review and "_fit_" not in review
    options = "--param", "min_age=25", "--profile", profile
    fit = cli.read_json("model", "fit", request.id, "--deadline", DEADLINE_SECONDS, *options)
    assert list(fit["coefficients"]) == ["age", "female", "usage[mid]", "usage[top]"]
    for command in ("show", "report"):
        output = cli.run("run", command, fit["run_ids"][1], *options[2:]).stdout
        assert "Hazard ratios" in output and "_fit_" not in output
    report = cli.read_json("run", "report", fit["run_ids"][-1], *options[2:])
    assert f"epsilon {EPSILON} per patient, in total over 5 rounds" in report["methods"]
    assert all(row["publication"] and row["charge"] == str(EPSILON) for row in report["hospitals"])
    cli.run("run", "report", fit["run_ids"][0], "--output", tmp_path / "fit.html", *options[2:])
    html = (tmp_path / "fit.html").read_text()
    assert "data:image/png" in html and "Admissions &lt;b&gt;" in html and "<b>" not in html

    request = approve_model(cluster, rika, epsilon="0.001")
    outcome = cli.run("model", "fit", request.id, *options, expected_exit_code=1)
    assert "There is no estimate" in outcome.stdout and "p_value" not in outcome.stdout


def test_estimates_by_hospital_and_report_of_a_run(cluster, rika):
    sql = (
        f"SELECT female, count_if(admitted) AS cases, count(*) AS n FROM ({COHORT_SQL}) GROUP BY 1"
    )
    request = approve_request(cluster, rika, sql=sql, epsilon=1, max_rows_per_patient=1)
    with connect_data_owner(cluster, "hospital-02") as owner:
        owner.revoke_request(request.id)
    result = rika.wait_for_result(rika.submit_run(request.id).id)
    ratios = inference.estimate_odds_ratio(result, "cases", "n", "female", by_hospital=True)
    assert [row["hospital"] for row in ratios.rows] == ["hospital-01", "hospital-03", "all"]
    odds = [row["cases"] / (row["n"] - row["cases"]) for row in result.rows_by_owner["hospital-03"]]
    assert ratios.rows[1]["estimate"] == pytest.approx(odds[1] / odds[0])
    assert "hospital-02 (revoked)" in ratios.to_csv()
    assert ratios.plot().axes[0].get_yticklabels()[2].get_text() == "all, true"
    report = rika.build_report(result.run.id)
    assert "hospital-02 (revoked)" in report.methods and "Laplace" in report.methods
    assert [row["epsilon"] for row in report.hospitals] == [1, None, 1]
    with mock.patch.dict(sys.modules, {"matplotlib": None}):
        html = report.to_html()
    assert "<svg" in html and "There is no chart" not in html and "<table" in html


def test_means_by_hospital_have_the_size_of_their_values(cluster, rika):
    sql = f"""SELECT female, count(*) AS n, count_if(admitted) AS size,
        avg(age) FILTER (admitted) AS m, variance(age) FILTER (admitted) AS v
        FROM ({COHORT_SQL}) GROUP BY 1"""
    request = approve_request(cluster, rika, sql=sql, max_rows_per_patient=1, catalog=True)
    rika.wait_for_result(rika.submit_run(request.id).id)
    query = "SELECT *, sqrt(v) AS s FROM cells WHERE female"
    cells = rika.query_catalog(request.id, query, by_hospital=True)
    sql = f"SELECT *, sqrt(v) AS s FROM ({sql})"
    request = approve_request(cluster, rika, sql=sql, max_rows_per_patient=1)
    result = rika.wait_for_result(rika.submit_run(request.id).id)
    tables = [*result.rows_by_owner.values(), result.rows]
    for table, options, inputs in (
        (result, {"by": "female", "by_hospital": True}, [row for rows in tables for row in rows]),
        (cells, {"by": "hospital"}, cells.rows),
    ):
        rows = inference.estimate_mean(table, "m", "s", "n", **options).rows
        expected = [1.96 * row["s"] / row["size"] ** 0.5 for row in inputs]
        assert [row["high"] - row["estimate"] for row in rows] == pytest.approx(expected, 0.01)


def test_model_whose_patients_have_several_rows_has_no_estimate(cluster, rika):
    model = {"family": "linear", "formula": "length_of_stay ~ age"}
    sql = "SELECT length_of_stay, age FROM visits"
    request = approve_request(cluster, rika, sql=sql, model=model, max_rows_per_patient=1)
    fit = rika.fit_model(request.id)
    assert "several rows" in fit.failure and "Raise max_rows" not in repr(fit.table)
    # Version 4 gave every model that bound, so its author has not stated it.
    draft = request.document.draft
    draft = replace(draft, statistic=replace(draft.statistic, version=4))
    document, results = replace(request.document, draft=draft), []
    for run_id in fit.run_ids:
        results.append(result := copy.copy(rika.wait_for_result(run_id)))
        result.request = document
    stored = Fit(results)
    assert stored.is_converged and any("biased" in item for item in stored.table.notices)
    earlier = mock.AsyncMock(return_value=mock.Mock(document=document))
    with (
        mock.patch.object(AsyncClient, "get_request", earlier),
        pytest.raises(riverbend.InvalidRequestError, match="one row per patient"),
    ):
        rika.resubmit_request(request.id)


def test_linear_model_with_one_round_is_resubmitted_with_two(cluster, rika):
    model = {"family": "linear", "formula": "pressure ~ age"}
    request = approve_request(cluster, rika, sql=COHORT_SQL, model=model)
    assert rika.resubmit_request(request.id).id == request.id
    draft = request.document.draft
    statistic = replace(draft.statistic, model=replace(draft.statistic.model, round_count=1))
    parameters = statistic.own_parameters | build_design(statistic).build_parameter_domains()
    draft = replace(draft, statistic=replace(statistic, version=4, parameters=parameters))
    requests = [mock.Mock(document=replace(request.document, draft=draft)), request]
    with mock.patch.object(AsyncClient, "get_request", side_effect=requests) as get_request:
        rika.resubmit_request(request.id)
    assert get_request.call_args.args == (request.id,)


def test_gaussian_fit_and_audit(create_cluster, cli, tmp_path):  # noqa: F811
    cluster = create_cluster(hospital_count=1, row_counts=[20_000])
    with connect_data_owner(cluster, "hospital-01") as owner, cluster.connect("rika") as rika:
        owner.set_policy(DATASETS[0], accountant="zcdp")
        wait_until(lambda: rika.list_datasets()[0].budget.accountant == "zcdp")
        request = approve_model(cluster, rika, datasets=DATASETS[:1], noise="gaussian", epsilon=5)
        budget = owner.get_budget(DATASETS[0])
        fit = rika.fit_model(request.id, PARAMETERS)
        assert fit.is_converged and "rho 12.5" in rika.build_report(fit.run_ids[0]).methods
        expected = budget.compute_charge(Decimal(5), 1, request.document.release)
        assert owner.get_budget(DATASETS[0]).spent == pytest.approx(expected)
    options = "--profile", cluster.get_profile_path(owner.name)
    cli.run("audit", "export", "--output", tmp_path / "ledger.jsonl", *options)
    cli.run("audit", "verify", tmp_path / "ledger.jsonl", *options)


def test_guide(cluster, rika):
    """Each TOML block of the guide is approved, and the Python blocks after it use its request."""
    text = (Path(__file__).parents[2] / "docs" / "studies.md").read_text()
    variables = {"rika": rika}
    for language, block in re.findall(r"```(toml|python)\n(.*?)```", text, re.DOTALL):
        if language == "toml":
            fields = tomllib.loads(block) | {"datasets": DATASETS, "epsilon": 100}
            variables["request"] = approve_request(cluster, rika, **fields)
        else:
            exec(block, variables)
    assert variables["fit"].is_converged and len(variables["curves"].rows) == 72
