"""No hospital pays for a step that another declines, and no run that can be paid is refused."""

import asyncio
import concurrent.futures
import contextlib
import datetime
import functools
from decimal import Decimal

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError, OverloadedError, UnavailableError
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.client import affordability
from riverbend.client.accuracy_plans import RefinementPlan
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.result_store import ResultStore
from riverbend.owner.state.cap_usage import MAX_LISTED_KEY_COUNT
from riverbend.protocol.ballots import ReleaseRounds
from riverbend.protocol.documents import compute_run_id
from tests.cli import conftest as cli_fixtures
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.studies import approve_study, interrupt_fit, stop_groups, submit_study
from tests.deploy.waiting import wait_until

cli = cli_fixtures.cli
DATASETS = ["hospital-01/visits", "hospital-02/visits"]
COUNT_SQL = "SELECT COUNT(DISTINCT patient_id) AS n FROM visits"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=2, row_counts=[20_000] * 2, keeps_results=True)


@pytest.fixture(scope="module")
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


@pytest.fixture
def owner(cluster):
    with cluster.connect("hospital-01-owner-1") as client:
        yield client
        client.set_policy(DATASETS[0], request_cap="default")


def approve_request(cluster, rika, **fields):
    defaults = {"sql": COUNT_SQL, "epsilon": 1, "max_runs": 50, "max_rows_per_patient": 1}
    request = approve_study(cluster, submit_study(cluster, **defaults | fields))
    return rika.wait_for_request(request.id)


def set_request_cap(owner, rika, cap):
    owner.set_policy(DATASETS[0], request_cap=cap)
    wait_until(lambda: rika.list_datasets(DATASETS[:1])[0].budget.request_cap == Decimal(cap))


def get_charge(owner, request):
    return owner.get_spending(DATASETS[0]).by_request.get(request.id, 0)


def refine_to_the_limit(cluster, rika, owner, **fields):
    """Return a result whose target is just above the best margin under a cap, and its request."""
    count = rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]
    request = approve_request(cluster, rika, **fields)
    set_request_cap(owner, rika, "0.09")
    target = 1.15 * rika.quote_margin(request.id, 1).best_margins["n"] / count
    return rika.execute_run(request.id, relative_margin=target), request


def assert_all_steps_count(rika, owner, result, request):
    steps = [rika.wait_for_result(run_id) for run_id in result.accuracy.run_ids]
    assert result.accuracy.stop_reason != "interrupted" and result.run.id == steps[-1].run.id
    assert {step.state for step in steps} == {"complete"}
    assert rika.build_report(result.run.id).hospitals[0]["charge"] == get_charge(owner, request)
    assert rika.wait_for_result(result.run.id).accuracy == result.accuracy


def test_laplace_refinement_stays_within_a_cap(cluster, rika, owner):
    result, request = refine_to_the_limit(cluster, rika, owner)
    assert_all_steps_count(rika, owner, result, request)
    total = get_charge(owner, request)
    assert f"epsilon {total:f} per patient" in rika.build_report(result.run.id).methods


@pytest.fixture(scope="module")
def zcdp_cluster(create_module_cluster):
    cluster = create_module_cluster(
        hospital_count=2, row_counts=[20_000] * 2, budget=10, keeps_results=True
    )
    with cluster.connect("hospital-02-owner-1") as owner:
        owner.set_policy(DATASETS[1], accountant="zcdp")
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        owner.set_policy(DATASETS[0], accountant="zcdp")
        wait_until(lambda: {item.budget.accountant for item in rika.list_datasets()} == {"zcdp"})
    return cluster


@pytest.fixture
def zcdp_clients(zcdp_cluster):
    with zcdp_cluster.connect("rika") as rika, zcdp_cluster.connect("hospital-01-owner-1") as owner:
        yield rika, owner
        owner.set_policy(DATASETS[0], request_cap="default")


def test_gaussian_refinement_stays_within_a_cap(zcdp_cluster, zcdp_clients):
    result, request = refine_to_the_limit(zcdp_cluster, *zcdp_clients, noise="gaussian")
    assert_all_steps_count(*zcdp_clients, result, request)


