"""A model in the browser: its review, its fit and its report."""

from tests.console.actions import click_button, download_file
from tests.console.studies import approve_study, submit_study

SQL = """SELECT bool_or(visit_type = 'inpatient') AS admitted, max(age) AS age
    FROM visits WHERE age >= $min_age GROUP BY patient_id"""


def test_model_is_reviewed_and_fitted(cluster, open_console, check_page):
    request = submit_study(
        cluster,
        sql=SQL,
        epsilon=100,
        parameters={"min_age": {"type": "int", "values": [18]}},
        model={"family": "logistic", "formula": "admitted ~ age"},
    )
    page = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    page.goto(f"requests/{request.id}")
    check_page(page, "model-review", "how the odds of admitted depend on age", "5 rounds")
    assert "_fit_" not in page.content()

    approve_study(cluster, request)
    page = open_console(cluster.get_profile_path("rika"))
    page.goto(f"requests/{request.id}")
    check_page(page, "model-request", "A fit needs about")
    click_button(page, "Fit the model")
    check_page(page, "model-fit", "Odds ratios", "min_age=18", "3 of 3 hospitals")
    assert download_file(page, "Download CSV").read_text().startswith("term,estimate,low,high")
    assert "in total over 5 rounds" in download_file(page, "Download report").read_text()
    page.goto("runs")
    check_page(page, "model-runs", "round 5 of fit")
    assert "_fit_" not in page.content()
