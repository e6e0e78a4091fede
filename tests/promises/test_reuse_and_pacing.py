"""Reuse, refinement and pacing through the client, on real processes."""

import asyncio
import json
import secrets
import statistics
from decimal import Decimal

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.owner.state.cap_usage import MAX_LISTED_KEY_COUNT
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.system.errors import UnaffordableMarginError
from tests.deploy.waiting import wait_until
from tests.faults.recorder import build_request_source, build_run_document

PARAMETERS = {"minimum_age": 40}
COLLEAGUE = "researcher-0001"


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    cluster = create_module_cluster(budget=10, policy_preset="consortium")
    yield cluster
    path = tmp_path_factory.mktemp("exports") / "ledger.jsonl"
    with cluster.connect("hospital-01-owner-1") as owner:
        export_ledger(owner, path)
        report = verify_export(path, owner.asynchronous.profile.ca_certificate)
        assert report.budgets == [owner.get_budget(cluster.datasets[0])]


@pytest.fixture
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


@pytest.fixture
def owner(cluster):
    with cluster.connect("hospital-01-owner-1") as client:
        yield client


def integrate_request(cluster, comment=None, author="rika", **keys):
    """Requests with equal comments have equal code."""
    source = build_request_source(secrets.token_hex(4), cluster.datasets, "0.2", 1000) | keys
    source["sql"] += f" -- {comment or secrets.token_hex(4)}"
    with cluster.connect(author) as client:
        request_id = client.submit_request(source).id
    for hospital in cluster.hospitals:
        with cluster.connect(f"{hospital}-owner-1") as owner:
            owner.approve_request(request_id)
    return request_id


def execute_run(client, request_id, epsilon="0.01", **options):
    run = client.submit_run(request_id, PARAMETERS, epsilon=epsilon, **options)
    return client.wait_for_result(run.id)


def list_charged_owners(result):
    assert list(result.charges) == result.contributors
    return [name for name, charge in result.charges.items() if charge]


def test_a_second_researcher_gets_the_same_answer_free(cluster, rika, owner):
    dataset = cluster.datasets[0]
    earlier = owner.get_spending(dataset)
    first = execute_run(rika, integrate_request(cluster, "equal", shared=True))
    request_id = integrate_request(cluster, "equal", COLLEAGUE, shared=True)
    with cluster.connect(COLLEAGUE) as colleague:
        second = execute_run(colleague, request_id)
        spending, debit = owner.get_spending(dataset), owner.list_debits(dataset, limit=1)[0]
        fresh = execute_run(colleague, request_id, reuse=False)
    assert (second.rows, second.intervals) == (first.rows, first.intervals)
    assert second.charges == dict.fromkeys(cluster.hospitals, 0)
    assert list_charged_owners(fresh) == cluster.hospitals and fresh.partials != first.partials
    charge = first.charges["hospital-01"]
    assert spending.budget.spent - earlier.budget.spent == charge
    assert spending.saved_by_reuse - earlier.saved_by_reuse == pytest.approx(
        charge, Decimal("1e-3")
    )
    assert (debit.epsilon, debit.state, debit.reused_run_ids) == (0, "settled", (first.run.id,))
    estimates = owner.get_release(dataset, debit.position).estimates
    assert estimates.rows == second.rows_by_owner["hospital-01"]


def test_concurrent_equal_runs_wait_for_the_first(cluster, rika):
    request_id = integrate_request(cluster, shared=True)
    runs = [rika.submit_run(request_id, PARAMETERS, epsilon="0.01") for _ in range(40)]
    results = [rika.wait_for_result(run.id) for run in runs]
    charged = [name for result in results for name in list_charged_owners(result)]
    assert sorted(charged) == cluster.hospitals
    assert all(result.partials == results[0].partials for result in results)


def test_repeating_an_incomplete_run_charges_only_the_missing_hospital(cluster, rika, owner):
    request_id = integrate_request(cluster)
    owner.set_policy(cluster.datasets[0], request_cap=0)
    first = execute_run(rika, request_id, min_contributors=1)
    owner.set_policy(cluster.datasets[0], request_cap="default")
    second = execute_run(rika, request_id, reuse=True)
    assert (first.state, second.state) == ("incomplete", "complete")
    assert list_charged_owners(second) == ["hospital-01"]
    assert first.partials.items() <= second.partials.items()
    assert list_charged_owners(execute_run(rika, request_id)) == cluster.hospitals


def test_a_refinement_costs_the_difference_and_has_the_full_precision(cluster, rika, tmp_path):
    request_id = integrate_request(cluster, shared=True, noise="gaussian")
    coarse, refined = (execute_run(rika, request_id, epsilon) for epsilon in ("0.03", "0.05"))
    direct = execute_run(rika, request_id, "0.05", reuse=False)
    total = coarse.charges["hospital-01"] + refined.charges["hospital-01"]
    assert total == pytest.approx(direct.charges["hospital-01"], Decimal("1e-3"))
    intervals = [item.noise_intervals[0]["patient_count"] for item in (refined, direct)]
    assert intervals[0][1] - intervals[0][0] == intervals[1][1] - intervals[1][0]
    export_result(refined, path := tmp_path / "result.jsonl")
    assert verify_export(path, rika.asynchronous.profile.ca_certificate).rows == refined.rows
    lines = map(json.loads, path.read_text().splitlines())
    assert [len(line["draws"]) for line in lines if line.get("type") == "partial"] == [2] * 3


