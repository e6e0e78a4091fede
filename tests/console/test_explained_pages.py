"""A page explains a cost, a refusal or a weak result in terms that are true and can be followed."""

import datetime
import re
import tomllib
from decimal import Decimal
from pathlib import Path

import pytest
from playwright.sync_api import expect

from riverbend.views.formatting import format_amount
from tests.cli.test_interrupted_spending import CATALOG, LOGISTIC
from tests.console.actions import click_button, open_block_form
from tests.console.studies import approve_study, run_study, submit_study
from tests.console.test_charts import SURVIVAL_PATH
from tests.console.test_stated_costs import COUNT, DATASET, get_charge
from tests.deploy.waiting import wait_until

CUBE_PATH = Path(__file__).parents[2] / "examples/single_pass/surveillance_cube.toml"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """The last test moves it to zCDP."""
    return create_module_cluster(
        hospital_count=2, budget=10, row_counts=[8000] * 2, keeps_results=True
    )


@pytest.fixture
def owner(cluster):
    with cluster.connect("hospital-01-owner-2") as client:
        yield client
        client.set_policy(DATASET, budget=10)


@pytest.fixture
def owner_page(cluster, open_console):
    return open_console(cluster.get_profile_path("hospital-01-owner-1"))


@pytest.fixture
def rika_page(cluster, open_console):
    return open_console(cluster.get_profile_path("rika"))


def exhaust_budget(cluster, owner):
    owner.set_policy(DATASET, budget=owner.get_budget(DATASET).spent)
    with cluster.connect("rika") as rika:
        wait_until(lambda: rika.list_datasets([DATASET])[0].budget.remaining == 0)


def start_run(page, request, margin="", *labels):
    page.goto(f"requests/{request.id}")
    page.get_by_label("Margin").fill(margin)
    for label in labels:
        page.get_by_label(label).check()
    click_button(page, "Start run")


def check_request(page, source):
    page.get_by_label("Request file").fill(source)
    with page.expect_navigation():
        click_button(page, "Check")
    return page.locator("#processed").inner_text()


def test_data_owner_is_told_what_was_decided_and_saved(cluster, owner, owner_page, check_page):
    run_study(cluster, approve_study(cluster, submit_study(cluster)))
    request = submit_study(cluster)
    owner.approve_request(request.id)
    open_block_form(owner_page, request, "Reject", "Too broad")
    assert "Since Riverbend" not in owner_page.locator(".disclosure").inner_text()
    click_button(owner_page, "Reject for good")
    check_page(owner_page, "outcome-override", "You have rejected the request", "overrides")

    owner_page.goto("budget")
    owner_page.get_by_label("Budget per year").fill("12")
    owner_page.get_by_label("Cap per request").fill("abc")
    click_button(owner_page, "Save the policy")
    check_page(owner_page, "policy-invalid", "Not saved: budget 12, cap per request abc.")
    owner_page.get_by_label("Researcher's name").fill("rika")
    owner_page.get_by_label("Her cap").fill("abc")
    click_button(owner_page, "Set the cap")
    check_page(owner_page, "cap-invalid", "The cap of rika must be")
    owner_page.get_by_label("Budget per year").fill("0.01")
    click_button(owner_page, "Save the policy")
    check_page(owner_page, "policy-too-low", "below what is already spent")
    owner_page.reload()
    expect(owner_page.get_by_label("Budget per year")).to_have_value("10")

    expired = approve_study(cluster, submit_study(cluster, expires_on=datetime.date(2020, 1, 1)))
    owner_page.goto(f"requests?search={expired.id}")
    expect(owner_page.locator("tbody .badge").first).to_have_text("Expired")


def test_open_request_beside_an_exhausted_budget(cluster, owner, owner_page, rika_page, check_page):
    request = submit_study(cluster, collaborators="all", max_runs=3, epsilon="0.01", **COUNT)
    approve_study(cluster, request, ["hospital-02"])
    exhaust_budget(cluster, owner)
    owner_page.goto(f"inbox?search={request.id}")
    check_page(owner_page, "inbox-open", "and more in later years")
    owner_page.goto(f"review?action=approve&id={request.id}")
    check_page(owner_page, "review-open", "can also take from later budgets")
    owner_page.get_by_label("over a tenth").check()
    click_button(owner_page, "Approve selected")
    check_page(owner_page, "review-open-approved", "You approved")

    start_run(rika_page, request, "5000")
    check_page(rika_page, "run-exhausted", "No run was started", "Leave out")
    rika_page.goto(f"runs?request={request.id}")
    check_page(rika_page, "runs-after-refusal", "No runs yet")
    start_run(rika_page, request, "5000")
    rika_page.get_by_label(f"Leave out {DATASET}").check()
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-without-exhausted", "1 of 1 hospital contributed")
    with cluster.connect(cluster.researchers[1]) as colleague:
        for _ in range(3):
            colleague.execute_run(request.id, datasets=cluster.datasets[1:])
    owner_page.goto(f"requests?search={request.id}")
    check_page(owner_page, "requests-open", "4 in all, up to 3 each")


