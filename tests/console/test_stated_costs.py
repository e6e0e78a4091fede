"""The costs that pages state, against the ledger."""

import datetime
import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from riverbend.client.affordability import get_utc_date
from riverbend.views.formatting import format_amount
from tests.cli.conftest import cli  # noqa: F401
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.actions import click_button
from tests.console.studies import approve_study, interrupt_fit, run_study, submit_study
from tests.deploy.waiting import wait_until

DATASET = "hospital-01/visits"
COUNT = {"sql": "SELECT COUNT(DISTINCT patient_id) AS n FROM visits", "max_rows_per_patient": 1}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(hospital_count=2, budget=10, keeps_results=True)
    for hospital in cluster.hospitals:
        with cluster.connect(f"{hospital}-owner-1") as owner:
            owner.set_policy(f"{hospital}/visits", preset="consortium")
    with cluster.connect("rika") as rika:
        wait_until(lambda: all(item.budget.paced_share for item in rika.list_datasets()))
    return cluster


@pytest.fixture
def owner(cluster):
    with cluster.connect("hospital-01-owner-2") as client:
        yield client


@pytest.fixture
def owner_page(cluster, open_console):
    return open_console(cluster.get_profile_path("hospital-01-owner-1"))


@pytest.fixture
def rika_page(cluster, open_console):
    return open_console(cluster.get_profile_path("rika"))


def get_charge(owner, request):
    return owner.get_spending(DATASET).by_request[request.id]


def test_pages_state_the_charge_under_zcdp(cli, cluster, owner, owner_page, rika_page, check_page):  # noqa: F811
    request = approve_study(cluster, submit_study(cluster, epsilon="0.5", **COUNT))
    rika_page.goto(f"requests/{request.id}")
    stated = re.search(r"now takes ([\d.]+)", rika_page.locator("main").inner_text())[1]
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-zcdp", "2 of 2 hospitals contributed")
    charge = get_charge(owner, request)
    assert format_amount(charge) == stated and charge > Decimal("0.9")
    check_page(rika_page, "run-charge", f"{charge:f}")
    profile = cluster.get_profile_path("rika")
    assert f"takes {stated}" in cli.run("request", "show", request.id, "--profile", profile).stdout
    owner_page.goto(f"ledger?request={request.id}")
    check_page(owner_page, "ledger-charge", stated)
    owner_page.goto(f"ledger/{owner.list_debits(DATASET, request_id=request.id)[0].position}")
    check_page(owner_page, "release-charge", f"{charge:f}, from the budget")
    owner_page.goto("budget")
    run_count = owner.get_budget(DATASET).unpaced_remaining // charge
    expect(owner_page.locator("#accountant td:nth-child(2)")).to_have_text([str(run_count)])


def test_pages_compare_a_cost_with_its_part_of_the_budget(
    cluster, owner, owner_page, rika_page, check_page
):
    budget = owner.get_budget(DATASET)
    request = submit_study(cluster, epsilon=1, max_runs=1, **COUNT)
    owner_page.goto(f"requests/{request.id}")
    unpaced_text = f"of the {format_amount(budget.unpaced_remaining)} left to unpaced requests"
    check_page(owner_page, "preview-unpaced", unpaced_text, "more than is left")
    rika_page.goto(f"requests/{approve_study(cluster, request).id}")
    check_page(rika_page, "request-paced-share", "kept for paced requests")
    click_button(rika_page, "Start run")
    refusal_texts = "No run was started", "Nothing was charged", "1 of 1 run left"
    check_page(rika_page, "run-paced-share-refused", *refusal_texts)
    assert owner.list_debits(DATASET, request_id=request.id) == []
    rika_page.get_by_label("Minimum contributors").fill("1")
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-paced-share", "there is no result", "kept for paced requests")
    rika_page.goto(f"datasets/{DATASET}")
    dataset_text = f"{format_amount(budget.unpaced_remaining)} of it for requests that are not"
    check_page(rika_page, "dataset-paced", dataset_text)
    rika_page.goto("datasets")
    check_page(rika_page, "datasets-paced", f"{format_amount(budget.unpaced_remaining)} unless")
    owner_page.goto(f"requests/{submit_study(cluster, paced=True, collaborators='all').id}")
    paced = format_amount(budget.paced_remaining)
    paced_text = f"{paced} of the {paced} left to paced requests"
    check_page(owner_page, "preview-paced", paced_text, "would be declined", "later budgets")
    owner.set_policy(DATASET, library_cap=0)
    owner_page.reload()
    check_page(owner_page, "preview-library-cap", f"0 of the {paced} left", "library cap is 0 a")
    owner.set_policy(DATASET, library_cap="default")


def test_budget_page_fits_a_small_phone(cluster, owner_page, check_page):
    run_study(cluster, approve_study(cluster, submit_study(cluster)))
    owner_page.set_viewport_size({"width": 320, "height": 600})
    owner_page.goto("budget")
    check_page(owner_page, "budget-phone", "Accountant")


def test_expired_request_costs_nothing(cluster, owner_page, rika_page, check_page):
    other_path = f"requests/{submit_study(cluster).id}"
    owner_page.goto(other_path)
    expect(owner_page.locator(".figure")).to_be_visible()
    other_preview = owner_page.locator("aside").inner_text()
    request = submit_study(cluster, expires_on=get_utc_date() - datetime.timedelta(2))
    owner_page.goto(f"requests/{request.id}")
    expect(owner_page.get_by_role("button", name="Approve")).to_be_visible()
    expect(owner_page.get_by_label("over a tenth")).to_have_count(0)
    owner_page.goto(f"inbox?search={request.id}")
    expect(owner_page.locator("tbody td.number").first).to_have_text("0expired")
    owner_page.goto(f"requests/{approve_study(cluster, request).id}")
    check_page(owner_page, "preview-expired", "Expired", "It can cost nothing more")
    rika_page.goto(f"requests/{request.id}")
    check_page(rika_page, "request-expired", "It has expired")
    owner_page.goto(other_path)
    assert owner_page.locator("aside").inner_text() == other_preview


