"""A data owner applies the preset, and sees the paced balance and what reuse has saved."""

import datetime
from decimal import Decimal

from riverbend.client.forecasts import describe_forecast
from riverbend.client.models import build_spending
from riverbend.protocol.budgets import BudgetStatus, Pace, Policy
from riverbend.protocol.owner_calls import SpendingRows
from riverbend.views.formatting import format_amount
from tests.console.actions import click_button
from tests.console.studies import approve_study, run_study, submit_study

DATASET, UNIT = "hospital-01/visits", 10**9


def test_the_forecast_separates_the_paced_share_from_the_rest():
    policy, pace = Policy(paced_share=7 * UNIT // 10), Pace(7 * UNIT, UNIT)
    status = BudgetStatus(DATASET, 2027, policy, spent=2 * UNIT, pace=pace)
    rows = SpendingRows(status, {"2027-03-01": 2 * UNIT}, {}, {}, {}, {"2027-03-01": UNIT})
    forecast = describe_forecast(build_spending(rows), datetime.date(2027, 3, 10))
    assert "The 6 that is left for paced requests" in forecast
    assert "0.1 a day, the unpaced budget runs out on 30 March" in forecast


def test_the_preset_the_balance_and_the_savings(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1, budget=10)
    page = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    page.goto("budget")
    page.get_by_label("I accept the move").check()
    click_button(page, "Apply the preset")
    check_page(page, "budget-preset", "The preset is in force", "The 7 that is left for paced")
    request = approve_study(
        cluster, submit_study(cluster, epsilon="0.005", shared=True, paced=True)
    )
    results = [run_study(cluster, request) for _ in range(3)]
    with cluster.connect("hospital-01-owner-1") as owner:
        spending, debit = owner.get_spending(DATASET), owner.list_debits(DATASET)[-1]
        page.goto("budget")
        amounts = map(format_amount, (spending.budget.paced_balance, spending.saved_by_reuse))
        check_page(page, "budget-paced", *amounts, "2 runs got values that were already paid for")
        page.get_by_label("Paced share").fill("0.5")
        click_button(page, "Set the share")
        check_page(page, "budget-share", "You changed only the paced share")
        assert owner.get_budget(DATASET).paced_share == Decimal("0.5")
    page.goto(f"ledger/{debit.position}")
    check_page(page, "release-reused", f"The values of {results[0].run.id[:12]}")
    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"requests/{request.id}")
    page.locator("input[name=epsilon]").fill("0.004")
    page.get_by_label("Reuse released values").check()
    click_button(page, "Start run")
    check_page(
        page, "run-reused", "1 of 1 hospitals reused values of earlier runs, 1 of them at no"
    )
