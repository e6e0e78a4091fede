"""A page says what has happened, shows all of it, and loses nothing that its user has typed."""

import contextlib

from playwright.sync_api import expect

import riverbend
from riverbend.views.charts import build_chart
from tests.console.actions import click_button, click_link, download_file
from tests.console.studies import approve_study, run_study, stop_groups, submit_study

DATASET = "hospital-01/visits"


def open_page(cluster, open_console, path, profile="hospital-01-owner-1"):
    page = open_console(cluster.get_profile_path(profile))
    page.goto(path)
    return page


def test_repeated_costly_approval_is_reported_as_made(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=2, budget=1)
    request = submit_study(cluster)
    owner = open_page(cluster, open_console, f"requests/{request.id}")
    owner.get_by_label("over a tenth").check()
    with stop_groups(cluster, "hub"):
        owner.get_by_role("button", name="Approve").click(no_wait_after=True)
        expect(owner.get_by_text("has recorded your approval")).to_be_visible(timeout=90_000)
    click_button(owner, "Repeat the decision")
    check_page(owner, "approval-repeated", f"You approved “{request.title}”")


def test_resent_policy_that_applied_and_was_replaced_says_so(
    create_cluster, open_console, check_page
):
    cluster = create_cluster(hospital_count=1, budget=6)
    owner = open_page(cluster, open_console, "budget")
    profile = cluster.get_profile_path("hospital-01-owner-2")
    with stop_groups(cluster, "hub"), riverbend.connect(profile, timeout_seconds=5) as colleague:
        owner.get_by_label("Budget per year").fill("15")
        click_button(owner, "Save the policy")
        check_page(owner, "policy-unconfirmed", "The hub has not confirmed the change")
        with contextlib.suppress(riverbend.UnavailableError):
            colleague.set_policy(DATASET, budget=9)
    click_button(owner, "Send it again")
    check_page(owner, "policy-replaced", "change applied when you first sent it")
    with riverbend.connect(profile) as colleague:
        assert colleague.get_budget(DATASET).limit == 9


def test_policy_page_names_each_change_and_keeps_defaults_and_typed_values(
    create_cluster, open_console, check_page
):
    cluster = create_cluster(hospital_count=1, budget=6)
    owner = open_page(cluster, open_console, "budget")
    budget_field = owner.get_by_label("Budget per year")
    budget_field.fill("5")
    owner.get_by_label("Researcher's name").fill("rika")
    owner.get_by_label("Her cap").fill("2")
    click_button(owner, "Set the cap")
    check_page(owner, "policy-cap-only", "You changed only the cap of rika.")
    with cluster.connect("hospital-01-owner-2") as colleague:
        colleague.set_policy(DATASET, budget=7)
        budget_field.fill("20")
        click_button(owner, "Save the policy")
        check_page(owner, "policy-typed-values", "from 6 to 7", "Not saved: budget 20.")
        expect(budget_field).to_have_value("7")
        budget_field.fill("20")
        expect(owner.get_by_label("Escrow allowance")).to_have_value("")
        click_button(owner, "Save the policy")
        check_page(owner, "policy-budget-only", "You changed only the budget.")
        expect(owner.get_by_label("Escrow allowance")).to_have_value("")
        assert colleague.set_policy(DATASET, escrow_allowance=1).limit == 20
    owner.reload()
    expect(owner.get_by_label("Escrow allowance")).to_have_value("1")


def test_months_as_text_are_charted_in_order(cluster, open_console, check_page):
    sql = """SELECT strftime(admit_date, '%Y-%m') AS month, COUNT(*) AS visits FROM visits
        WHERE admit_date BETWEEN DATE '2020-01-01' AND DATE '2023-12-31' GROUP BY 1 ORDER BY 1"""
    months = [f"{year}-{month:02}" for year in range(2020, 2024) for month in range(1, 13)]
    study = submit_study(cluster, sql=sql, keys={"month": months})
    result = run_study(cluster, approve_study(cluster, study))
    chart = build_chart("visits", result.rows, result.intervals)
    assert (chart.style, chart.x_labels) == ("line", months)
    rika = open_page(cluster, open_console, f"runs/{result.run.id}", "rika")
    check_page(rika, "run-months", "visits by month", "Bands are")
    expect(rika.locator("main")).not_to_contain_text("The largest")


def test_largest_categories_keep_the_order_of_the_result():
    rows = [{"code": f"E{index:02}", "visits": index * 7 % 40} for index in range(40)]
    chart = build_chart("visits", rows, [{"visits": None}] * len(rows))
    assert chart.x_labels == [row["code"] for row in rows if row["visits"] >= 10]


def test_check_refuses_a_condition_that_no_code_meets(cluster, open_console):
    rika = open_page(cluster, open_console, "new", "rika")
    editor = rika.get_by_label("Request file")
    template = editor.input_value()
    for condition, expected, warning_count in (
        ("LIKE 'E11%'", "Expected noise", 0),
        ("IN ('E11.9', 'E11%')", "Expected noise", 1),
        ("= 'E11%'", "matches no value", 0),
        ("LIKE '$a'", "matches no value", 0),
    ):
        editor.fill(
            template.replace("FROM visits", f"FROM visits WHERE diagnosis_code {condition}")
        )
        with rika.expect_navigation():
            click_button(rika, "Check")
        expect(rika.locator("#processed")).to_contain_text(expected)
        warnings = rika.locator("#processed .warning", has_text="diagnosis_code")
        expect(warnings).to_have_count(warning_count)


def test_csv_of_a_debit_has_every_value_that_left(cluster, open_console):
    run_study(cluster, approve_study(cluster, submit_study(cluster)))
    with cluster.connect("hospital-01-owner-1") as client:
        debit = max(client.list_debits(DATASET), key=lambda item: item.position)
    owner = open_page(cluster, open_console, f"ledger/{debit.position}")
    cells = download_file(owner, "Download CSV").read_text().replace(",", "\n").split("\n")
    values = [int(cell) for cell in cells if cell.lstrip("-").isdigit()]
    assert values == [*debit.partial, debit.noised_omitted_count]


def test_each_draft_is_kept_and_a_replaced_one_can_be_brought_back(cluster, open_console):
    rika = open_page(cluster, open_console, "new", "rika")
    editor = rika.get_by_label("Request file")
    template = editor.input_value()
    editor.fill("draft A")
    rika.goto(f"new?from={submit_study(cluster).id}")
    editor.fill("edited copy")
    click_link(rika, "New request")
    expect(editor).to_have_value("draft A")
    click_link(rika, "Start over")
    expect(editor).to_have_value(template)
    click_button(rika, "Bring back the replaced draft")
    expect(editor).to_have_value("draft A")
    file = {"name": "study.toml", "mimeType": "text/plain", "buffer": b"from a file"}
    rika.get_by_label("Open a file").set_input_files(file)
    expect(editor).to_have_value("from a file")
    click_button(rika, "Bring back the replaced draft")
    expect(editor).to_have_value("draft A")
