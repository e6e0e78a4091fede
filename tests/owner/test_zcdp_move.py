"""The zCDP accountant in a hospital's state, and the move to it in the middle of a year."""

from decimal import Decimal

import pytest

from riverbend import ConflictError, InvalidRequestError
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.client.models import build_budget
from riverbend.protocol.hub_calls import Outcome
from tests.deploy.waiting import wait_until
from tests.owner.state_harness import DATA_OWNER, DATASET, UNIT, OwnerHarness

PATIENT_COUNT = "SELECT count(DISTINCT patient_id) AS n FROM visits"
TWO_COUNTS = PATIENT_COUNT.replace(" n ", " n, count(DISTINCT patient_id) FILTER (age > 9) AS m ")


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.integrate(max_runs=1000, sql=PATIENT_COUNT)
    return owner


def count_admitted_runs(owner, prefix="run"):
    return [owner.hold(f"{prefix}-{index}") for index in range(500)].count("held")


@pytest.mark.parametrize(("sql", "expected"), [(PATIENT_COUNT, 218), (TWO_COUNTS, 436)])
def test_a_run_costs_the_sum_of_the_squares_of_its_components(owner, sql, expected):
    owner.integrate(max_runs=1000, sql=sql)
    owner.set_policy(accountant="zcdp")
    assert count_admitted_runs(owner) == expected


def test_the_cap_after_a_move_is_the_rho_of_the_remaining_epsilon(owner):
    owner.hold("basic", 5 * UNIT)
    assert build_budget(owner.get_budget()).count_runs(Decimal("0.1"), accountant="zcdp") == 62
    assert owner.set_policy(accountant="zcdp") is None
    budget = build_budget(owner.get_budget())
    assert (budget.spent, budget.remaining, budget.count_runs(Decimal("0.1"))) == (5, 5, 62)
    # rho is 0.311, and a run at 0.1 takes 0.005.
    assert count_admitted_runs(owner) == 62
    assert isinstance(owner.set_policy(accountant="basic"), ConflictError)
    assert isinstance(owner.set_policy(zcdp_move=None), InvalidRequestError)
    assert isinstance(owner.set_policy(budget=9 * UNIT), ConflictError)
    assert owner.set_policy(accountant="zcdp", budget=15 * UNIT) is None
    # 218 runs would fill the rho of 10 exactly, but each cost is rounded up.
    assert count_admitted_runs(owner, "raised") == 217 - 62


def test_a_hold_from_before_the_move_is_refunded_as_epsilon(owner):
    owner.hold("basic", UNIT // 2)
    owner.set_policy(accountant="zcdp")
    owner.answer_claims(Outcome.REFUSED)
    budget = build_budget(owner.get_budget())
    assert (budget.spent, budget.held, budget.reserved, budget.remaining) == (0, 0, 0.5, 9.5)


@pytest.mark.parametrize(("budget", "expected"), [(1, 0), (6, 62)])
def test_a_refund_buys_no_rho_under_a_lowered_budget(owner, budget, expected):
    owner.hold("basic", UNIT)
    owner.set_policy(accountant="zcdp")
    owner.answer_claims(Outcome.REFUSED)
    assert owner.set_policy(budget=budget * UNIT) is None
    assert build_budget(owner.get_budget()).count_runs(Decimal("0.1")) == expected
    assert count_admitted_runs(owner) == expected


def test_the_next_year_has_the_whole_cap(owner):
    owner.hold("basic", 5 * UNIT)
    owner.set_policy(accountant="zcdp")
    owner.open_next_year()
    assert count_admitted_runs(owner) == 218


def test_a_spent_budget_cannot_move(owner):
    owner.hold("basic", 5 * UNIT)
    assert isinstance(owner.set_policy(accountant="zcdp", budget=5 * UNIT), ConflictError)


def test_a_cluster_moves_and_its_ledger_verifies(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, budget=10)
    source = {"title": "Patients", "purpose": "Test", "datasets": [DATASET], "sql": TWO_COUNTS}
    source |= {"epsilon": 5, "max_runs": 3, "max_rows_per_patient": 1}
    with cluster.connect("rika") as rika, cluster.connect(DATA_OWNER[0]) as data_owner:
        request = data_owner.approve_request(rika.submit_request(source).id)

        def get_exclusions(epsilon):
            return rika.execute_run(request.id, epsilon=epsilon, min_contributors=1).excluded

        assert get_exclusions(5) == {}
        budget = data_owner.set_policy(DATASET, accountant="zcdp")
        charge = budget.compute_charge(Decimal(1), release=request.document.release)
        assert round(charge, 3) == round(5 * Decimal("0.25") / Decimal("0.311"), 3)
        assert get_exclusions(1) == {}
        assert get_exclusions(1) == {"hospital-01": "budget_exhausted"}
        wait_until(lambda: not data_owner.get_budget(DATASET).held)
        assert data_owner.get_budget(DATASET).spent == 5 + charge
        export_ledger(data_owner, tmp_path / "ledger.jsonl")
    report = verify_export(tmp_path / "ledger.jsonl", cluster.directory / "authority" / "ca.pem")
    assert report.release_count == 2
