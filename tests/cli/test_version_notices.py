"""A request that keeps the SQL rules of an earlier release says so, before and after a run."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.aggregator.cutoffs import VERSION_1_NOTICE, VERSION_2_NOTICE
from riverbend.model.request_file import load_request_draft
from tests.cli.test_result_caveats import render_forms
from tests.console.studies import approve_study, run_study, submit_study

CORRECTED_SQL = "SELECT quantile_disc(age, 0.5) // 10 AS decade, count(*) AS n FROM visits"


@pytest.fixture
def approve_request(cluster, monkeypatch):
    def approve_version(sql, version):
        def load_draft(source):
            draft = load_request_draft(source)
            return replace(draft, statistic=replace(draft.statistic, version=version))

        with monkeypatch.context() as patch:
            patch.setattr("riverbend.client.researcher.load_request_draft", load_draft)
            return approve_study(cluster, submit_study(cluster, sql=sql))

    return approve_version


@pytest.mark.parametrize(("version", "notice"), [(UNSET, VERSION_1_NOTICE), (2, VERSION_2_NOTICE)])
def test_each_submission_and_form_of_a_result_has_the_notice(
    cli, cluster, approve_request, caplog, tmp_path, version, notice
):
    request = approve_request(CORRECTED_SQL, version)
    with cluster.connect("rika") as rika:
        run = rika.submit_run(rika.get_request(request.id).id)
        assert notice in caplog.text
        forms = render_forms(cli, cluster, rika.wait_for_result(run.id))
    profile = "--profile", cluster.get_profile_path("rika")
    forms["submission"] = cli.run("run", "submit", request.id, "--no-wait", *profile).stderr
    (path := tmp_path / "result.jsonl").write_text(forms.pop("signed_export"))
    forms["verification"] = cli.run("audit", "verify", path, *profile).stdout
    for name, text in forms.items():
        assert notice[:40] in " ".join(text.split()), name


def test_sql_that_version_3_compiles_alike_has_no_notice(cluster, approve_request):
    request = approve_request("SELECT count(DISTINCT patient_id) AS n FROM visits", 2)
    assert run_study(cluster, request).cutoff_notices == []
