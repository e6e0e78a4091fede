"""A fit or a relative margin shows its progress, and an equal one is not charged again."""

import pytest
from playwright.sync_api import expect

from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.actions import click_button
from tests.console.studies import approve_study, stop_groups, submit_study
from tests.console.test_stated_costs import COUNT


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=2, budget=10**5, keeps_results=True)


@pytest.fixture
def page(cluster, open_console):
    return open_console(cluster.get_profile_path("rika"))


def count_runs(cluster, request):
    with cluster.connect("rika") as rika:
        return rika.get_request(request.id).run_count


def submit_form(page, request, button, **fields):
    page.goto(f"requests/{request.id}")
    for name, value in fields.items():
        page.get_by_label(name).fill(value)
    click_button(page, button)


def test_equal_fit_is_shown_without_a_second_charge(cluster, page, check_page):
    request = approve_study(cluster, submit_study(cluster, **LOGISTIC, epsilon=100))
    submit_form(page, request, "Fit the model")
    check_page(page, "fit-first", "2 of 2 hospitals contributed")
    first_fit = page.locator("section.card").inner_text()
    page.go_back()
    click_button(page, "Fit the model")
    check_page(page, "fit-repeated", "2 of 2 hospitals contributed")
    submit_form(page, request, "Fit the model")
    check_page(page, "fit-repeated", "This is that fit, and nothing was spent.")
    assert page.locator("section.card").inner_text() == first_fit
    assert count_runs(cluster, request) == 1

    page.goto(f"requests/{request.id}")
    page.get_by_label("Fit again").check()
    click_button(page, "Fit the model")
    check_page(page, "fit-again", "2 of 2 hospitals contributed")
    assert count_runs(cluster, request) == 2


def test_relative_margin_shows_a_provisional_result(cluster, page, check_page):
    request = approve_study(cluster, submit_study(cluster, **COUNT, epsilon=100))
    with stop_groups(cluster, "hospital-02"):
        for _ in range(2):
            submit_form(page, request, "Start run", Margin="20%", Deadline="300")
            check_page(page, "margin-provisional", "The values below lack hospital-02")
        assert count_runs(cluster, request) == 1
    check_page(page, "margin-final", "The relative noise margin was met", "2 of 2 hospitals")
    assert "/runs/" in page.url and "took 0 of" not in page.inner_text("main")
    run_count = count_runs(cluster, request)
    submit_form(page, request, "Start run", Margin="20%")
    check_page(page, "margin-repeated", "This is that run, and nothing was spent.")
    assert count_runs(cluster, request) == run_count


def test_fit_shows_its_round_and_the_hospital_that_it_awaits(cluster, page, check_page):
    request = approve_study(cluster, submit_study(cluster, **LOGISTIC, epsilon=100))
    with stop_groups(cluster, "hospital-02"):
        submit_form(page, request, "Fit the model", Deadline="300")
        check_page(page, "fit-waiting", "Round 1 of 4. Waiting for 1 of 2", "hospital-02: waiting")
        expect(page.locator("[aria-busy]")).to_have_count(0)
    check_page(page, "fit-continued", "2 of 2 hospitals contributed")
    assert count_runs(cluster, request) == 1
