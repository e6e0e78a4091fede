"""The commands and the console show what a request declares, and its estimates."""

import json

import msgspec
import pytest
from playwright.sync_api import expect

from riverbend import InvalidRequestError, inference
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, run_study, submit_study
from tests.inference.test_declared_analyses import PATIENTS, RATE, SURVIVAL

CASES = {
    "Cumulative incidence of admitted_on": {
        "survival": SURVIVAL | {"by": ["sex"], "competing_event": "emergency_on"}
    },
    "Rate of is_admitted": {"rate": RATE | {"by": ["sex"]}},
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(budget=10**4, row_counts=[8000] * 3)


@pytest.mark.parametrize("title", CASES)
def test_estimates_are_shown_without_further_arguments(cli, cluster, open_console, tmp_path, title):  # noqa: F811
    fields = {"sql": PATIENTS, "epsilon": 20, "max_rows_per_patient": None} | CASES[title]
    request, section = submit_study(cluster, **fields), next(iter(CASES[title]))
    owner = ["--profile", cluster.get_profile_path("hospital-01-owner-1")]
    review = " ".join(cli.run("request", "show", request.id, *owner).stdout.split())
    assert f"{section}.by: sex" in review and "the author's names for columns" in review
    result = run_study(cluster, approve_study(cluster, request))
    estimate = inference.estimate_rate if section == "rate" else inference.estimate_survival
    assert estimate(result).rows == result.estimates[-1].rows
    hospitals = {row["hospital"] for row in estimate(result, by_hospital=True).rows}
    assert hospitals == {*cluster.hospitals, "all"}
    assert result.plot().axes[0].get_title() == title

    profile = ["--profile", cluster.get_profile_path("rika")]
    assert title in cli.run("run", "wait", result.run.id, *profile).stdout
    document = json.loads(
        cli.run("run", "wait", result.run.id, "--format", "json", *profile).stdout
    )
    assert document["estimates"][0]["rows"][0] == result.estimates[0].rows[0]
    report = " ".join(cli.run("run", "report", result.run.id, *profile).stdout.split())
    assert report.count(result.estimates[0].method) == 2
    source = {"title": "t", "purpose": "p", "datasets": cluster.datasets, "max_runs": 1}
    source |= {name: value for name, value in fields.items() if value}
    (path := tmp_path / "request.toml").write_bytes(msgspec.toml.encode(source))
    assert title in cli.run("request", "dry-run", path, *profile).stdout
    output = cli.run("request", "dry-run", path, "--format", "json", *profile).stdout
    assert json.loads(output)["estimates"][0]["title"] == title

    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"runs/{result.run.id}")
    card = page.locator("section.card", has=page.get_by_role("heading", name=title))
    expect(card.locator("svg").first).to_be_visible()
    expect(card.get_by_role("columnheader", name="high", exact=True)).to_be_visible()


def test_a_cohort_that_later_rows_select_cannot_be_submitted(cluster):
    sql = f"{PATIENTS} HAVING year(last_day) <= 2020"
    with pytest.raises(InvalidRequestError, match="because of rows after first_day"):
        submit_study(cluster, sql=sql, survival=SURVIVAL)
