"""A noised date appears in every form of a result."""

from tests.cli.test_result_caveats import render_forms
from tests.console.studies import approve_study, run_study, submit_study


def test_every_form_shows_a_median_date(cli, cluster, tmp_path):
    sql = "SELECT sex, median(admit_date) AS day, count(*) AS n FROM visits GROUP BY sex"
    result = run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql, epsilon=5)))
    forms = render_forms(cli, cluster, result)
    del forms["plot"]
    for name, text in forms.items():
        assert result.rows[0]["day"].isoformat() in text, name
    (path := tmp_path / "result.jsonl").write_text(forms["signed_export"])
    cli.run("audit", "verify", path, "--profile", cluster.get_profile_path("rika"))
