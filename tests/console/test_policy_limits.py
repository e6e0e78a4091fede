"""The pages of a data owner state the limits that a policy really has."""

import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from riverbend.audit.verify import verify_export
from tests.console.actions import click_button, download_file
from tests.console.studies import approve_study, run_study, submit_study
from tests.console.test_stated_costs import COUNT, DATASET


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(hospital_count=1, budget=10)


@pytest.fixture
def owner(cluster):
    with cluster.connect("hospital-01-owner-2") as client:
        yield client


@pytest.fixture
def page(cluster, open_console):
    return open_console(cluster.get_profile_path("hospital-01-owner-1"))


def save_budget(page, text):
    page.goto("budget")
    page.get_by_label("Budget per year").fill(text)
    click_button(page, "Save the policy")
    return page.get_by_role("status").inner_text()


def test_lowered_budget_names_its_minimum_and_keeps_the_split(cluster, owner, page, check_page):
    owner.set_policy(DATASET, preset="consortium")
    run_study(cluster, approve_study(cluster, submit_study(cluster, **COUNT, epsilon="0.7")))
    before = owner.get_budget(DATASET)
    assert (before.spent < 3, before.paced_remaining) == (True, 7)

    refusal = save_budget(page, "3")
    check_page(page, "policy-minimum", "The policy stays as it is now.")
    assert "below what is already spent" not in refusal
    minimum = Decimal(re.search(r"least budget is ([0-9.]*[0-9])", refusal)[1])
    assert "least budget" in save_budget(page, str(minimum - Decimal("1e-9")))
    for budget in ("5", str(minimum), "20", "10"):
        assert "The new policy is in force" in save_budget(page, budget)
    assert owner.get_budget(DATASET).paced_remaining == pytest.approx(7, abs=Decimal("1e-8"))

    page.goto("ledger")
    verify_export(
        download_file(page, "Download the audit export"), cluster.directory / "authority/ca.pem"
    )


def test_cost_under_a_cap_names_later_years(cluster, owner, page, check_page):
    owner.set_policy(DATASET, researcher_cap="0.3")
    request = submit_study(cluster, max_runs=100)
    page.goto("inbox")
    check_page(page, "inbox-capped", "0.3", "and more in later years")
    page.goto(f"requests/{request.id}")
    check_page(page, "review-capped", "The caps renew each year")


def test_move_to_zcdp_warns_of_approved_requests_that_cost_more(cluster, owner, page, check_page):
    approve_study(cluster, submit_study(cluster, **COUNT, title="Small", epsilon="0.01"))
    request = submit_study(cluster, **COUNT, title="Large", epsilon="0.5", max_runs=1)
    approve_study(cluster, request)
    page.goto("budget")
    check_page(page, "policy-zcdp-warning", "1 approved request can cost more than you accepted")
    warnings = [
        page.locator(f"{name} .warning").inner_text() for name in ("#pacing", "#accountant")
    ]
    owner.set_policy(DATASET, accountant="zcdp")
    page.goto(f"requests/{request.id}")
    charge = page.locator(".figure b").inner_text()
    assert all(f"Large: at most {charge} in place of 0.5." in text for text in warnings)


def test_refused_removal_of_a_cap_is_named(owner, page, check_page):
    owner.set_policy(DATASET, named_caps={"rika": 1})
    page.goto("budget")
    owner.set_policy(DATASET, named_caps={"rika": 2})
    click_button(page, "Remove the cap of rika")
    expect(page.get_by_role("status")).to_contain_text("Not saved: the removal of the cap of rika.")