def test_refinement_without_room_for_two_draws_is_planned_at_its_full_price(
    zcdp_cluster, zcdp_clients, monkeypatch
):
    plans, record_result = [], RefinementPlan.record_result
    monkeypatch.setattr("riverbend.protocol.values.MAX_RESULT_VALUE_COUNT", len(DATASETS))

    def record_plan(plan, *arguments):
        plans.append(plan)
        record_result(plan, *arguments)

    monkeypatch.setattr(RefinementPlan, "record_result", record_plan)
    request = approve_request(zcdp_cluster, zcdp_clients[0], noise="gaussian")
    zcdp_clients[0].execute_run(request.id, relative_margin=0.1)
    assert plans[0]._extend_draw(stored=3, limit=4) == 4


@pytest.mark.parametrize("is_free", [False, True])
def test_refinement_takes_nothing_from_an_earlier_run(zcdp_cluster, zcdp_clients, is_free):
    rika, owner = zcdp_clients
    sql = f"{COUNT_SQL} WHERE age > {10 + is_free}"
    request = approve_request(zcdp_cluster, rika, noise="gaussian", shared=True, sql=sql)
    paid = rika.execute_run(request.id, epsilon="0.4").charges["hospital-01"]
    # The increment from 0.4 to 0.447 costs a quarter of that, as a run at 0.2 does.
    set_request_cap(owner, rika, round(paid * Decimal("1.35"), 6))
    margin = float(rika.quote_margin(request.id, 1000).epsilon) * 1000 / (0.3 if is_free else 0.447)
    with stop_groups(zcdp_cluster, "hospital-01"):
        earlier = rika.submit_run(request.id, epsilon="0.2", reuse=False, deadline_seconds=300)
    # The cap has room for only one of the two new draws, so the refinement must use the other.
    assert not rika.execute_run(request.id, margin=margin).excluded
    assert not rika.wait_for_result(earlier.id).excluded


@pytest.mark.parametrize("has_stored_report", [True, False])
def test_keyed_margin_that_a_cap_has_ended_stays_ended(
    cluster, rika, owner, monkeypatch, has_stored_report
):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, "0.01")
    options = {"relative_margin": 0.01, "idempotency_key": "table-1"}
    first = rika.execute_run(request.id, **options)
    charge = get_charge(owner, request)
    set_request_cap(owner, rika, "5")
    if not has_stored_report:
        monkeypatch.setattr(ResultStore, "_load_file", lambda *_: None)
    second = rika.execute_run(request.id, **options)
    assert (second.run.id, get_charge(owner, request)) == (first.run.id, charge)
    assert second.accuracy.stop_reason == first.accuracy.stop_reason == "unaffordable"
    assert second.accuracy == first.accuracy or not has_stored_report


def test_keyed_margin_without_progress_stays_ended(cluster, rika, owner, monkeypatch):
    request, record_result = approve_request(cluster, rika), RefinementPlan.record_result
    target = 2 * rika.quote_margin(request.id, 1).best_margins["n"]
    target /= rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]

    def record_no_progress(plan, *arguments):
        record_result(plan, *arguments)
        plan.stop_reason = "no_progress"

    options = {"relative_margin": target, "idempotency_key": "table-3"}
    with monkeypatch.context() as patch:
        patch.setattr(RefinementPlan, "record_result", record_no_progress)
        first = rika.execute_run(request.id, **options)
    charge = get_charge(owner, request)
    second = rika.execute_run(request.id, **options)
    assert (second.run.id, get_charge(owner, request)) == (first.run.id, charge)
    assert second.accuracy.stop_reason == "no_progress"


def test_keyed_margin_whose_refinement_was_refused_stays_ended(cluster, rika, owner, monkeypatch):
    request, submit_run = approve_request(cluster, rika), AsyncClient._submit_run
    target = 2 * rika.quote_margin(request.id, 1).best_margins["n"]
    target /= rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]

    async def lower_cap(client, run, *arguments):
        if run.idempotency_key != "table-2":
            await asyncio.to_thread(set_request_cap, owner, other_client, "0.07")
        return await submit_run(client, run, *arguments)

    options = {"relative_margin": target, "idempotency_key": "table-2"}
    with cluster.connect("rika") as other_client, monkeypatch.context() as patch:
        patch.setattr(AsyncClient, "_submit_run", lower_cap)
        first = rika.execute_run(request.id, **options)
    assert "request_cap" in first.accuracy.cause
    charge = get_charge(owner, request)
    set_request_cap(owner, rika, "5")
    second = rika.execute_run(request.id, **options)
    assert (second.run.id, get_charge(owner, request)) == (first.run.id, charge)


