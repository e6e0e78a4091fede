"""Every form of a result states its caveats, and no question is charged twice without notice."""

import contextlib
import csv
import io
import os
import pty
import subprocess
import sys

import pytest

from riverbend.audit.export import format_result
from riverbend.views.results import Caveats, format_result_csv
from tests.console.studies import approve_study, fetch_pages, run_study, submit_study

AGE_LIST = {
    "sql": "SELECT sex, COUNT(*) AS visits FROM visits WHERE age IN $ages GROUP BY sex",
    "parameters": {"ages": {"type": "int[]", "min": 0, "max": 110}},
}


def revoke_request(cluster, request, *hospitals):
    for hospital in hospitals:
        with cluster.connect(f"{hospital}-owner-1") as owner:
            owner.revoke_request(request.id)


@pytest.fixture
def incomplete_result(cluster):
    request = approve_study(cluster, submit_study(cluster, **AGE_LIST))
    revoke_request(cluster, request, "hospital-02", "hospital-03")
    return run_study(cluster, request, parameters={"ages": [42, 41, 40]})


def render_forms(cli, cluster, result):
    """Return the text of each form in which result is shown or exported."""
    show = ("run", "show", result.run.id, "--profile", cluster.get_profile_path("rika"))
    paths = [f"runs/{result.run.id}", f"runs/{result.run.id}/result.csv"]
    page, download = fetch_pages(cluster, "rika", paths)
    return {
        **{name: cli.run(*show, "--format", name).stdout for name in ("table", "csv", "json")},
        "to_csv": result.to_csv(),
        "to_pandas": result.to_pandas().to_csv(),
        "notebook": result._repr_html_(),
        "plot": result.plot().get_supxlabel().replace("\n", " "),
        "console": page,
        "download": download,
        "signed_export": format_result(result),
    }


def test_every_form_names_the_noise_and_the_exclusions(cli, cluster, incomplete_result):
    for name, text in render_forms(cli, cluster, incomplete_result).items():
        assert all(word in text for word in ("hospital-02", "hospital-03", "revoked")), name
        assert "95% interval" not in text, name
        assert "95% noise interval" in text or name in ("to_pandas", "signed_export"), name
    expected = "2 of 3 hospitals excluded: hospital-02 (revoked), hospital-03 (revoked)"
    rows = list(csv.DictReader(io.StringIO(incomplete_result.to_csv())))
    assert [row["excluded_hospitals"] for row in rows] == [expected] * 3
    assert list(incomplete_result.to_pandas()["excluded_hospitals"]) == [expected] * 3


def test_every_form_says_how_many_patients_were_cut_off(cli, cluster, tmp_path):
    request = submit_study(cluster, epsilon=100, max_rows_per_patient=1)
    result = run_study(cluster, approve_study(cluster, request))
    [count], [notice] = result.cutoff_counts, result.cutoff_notices
    assert count.is_detected
    forms = render_forms(cli, cluster, result)
    export, field = forms.pop("signed_export"), f'"patient_count": {count.patient_count}'
    path = tmp_path / "result.jsonl"
    path.write_text(export)
    verify = ("audit", "verify", path, "--ca-certificate", cluster.directory / "authority/ca.pem")
    forms["verification"] = cli.run(*verify).stdout
    assert [name for name, text in forms.items() if notice not in text] == []
    path.write_text(export.replace(field, '"patient_count": 0'))
    assert "patient_count" in cli.read_error(1, *verify)


def test_caveats_replace_no_column_and_need_no_row():
    caveats = Caveats(2, {"hospital-02": "deadline"})
    text = format_result_csv(["excluded_hospitals"], [{"excluded_hospitals": 7}], [{}], caveats)
    [row] = csv.DictReader(io.StringIO(text))
    assert row["excluded_hospitals"] == "7" and "hospital-02" in row["excluded_hospitals_"]
    [header] = format_result_csv(["visits"], [], [], caveats).splitlines()
    assert "hospital-02 (deadline)" in header


def test_incomplete_run_answers_the_same_question(cli, cluster, incomplete_result):
    run = incomplete_result.run
    with cluster.connect("rika") as rika:
        for ages in ([42, 41, 40], [40, 41, 42], "41,40,42,40"):
            for datasets in (None, cluster.datasets[::-1], cluster.datasets[:1]):
                assert rika.find_earlier_run(run.request_id, {"ages": ages}, datasets).id == run.id
        assert rika.find_earlier_run(run.request_id, {"ages": [40, 41]}) is None
        assert rika.find_earlier_run(run.request_id, run.parameters, cluster.datasets[:2]) is None
        assert rika.find_earlier_run(run.request_id, run.parameters, epsilon="0.05") is None
        profile = f"--profile={cluster.get_profile_path('rika')}"
        submit = ("run", "submit", run.request_id, "--param=ages=40,41,42", profile)
        assert cli.read_json(*submit, "--reuse")["id"] == run.id
        assert rika.get_request(run.request_id).run_count == 1
    for options in ([], ["--idempotency-key=new"]):
        assert "charges the other hospitals again" in cli.run(*submit, *options).stderr


def test_complete_run_is_preferred_and_a_key_ignores_list_order(cluster):
    request = approve_study(cluster, submit_study(cluster, **AGE_LIST))
    run = run_study(cluster, request, parameters={"ages": [2, 1]}, idempotency_key="key").run
    revoke_request(cluster, request, "hospital-02")
    assert run_study(cluster, request, parameters={"ages": [2, 1]}).state == "incomplete"
    with cluster.connect("rika") as rika:
        assert rika.find_earlier_run(request.id, {"ages": [1, 2]}).id == run.id
        assert rika.submit_run(request.id, {"ages": [1, 2]}, idempotency_key="key").id == run.id


@pytest.mark.parametrize("approval_count", [2, 3])
def test_approval_count_falls_with_each_revocation(cluster, approval_count):
    hospitals = cluster.hospitals[:approval_count]
    request = approve_study(cluster, submit_study(cluster), hospitals)
    with cluster.connect("rika") as rika:
        for revoked_count, hospital in enumerate(hospitals, 1):
            revoke_request(cluster, request, hospital)
            assert rika.list_requests(limit=1)[0].approval_count == approval_count - revoked_count


def test_a_paid_run_follows_the_warnings_of_its_sql(cli, cluster):
    request = submit_study(
        cluster,
        sql="SELECT COUNT(*) AS visits FROM visits WHERE visit_type IN ($setting, 'inpatient')",
        parameters={"setting": {"type": "text", "values": ["Inpatient", "emergency"]}},
    )
    approve_study(cluster, request)
    warning = "Warning: visit_type is never 'Inpatient'"
    arguments = ["run", "submit", request.id, "--param", "setting=Inpatient"]
    arguments += ["--profile", cluster.get_profile_path("rika")]
    controller, terminal = pty.openpty()
    os.write(controller, b"n\n")
    subprocess.run([sys.executable, "-m", "riverbend", *arguments], stdin=terminal, stderr=terminal)
    os.close(terminal)
    # One read gives at most 4 KiB, which a slow command fills with its progress bar.
    output = b""
    with contextlib.suppress(OSError):
        while chunk := os.read(controller, 65536):
            output += chunk
    os.close(controller)
    assert warning.encode() in output
    with cluster.connect("rika") as rika:
        assert rika.get_request(request.id).run_count == 0
        assert warning in cli.run(*arguments).stderr
        assert rika.get_request(request.id).run_count == 1
