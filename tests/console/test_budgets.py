"""A data owner sees what approvals can cost, and manages her datasets' policies."""

import datetime
import importlib.resources
import os
import pty
import subprocess
import sys
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from riverbend.client.accountants import compare_accountants
from riverbend.client.forecasts import describe_forecast, get_utc_date
from riverbend.client.models import build_spending
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.owner_calls import SpendingRows
from tests.console.actions import click_button, click_link
from tests.console.studies import approve_study, restore_hospital_afterward, run_study, submit_study
from tests.deploy.waiting import wait_until

DATASET = "hospital-01/visits"
# Loaded by each node. Until the marker file exists, its calendar is one year behind.
CALENDAR_PATCH = """
import os
from riverbend.owner.leader import years
get_real_year = years.get_utc_year
years.get_utc_year = lambda time: get_real_year(time) - (not os.path.exists({marker!r}))
"""


@pytest.mark.parametrize(
    ("by_day", "today", "expected_text"),
    [
        (
            {"2027-03-01": 1, "2027-03-10": 1},
            "2027-03-10",
            "0.2 a day, the budget runs out on 19 April",
        ),
        (
            {"2027-01-01": 4, "2027-06-01": 3},
            "2027-06-30",
            "0.1 a day, the budget runs out on 30 July",
        ),
        ({"2027-12-01": 3}, "2027-12-30", "lasts to the end of 2027"),
        ({"2027-01-01": 3}, "2027-06-01", "Nothing of this budget was spent"),
        ({"2027-01-01": 10}, "2027-06-01", "has run out, until 1 January 2028"),
        ({"2027-12-31": 3}, "2028-01-01", "2027 has ended"),
    ],
)
def test_forecast_follows_the_recent_rate(by_day, today, expected_text):
    costs = {day: amount * 10**9 for day, amount in by_day.items()}
    status = BudgetStatus(DATASET, 2027, Policy(), spent=sum(costs.values()))
    spending = build_spending(SpendingRows(status, costs, {}, {}))
    assert expected_text in describe_forecast(spending, datetime.date.fromisoformat(today))


def test_the_hint_states_the_default_escrow_allowance():
    template = importlib.resources.files("riverbend.console") / "templates" / "policy.html"
    assert "Empty: a twentieth of the budget" in template.read_text()
    assert Policy(budget=400).get_escrow_window() == 20


def test_policy_is_set_in_the_console_and_limits_the_cost(
    create_cluster, open_console, check_page, tmp_path
):
    cluster = create_cluster(hospital_count=1, budget=10)
    collaborator = cluster.researchers[1]
    earlier = approve_study(cluster, submit_study(cluster, collaborators=[collaborator]))
    with cluster.connect(collaborator) as client:
        client.wait_for_result(client.submit_run(earlier.id).id)
    request = submit_study(cluster, epsilon=1, max_runs=50)
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    owner.goto(f"requests/{request.id}")
    click_button(owner, "Approve")
    expected_texts = ("50 of the 9.9 left", "1 earlier approval can still spend up to 0.4")
    check_page(owner, "review-costly", *expected_texts, "At the present rate", "Approved by 0 of 1")

    click_link(owner, "set a cap")
    check_page(owner, "budget-policy", "Written by rika", "Spent by all who ran it", collaborator)
    expect(owner.locator("main")).not_to_contain_text("is low:")
    with cluster.connect("hospital-01-owner-2") as colleague:
        colleague.set_policy(DATASET, researcher_cap=4)
        for label, value in (("Budget per year", "20"), ("Cap per request", "3"), ("Escrow", "0")):
            owner.get_by_label(label).fill(value)
        click_button(owner, "Save the policy")
        check_page(owner, "budget-saved", "The new policy is in force")
        budget = colleague.get_budget(DATASET)
        amounts = (budget.limit, budget.request_cap, budget.researcher_cap, budget.escrow_allowance)
        assert amounts == (20, 3, 4, Decimal("0.2"))
        assert colleague.preview_approval([request])[0].charge == 3
        owner.get_by_label("Researcher's name").fill("Rika")
        owner.get_by_label("Her cap").fill("1.5")
        click_button(owner, "Set the cap")
        check_page(owner, "budget-named-cap", "rika: 1.5")
        owner.goto(f"requests/{request.id}")
        check_page(
            owner, "review-capped", "1.5 of the 19.9 left", "Without the caps it would be 50"
        )
        # The form has no box to tick, and the cap rises before she sends it.
        colleague.set_policy(DATASET, named_caps={"rika": 2})
        click_button(owner, "Approve")
        check_page(owner, "bulk-confirm", "Nothing was approved", "2 of the 19.9 left")
        owner.get_by_label("over a tenth").check()
        click_button(owner, "Approve selected")
        check_page(owner, "inbox-confirmed", "You approved")
        exclusions = [run_study(cluster, request).excluded for _ in range(3)]
        assert exclusions == [{}, {}, {"hospital-01": "researcher_cap"}]
        click_link(owner, "Budget")
        click_button(owner, "Remove the cap of rika")
        check_page(owner, "budget-saved", "The new policy is in force")
        assert colleague.get_budget(DATASET).named_caps == {}
        export_ledger(colleague, tmp_path / "ledger.jsonl")
    report = verify_export(tmp_path / "ledger.jsonl", cluster.directory / "authority/ca.pem")
    assert report.budgets[0].spent == Decimal("2.1")
    owner.get_by_label("Budget per year").fill("1")
    click_button(owner, "Save the policy")
    check_page(owner, "policy-refused", "below what is already spent")


