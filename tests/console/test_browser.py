"""The console in headless Chromium, against running clusters."""

import csv
import re
import tomllib
from decimal import Decimal
from pathlib import Path

from playwright.sync_api import expect

from riverbend.audit.verify import verify_export
from tests.console.actions import click_button, click_link, download_file
from tests.console.studies import approve_study, run_study, submit_study
from tests.examples import EXAMPLE_PATHS

EXAMPLES = Path(__file__).parents[2] / "examples"
MARKUP = '<img src=x onerror="alert(1)"><script>alert(2)</script> {{ 7 * 7 }} & "quoted"'


def read_example(name, cluster):
    text = (EXAMPLES / name).read_text()
    return re.sub(r"datasets = \[[^]]*\]", f"datasets = {cluster.datasets}", text)


def submit_in_editor(rika, source, check_page):
    click_link(rika, "New request")
    check_page(rika, "editor-empty", "Check it before you submit")
    click_button(rika, "Check")
    expect(rika.get_by_role("status")).to_contain_text("The request is valid.")
    rika.get_by_label("Request file").fill(source.replace("FROM visits", "FROM vi\u200bsits"))
    click_button(rika, "Check")
    line_number = source.count("\n", 0, source.index("FROM visits")) + 1
    check_page(rika, "editor-error", "U+200B", f"line {line_number},")
    file = {"name": "study.toml", "mimeType": "text/plain", "buffer": source.encode("utf-16")}
    rika.get_by_label("Open a file").set_input_files(file)
    expect(rika.locator("#file-error")).to_be_visible()
    rika.get_by_label("Open a file").set_input_files(file | {"buffer": source.encode("utf-8-sig")})
    expect(rika.get_by_label("Request file")).to_have_value(source)
    click_button(rika, "Check")
    check_page(rika, "editor-check", "The request is valid.", "Expected noise")
    click_button(rika, "Dry run")
    check_page(rika, "editor-dry-run", "These numbers are synthetic", "mean_days")
    click_button(rika, "Submit to the data owners")
    check_page(rika, "request-pending", "Approved by 0 of 3 hospitals")


def test_rika_gets_her_answer(create_cluster, open_console, check_page):
    cluster = create_cluster(budget=10, row_counts=[400_000] * 3)
    rika = open_console(cluster.get_profile_path("rika"))
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    check_page(rika, "requests-empty", "No requests yet")
    for page, path, text in (
        (rika, "runs", "No runs yet"),
        (owner, "budget", "Nothing spent"),
        (owner, "ledger", "Nothing has left the hospital"),
        (owner, "inbox", "Nothing to decide"),
    ):
        page.goto(path)
        check_page(page, f"{path}-empty", text)
    click_link(rika, "Datasets")
    check_page(rika, "datasets", "10 of 10")
    click_link(rika, "hospital-02/visits")
    check_page(rika, "dataset", "length_of_stay", "0 to 365")

    source = read_example("diabetes.toml", cluster).replace("epsilon = 0.1", "epsilon = 1")
    fields = tomllib.loads(source)
    first_sql = fields["sql"].replace(" AND admit_date >= $since", "")
    first_fields = {"sql": first_sql, "parameters": {"pattern": fields["parameters"]["pattern"]}}
    with cluster.connect("rika") as client:
        client.withdraw_request(client.submit_request(fields | first_fields).id)
        submit_in_editor(rika, source, check_page)
        request = client.submit_request(fields)
    assert request.id in rika.url

    approve_study(cluster, request, ["hospital-02"])
    click_link(owner, request.title)
    check_page(owner, "review", request.id, request.purpose, "5 of the 10 left", "no patient")
    assert owner.locator(".code li").all_text_contents() == request.sql.splitlines()
    assert owner.locator(".chips code").all_inner_texts() == list(request.document.columns_read)
    expect(owner.locator(".added").last).to_contain_text("admit_date >= $since")
    owner.get_by_label("over a tenth").check()
    click_button(owner, "Approve")
    check_page(owner, "inbox-approved", f"You approved “{request.title}”", "Nothing to decide")
    expect(rika.locator("aside")).to_contain_text("Approved by 2 of 3 hospitals")
    approve_study(cluster, request, ["hospital-03"])

    rika.get_by_label("pattern").select_option("E11%")
    rika.get_by_label("since").fill("2015-01-01")
    rika.get_by_label("Epsilon").fill("2")
    click_button(rika, "Start run")
    check_page(rika, "run-refused", "No run was started", "exceeds the request's 1")
    rika.get_by_label("Epsilon").fill("1")
    rika.get_by_label("Deadline").fill("10")
    cluster.stop(*cluster.get_node_names("hospital-03"), force=True)
    click_button(rika, "Start run")
    check_page(rika, "run-progress", "Waiting for 1 of 3 hospitals", "hospital-03: waiting")
    check_page(rika, "run-result", "2 of 3 hospitals contributed", "hospital-03: excluded It did")
    with cluster.connect("rika") as client:
        result = client.wait_for_result(client.list_runs()[0].id)
    check_result(cluster, rika, result, check_page)
    check_ledger(cluster, owner, result, check_page)

    rika.goto(f"requests/{request.id}")
    rika.get_by_label("since").fill("2015-01-01")
    check_page(rika, "request-integrated", "4 of 5 runs left")
    click_button(rika, "Start run")
    check_page(rika, "run-incomplete-reused", "nothing was spent", result.run.id[:12])
    rika.goto(f"requests/{request.id}")
    rika.get_by_label("since").fill("2015-01-01")
    rika.get_by_label("Run again").check()
    click_button(rika, "Start run")
    check_page(rika, "run-second", "Waiting for 1 of 3 hospitals")
    click_link(rika, "Runs")
    check_page(rika, "runs", "Incomplete", "Running")


