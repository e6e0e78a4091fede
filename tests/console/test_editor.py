"""The editor keeps a researcher's work, and her lists tell the truth at any length."""

from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from riverbend.client.request_text import format_revised_request
from riverbend.client.reviews import review_plan
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.console.actions import click_button, click_link, search_list
from tests.console.studies import approve_study, run_study, submit_study
from tests.examples import EXAMPLE_PATHS

ROOT = Path(__file__).parents[2]
SOURCE = """title = "Visits from an age"
purpose = "Sizing a study"
datasets = ["hospital-01/visits"]
epsilon = 0.1
max_runs = 5
max_rows_per_patient = 3
sql = '''

SELECT COUNT(*) AS visits
FROM visits
WHERE age >= $min_age
'''
[parameters]
min_age = { type = "int", min = 0, max = 90 }
"""


def test_every_statistic_can_be_reopened_and_described():
    schema = load_default_schema()
    paths = [*EXAMPLE_PATHS, *ROOT.glob("tests/acceptance/statistics/*/*.toml")]
    assert len(paths) > 60
    for path in paths:
        draft = load_request_draft(path)
        reopened = load_request_draft(parse_request_text(format_revised_request(draft)))
        assert reopened == replace(draft, revision=draft.revision + 1), path
        plan = compile_statistic(draft.statistic, schema)
        summary = " ".join(review_plan(plan, schema).summary)
        assert all(name in summary for name in plan.columns_read), path


def test_description_has_none_of_the_authors_names():
    sql = """
        WITH alias1 AS (
            SELECT patient_id, MIN(admit_date) AS alias2, BOOL_OR(age >= $min_age) AS alias3
            FROM visits WHERE diagnosis_code = 'B20' GROUP BY patient_id)
        SELECT alias3 AS alias4, SUM(alias5) AS alias7, COUNT(*) FILTER (WHERE alias3) AS alias8
        FROM alias1 JOIN (SELECT *, length_of_stay AS alias5 FROM visits) alias6 USING (patient_id)
        WHERE admit_date > alias2 GROUP BY 1"""
    statistic = load_request_draft(parse_request_text(SOURCE) | {"sql": sql}).statistic
    schema = load_default_schema()
    summary = " ".join(review_plan(compile_statistic(statistic, schema), schema).summary)
    assert "alias" not in summary
    assert all(text in summary for text in ("= 'B20'", "age >= $min_age", "length_of_stay"))


@pytest.mark.parametrize("line", ["WHERE agee >= $min_age", "WHERE age >= >= 1", "WHERE\u200b"])
def test_sql_error_names_the_line_of_the_file(cluster, tmp_path, line):
    path = tmp_path / "study.toml"
    path.write_text(SOURCE.replace("WHERE age >= $min_age", line))
    with cluster.connect("rika") as rika:
        for method in (rika.check_request, rika.dry_run, rika.submit_request):
            with pytest.raises(InvalidRequestError, match=r"line 11\b"):
                method(path)


def test_draft_survives_navigation(cluster, open_console, check_page):
    rika = open_console(cluster.get_profile_path("rika"))
    editor = rika.get_by_label("Request file")
    click_link(rika, "New request")
    rika.wait_for_load_state()
    editor.fill(SOURCE)
    click_link(rika, "Datasets")
    click_link(rika, "New request")
    expect(editor).to_have_value(SOURCE)
    assert rika.locator("#line-numbers").inner_text().split() == [str(n) for n in range(1, 16)]
    click_button(rika, "Check")
    expect(rika.get_by_text("The request is valid.")).to_be_visible()
    click_link(rika, "Datasets")
    expect(rika.locator("h1")).to_have_text("Datasets")
    rika.go_back()
    expect(rika.get_by_text("The request is valid.")).to_be_visible()
    editor.fill(SOURCE.replace("WHERE age", "WHERE agee"))
    expect(rika.get_by_text("The request is valid.")).to_be_hidden()
    rika.reload()
    check_page(rika, "editor-edited", "Check it before you submit")
    click_button(rika, "Check")
    check_page(rika, "editor-line", "agee", "(line 11)")
    editor.fill(SOURCE)
    rika.get_by_label("Parameters of a dry run").fill("min_age=65")
    click_button(rika, "Dry run")
    check_page(rika, "editor-parameters", "with min_age=65")
    click_link(rika, "Start over")
    expect(editor).not_to_have_value(SOURCE)