def test_refused_check_is_no_run(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, shared=True, paced=True, **COUNT))
    exhaust_budget(cluster, owner)
    rika_page.goto(f"requests/{request.id}")
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-declined", "No run was started", "budget_exhausted")
    rika_page.goto(f"runs?request={request.id}")
    check_page(rika_page, "runs-after-check", "No runs yet")


def test_revoked_hospital_counts_in_no_margin(cluster, owner, rika_page, check_page):
    request = approve_study(cluster, submit_study(cluster, epsilon="0.2", **COUNT))
    owner.revoke_request(request.id)
    exhaust_budget(cluster, owner)
    rika_page.goto(f"requests/{request.id}")
    best = re.search(r"best now is ±(\d+)", rika_page.locator("aside").inner_text())[1]
    start_run(rika_page, request, best)
    check_page(rika_page, "run-revoked", "1 of 2 hospitals contributed")
    with cluster.connect("rika") as rika:
        result = rika.wait_for_result(rika.list_runs(request_id=request.id)[0].id)
        low, high = result.noise_intervals[0]["n"]
        assert high - low == 2 * int(best) and result.charges["hospital-02"] <= request.epsilon
    start_run(rika_page, request, best)
    check_page(rika_page, "run-incomplete", "charge only the excluded hospitals")
    start_run(rika_page, request, "50%")
    check_page(rika_page, "run-revoked-relative", "The relative noise margin was met")
    rika_page.reload()
    check_page(rika_page, "run-met-reloaded", "The relative noise margin was met")


def test_library_statistic_runs_without_a_revoked_hospital(cluster, owner, rika_page, check_page):
    fields = {"collaborators": "all", "shared": True, "paced": True, "epsilon": "0.01"}
    request = approve_study(cluster, submit_study(cluster, **fields, **COUNT))
    owner.revoke_request(request.id)
    exhaust_budget(cluster, owner)
    start_run(rika_page, request)
    check_page(rika_page, "run-library-revoked", "1 of 2 hospitals contributed")


def test_mistakes_are_named_before_any_charge(cluster, rika_page, check_page):
    rika_page.goto("new")
    source = rika_page.get_by_label("Request file").input_value()
    by_sex = source.replace("SELECT", "SELECT sex,")
    assert "may spend" not in source
    for mistake, expected in (
        (source.replace("FROM visits", "FROM visits WHERE hba1c = NULL"), "write IS NULL"),
        (f"expires_on = 2020-01-01\n{source}", "it can never run"),
        (by_sex.replace("FROM visits", "FROM visits WHERE sex = 'f' GROUP BY 1"), "'F', 'M', 'U'"),
    ):
        assert expected in check_request(rika_page, mistake)
    text = check_request(rika_page, source.replace("max_runs", "max_run"))
    assert text.endswith("did you mean max_runs?")
    domain = {"type": "int", "min": 0, "max": 100}
    fields = {"parameters": {"low": domain, "high": domain}}
    sql = "SELECT COUNT(*) AS n FROM visits WHERE age >= $low AND age <= $high"
    request = approve_study(cluster, submit_study(cluster, sql=sql, **fields))
    rika_page.goto(f"requests/{request.id}")
    rika_page.fill("[name='parameter:low']", "80")
    rika_page.fill("[name='parameter:high']", "18")
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-empty-range", "No run was started", "no row can pass it")
    domain = {"type": "date", "min": "2015-01-01", "max": "2025-12-31"}
    fields = {"parameters": {"since": domain, "before": domain}}
    sql = "SELECT COUNT(*) AS n FROM visits WHERE admit_date >= $since AND admit_date < $before"
    request = approve_study(cluster, submit_study(cluster, sql=sql, **fields))
    rika_page.goto(f"requests/{request.id}")
    rika_page.fill("[name='parameter:since']", "2024-01-01")
    rika_page.fill("[name='parameter:before']", "2020-01-01")
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-empty-period", "No run was started", "no row can pass it")


