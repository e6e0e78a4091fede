"""Following a message never pays twice, and a paid result can always be shown."""

import os
import re
import shlex
import subprocess
import sys

import pytest

from riverbend.client.base import BaseClient
from riverbend.client.synchronous import Client
from riverbend.protocol import hub_calls
from riverbend.system.errors import UnavailableError
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until


def create_submission(cluster, **fields):
    request = approve_study(cluster, submit_study(cluster, **fields))
    return ("run", "submit", request.id, "--profile", cluster.get_profile_path("rika"))


def count_runs(cluster, submission):
    with cluster.connect("rika") as rika:
        return rika.get_request(submission[2]).run_count


def repeat_as_advised(cli, submission, message):
    advice = re.search(r"--idempotency-key='[\w-]+'", message)
    cli.run(*submission, *(shlex.split(advice[0]) if advice else ()))


@pytest.mark.parametrize("call_type", [hub_calls.SubmitRun, hub_calls.GetRunStatus])
def test_advice_after_a_lost_reply_pays_once(cli, cluster, monkeypatch, call_type):
    submission, call_hub = create_submission(cluster), BaseClient.call_hub

    async def lose_reply(client, call, *arguments, **options):
        reply = await call_hub(client, call, *arguments, **options)
        if isinstance(call, call_type):
            raise UnavailableError("the call may still apply, and repeating it is safe")
        return reply

    with monkeypatch.context() as patch:
        patch.setattr(BaseClient, "call_hub", lose_reply)
        message = cli.read_error(7, *submission)
    repeat_as_advised(cli, submission, message)
    assert count_runs(cluster, submission) == 1


@pytest.mark.parametrize("method_name", ["submit_run", "wait_for_result"])
def test_advice_after_sigterm_pays_once(cli, cluster, monkeypatch, method_name):
    submission, method = create_submission(cluster), getattr(Client, method_name)

    def exit_afterward(*arguments, **options):
        method(*arguments, **options)
        sys.exit(143)

    with monkeypatch.context() as patch:
        patch.setattr(Client, method_name, exit_afterward)
        message = cli.run(*submission, expected_exit_code=143).stderr
    repeat_as_advised(cli, submission, message)
    assert count_runs(cluster, submission) == 1


def test_repeated_key_returns_its_own_run_despite_reuse(cli, cluster):
    submission = create_submission(cluster)
    keyed_submission = (*submission, "--idempotency-key", "table-1", "--reuse")
    expected = cli.read_json(*keyed_submission)
    cli.run(*submission, "--no-reuse")
    assert cli.read_json(*keyed_submission) == expected


def test_noised_date_is_printed(cli, cluster):
    sql = "SELECT DATE '2015-01-01' + CAST(MEDIAN(age) AS INTEGER) AS day FROM visits"
    assert "2015-0" in cli.run(*create_submission(cluster, sql=sql, epsilon=50)).stdout


def test_output_in_an_ascii_locale_and_without_stderr(cli, cluster):
    submission = create_submission(cluster, sql='SELECT COUNT(*) AS "Ménière" FROM visits')
    cli.run(*submission)
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    command = ["sh", "-c", '"$@" 2>&-', "sh", sys.executable, "-m", "riverbend", *submission]
    output = subprocess.check_output([*command, "--reuse", "--format", "csv"], env=environment)
    assert output.startswith(rb"M\xe9ni\xe8re,")


def test_warnings_cover_the_schema_of_every_hospital(cli, create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    for hospital, values in zip(cluster.hospitals, (["F", "M"], ["female", "male"]), strict=True):
        (tmp_path / "schema.toml").write_text(
            'table = "visits"\nprivacy_unit = "patient_id"\n[columns]\n'
            'patient_id = { type = "identifier" }\n'
            f'sex = {{ type = "text", values = {values} }}'
        )
        (tmp_path / "visits.csv").write_text(f"patient_id,sex\n1,{values[0]}\n")
        profile = cluster.get_profile_path(f"{hospital}-operator")
        options = ("--schema", tmp_path / "schema.toml", "--profile", profile)
        cli.run("dataset", "import", tmp_path / "visits.csv", "--allow-shrink", *options)
    (tmp_path / "request.toml").write_text(
        f'title = "Women"\npurpose = "Sizing"\ndatasets = {cluster.datasets}\nepsilon = 1\n'
        "max_runs = 1\nmax_rows_per_patient = 1\n"
        "sql = \"SELECT COUNT(*) FROM visits WHERE sex = 'F'\""
    )
    with cluster.connect("rika") as rika:
        wait_until(lambda: all(len(item.schema.columns) == 2 for item in rika.list_datasets()))
    for action in ("check", "submit"):
        profile = cluster.get_profile_path("rika")
        outcome = cli.run("request", action, tmp_path / "request.toml", "--profile", profile)
        assert "With the schema of hospital-02/visits" in outcome.stdout + outcome.stderr