def test_dataset_moves_to_zcdp_in_the_console(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1, budget=10)
    sql = "SELECT COUNT(DISTINCT patient_id) AS patients FROM visits"
    request = approve_study(cluster, submit_study(cluster, sql=sql, epsilon="0.1", max_runs=200))
    with cluster.connect("rika") as rika:
        for run in [rika.submit_run(request.id) for _ in range(50)]:
            assert rika.wait_for_result(run.id).state == "complete"
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    click_link(owner, "Budget")
    run_counts = owner.locator("#accountant td:nth-child(2)")
    # The remaining epsilon of 5 is a rho of 0.311, and a run costs 0.005.
    expect(run_counts).to_have_text(["50", "62"])
    check_page(owner, "budget-accountants", "Accountant: basic")
    owner.get_by_label("cannot move back").check()
    click_button(owner, "Move to zCDP")
    check_page(owner, "budget-zcdp", "Accountant: zCDP", "The dataset cannot move back")
    run_study(cluster, request)
    owner.reload()
    expect(run_counts).to_have_text(["61"])
    owner.goto(f"requests/{request.id}")
    check_page(owner, "review-zcdp", "grows with the square of its epsilon")


def test_comparison_finds_the_epsilon_that_lasts_the_year():
    status = BudgetStatus(DATASET, 2027, Policy(), spent=5 * 10**9, debit_count=1000)
    spending = build_spending(SpendingRows(status, {"2027-12-12": status.spent}, {}, {}))
    comparison = compare_accountants(spending, Decimal("0.1"), None, datetime.date(2027, 12, 21))
    assert comparison.expected_run_count == 1000
    # 0.024 is the square root of 2 * 0.311 / 1000, rounded down.
    assert comparison.capacities == {
        "basic": (50, Decimal("0.005")),
        "zcdp": (62, Decimal("0.024")),
    }


def test_terminal_asks_before_a_costly_approval(cluster):
    profile = cluster.get_profile_path("hospital-01-owner-1")
    for max_runs, answer, expected_state in (
        (101, b"n\n", "pending"),
        (101, b"y\n", "approved"),
        (100, b"n\n", "approved"),
    ):
        request = submit_study(cluster, epsilon=1, max_runs=max_runs)
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        arguments = ["-m", "riverbend", "request", "approve", request.id, "--profile", profile]
        subprocess.run([sys.executable, *arguments], stdin=terminal, stderr=terminal)
        assert f"up to {max_runs} of the 1,000 left".encode() in os.read(controller, 65536)
        os.close(controller)
        os.close(terminal)
        with cluster.connect("rika") as rika:
            assert rika.get_request(request.id).decisions[DATASET].state == expected_state


def test_data_owner_of_the_second_dataset_sees_only_hers(create_cluster, open_console, check_page):
    cluster, name = create_cluster(hospital_count=1), "hospital-01-owner-2"
    with cluster.connect("hospital-01-operator") as operator, cluster.connect(name) as client:
        operator.publish_dataset("hospital-01/wards", cluster.get_snapshot_path("hospital-01").name)
        operator.add_data_owner(client.asynchronous.profile.certificate, ["hospital-01/wards"])
        wait_until(lambda: len(client.list_datasets()) == 2)
    foreign = submit_study(cluster, title="Of visits")
    submit_study(cluster, title="Of wards", datasets=["hospital-01/wards"])
    owner = open_console(cluster.get_profile_path(name))
    check_page(owner, "inbox-second-dataset", "1 request awaiting", "Of wards")
    for path, text in (
        ("budget", "Privacy budget of hospital-01/wards"),
        ("ledger", "Ledger of hospital-01/wards"),
        (f"requests/{foreign.id}", "You are not a data owner of hospital-01/visits"),
    ):
        owner.goto(path)
        check_page(owner, "second-dataset", text)


def test_turn_of_the_year(create_cluster, open_console, check_page, tmp_path):
    marker, year = tmp_path / "new-year", get_utc_date().year
    (tmp_path / "sitecustomize.py").write_text(CALENDAR_PATCH.format(marker=str(marker)))
    cluster = create_cluster(hospital_count=1, budget=10, environment={"PYTHONPATH": str(tmp_path)})
    request = approve_study(cluster, submit_study(cluster, epsilon=2))
    run_study(cluster, request)
    with cluster.connect("hospital-01-owner-1") as client:
        assert client.set_policy(DATASET, named_caps={"rika": 3}).year == year - 1
        marker.touch()
        wait_until(lambda: client.get_budget(DATASET).year == year)
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    owner.goto(f"requests/{request.id}")
    check_page(owner, "review-new-year", f"3 of the 10 left in {year}")
    click_link(owner, "Budget")
    check_page(owner, "budget-new-year", f"Nothing spent in {year}", "rika: 3")
    owner.goto(f"budget?year={year - 1}")
    check_page(owner, "budget-old-year", f"The budget year {year - 1} has ended", request.title)
    expect(owner.locator("#policy")).to_have_count(0)
    owner.goto("ledger?researcher=Rik")
    click_link(owner, "See all")
    check_page(owner, "release-old-year", f"2, from the budget of {year - 1}")


def test_ledger_after_a_restore(create_cluster, open_console, check_page, tmp_path):
    cluster = create_cluster(hospital_count=1)
    with restore_hospital_afterward(cluster, tmp_path):
        request = approve_study(cluster, submit_study(cluster))
        run_study(cluster, request)
    with cluster.connect("hospital-01-owner-1") as client:
        wait_until(lambda: [debit.state for debit in client.list_debits(DATASET)] == ["settled"])
        position = client.list_debits(DATASET)[0].position
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    for path, text in (
        ("ledger", "Lost in a restore"),
        (f"ledger/{position}", "stays charged"),
        ("budget", "999.9"),
    ):
        owner.goto(path)
        check_page(owner, f"restored-{path.replace('/', '-')}", request.title, text)