def check_result(cluster, rika, result, check_page):
    assert rika.locator(".values tbody tr").count() == len(result.rows) == 18
    assert rika.locator(".chart .point").count() == rika.locator(".chart .interval").count() == 18
    rows = list(csv.DictReader(download_file(rika, "Download CSV").read_text().splitlines()))
    assert [int(row["stays"]) for row in rows] == [row["stays"] for row in result.rows]
    assert [int(row["stays_low"]) for row in rows] == [
        row["stays"][0] for row in result.noise_intervals
    ]
    path = download_file(rika, "Download signed export")
    report = verify_export(path, cluster.directory / "authority/ca.pem")
    assert (report.rows, report.excluded) == (result.rows, {"hospital-03": "deadline"})
    click_link(rika, "mean_days")
    check_page(rika, "run-means", "mean_days by age_band")


def check_ledger(cluster, owner, result, check_page):
    click_link(owner, "Budget")
    check_page(owner, "budget", "Left in", "By researcher", "rika")
    assert owner.locator(".tiles b").all_inner_texts() == ["9", "1", "10"]
    click_link(owner, "Ledger")
    check_page(owner, "ledger", "Released", "pattern=E11%")
    path = download_file(owner, "Download the audit export")
    report = verify_export(path, cluster.directory / "authority/ca.pem")
    assert (report.release_count, report.budgets[0].spent) == (1, Decimal(1))
    click_link(owner, "See all")
    check_page(owner, "release", "Exactly what left", result.run.id)
    tables = download_file(owner, "Download CSV").read_text().split("\n\n")
    rows, [cutoff_counts], [[omitted_count]] = (
        list(csv.reader(text.splitlines()))[1:] for text in tables
    )
    assert omitted_count.lstrip("-").isdigit()
    values = [int(row[index]) for index in range(2, len(rows[0])) for row in rows]
    assert [*values, *map(int, cutoff_counts)] == result.partials["hospital-01"]


def test_data_owner_decides_in_bulk(cluster, open_console, check_page):
    datasets = cluster.datasets[1:2]
    paths = EXAMPLE_PATHS[1:8]
    requests = [
        submit_study(cluster, name, **tomllib.loads(path.read_text()) | {"datasets": datasets})
        for path, name in zip(paths, cluster.researchers * 3, strict=False)
    ]
    owner = open_console(cluster.get_profile_path("hospital-02-owner-2"))
    check_page(owner, "inbox", "7 requests awaiting")
    expect(owner.get_by_role("button", name="Approve selected")).to_be_disabled()
    owner.get_by_label("Select all").check()
    owner.get_by_label(f"Select {requests[0].title}").uncheck()
    click_button(owner, "Approve selected…")
    check_page(owner, "bulk-approve", "Approve 6 requests?", requests[1].sql.splitlines()[0])
    owner.get_by_label(requests[1].title).uncheck()
    with cluster.connect(requests[2].author) as author:
        author.withdraw_request(requests[2].id)
    late_request = submit_study(cluster, datasets=datasets)
    click_button(owner, "Approve selected")
    check_page(owner, "bulk-failure", requests[2].title, "the request is withdrawn")
    expect(owner.locator(".notice.success")).to_have_count(4)
    click_link(owner, "Back to the inbox")
    for request in requests[:2]:
        owner.get_by_label(f"Select {request.title}").check()
    click_button(owner, "Reject selected…")
    owner.get_by_label("Reason").fill("No ethics approval")
    check_page(owner, "bulk-reject", "Reject 2 requests?")
    click_button(owner, "Reject selected")
    check_page(owner, "inbox-rejected", "You rejected 2 requests", "1 request awaiting")
    click_link(owner, "All requests")
    for request in requests[3:5]:
        owner.get_by_label(f"Select {request.title}").check()
    click_button(owner, "Revoke selected…")
    click_button(owner, "Revoke selected")
    check_page(owner, "requests", "You revoked 2 requests")
    owner.set_viewport_size({"width": 420, "height": 800})
    check_page(owner, "requests-narrow")
    with cluster.connect("admin") as admin:
        decisions = [
            admin.get_request(request.id).decisions[datasets[0]]
            for request in (*requests, late_request)
        ]
    expected = ["rejected"] * 2 + ["pending"] + ["revoked"] * 2 + ["approved"] * 2 + ["pending"]
    assert [decision.state for decision in decisions] == expected
    assert decisions[0].reason == "No ethics approval"