def test_started_fit_is_previewed_and_continued(cluster, owner, owner_page, rika_page, check_page):
    request = submit_study(cluster, max_runs=1, max_rows_per_patient=1, **LOGISTIC)
    approve_study(cluster, request)
    with cluster.connect("rika") as rika:
        interrupt_fit(rika, request, 1)
    owner_page.goto(f"requests/{request.id}")
    check_page(owner_page, "preview-open-fit", "The most it can still cost", "All runs started")
    stated, spent = owner_page.locator(".figure b").inner_text(), get_charge(owner, request)
    rika_page.goto(f"requests/{request.id}")
    check_page(rika_page, "fit-form", "is charged for each new fit")
    expect(rika_page.locator("input[name=reuse]")).to_have_count(0)
    click_button(rika_page, "Fit the model")
    check_page(rika_page, "fit-continued", "Its rounds took")
    assert float(stated) == pytest.approx(float(get_charge(owner, request) - spent), rel=0.01)
    owner_page.reload()
    check_page(owner_page, "preview-finished-fit", "It can cost nothing more")


def test_fit_that_no_page_has_shown_is_paid_once(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, max_rows_per_patient=1, **LOGISTIC))

    def send_form(**fields):
        """Fit the model as a tab does that is closed before the redirect to the fit."""
        rika_page.goto(f"requests/{request.id}")
        form = {"nonce": rika_page.locator("[name=nonce]").input_value(), **fields}
        headers = {"Origin": rika_page.evaluate("location.origin")}
        reply = rika_page.request.post(rika_page.url, form=form, headers=headers, max_redirects=0)
        if "/calls/" in (location := reply.headers["location"]):
            wait_until(lambda: rika_page.request.get(location, max_redirects=0).status == 303)
        return get_charge(owner, request)

    charge = send_form()
    assert charge > 0 and send_form() == charge
    click_button(rika_page, "Fit the model")
    check_page(rika_page, "fit-delivered", "Its rounds took")
    assert get_charge(owner, request) == charge
    assert send_form() == charge
    assert send_form(repeat="on") > charge


def test_advice_to_leave_out_a_hospital_can_be_followed(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, **COUNT))
    owner.set_policy(DATASET, request_cap=0)
    try:
        rika_page.goto(f"requests/{request.id}")
        check_page(rika_page, "request-capped", "spending cap for one request")
        rika_page.get_by_label("Margin").fill("2000")
        click_button(rika_page, "Start run")
        check_page(rika_page, "run-refused", "No run was started", "Leave out that dataset")
        rika_page.get_by_label(f"Leave out {DATASET}").check()
        click_button(rika_page, "Start run")
        check_page(rika_page, "run-subset", "1 of 1 hospital contributed")
    finally:
        owner.set_policy(DATASET, request_cap="default")


def test_relative_margin_reuses_values_and_keeps_its_outcome(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, **COUNT))
    run_study(cluster, request)
    charge = get_charge(owner, request)
    rika_page.goto(f"requests/{request.id}")
    rika_page.get_by_label("Margin").fill("0.0001%")
    rika_page.get_by_label("Run again").check()
    rika_page.get_by_label("Reuse released values").check()
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-not-met", "NOT met")
    rika_page.reload()
    check_page(rika_page, "run-not-met", "NOT met", "took 0 of", "noise is that of epsilon 0.1.")
    assert get_charge(owner, request) == charge
    rika_page.goto(f"runs?request={request.id}")
    expect(rika_page.get_by_role("columnheader", name="Epsilon asked")).to_be_visible()


def test_retry_at_another_epsilon_is_refused(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, **COUNT))
    with cluster.connect("hospital-02-owner-1") as other_owner:
        other_owner.revoke_request(request.id, "The study has ended.")
    run_study(cluster, request, epsilon="0.02")
    charge = get_charge(owner, request)
    rika_page.goto(f"requests/{request.id}")
    rika_page.get_by_label("Reuse released values").check()
    click_button(rika_page, "Start run")
    check_page(rika_page, "retry-refused", "No run was started", "that run's epsilon, 0.02")
    assert get_charge(owner, request) == charge


def test_run_form_keeps_the_boxes_that_lower_its_cost(cluster, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, epsilon="0.01", **COUNT))
    run_study(cluster, request, datasets=[DATASET])
    rika_page.goto(f"requests/{request.id}")
    rika_page.get_by_text("Leave out hospitals").click()
    labels = "Leave out hospital-02/visits", "Reuse released values"
    boxes = list(map(rika_page.get_by_label, labels))
    for box in boxes:
        box.check()
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-repeated", "You have asked this exact question before")
    rika_page.go_back()
    for box in boxes:
        expect(box).to_be_checked()
        expect(box).to_be_visible()
    rika_page.get_by_label("Run again").check()
    rika_page.get_by_label("Deadline").fill("soon")
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-refused", "No run was started")
    for box in boxes:
        expect(box).to_be_checked()


def test_stored_result_opens_without_the_hub(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1, keeps_results=True)
    result = run_study(cluster, approve_study(cluster, submit_study(cluster)))
    cluster.stop(*cluster.get_node_names("hub"), force=True)
    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"runs/{result.run.id[:12]}")
    check_page(page, "run-without-hub", "1 of 1 hospital contributed", "Visits in total")
