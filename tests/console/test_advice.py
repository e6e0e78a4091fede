"""Pages name the cause of a mistake or a failure, and its remedy."""

import pytest
from playwright.sync_api import expect

from riverbend import InvalidRequestError
from riverbend.model.request_file import parse_request_text
from riverbend.views.charts import build_chart
from tests.console.actions import click_button, click_link, search_list
from tests.console.studies import approve_study, run_study, submit_study

OWNER = "hospital-01-owner-1"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("epsilon = .5", "such as 0.5"),
        ("epsilon = 0,1", "such as 0.5"),
        ("title = Visits by age", "put text in quotes"),
        ("SELECT COUNT(*) FROM visits WHERE sex = 'F'", "put the SQL between"),
        ('max_runs = 1\ntitle = "Visits', "line 2.*close the quote"),
        ('max_runs = 1\nsql = """\nSELECT 1\n', 'close the """ of line 2'),
    ],
)
def test_toml_error_has_a_remedy(text, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_request_text(text)


def test_long_chart_labels_stay_distinct():
    names = [f"Type 2 diabetes mellitus with {kind} complications" for kind in ("renal", "ocular")]
    chart = build_chart("n", [{"name": name, "n": 5} for name in names], [{"n": (4, 6)}] * 2)
    assert "renal" in chart.x_labels[0] and "ocular" in chart.x_labels[1]


def test_noise_caps_pages_and_phone_width(cluster, open_console, check_page):
    sql = "SELECT age, sex, month(admit_date) AS month, COUNT(*) AS n FROM visits GROUP BY 1, 2, 3"
    request = approve_study(cluster, submit_study(cluster, sql=sql))
    result = run_study(cluster, request)
    rika, owner = (open_console(cluster.get_profile_path(name)) for name in ("rika", OWNER))
    for page in (rika, owner):
        page.set_viewport_size({"width": 375, "height": 700})
    rika.goto(f"runs/{result.run.id}")
    check_page(rika, "phone-run", "Most values of n are smaller than their noise margin")
    expect(rika.get_by_role("link", name="Runs", exact=True)).to_be_in_viewport(ratio=0.99)
    rika.get_by_label("Page number").fill("7")
    click_button(rika, "Go")
    check_page(rika, "phone-run-page", "Page 7 of")
    expect(rika.locator("#rows")).to_be_in_viewport()
    rika.goto(f"requests/{request.id}")
    expect(rika.locator("main")).not_to_contain_text("would decline")
    with cluster.connect(OWNER) as client:
        with pytest.raises(InvalidRequestError, match="budget has no default"):
            client.set_policy(cluster.datasets[0], budget="default")
        client.set_policy(cluster.datasets[0], researcher_cap="0.1")
    rika.reload()
    check_page(
        rika, "phone-capped", "hospital-01 would decline", "cap for one researcher", "still uses"
    )
    owner.goto("budget")
    check_page(owner, "phone-budget", "Costliest requests")
    owner.goto("ledger?request=zzz")
    check_page(owner, "phone-ledger", "No entry matches")


def test_cancel_keeps_the_filter_and_the_selection(cluster, open_console, check_page):
    for title in ("Stays A", "Stays B"):
        submit_study(cluster, title=title)
    owner = open_console(cluster.get_profile_path(OWNER))
    search_list(owner, "Stays")
    owner.get_by_label("Select Stays B").check()
    click_button(owner, "Approve selected…")
    check_page(owner, "review-one", "Approve 1 request?")
    click_link(owner, "Cancel")
    check_page(owner, "inbox-cancelled", "matching “Stays”", "1 selected")
    expect(owner.get_by_label("Select Stays B")).to_be_checked()


def test_editor_names_datasets_and_the_next_revision(cluster, open_console, check_page):
    sql = (
        "SELECT COUNT(*) AS n FROM (SELECT age, row_number() OVER (PARTITION BY patient_id"
        " ORDER BY admit_date) AS number FROM visits) WHERE number = 1 AND age >= $min_age"
    )
    parameters = {"min_age": {"type": "integer", "min": 0, "max": 90}}
    request = submit_study(cluster, sql=sql, parameters=parameters, revision=6)
    approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters, revision=7))
    with pytest.raises(InvalidRequestError, match=r"a/visits, b/visits; .*: hospital-01/visits"):
        submit_study(cluster, datasets=["a/visits", "b/visits"])
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    check_page(rika, "request-row-number", "the row's position in step 1 = 1")
    rika.goto(f"new?from={request.id}")
    rika.locator("[name=assignments]").fill("min_age = 65")
    rika.locator("button[value=dry-run]").click()
    check_page(rika, "editor-spaced-parameter", "with min_age=65")
    rika.locator("button[value=submit]").click()
    check_page(rika, "editor-repeated", "it is approved by all", "revision = 8")


def test_replicas_page_gives_each_advice_once(cluster, open_console, check_page):
    operator = open_console(cluster.get_profile_path("hospital-01-operator"))
    cluster.stop(*cluster.get_node_names("hub"), force=True)
    check_page(operator, "replicas-without-hub", "ask the hub's operator", "3 of 3")
    cluster.stop("hospital-01-2", "hospital-01-3", force=True)
    check_page(operator, "replicas-notes", "1 of 3", "It does not answer")
    text = operator.locator("main").inner_text()
    assert text.count("It does not answer") == 1 and "`" not in text