def test_stored_values_meet_a_relative_margin_past_a_cap(cluster, rika, owner):
    request = approve_request(cluster, rika, shared=True, sql=f"{COUNT_SQL} WHERE age > 3")
    set_request_cap(owner, rika, "1")
    rika.execute_run(request.id)
    result = rika.execute_run(request.id, relative_margin=0.1)
    assert result.accuracy.is_met and set(result.charges.values()) == {0}
    # The question to the hospital is no run of hers.
    assert {run.state for run in rika.list_runs(request_id=request.id)} == {"complete"}
    with pytest.raises(ConflictError, match="Nothing was charged"):
        rika.execute_run(request.id, relative_margin=0.1, reuse=False)


def test_fit_is_checked_against_an_unlisted_use_of_a_cap(cluster, rika, owner):
    set_request_cap(owner, rika, "2.5")
    for _ in range(MAX_LISTED_KEY_COUNT + 1):
        rika.execute_run(approve_request(cluster, rika, epsilon="2.4").id)
    request = approve_request(cluster, rika, **LOGISTIC)
    assert [rika.fit_model(request.id).excluded for _ in range(2)] == [{}, {}]
    with pytest.raises(ConflictError, match=r"request_cap\. Nothing was charged"):
        rika.fit_model(request.id)
    assert get_charge(owner, request) == 2


def test_fast_clock_of_a_client_changes_no_preview_and_no_check(cluster, rika, owner, monkeypatch):
    last_day = affordability.get_utc_date() + datetime.timedelta(2)
    request = approve_request(cluster, rika, expires_on=last_day, max_runs=1, **LOGISTIC)
    set_request_cap(owner, rika, "0.5")
    monkeypatch.setattr(affordability, "get_utc_date", lambda: datetime.date.max)
    assert owner.preview_approval([request])[0].charge == Decimal("0.5")
    with pytest.raises(ConflictError, match=r"request_cap\. Nothing was charged"):
        rika.fit_model(request.id)