def test_request_that_cannot_run_says_so_and_reopens(cluster, open_console, check_page):
    author = cluster.researchers[1]
    sql = "SELECT COUNT(*) AS visits FROM visits WHERE sex IN ('F', 'female') OR age > 3"
    used, revoked = (
        approve_study(cluster, submit_study(cluster, author, max_runs=1, sql=sql)) for _ in "ab"
    )
    page = open_console(cluster.get_profile_path(author))
    page.goto(f"requests/{used.id}")
    check_page(page, "request-warning", "The SQL may have a mistake", "Start run")
    run_study(cluster, used)
    for hospital in cluster.hospitals:
        with cluster.connect(f"{hospital}-owner-1") as owner:
            owner.revoke_request(revoked.id)
    page.goto("requests")
    assert page.locator(".badge").all_inner_texts() == ["Revoked", "All runs started"]
    page.goto(f"requests/{revoked.id}")
    check_page(page, "request-revoked", "Every hospital has revoked")
    expect(page.locator("body")).not_to_contain_text("Approved by all")
    click_link(page, "submit a changed one")
    check_page(page, "editor-copy", "New request")
    assert sql in page.get_by_label("Request file").input_value()


def test_long_lists_are_paged_and_searched(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1)
    sql = "SELECT MEDIAN(age) AS age FROM visits WHERE age IN $ages"
    fields = {"sql": sql, "parameters": {"ages": {"type": "int[]", "min": 0, "max": 110}}}
    oldest = approve_study(cluster, submit_study(cluster, title="Oldest", max_runs=200, **fields))
    with cluster.connect("rika") as client:
        ages = list(range(40, 58))
        run_ids = [client.submit_run(oldest.id, {"ages": ages}).id]
        for index in range(104):
            client.submit_request(parse_request_text(SOURCE) | {"revision": index})
            run_ids.append(client.submit_run(oldest.id, {"ages": [index]}).id)
        for run_id in run_ids:
            client.wait_for_result(run_id)
    submit_study(cluster, cluster.researchers[1])
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    check_page(owner, "inbox-long", "105 requests awaiting", "Page 1 of 2")
    for text in ("Rika", "rik", "FROM AN AGE"):
        search_list(owner, text)
        check_page(owner, "inbox-search", "104 requests awaiting")
    owner.get_by_label("Select all").check()
    click_button(owner, "Approve selected…")
    expect(owner.locator("h1")).to_have_text("Approve 100 requests?")
    click_link(owner, "All requests")
    click_link(owner, "Older")
    expect(owner.locator("tbody tr")).to_have_count(6)
    for text in ("oldest", oldest.id[:8]):
        search_list(owner, text)
        expect(owner.locator("tbody tr")).to_have_count(1)
    owner.goto("ledger?researcher=Rik")
    expect(owner.locator("tbody tr")).to_have_count(50)
    click_link(owner, "See all")
    check_page(owner, "release-histogram", "Page 1 of 2")
    assert max(row.locator("th").count() for row in owner.locator("thead tr").all()) <= 3
    rika = open_console(cluster.get_profile_path("rika"))
    click_link(rika, "Runs")
    expect(rika.locator("tbody tr")).to_have_count(100)
    search_list(rika, "56, 57")
    check_page(rika, "runs-search", run_ids[0][:12], ", ".join(map(str, ages)))
    assert rika.locator(".parameters").evaluate("cell => cell.scrollHeight <= cell.clientHeight")