def test_nobody_pays_for_a_paced_run_that_one_hospital_would_decline(cluster, rika, owner):
    request_id, dataset = integrate_request(cluster, paced=True), cluster.datasets[0]
    balance = owner.get_budget(dataset).paced_balance
    first = execute_run(rika, request_id, "0.005", idempotency_key="first")
    assert owner.get_budget(dataset).paced_balance == balance - first.charges["hospital-01"]
    owner.set_policy(dataset, paced_share="0.01")
    wait_until(lambda: rika.list_datasets([dataset])[0].budget.paced_share == Decimal("0.01"))
    with cluster.connect("rika") as new_client, pytest.raises(ConflictError) as refusal:
        execute_run(new_client, request_id, "0.005")
    assert f"{dataset} would decline the run as pace_limit" in str(refusal.value)
    assert rika.get_request(request_id).run_count == 1
    assert execute_run(rika, request_id, "0.005", idempotency_key="first").rows == first.rows
    assert execute_run(rika, request_id, str(refusal.value).split()[-1]).state == "complete"
    # The hospital enforces the limit against a client that skips the check.
    run = replace(build_run_document("rika", request_id, "unchecked", [dataset]), epsilon=10**7)
    signed = rika.asynchronous.credentials.sign("run", encode(run))
    rika.run_coroutine(rika.asynchronous.call_hub(hub_calls.SubmitRun(signed)))
    assert rika.wait_for_result(run.compute_id()).excluded == {"hospital-01": "pace_limit"}
    owner.set_policy(dataset, preset="consortium")


def test_a_stored_answer_stays_free_when_the_balance_could_not_pay_for_it(cluster, rika, owner):
    request_id, dataset = integrate_request(cluster, paced=True, shared=True), cluster.datasets[0]
    first = execute_run(rika, request_id, "0.005", datasets=[dataset])
    owner.set_policy(dataset, paced_share="0.01")
    second = execute_run(rika, request_id, "0.005")
    with pytest.raises(ConflictError, match="pace_limit"):
        execute_run(rika, request_id, "0.006")
    owner.set_policy(dataset, preset="consortium")
    assert second.partials["hospital-01"] == first.partials["hospital-01"]
    assert list_charged_owners(second) == cluster.hospitals[1:]


@pytest.mark.parametrize("changes", [{"paced_share": 70}, {"paced_share": -1}, {"preset": "x"}])
def test_an_invalid_share_or_preset_is_named(cluster, owner, changes):
    with pytest.raises(InvalidRequestError, match=next(iter(changes))):
        owner.set_policy(cluster.datasets[0], **changes)


def test_a_stored_margin_is_free_although_it_is_no_longer_affordable(cluster, rika, owner):
    request_id, dataset = integrate_request(cluster, paced=True, shared=True), cluster.datasets[0]
    first = execute_run(rika, request_id, None, margin=1500)
    owner.set_policy(dataset, paced_share="0.001")
    second = execute_run(rika, request_id, None, margin=1500)
    with pytest.raises(UnaffordableMarginError):
        execute_run(rika, request_id, None, margin=1400)
    owner.set_policy(dataset, preset="consortium")
    assert (second.rows, list_charged_owners(second)) == (first.rows, [])


def limit_request(owner, client, dataset, request_cap):
    owner.set_policy(dataset, request_cap=request_cap)
    expected = None if request_cap == "default" else request_cap
    wait_until(lambda: client.list_datasets([dataset])[0].budget.request_cap == expected)


def test_a_refinement_needs_only_its_increment_to_fit(cluster, rika):
    request_id = integrate_request(cluster, paced=True, shared=True, noise="gaussian")
    limit = rika.quote_margin(request_id, 1000).max_epsilon
    execute_run(rika, request_id, limit)
    refined = execute_run(rika, request_id, round(limit * Decimal("1.3"), 9))
    assert refined.state == "complete" and min(refined.epsilons.values()) > limit * Decimal("1.2")
    with pytest.raises(ConflictError, match="pace_limit"):
        execute_run(rika, request_id, 2 * limit)
    assert rika.get_request(request_id).run_count == 2


