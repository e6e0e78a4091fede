"""A policy form never undoes a change that its user has not seen."""

import contextlib
from decimal import Decimal

import pytest
from playwright.sync_api import expect

import riverbend
from tests.console.actions import click_button, click_link

DATASET = "hospital-01/visits"
CONFLICT_TEXT = "has changed since"


@pytest.fixture
def colleague(cluster):
    with cluster.connect("hospital-01-owner-2") as client:
        client.set_policy(DATASET, budget=14, named_caps={"rika": 3})
        yield client


@pytest.fixture
def owner(cluster, colleague, open_console):
    page = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    page.goto("budget")
    return page


def save_field(page, label, value):
    page.get_by_label(label).fill(value)
    click_button(page, "Save the policy")


def save_cap(page, name, value):
    page.get_by_label("Researcher's name").fill(name)
    page.get_by_label("Her cap").fill(value)
    click_button(page, "Set the cap")


def test_stale_tab_does_not_undo_a_lower_budget(owner, colleague, check_page):
    colleague.set_policy(DATASET, budget=5)
    save_field(owner, "Budget per year", "15")
    check_page(owner, "policy-conflict", CONFLICT_TEXT)
    assert colleague.get_budget(DATASET).limit == 5


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_refused_value_is_not_saved_with_another_field(owner, colleague, check_page, is_reloaded):
    colleague.set_policy(DATASET, budget=7)
    save_field(owner, "Budget per year", "20")
    check_page(owner, "policy-conflict", CONFLICT_TEXT)
    if is_reloaded:
        owner.reload()
    expect(owner.get_by_label("Budget per year")).to_have_value("7")
    save_field(owner, "Cap per researcher", str(5 + is_reloaded))
    check_page(owner, "policy-saved", "You changed only the cap per researcher.")
    assert colleague.get_budget(DATASET).limit == 7


def test_refused_cap_is_not_saved_after_back(owner, colleague, check_page):
    colleague.set_policy(DATASET, library_cap="0.2")
    save_field(owner, "Library cap", "3")
    check_page(owner, "policy-conflict", CONFLICT_TEXT)
    with owner.expect_navigation():
        click_link(owner, "Ledger")
    owner.go_back()
    expect(owner.get_by_label("Library cap")).to_have_value("0.2")
    save_field(owner, "Cap per request", "6")
    check_page(owner, "policy-saved", "You changed only the cap per request.")
    assert colleague.get_budget(DATASET).library_cap == Decimal("0.2")


def test_back_does_not_send_an_old_budget_again(owner, colleague, check_page):
    save_field(owner, "Budget per year", "20")
    check_page(owner, "policy-saved", "The new policy is in force")
    colleague.set_policy(DATASET, budget=6)
    owner.go_back()
    save_field(owner, "Cap per request", "2")
    check_page(owner, "policy-saved", "The new policy is in force")
    budget = colleague.get_budget(DATASET)
    assert (budget.limit, budget.request_cap) == (6, 2)


@pytest.mark.parametrize("action", ["remove", "set"])
def test_stale_tab_does_not_undo_a_lower_named_cap(owner, colleague, check_page, action):
    colleague.set_policy(DATASET, named_caps={"rika": 0})
    if action == "remove":
        click_button(owner, "Remove the cap of rika")
    else:
        save_cap(owner, "rika", "2")
    check_page(owner, "cap-conflict", CONFLICT_TEXT)
    assert colleague.get_budget(DATASET).named_caps["rika"] == 0


def test_blank_cap_removes_nothing_and_an_unknown_name_is_noted(owner, colleague, check_page):
    save_cap(owner, "rika", " ")
    check_page(owner, "cap-blank", "The policy stays as it is now", "he cap of rika must")
    assert colleague.get_budget(DATASET).named_caps["rika"] == 3
    owner.goto("budget")
    save_cap(owner, "rikka", "1")
    check_page(owner, "cap-unknown-name", "rikka has never used this dataset")


def test_sending_again_does_not_undo_a_later_change(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1, budget=8)
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    owner.goto("budget")
    cluster.stop(*cluster.get_node_names("hub"))
    save_field(owner, "Budget per year", "30")
    check_page(owner, "policy-without-hub", "The hub has not confirmed the change")
    profile = cluster.get_profile_path("hospital-01-owner-2")
    with riverbend.connect(profile, timeout_seconds=5) as colleague:
        with contextlib.suppress(riverbend.UnavailableError):
            colleague.set_policy(DATASET, budget=8)
        click_button(owner, "Send it again")
        check_page(owner, "policy-sent-again", CONFLICT_TEXT)
        assert colleague.get_budget(DATASET).limit == 8