def test_users_text_stays_text(cluster, open_console, check_page):
    keys = ["=1+1", "</text><script>alert(3)</script>"]
    sql = (
        f"-- {MARKUP}\nSELECT CASE WHEN age < 40 THEN '{keys[0]}' ELSE '{keys[1]}' END AS "
        '"@<b>", COUNT(*) AS "=<i>" FROM visits WHERE diagnosis_code <> \'\u041511\' GROUP BY 1'
    )
    request = submit_study(
        cluster,
        title=MARKUP + "W" * 100,
        purpose=f"{MARKUP}\nzero\u200bwidth",
        sql=sql,
        datasets=[cluster.datasets[0], cluster.datasets[2]],
    )
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    check_page(owner, "text-inbox", MARKUP)
    click_link(owner, MARKUP)
    check_page(owner, "text-review", f"-- {MARKUP}", "zero\\u200bwidth", "not plain ASCII")
    assert owner.locator(".code mark").get_attribute("title") == "U+0415"
    approve_study(cluster, request, ["hospital-01", "hospital-03"])
    owner.reload()
    owner.get_by_text("Revoke…").click()
    owner.get_by_label("Reason").fill(f"{MARKUP}\u202e")
    check_page(owner, "text-revoke")
    click_button(owner, "Revoke for good")
    check_page(owner, "text-refused", "Nothing was decided", "U+202E")
    owner.goto(f"requests/{request.id}")
    owner.get_by_text("Revoke…").click()
    owner.get_by_label("Reason").fill(f"Reason {MARKUP}")
    click_button(owner, "Revoke for good")
    check_page(owner, "text-revoked", f"You revoked “{MARKUP}")
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    check_page(rika, "text-request", f"Reason {MARKUP}")
    click_button(rika, "Start run")
    check_page(rika, "text-result", keys[1], "=<i> by @<b>", "has revoked the approval")
    assert rika.locator("main :is(img, script, i)").count() == 0
    header, *rows = csv.reader(download_file(rika, "Download CSV").read_text().splitlines())
    assert header[:2] == ["'@<b>", "'=<i>"]
    assert {row[0] for row in rows} == {"'=1+1", keys[1]}


def test_charts_of_any_shape(cluster, open_console, check_page):
    rika = open_console(cluster.get_profile_path("rika"))
    month = "date_trunc('month', admit_date) AS month"
    for name, keys, row_count, panel_count in (
        ("total", "", 1, 1),
        ("categories", "visit_type,", 4, 1),
        ("three-keys", f"{month}, visit_type, sex,", 2304, 3),
        ("wide", "age, length_of_stay // 10 AS band,", 4107, 12),
    ):
        sql = f"SELECT {keys} COUNT(*) AS visits FROM visits {'GROUP BY ALL' if keys else ''}"
        request = submit_study(cluster, sql=sql, epsilon=20, datasets=cluster.datasets[2:])
        result = run_study(cluster, approve_study(cluster, request, ["hospital-03"]))
        rika.goto(f"runs/{result.run.id}")
        check_page(rika, f"chart-{name}", f"{row_count:,} row")
        assert rika.locator("svg.chart").count() == panel_count
    click_link(rika, "Next")
    expect(rika.get_by_label("Pages")).to_contain_text("Page 2 of 42")


def test_failures_are_explained(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1, budget="0.15")
    request = approve_study(cluster, submit_study(cluster))
    rika = open_console(cluster.get_profile_path("rika"))
    for _ in range(2):
        rika.goto(f"requests/{request.id}")
        click_button(rika, "Start run")
        check_page(rika, "run-count", "1 of 1 hospital contributed")
    check_page(rika, "run-reused", "This is that run, and nothing was spent")
    rika.goto(f"requests/{request.id}")
    rika.get_by_label("Run again").check()
    check_page(rika, "request-scarce", "one run can now take 0.05")
    click_button(rika, "Start run")
    check_page(rika, "run-refused", "budget_exhausted", "Nothing was charged")
    rika.get_by_label("Run again").check()
    rika.get_by_label("Minimum contributors").fill("1")
    click_button(rika, "Start run")
    check_page(rika, "run-failed", "there is no result", "budget_exhausted")
    rika.goto("requests/abcdef")
    check_page(rika, "error-not-found", "Not found", "abcdef")
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    submit_study(cluster, title="Visits again")
    check_page(owner, "inbox-scarce", "more than is left")
    operator = open_console(cluster.get_profile_path("hospital-01-operator"))
    check_page(operator, "replicas", "3 of 3", "Leader", "The hub answered")
    follower = next(node for node in cluster.get_status()[3:] if node.role == "follower")
    cluster.stop(follower.name, *cluster.get_node_names("hub"), force=True)
    check_page(operator, "replicas-down", "Unreachable", "Down", "riverbend node check")
    check_page(operator, "replicas-without-hub", "check the hub and the link to it")
    owner.get_by_role("link", name="Ledger").click(no_wait_after=True)
    rika.goto("runs")
    check_page(rika, "error-unavailable", "The network did not answer", "Try again")
    check_page(owner, "ledger-without-hub", request.title, "Released")
