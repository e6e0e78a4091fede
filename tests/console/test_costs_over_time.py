"""The figures of pages against the ledger, across a revocation, several days and a new year."""

import datetime
import re
import time
from decimal import Decimal

from playwright.sync_api import expect

from riverbend.client.affordability import get_utc_date
from riverbend.views.formatting import format_amount
from tests.console.actions import click_button, open_block_form
from tests.console.studies import approve_study, run_study, submit_study, wait_for_settlement
from tests.deploy.waiting import wait_until

DATASET = "hospital-01/visits"
COUNT = {"sql": "SELECT COUNT(DISTINCT patient_id) AS n FROM visits", "max_rows_per_patient": 1}
# It moves the wall clock of every node and console by the seconds in a file.
CLOCK_PATCH = """
import pathlib, time
get_real_time_ns = time.time_ns
time.time_ns = lambda: get_real_time_ns() + int(pathlib.Path({path!r}).read_text()) * 10**9
time.time = lambda: time.time_ns() / 10**9
"""


def set_date(path, date):
    noon = datetime.datetime.combine(date, datetime.time(12), datetime.UTC)
    path.with_suffix(".new").write_text(str(round(noon.timestamp() - time.time())))
    path.with_suffix(".new").replace(path)


def check_tile(page, label, amount):
    tile = page.locator(".tiles .card", has=page.get_by_text(label, exact=True))
    expect(tile.locator("b")).to_have_text(format_amount(amount))


def sum_ledger(owner, year, **filters):
    debits = owner.list_debits(DATASET, **filters)
    return sum((debit.charge for debit in debits if debit.year == year), Decimal(0))


def start_run(page, request, check_page, expected_text):
    """Return the charge that the form has stated."""
    page.goto(f"requests/{request.id}")
    stated = re.search(r"now takes ([\d.]+)", page.locator("main").inner_text())[1]
    click_button(page, "Start run")
    check_page(page, "run-over-time", expected_text)
    return stated


def test_pages_follow_the_ledger_across_a_revocation(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=2, budget=10, policy_preset="consortium")
    request = approve_study(cluster, submit_study(cluster, epsilon="0.2", **COUNT))
    other = submit_study(cluster, epsilon="0.1", **COUNT)
    run_study(cluster, request, epsilon="0.1")
    owner_page = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    rika_page = open_console(cluster.get_profile_path("rika"))
    with cluster.connect("hospital-01-owner-2") as owner:
        [debit] = owner.list_debits(DATASET)
        assert owner.preview_approval([other])[0].other_charge > 0
        open_block_form(owner_page, request, "Revoke", "The study has ended")
        click_button(owner_page, "Revoke for good")
        wait_until(lambda: owner.get_request(request.id).decisions[DATASET].state == "revoked")
        owner_page.goto(f"requests/{request.id}")
        check_page(owner_page, "preview-revoked", "It can cost nothing more")
        stated = start_run(rika_page, request, check_page, "1 of 2 hospitals contributed")
        assert owner.list_debits(DATASET) == [debit]
        assert owner.preview_approval([other])[0].other_charge == 0
    with cluster.connect("hospital-02-owner-1") as colleague:
        charge = colleague.list_debits("hospital-02/visits")[-1].charge
    assert format_amount(charge) == stated
    check_page(rika_page, "run-after-revocation", f"{charge:f}")
    owner_page.goto("budget")
    check_tile(owner_page, "Spent", debit.charge)
    check_tile(owner_page, f"Left in {debit.year}", 10 - debit.charge)


def test_pages_follow_the_ledger_over_days_and_into_a_new_year(
    create_cluster, open_console, check_page, tmp_path, monkeypatch
):
    year, offset_path = get_utc_date().year, tmp_path / "offset"
    set_date(offset_path, datetime.date(year, 12, 29))
    (tmp_path / "sitecustomize.py").write_text(CLOCK_PATCH.format(path=str(offset_path)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    environment = {"PYTHONPATH": str(tmp_path)}
    cluster = create_cluster(
        hospital_count=1, budget=10, policy_preset="consortium", environment=environment
    )
    fields = {"epsilon": "0.002", "paced": True, "max_runs": 20, **COUNT}
    owner_page = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    rika_page = open_console(cluster.get_profile_path("rika"))
    expiring = submit_study(cluster, expires_on=datetime.date(year, 12, 31), **COUNT)
    dates = [datetime.date(year, 12, 29) + datetime.timedelta(count) for count in (0, 2, 3, 6)]
    with cluster.connect("hospital-01-owner-2") as owner:
        for date in dates:
            set_date(offset_path, date)
            expected = date.year, date.timetuple().tm_yday - 1

            def has_reported_day(expected=expected):
                budget = owner.get_spending(DATASET).status
                return (budget.year, budget.pace.day) == expected

            wait_until(has_reported_day)
            request = approve_study(cluster, submit_study(cluster, **fields))
            stated = start_run(rika_page, request, check_page, "1 of 1 hospital contributed")
            wait_for_settlement(cluster, "hospital-01")
            charge = sum_ledger(owner, date.year, request_id=request.id)
            assert format_amount(charge) == stated
            assert owner.get_spending(DATASET).by_day[date.isoformat()] == charge
            owner_page.goto("budget")
            check_tile(owner_page, "Spent", spent := sum_ledger(owner, date.year))
            check_tile(owner_page, f"Left in {date.year}", 10 - spent)
            check_tile(owner_page, "Paced balance today", owner.get_budget(DATASET).paced_balance)
            owner_page.goto(f"requests/{expiring.id}")
            text = "It can cost nothing more" if date.year > year else "The most it can cost"
            check_page(owner_page, "preview-over-time", text)
        owner_page.goto(f"budget?year={year}")
        check_page(owner_page, "budget-of-last-year", f"The budget year {year} has ended")
        check_tile(owner_page, "Spent", sum_ledger(owner, year))