@pytest.mark.parametrize("larger_request_count", [0, MAX_LISTED_KEY_COUNT])
def test_nobody_pays_once_a_cap_is_spent(cluster, rika, owner, larger_request_count):
    request_id, dataset = integrate_request(cluster, paced=True), cluster.datasets[0]
    charge = execute_run(rika, request_id, "0.004").charges["hospital-01"]
    for _ in range(larger_request_count):
        execute_run(rika, integrate_request(cluster))
    limit_request(owner, rika, dataset, round(charge * Decimal("1.5"), 9))
    try:
        spent = [item.budget.spent for item in rika.list_datasets()]
        with pytest.raises(ConflictError, match=f"{dataset} would decline the run as request_cap"):
            execute_run(rika, request_id, "0.004")
        assert [item.budget.spent for item in rika.list_datasets()] == spent
        assert execute_run(rika, request_id, "0.002").state == "complete"
    finally:
        limit_request(owner, rika, dataset, "default")


def test_a_quote_knows_what_its_researcher_has_spent_of_the_library_cap(cluster, rika, owner):
    request_id, dataset = integrate_request(cluster, collaborators="all"), cluster.datasets[0]
    charge = execute_run(rika, request_id, "0.04").charges["hospital-01"]
    owner.set_policy(dataset, library_cap=round(charge * Decimal("1.25"), 9))
    wait_until(lambda: not rika.list_datasets([dataset])[0].budget.has_default_library_cap)
    with cluster.connect(COLLEAGUE) as colleague:
        limits = [item.quote_margin(request_id, 10).max_epsilon for item in (rika, colleague)]
        call = colleague.asynchronous.call_hub(hub_calls.ListDatasets([dataset]))
        assert b"rika" not in encode(colleague.run_coroutine(call))
    assert list(map(float, limits)) == pytest.approx([0.02, 0.04 * 1.25**0.5], rel=1e-3)
    assert execute_run(rika, request_id, limits[0]).state == "complete"
    owner.set_policy(dataset, library_cap="default")


def test_a_researcher_at_her_daily_cap_is_refused_before_any_charge(cluster, rika, owner):
    """The audit in the teardown of cluster must accept these debits."""
    request_id = integrate_request(cluster, paced=True, collaborators="all")
    balance, total = owner.get_budget(cluster.datasets[0]).paced_balance, 0
    epsilon = round(rika.quote_margin(request_id, 1).max_epsilon * Decimal("0.9"), 9)
    with cluster.connect(COLLEAGUE) as client, pytest.raises(ConflictError, match="pace_limit"):
        for _ in range(100):
            total += execute_run(client, request_id, epsilon).charges["hospital-01"]
    assert balance / 7 < total < balance / 5
    assert execute_run(rika, request_id, epsilon).state == "complete"


def test_nobody_pays_for_concurrent_runs_that_pass_one_cap_together(cluster, rika, owner):
    request_id = integrate_request(cluster, paced=True)

    async def submit_runs():
        submit_run = rika.asynchronous.submit_run
        calls = [submit_run(request_id, PARAMETERS, epsilon="0.002") for _ in range(8)]
        return await asyncio.gather(*calls, return_exceptions=True)

    charge = execute_run(rika, request_id, "0.002").charges["hospital-01"]
    owner.set_policy(cluster.datasets[0], request_cap=2 * charge)
    try:
        runs = [run for run in rika.run_coroutine(submit_runs()) if not isinstance(run, Exception)]
        states = [rika.wait_for_result(run.id).state for run in runs]
    finally:
        owner.set_policy(cluster.datasets[0], request_cap=None)
    assert states == ["complete"]


def test_refinements_of_the_largest_table_pay_only_the_difference(cluster, rika, owner):
    """The fixture of the cluster audits the merged draws."""
    dataset = cluster.datasets[0]
    source = {
        "title": "Visits by age and pressure",
        "purpose": "Refining a large table",
        "datasets": [dataset],
        "epsilon": "0.2",
        "max_runs": 5,
        "max_rows_per_patient": 3,
        "noise": "gaussian",
        "sql": "SELECT age, systolic_bp * 8 AS pressure, COUNT(*) AS n FROM visits GROUP BY ALL",
        "keys": {"age": {"min": 0, "max": 99}, "pressure": {"min": 0, "max": 2499}},
    }
    owner.set_policy(dataset, request_cap=1)
    owner.approve_request(request_id := rika.submit_request(source).id)
    full_price = owner.get_budget(dataset).compute_charge(Decimal("0.13"))
    results = [
        rika.execute_run(request_id, epsilon=epsilon, deadline_seconds=120, reuse=True)
        for epsilon in ("0.1", "0.12", "0.13")
    ]
    assert [result.excluded for result in results] == [{}] * 3
    total = sum(result.charges["hospital-01"] for result in results)
    assert total == pytest.approx(full_price, rel=Decimal("1e-6"))
    assert [draw.id for draw in results[-1].draws["hospital-01"]] == [r.run.id for r in results]
    # Nearly all cells are empty, so their deviation is that of the noise.
    deviations = [statistics.median(map(abs, r.partials["hospital-01"])) for r in results]
    assert deviations[2] / deviations[0] == pytest.approx(0.1 / 0.13, abs=0.08)