def test_fit_states_the_charge_of_a_hospital_that_it_left_out(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    interrupt_fit(rika, request, 1)
    owner.revoke_request(request.id)
    assert rika.fit_model(request.id).list_remarks()[1:3] == [
        "Its rounds took 1 of each contributor's budget.",
        "hospital-01 paid 0.125 before it was left out.",
    ]


def test_continued_fit_leaves_out_a_hospital_before_it_pays_in_vain(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    interrupt_fit(rika, request, 1)
    set_request_cap(owner, rika, "0.6")
    fit = rika.fit_model(request.id)
    assert fit.excluded == {"hospital-01": "cannot_finish"} and fit.is_finished
    assert get_charge(owner, request) == Decimal("0.125")
    set_request_cap(owner, rika, "5")
    assert rika.fit_model(request.id, fit_id=fit.id).to_dict() == fit.to_dict()


def test_refusal_of_a_continued_fit_names_its_paid_rounds(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    interrupt_fit(rika, request, 1, datasets=DATASETS[:1], fit_id="a")
    set_request_cap(owner, rika, "0.6")
    with pytest.raises(ConflictError, match=r"before round 2 stay charged.*fit_id='a'"):
        rika.fit_model(request.id, datasets=DATASETS[:1])


def test_concurrent_margins_with_one_key_return_the_same_refinement(cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, "1")
    target = 1.15 * rika.quote_margin(request.id, 1).best_margins["n"]
    target /= rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]

    async def execute_run(delay_seconds):
        await asyncio.sleep(delay_seconds)
        options = {"relative_margin": target, "idempotency_key": "form"}
        return await rika.asynchronous.execute_run(request.id, **options)

    async def execute_runs():
        return await asyncio.gather(*(execute_run(index / 25) for index in range(8)))

    results = rika.run_coroutine(execute_runs())
    assert {r.accuracy.charges["hospital-01"] for r in results} == {get_charge(owner, request)}
    assert len({result.run.id for result in results}) == 1


def test_repeated_margin_plans_with_the_budgets_after_its_probe(cluster, rika, owner, monkeypatch):
    request, list_budgets = approve_request(cluster, rika), AsyncClient._list_budgets
    set_request_cap(owner, rika, "0.09")
    target = 1.15 * rika.quote_margin(request.id, 1).best_margins["n"]
    target /= rika.execute_run(approve_request(cluster, rika, epsilon="0.09").id).rows[0]["n"]
    stale_budgets = rika.run_coroutine(rika.asynchronous._list_budgets(DATASETS))
    rika.execute_run(request.id, epsilon="0.005625", idempotency_key="form")
    read_run_ids, wait_for_result = [], AsyncClient.wait_for_result

    async def record_read(client, run_id, **options):
        read_run_ids.append(run_id)
        return await wait_for_result(client, run_id, **options)

    async def list_stale_budgets(client, datasets):
        # Every read before the probe's result is stale.
        return await list_budgets(client, datasets) if read_run_ids else list(stale_budgets)

    monkeypatch.setattr(AsyncClient, "wait_for_result", record_read)
    monkeypatch.setattr(AsyncClient, "_list_budgets", list_stale_budgets)
    result = rika.execute_run(request.id, relative_margin=target, idempotency_key="form")
    assert_all_steps_count(rika, owner, result, request)


def test_repeated_margin_counts_its_probe_in_an_unlisted_use_of_a_cap(cluster, rika, owner):
    set_request_cap(owner, rika, "1")
    for _ in range(MAX_LISTED_KEY_COUNT + 1):
        count = rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]
    request = approve_request(cluster, rika)
    target = 1.15 * rika.quote_margin(request.id, 1).best_margins["n"] / count / 0.8
    rika.execute_run(request.id, epsilon="0.25", idempotency_key="form")
    result = rika.execute_run(request.id, relative_margin=target, idempotency_key="form")
    assert_all_steps_count(rika, owner, result, request)


def test_interrupted_refinement_names_its_key(cluster, rika, monkeypatch):
    request, wait_for_result = approve_request(cluster, rika), AsyncClient.wait_for_result

    async def interrupt_refinement(client, run_id, **options):
        result = await wait_for_result(client, run_id, **options)
        if run_id != compute_run_id("rika", request.id, "study"):
            raise ConflictError("the run is interrupted")
        return result

    count = rika.execute_run(approve_request(cluster, rika).id).rows[0]["n"]
    target = 2 * rika.quote_margin(request.id, 1).best_margins["n"] / count
    monkeypatch.setattr(AsyncClient, "wait_for_result", interrupt_refinement)
    with pytest.raises(UnavailableError, match=r"is interrupted.*idempotency_key='study'"):
        rika.execute_run(request.id, relative_margin=target, idempotency_key="study")


def test_revoked_hospital_counts_in_no_quote(cluster, rika, owner):
    request = approve_request(cluster, rika)
    earlier = rika.execute_run(request.id, margin=50, idempotency_key="before")
    set_request_cap(owner, rika, "0")
    owner.revoke_request(request.id)
    quote = rika.quote_margin(request.id, 50)
    assert quote == rika.quote_margin(request.id, 50, DATASETS[1:]) and quote.is_affordable
    for options in ({"margin": 50}, {"relative_margin": 0.1}):
        assert rika.execute_run(request.id, **options).excluded == {"hospital-01": "revoked"}
    assert rika.execute_run(request.id, margin=50, idempotency_key="before").rows == earlier.rows
    assert rika.find_earlier_run(request.id, margin=50).id == earlier.run.id


def test_concurrent_margins_of_one_client_fill_a_cap_exactly(cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, 3 * rika.quote_margin(request.id, 50).epsilon)

    async def execute_runs():
        calls = [rika.asynchronous.execute_run(request.id, margin=50) for _ in range(8)]
        return await asyncio.gather(*calls, return_exceptions=True)

    outcomes = rika.run_coroutine(execute_runs())
    assert [item.state for item in outcomes if not isinstance(item, Exception)] == ["complete"] * 3


def test_concurrent_fits_of_one_client_pay_only_for_whole_fits(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    set_request_cap(owner, rika, "2.5")

    async def fit_models():
        calls = [rika.asynchronous.fit_model(request.id) for _ in range(3)]
        return await asyncio.gather(*calls, return_exceptions=True)

    outcomes = rika.run_coroutine(fit_models())
    assert [item.excluded for item in outcomes if not isinstance(item, ConflictError)] == [{}, {}]
    assert get_charge(owner, request) == 2


def test_open_run_uses_no_cap_of_another_request(cluster, rika, owner):
    requests = [approve_request(cluster, rika) for _ in range(2)]
    set_request_cap(owner, rika, rika.quote_margin(requests[0].id, 50).epsilon)
    with stop_groups(cluster, "hospital-01"):
        runs = [rika.submit_run(item.id, margin=50, deadline_seconds=300) for item in requests]
    assert [rika.wait_for_result(run.id).state for run in runs] == ["complete"] * 2


def test_keyed_reuse_of_an_incomplete_run_charges_nobody(cli, cluster, rika, owner):
    request = approve_request(cluster, rika)
    with stop_groups(cluster, "hospital-01"):
        earlier = rika.execute_run(request.id, deadline_seconds=20)
    options = "--reuse", "--idempotency-key=table-1", "--profile", cluster.get_profile_path("rika")
    assert cli.read_json("run", "submit", request.id, *options)["id"] == earlier.run.id
    assert get_charge(owner, request) == 0


def call_from_clients(cluster, names, function):
    """Return the result or the refusal of function for a separate client of each of names."""

    def call_function(name):
        with cluster.connect(name) as client:
            try:
                return function(client)
            except (ConflictError, InvalidRequestError) as error:
                return error

    with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
        return list(executor.map(call_function, names))


def test_concurrent_margins_of_several_clients_fill_a_cap_exactly(cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, 3 * rika.quote_margin(request.id, 50).epsilon)
    outcomes = call_from_clients(
        cluster, ["rika"] * 8, lambda client: client.execute_run(request.id, margin=50)
    )
    assert [item.state for item in outcomes if not isinstance(item, Exception)] == ["complete"] * 3


def test_concurrent_fits_of_several_clients_pay_only_for_whole_fits(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    set_request_cap(owner, rika, "2.5")
    fit_ids = ["a", "b", "c", "d"]
    outcomes = call_from_clients(
        cluster, ["rika"] * 4, lambda client: client.fit_model(request.id, fit_id=fit_ids.pop())
    )
    assert [item.excluded for item in outcomes if not isinstance(item, ConflictError)] == [{}, {}]
    assert get_charge(owner, request) == 2


@pytest.mark.parametrize("options", [{"margin": 50}, {}])
def test_run_takes_nothing_from_an_open_run_of_another_client(cluster, rika, owner, options):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, rika.quote_margin(request.id, 50).epsilon if options else 1)
    with cluster.connect("rika") as other_client:
        options = options | {"deadline_seconds": 300}
        with stop_groups(cluster, "hospital-01"):
            run = rika.submit_run(request.id, **options, idempotency_key="first")
            # It passes the silent hospital, which keeps its deadline.
            later_run = other_client.submit_run(request.id, **options)
            assert (
                other_client.submit_run(request.id, **options, idempotency_key="first").id == run.id
            )
    assert rika.wait_for_result(run.id).state == "complete"
    assert rika.wait_for_result(later_run.id).excluded == {"hospital-01": "request_cap"}


def test_burst_past_a_limit_pays_only_for_complete_runs(cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, "0.2")

    async def execute_runs():
        calls = [rika.asynchronous.execute_run(request.id, epsilon="0.01") for _ in range(45)]
        return await asyncio.gather(*calls, return_exceptions=True)

    outcomes = rika.run_coroutine(execute_runs())
    states = [item.state for item in outcomes if not isinstance(item, ConflictError)]
    assert states == ["complete"] * 20
    with cluster.connect("hospital-02-owner-1") as other_owner:
        assert other_owner.get_spending(DATASETS[1]).by_request[request.id] == Decimal("0.2")


def test_refusal_names_the_hospital_and_how_to_go_on(cli, cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, "0.5")
    message = (
        r"hospital-01/visits would decline the run as request_cap: .* Nothing was charged\. Leave "
        r"out hospital-01/visits, or set min_contributors to 1 .* epsilon of at most 0\.5$"
    )
    with pytest.raises(ConflictError, match=message):
        rika.submit_run(request.id, idempotency_key="key")
    with pytest.raises(ConflictError, match="fewer than min_contributors=2"):
        rika.submit_run(request.id, min_contributors=2)
    assert rika.list_runs(request_id=request.id) == []
    options = "--idempotency-key=key", "--no-wait", "--profile", cluster.get_profile_path("rika")
    run = cli.read_json("run", "submit", request.id, "--min-contributors=1", *options)
    assert rika.wait_for_result(run["id"]).excluded == {"hospital-01": "request_cap"}


def test_only_all_contributors_refuse_a_run_for_a_silent_hospital(cluster, rika, owner):
    request = approve_request(cluster, rika)
    assert rika.execute_run(request.id, min_contributors="all").state == "complete"
    with stop_groups(cluster, "hospital-01"):
        with pytest.raises(ConflictError, match=r"hospital-01/visits is silent.*Nothing was"):
            rika.submit_run(request.id, min_contributors="all")
        run = rika.submit_run(request.id, min_contributors=2, deadline_seconds=300)
    assert rika.wait_for_result(run.id).state == "complete"
    assert get_charge(owner, request) == 2


def test_open_runs_of_a_hospital_that_is_down_refuse_no_margin(cluster, rika, owner):
    request = approve_request(cluster, rika, shared=True)
    set_request_cap(owner, rika, "2")
    with stop_groups(cluster, "hospital-01"):
        runs = [rika.submit_run(request.id, deadline_seconds=300) for _ in range(3)]
        run = rika.submit_run(request.id, margin=50, reuse=False, deadline_seconds=1)
        assert "hospital-01" in rika.wait_for_result(run.id).excluded
    assert {rika.wait_for_result(run.id).state for run in runs} == {"complete"}


def test_hospital_that_returns_debits_a_run_that_has_passed_it_last(cluster, rika, owner):
    request = approve_request(cluster, rika)
    set_request_cap(owner, rika, "1")
    with stop_groups(cluster, "hospital-01"):
        runs = [rika.submit_run(request.id, deadline_seconds=300)]
        runs.append(rika.submit_run(request.id, margin=50, reuse=False, deadline_seconds=8))
    exclusions = [rika.wait_for_result(run.id).excluded for run in runs]
    assert exclusions in ([{}, {"hospital-01": reason}] for reason in ("deadline", "request_cap"))


def test_checked_runs_of_a_hospital_that_is_down_refuse_no_margin(
    cluster, rika, owner, monkeypatch
):
    request, runs = approve_request(cluster, rika), []
    set_request_cap(owner, rika, rika.quote_margin(request.id, 50).epsilon)
    with stop_groups(cluster, "hospital-01"), contextlib.suppress(OverloadedError):
        for seconds in (300, 0.5):
            runs.append(rika.submit_run(request.id, margin=50, deadline_seconds=seconds))
    rika.wait_for_result(runs[0].id)
    assert len(runs) == 2


def test_margin_takes_nothing_from_a_fit_that_awaits_a_hospital_that_is_down(cluster, rika, owner):
    request = approve_request(cluster, rika, **LOGISTIC)
    other = approve_request(cluster, rika)
    cap = owner.get_spending(DATASETS[0]).by_researcher.get("rika", 0) + Decimal("1.01")
    owner.set_policy(DATASETS[0], researcher_cap=cap)
    wait_until(lambda: rika.list_datasets(DATASETS[:1])[0].budget.researcher_cap == cap)
    with cluster.connect("rika") as other_client, concurrent.futures.ThreadPoolExecutor() as pool:
        try:
            with stop_groups(cluster, "hospital-01"):
                call = pool.submit(other_client.fit_model, request.id, deadline_seconds=300)
                wait_until(lambda: rika.list_runs(request_id=request.id))
                run = rika.submit_run(other.id, margin=50, deadline_seconds=0.5)
            assert rika.wait_for_result(run.id).excluded["hospital-01"] == "deadline"
            assert call.result().excluded == {}
        finally:
            owner.set_policy(DATASETS[0], researcher_cap="default")


def test_preview_counts_the_last_run_while_it_is_open(cluster, rika, owner):
    request = approve_request(cluster, rika, max_runs=1)
    with stop_groups(cluster, "hospital-02"):
        run = rika.submit_run(request.id, deadline_seconds=300)
        with cluster.connect("hospital-02-owner-1") as absent_owner:
            rows = absent_owner.run_coroutine(absent_owner.asynchronous._list_approvals())
    assert [row.unused_run_count for row in rows if row.id == request.id] == [1]
    rika.wait_for_result(run.id)
    rows = owner.run_coroutine(owner.asynchronous._list_approvals())
    assert request.id not in [row.id for row in rows]


def test_unfinished_fit_is_previewed_and_reported(cluster, rika, owner):
    request = approve_request(cluster, rika, max_runs=1, **LOGISTIC)
    interrupt_fit(rika, request, 2)
    spent = get_charge(owner, request)
    report = rika.build_report(rika.list_runs(request_id=request.id)[0].id)
    assert f"epsilon {spent:f} per patient, in total over 2 rounds" in report.methods
    [preview] = owner.preview_approval([owner.get_request(request.id)])
    assert preview.has_runs and preview.charge == 1 - spent
    other = submit_study(cluster)
    other_charge = owner.preview_approval([other])[0].other_charge
    rika.fit_model(request.id)
    assert other_charge - owner.preview_approval([other])[0].other_charge == 1 - spent
    [preview] = owner.preview_approval([owner.get_request(request.id)])
    assert not preview.has_runs and preview.charge == 0


def test_hospital_that_misses_one_round_has_not_paid_in_vain(cluster, rika, owner, tmp_path):
    request = approve_request(cluster, rika, **LOGISTIC)
    interrupt_fit(rika, request, 1)
    with stop_groups(cluster, "hospital-01"):
        interrupt_fit(rika, request, 2, deadline_seconds=5)
    fit = rika.fit_model(request.id)
    assert fit.contributors == cluster.hospitals and not fit.excluded
    assert len(fit.retry_run_ids) == 1 and set(fit.charges.values()) == {1}
    assert rika.get_fit(fit.retry_run_ids[0]).to_dict() == fit.to_dict()
    assert rika.fit_model(request.id, fit_id=fit.id).to_dict() == fit.to_dict()
    last = rika.get_run(fit.run_ids[-1])
    arguments = last.parameters, None, last.epsilon, 30, f"{fit.id}/4/retry"
    assert set(rika.execute_run(request.id, *arguments).excluded.values()) == {"already_answered"}
    assert get_charge(owner, request) == 1
    export_ledger(owner, tmp_path / "ledger.jsonl")
    verify_export(tmp_path / "ledger.jsonl", owner.asynchronous.profile.ca_certificate)


@pytest.mark.parametrize("missed_round", [1, 2, 4])
def test_round_that_all_hospitals_miss_is_retried_unless_it_is_the_first(
    cluster, rika, monkeypatch, missed_round
):
    request, submit_run = approve_request(cluster, rika, **LOGISTIC), AsyncClient.submit_run

    async def submit_late_run(client, *arguments, **options):
        *question, deadline_seconds, key = arguments
        deadline_seconds = 0.001 if key == f"a/{missed_round}" else deadline_seconds
        return await submit_run(client, *question, deadline_seconds, key, **options)

    monkeypatch.setattr(AsyncClient, "submit_run", submit_late_run)
    fit = rika.fit_model(request.id, fit_id="a")
    assert fit.charges == ({} if missed_round == 1 else dict.fromkeys(cluster.hospitals, 1))
    assert fit.contributors == list(fit.charges) and fit.is_finished


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a round has only one retry")
def test_hospital_that_misses_the_retry_too_has_not_paid_in_vain(cluster, rika):
    request = approve_request(cluster, rika, **LOGISTIC)
    interrupt_fit(rika, request, 1)
    fit = rika.fit_model(request.id, deadline_seconds=0.001)
    assert set(fit.contributors) == set(fit.charges)


@pytest.mark.parametrize("reuse", [False, True])
def test_later_run_takes_nothing_that_a_fit_holds(cluster, rika, owner, monkeypatch, reuse):
    request = approve_request(cluster, rika, **LOGISTIC)
    other = approve_request(cluster, rika, sql=f"{COUNT_SQL} WHERE age > {17 + reuse}")
    cap = owner.get_spending(DATASETS[0]).by_researcher.get("rika", 0) + Decimal("1.2")
    owner.set_policy(DATASETS[0], researcher_cap=cap)
    wait_until(lambda: rika.list_datasets(DATASETS[:1])[0].budget.researcher_cap == cap)
    submit_run, calls = AsyncClient.submit_run, []

    async def submit_after_other_calls(client, *arguments, **options):
        if arguments[-1] == "a/2" and len(calls) == 1:
            raise UnavailableError("injected failure of the second call")
        if arguments[-1] == "a/2":
            small_run = await submit_run(client, other.id, epsilon="0.15", reuse=reuse)
            assert not (await client.wait_for_result(small_run.id)).excluded
            execute_run = functools.partial(other_client.execute_run, reuse=reuse)
            calls.append(pool.submit(execute_run, other.id, epsilon="0.5"))
            # The failure of a concurrent call with the fit's id ends no hold.
            with pytest.raises(UnavailableError, match="injected"):
                await client.fit_model(request.id, fit_id="a")
            await asyncio.to_thread(concurrent.futures.wait, calls, 2)
        return await submit_run(client, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "submit_run", submit_after_other_calls)
    with cluster.connect("rika") as other_client, concurrent.futures.ThreadPoolExecutor() as pool:
        try:
            assert not rika.fit_model(request.id, fit_id="a").excluded
            with pytest.raises(ConflictError, match="researcher_cap"):
                calls[0].result()
        finally:
            owner.set_policy(DATASETS[0], researcher_cap="default")


def test_retry_of_a_new_fit_has_a_new_key(cluster, rika, monkeypatch):
    request, send_run = approve_request(cluster, rika, **LOGISTIC), AsyncClient._send_run

    async def send_run_after_reboot(client, run, started_at, is_key_new, *arguments, **options):
        if not is_key_new:
            raise UnavailableError("hospital-02 may hold a result for this idempotency_key")
        if run.idempotency_key.endswith("/2"):
            run = replace(run, deadline_milliseconds=1)
        return await send_run(client, run, started_at, is_key_new, *arguments, **options)

    monkeypatch.setattr(AsyncClient, "_send_run", send_run_after_reboot)
    assert rika.fit_model(request.id).retry_run_ids


def test_fit_checks_its_rounds_again_once_its_hold_has_ended(cluster, rika, owner, monkeypatch):
    request, other = approve_request(cluster, rika, **LOGISTIC), approve_request(cluster, rika)
    cap = owner.get_spending(DATASETS[0]).by_researcher.get("rika", 0) + Decimal("1.2")
    owner.set_policy(DATASETS[0], researcher_cap=cap)
    wait_until(lambda: rika.list_datasets(DATASETS[:1])[0].budget.researcher_cap == cap)
    wait_for_result = AsyncClient.wait_for_result

    async def end_hold_after_first_round(client, run_id, **options):
        result = await wait_for_result(client, run_id, **options)
        if run_id == compute_run_id("rika", request.id, "a/1"):
            await client.call_hub(ReleaseRounds(request.id, ["a/2", "a/3", "a/4"]))
            assert not (await client.execute_run(other.id, epsilon="0.5")).excluded
        return result

    monkeypatch.setattr(AsyncClient, "wait_for_result", end_hold_after_first_round)
    try:
        fit = rika.fit_model(request.id, fit_id="a")
    finally:
        owner.set_policy(DATASETS[0], researcher_cap="default")
    assert fit.excluded == {"hospital-01": "cannot_finish"}
    assert get_charge(owner, request) == Decimal("0.125")


def test_retry_of_a_replaced_catalog_run_charges_only_the_excluded(cli, cluster, rika, owner):
    fields = {
        "sql": "SELECT sex, COUNT(*) AS n FROM visits WHERE age >= $age GROUP BY sex",
        "parameters": {"age": {"type": "int", "min": 0, "max": 100}},
    }
    request = approve_request(cluster, rika, catalog=True, **fields)
    set_request_cap(owner, rika, "0.5")
    for age in (10, 80):
        result = rika.execute_run(request.id, {"age": age}, min_contributors=1)
        assert list(result.excluded) == ["hospital-01"]
    set_request_cap(owner, rika, "5")
    options = "--param=age=10", "--retry-excluded", "--profile", cluster.get_profile_path("rika")
    cli.run("run", "submit", request.id, *options)
    result = rika.wait_for_result(rika.list_runs(request_id=request.id)[0].id)
    assert result.charges == {"hospital-01": 1, "hospital-02": 0}
