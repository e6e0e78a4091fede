"""Every page that shows a dataset of several tables, from the editor to the ledger."""

import csv
import re

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.schema import load_schema
from tests.console.actions import click_button, click_link, download_file

SOURCE = '''title = "Results of treated persons"
purpose = "Sizing a study"
datasets = ["hospital-01/omop"]
epsilon = 10
max_runs = 2
max_rows_per_patient = 1
sql = """
SELECT year_of_birth // 50 * 50 AS cohort, COUNT(*) AS results, MEDIAN(value_as_number) AS level
FROM person JOIN measurement USING (person_id)
WHERE person_id IN (SELECT person_id FROM drug_exposure)
  AND NOT EXISTS (SELECT 1 FROM death WHERE death.person_id = person.person_id)
GROUP BY ALL
"""

[bounds]
value_as_number = [0, 300]
'''


def test_a_study_of_several_tables(create_cluster, open_console, check_page, tmp_path):
    schema = load_schema("omop")
    path = tmp_path / create_synthetic_snapshot(schema, 50_000, 1, tmp_path)
    cluster = create_cluster(
        hospital_count=1, schema=schema, budget=1000, snapshot_paths=[str(path)]
    )
    table_names = [table.table for table in schema.tables]
    rika = open_console(cluster.get_profile_path("rika"))
    click_link(rika, "Datasets")
    check_page(rika, "omop-datasets", "hospital-01/omop")
    rika.goto("datasets/hospital-01/omop")
    check_page(rika, "omop-dataset", *table_names, "value_as_number")
    rika.goto("new")
    click_button(rika, "Check")
    check_page(rika, "omop-template", "The request is valid")
    rika.get_by_label("Request file").fill(SOURCE)
    click_button(rika, "Dry run")
    check_page(rika, "omop-dry-run", "Rows beyond 1 per patient")
    click_button(rika, "Submit to the data owners")
    check_page(rika, "omop-pending", "Waiting for the data owners")

    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    click_link(owner, "Results of treated persons")
    check_page(owner, "omop-review", "measurement.value_as_number", "person.year_of_birth")
    summary = owner.locator(".disclosure").inner_text()
    named_tables = set(table_names) & set(re.findall(r"\w+", summary))
    assert named_tables == {"person", "measurement", "drug_exposure", "death"}
    assert "outside the range 0 to 300, in measurement.value_as_number" in summary
    click_button(owner, "Approve")

    click_button(rika, "Start run")
    check_page(rika, "omop-result", "the result is biased", "95% noise interval")
    with download_file(rika, "CSV").open(encoding="utf-8-sig") as file:
        assert sum(int(row["results"]) for row in csv.DictReader(file)) > 100
    owner.goto("budget")
    check_page(owner, "omop-budget", "Privacy budget of hospital-01/omop", "990")
    owner.goto("ledger")
    owner.locator("tbody a[href*='/ledger/']").first.click()
    check_page(owner, "omop-release", "value_as_number")