def test_result_that_noise_hides_says_so(cluster, rika_page, check_page):
    for path, parameters in (
        (SURVIVAL_PATH, {"pattern": "N18%", "min_age": 75}),
        (CUBE_PATH, {"setting": "inpatient", "max_stay": 30}),
    ):
        fields = tomllib.loads(path.read_text()) | {"datasets": cluster.datasets, "epsilon": "0.01"}
        request = approve_study(cluster, submit_study(cluster, **fields))
        rika_page.goto(f"runs/{run_study(cluster, request, parameters=parameters).run.id}")
        check_page(rika_page, f"run-{path.stem}", "noise alone can explain the differences")
    request = approve_study(cluster, submit_study(cluster, **CATALOG))
    rika_page.goto(f"requests?search={request.id}")
    check_page(rika_page, "requests-catalog", "· catalog")


def test_costs_across_a_move_to_zcdp(cluster, owner, owner_page, rika_page, check_page):
    model = approve_study(cluster, submit_study(cluster, max_rows_per_patient=1, **LOGISTIC))
    count = approve_study(cluster, submit_study(cluster, max_runs=50, **COUNT))
    with cluster.connect("rika") as rika:
        for _ in range(3):
            rika.fit_model(model.id)
        for _ in range(7):
            rika.execute_run(count.id)
    owner_page.goto(f"ledger/{owner.list_debits(DATASET, request_id=model.id)[0].position}")
    check_page(owner_page, "release-round", "one round of a regression", "own coefficients")
    expect(owner_page.get_by_text("names that the author chose")).to_have_count(0)

    owner.set_policy(DATASET, paced_share="0.7")
    owner_page.goto("budget")
    basic_count = owner.get_budget(DATASET).unpaced_remaining // Decimal("0.1")
    expect(owner_page.locator("#accountant td:nth-child(2)").first).to_have_text(str(basic_count))
    owner.set_policy(DATASET, paced_share=0)

    owner_page.goto("budget")
    check_page(owner_page, "budget-usual", "Runs at your usual epsilon, 0.1")
    stated_count = int(owner_page.locator("#accountant td:nth-child(2)").last.inner_text())
    remaining, spent = owner.get_budget(DATASET).remaining, get_charge(owner, count)
    owner.set_policy(DATASET, accountant="zcdp")
    run_study(cluster, count)
    charge = get_charge(owner, count) - spent
    assert stated_count == pytest.approx(remaining / charge, abs=1)

    request = approve_study(cluster, submit_study(cluster, noise="gaussian", **COUNT))
    start_run(rika_page, request)
    check_page(rika_page, "run-needs-zcdp", "No run was started", "Run on the other datasets")
    rika_page.get_by_label("Leave out hospital-02/visits").check()
    click_button(rika_page, "Start run")
    check_page(rika_page, "run-gaussian-subset", "1 of 1 hospital contributed")
    with cluster.connect("hospital-02-owner-1") as client:
        client.set_policy("hospital-02/visits", accountant="zcdp")
    run_study(cluster, count)

    rika_page.goto("new")
    text = check_request(rika_page, rika_page.get_by_label("Request file").input_value())
    assert format_amount(charge) in text and "its charge is not the run's epsilon" in text
    rika_page.goto(f"datasets/{DATASET}")
    check_page(rika_page, "dataset-zcdp", "and a large one more")

    request = approve_study(cluster, submit_study(cluster, noise="gaussian", **COUNT))
    start_run(rika_page, request, "5%")
    check_page(rika_page, "run-refined", "runs together took")
    check_page(rika_page, "run-refined", f"{get_charge(owner, request):f}")
    expect(rika_page.get_by_text("reused values of earlier runs")).to_have_count(0)
    rika_page.goto(f"runs?request={request.id}")
    check_page(rika_page, "runs-steps", "probe of a margin", "refines")
    rika_page.goto(f"datasets/{DATASET}")
    check_page(rika_page, "dataset-after-run", "Spent")
    assert "awaits the hub" not in rika_page.locator("main").inner_text()

    owner_page.goto("budget")
    owner_page.get_by_label("I accept the move").check()
    click_button(owner_page, "Apply the preset")
    check_page(owner_page, "policy-preset", "You changed only the paced share.")
    available = owner.get_budget(DATASET).unpaced_remaining
    run_count = int(available * Decimal("0.2") / charge)
    owner_page.goto(f"requests/{submit_study(cluster, max_runs=run_count, **COUNT).id}")
    expect(owner_page.get_by_label("over a tenth")).to_be_visible()
