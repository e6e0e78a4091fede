"""Forms keep what a user has chosen, accept what the pages print, and show readable results."""

import pytest
from playwright.sync_api import expect

from tests.cli.test_interrupted_spending import CATALOG
from tests.console.actions import click_button, click_link, download_file, search_list
from tests.console.studies import approve_study, run_study, submit_study
from tests.console.test_stale_pages import list_selected_ids
from tests.console.test_stated_costs import COUNT
from tests.deploy.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=2, budget=10**5)


@pytest.fixture
def rika(cluster, open_console):
    return open_console(cluster.get_profile_path("rika"))


@pytest.fixture
def owner(cluster, open_console):
    return open_console(cluster.get_profile_path("hospital-01-owner-1"))


def open_result(cluster, page, **fields):
    result = run_study(cluster, approve_study(cluster, submit_study(cluster, **fields)))
    page.goto(f"runs/{result.run.id}")
    return result


def test_catalog_query_downloads_twice(cluster, rika):
    result = open_result(cluster, rika, **CATALOG)
    rika.goto(f"library/{result.run.request_id}")
    for _ in range(2):
        with rika.expect_download() as download:
            click_button(rika, "Download CSV")
        assert download.value.path().read_text().startswith("sex,n,")


def test_report_has_the_chart_without_matplotlib(
    cluster, open_console, check_page, monkeypatch, tmp_path
):
    (tmp_path / "matplotlib.py").write_text("raise ImportError")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    page = open_console(cluster.get_profile_path("rika"))
    sql = "SELECT sex, age // 40 AS band, count(*) AS n FROM visits GROUP BY ALL"
    open_result(cluster, page, sql=sql, epsilon=1)
    shapes = page.locator("svg.chart").inner_html()
    html = download_file(page, "Download report").read_text()
    report = page.context.browser.new_page()
    report.set_content(html)
    check_page(report, "report-chart", "n by")
    assert report.locator("svg.chart").inner_html() == shapes
    expect(report.locator(".band").first).to_have_css("fill", "rgb(0, 114, 178)")


def test_survival_curve_near_1_fills_its_axis(cluster, rika, check_page):
    sql = """SELECT band, product(1 - 0.0036 * n / (n + 1)) OVER (ORDER BY band) AS survival
        FROM (SELECT least(age // 15, 5) AS band, count(*) AS n FROM visits GROUP BY 1)"""
    open_result(cluster, rika, sql=sql, epsilon=1000, max_rows_per_patient=1000)
    check_page(rika, "survival-near-1", "survival by band")
    heights = [rika.locator(name).bounding_box()["height"] for name in (".line", "svg.chart")]
    assert heights[0] > heights[1] / 3


def test_next_page_of_a_table_stays_in_view(cluster, rika):
    sql = "SELECT age, sex, count(*) AS n FROM visits GROUP BY ALL"
    open_result(cluster, rika, sql=sql)
    click_link(rika, "Next")
    expect(rika.get_by_text("Page 2 of")).to_be_attached()
    expect(rika.locator("tbody tr").nth(5)).to_be_in_viewport()


@pytest.mark.parametrize(("text", "margin"), [("1,000", 1000), ("±100", 100), ("n=1,000", 1000)])
def test_margin_is_accepted_as_pages_print_it(cluster, rika, check_page, text, margin):
    request = approve_study(cluster, submit_study(cluster, **COUNT))
    rika.goto(f"requests/{request.id}")
    rika.get_by_label("Margin").fill("1,5")
    click_button(rika, "Start run")
    check_page(rika, "margin-ambiguous", "must be a number above 0")
    rika.get_by_label("Margin").fill(text)
    click_button(rika, "Start run")
    check_page(rika, "margin-grouped", "2 of 2 hospitals contributed")
    with cluster.connect("rika") as client:
        (run,) = client.list_runs(request_id=request.id)
        assert run.epsilon == client.quote_margin(request.id, margin).epsilon


def test_parameters_are_in_the_order_of_the_sql(cluster, rika):
    sql = "SELECT count(*) AS n FROM visits WHERE age BETWEEN $min_age AND $max_age"
    parameters = {name: {"type": "int", "min": 0, "max": 99} for name in ("min_age", "max_age")}
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters))
    rika.goto(f"requests/{request.id}")
    names = [item.get_attribute("name") for item in rika.locator("[name^=parameter]").all()]
    assert names == ["parameter:min_age", "parameter:max_age"]


def test_charges_that_round_alike_are_no_range(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=2, budget=10)
    for hospital, budget in zip(cluster.hospitals, ("10", "10.00001"), strict=True):
        with cluster.connect(f"{hospital}-owner-1") as client:
            client.set_policy(f"{hospital}/visits", budget=budget, accountant="zcdp")
    request = approve_study(cluster, submit_study(cluster, **COUNT, epsilon="0.5"))
    with cluster.connect("rika") as client:
        wait_until(lambda: min(cost.charge for cost in client.list_run_costs(request.id)) > 1)
        assert len({cost.charge for cost in client.list_run_costs(request.id)}) == 2
    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"requests/{request.id}")
    check_page(page, "request-equal-charges", "a full run now takes 1.1468 of each budget")


def test_search_of_the_inbox_keeps_the_selection(cluster, owner, check_page):
    titles = ("Asthma stays", "Asthma costs", "Gout stays", "Gout costs")
    requests = [submit_study(cluster, title=title) for title in titles]
    owner.goto("inbox")
    for title in titles[1:3]:
        owner.get_by_label(f"Select {title}").check()
    search_list(owner, "gout")
    check_page(owner, "inbox-search-selection", "2 requests awaiting", "2 selected", "Gout costs")
    assert set(list_selected_ids(owner)) == {requests[1].id, requests[2].id}
    expect(owner.get_by_text("Asthma stays")).to_have_count(0)


def test_approval_waits_for_the_totals(cluster, owner, check_page):
    requests = [
        submit_study(cluster, title="Cheap"),
        submit_study(cluster, title="Dear", epsilon=9000),
    ]
    owner.goto("review?action=approve" + "".join(f"&id={item.id}" for item in requests))
    held_routes = []
    owner.route("**/review?*", lambda route: held_routes.append(route))
    with owner.expect_request("**/review?*"):
        owner.get_by_label("Dear").uncheck()
    click_button(owner, "Approve selected")
    held_routes[0].continue_()
    check_page(owner, "review-after-totals", "You approved “Cheap”")
