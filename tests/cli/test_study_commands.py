import csv
import io
import itertools
import os
import pty
import signal
import subprocess
import sys
from decimal import Decimal

import pyarrow
import pyarrow.csv
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema

REQUEST = """
title = "{title}"
purpose = "A test of the command line"
revision = {revision}
datasets = {datasets}
epsilon = {epsilon}
max_runs = 10
max_rows_per_patient = 100
sql = "SELECT sex, COUNT(*) AS visits FROM visits WHERE age >= $age GROUP BY sex"

[parameters]
age = {{ type = "int", min = 0, max = {max_age} }}
"""
REVISIONS = itertools.count()


class Study:
    def __init__(self, cli, cluster, directory):
        self._cli, self._cluster, self._directory = cli, cluster, directory
        self.rika = self.get_profile("rika")
        self.owner = self.get_profile("hospital-01-owner-1")

    def get_profile(self, name):
        return f"--profile={self._cluster.get_profile_path(name)}"

    def write_request(self, hospitals=(1,), title="Visits by sex", epsilon="0.5", max_age=110):
        path = self._directory / "request.toml"
        datasets = [f"hospital-{number:02}/visits" for number in hospitals]
        fields = {"title": title, "epsilon": epsilon, "max_age": max_age, "datasets": datasets}
        path.write_text(REQUEST.format(revision=next(REVISIONS), **fields))
        return path

    def submit_request(self, author="rika", **fields):
        path = self.write_request(**fields)
        return self._cli.read_json("request", "submit", path, self.get_profile(author))["id"]

    def integrate_request(self, hospitals=(1,), **fields):
        request_id = self.submit_request(hospitals=hospitals, **fields)
        for number in hospitals:
            profile = self.get_profile(f"hospital-{number:02}-owner-1")
            self._cli.run("request", "approve", request_id, profile)
        return request_id

    def get_spent(self):
        return Decimal(self._cli.read_json("dataset", "budget", self.owner)["spent"])


@pytest.fixture
def study(cli, cluster, tmp_path):
    return Study(cli, cluster, tmp_path)


def test_check_and_dry_run_spend_and_submit_nothing(cli, study):
    path, spent = study.write_request(hospitals=(1, 2)), study.get_spent()
    requests = cli.read_json("request", "list", study.rika)
    output = cli.run("request", "check", path, study.rika).stdout
    assert "epsilon 0.5 per run and dataset; 5 for all 10 runs" in output
    assert "visits: ±" in output
    assert cli.read_json("request", "check", path, study.rika)["cell_count"] == 3
    arguments = ("request", "dry-run", path, study.rika, "--rows=1000", "--param=age=18")
    assert "Rows beyond 100 per patient" in cli.run(*arguments).stdout
    assert cli.read_json(*arguments)["parameters"] == {"age": "18"}
    assert cli.read_json("request", "list", study.rika) == requests
    assert study.get_spent() == spent


def test_submitting_asks_to_check_the_names_of_collaborators(cli, study):
    path = study.write_request()
    assert "Collaborators" not in cli.run("request", "submit", path, study.rika).stdout
    path.write_text('collaborators = ["not-yet-certified"]' + path.read_text())
    output = cli.run("request", "submit", path, study.rika).stdout
    assert "Collaborators: not-yet-certified. Check" in output


def test_study_from_request_to_ledger(cli, study, monkeypatch):
    request_id, spent = study.submit_request(hospitals=(1, 2)), study.get_spent()
    submit = ("run", "submit", request_id[:10], "--param", "age=0", study.rika)
    assert "pending" in cli.read_error(6, *submit)
    assert request_id[:12] in cli.run("request", "list", "--inbox", study.owner).stdout
    shown = cli.run("request", "show", request_id[:10], study.owner).stdout
    assert "WHERE age >= $age" in shown
    assert "parameter age: int, from 0 to 110" in shown
    assert "1 of 2 datasets" in cli.run("request", "approve", request_id, study.owner).stdout
    assert request_id[:12] not in cli.run("request", "list", "--inbox", study.owner).stdout
    monkeypatch.setenv("RIVERBEND_PROFILE", study.get_profile("hospital-02-owner-2").split("=")[1])
    assert cli.read_json("request", "approve", request_id)["state"] == "integrated"
    assert "is integrated" in cli.run("request", "wait", request_id, study.rika).stdout

    result = cli.read_json(*submit)

    assert result["contributors"] == ["hospital-01", "hospital-02"]
    *totals, _cutoff_count = [
        sum(values) for values in zip(*result["partials"].values(), strict=True)
    ]
    assert [row["visits"] for row in result["rows"]] == totals
    output = cli.run("run", "show", result["id"][:8], study.rika, "--format=csv")
    assert [list(row.values())[:4] for row in csv.DictReader(io.StringIO(output.stdout))] == [
        [row["sex"], *map(str, (row["visits"], *interval["visits"]))]
        for row, interval in zip(result["rows"], result["noise_intervals"], strict=True)
    ]
    assert "Contributors: hospital-01, hospital-02" in output.stderr
    assert f"{totals[0]:,}" in cli.run("run", "wait", result["id"], study.rika).stdout
    runs = cli.read_json("run", "list", "--request", request_id, study.rika)
    assert [run["id"] for run in runs] == [result["id"]]
    [debit] = cli.read_json("dataset", "ledger", "--request", request_id, study.owner)
    assert (debit["run_id"], debit["epsilon"]) == (result["id"], "0.5")
    assert study.get_spent() == spent + Decimal("0.5")
    spending = cli.read_json("dataset", "budget", "--by=request", study.owner)
    assert {"request_id": request_id, "spent": "0.5"} in spending


def test_repeated_run_is_offered_its_stored_result(cli, study):
    submit = ("run", "submit", study.integrate_request(), "--param=age=40", study.rika)
    first, spent = cli.read_json(*submit), study.get_spent()
    assert cli.read_json(*submit, "--reuse") == first

    controller, terminal = pty.openpty()
    os.write(controller, b"\n")
    command = [sys.executable, "-m", "riverbend", *submit]
    answer = subprocess.run(command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE)
    assert first["id"].encode() in answer.stdout
    assert b"instead of spending epsilon 0.5 again?" in os.read(controller, 65536)
    os.close(controller)
    os.close(terminal)
    assert study.get_spent() == spent

    assert "Pass --reuse" in cli.run(*submit).stderr
    assert study.get_spent() == spent + Decimal("0.5")
    keyed = cli.read_json(*submit, "--idempotency-key=table-1", "--no-wait")
    assert cli.read_json(*submit, "--idempotency-key=table-1")["id"] == keyed["id"]
    assert study.get_spent() == spent + 1


def test_bulk_decisions_need_confirmation_and_survive_one_failure(cli, study):
    author = "researcher-0001"
    request_ids = [study.submit_request(author) for _ in range(3)]
    other_id = study.submit_request("researcher-0002")
    approve_all = ("request", "approve", "--all", "--author", author, study.owner)
    assert "these 3, which can spend epsilon 15" in cli.read_error(3, *approve_all)
    cli.run("request", "withdraw", request_ids[0], study.get_profile(author))
    decided = cli.read_json(*approve_all, "--yes")
    assert {(row["id"], row["state"]) for row in decided} == {
        (request_id, "integrated") for request_id in request_ids[1:]
    }
    reject = ("request", "reject", request_ids[1], other_id, "--reason=too broad", study.owner)
    outcome = cli.run(*reject, expected_exit_code=6)
    assert "acts as a revocation" in outcome.stderr
    assert "1 of 2 decisions did not succeed" in outcome.stderr
    wait = ("request", "wait", other_id, study.get_profile("researcher-0002"))
    assert "by hospital-01-owner-1: too broad" in cli.run(*wait, expected_exit_code=1).stdout


def test_excluded_hospitals_are_named_and_a_failed_run_is_an_error(cli, study, cluster):
    request_id = study.integrate_request(hospitals=(1, 2))
    submit = ("run", "submit", request_id, "--param=age=1", study.rika)
    cli.run("request", "revoke", request_id, study.owner)
    assert "Excluded: hospital-01 (revoked)" in cli.run(*submit).stdout
    pids = [cluster.get_pid(name) for name in cluster.get_node_names("hospital-02")]
    for pid in pids:
        os.killpg(pid, signal.SIGSTOP)
    try:
        outcome = cli.run(*submit, "--deadline=3", expected_exit_code=1)
    finally:
        for pid in pids:
            os.killpg(pid, signal.SIGCONT)
    assert "Excluded: hospital-02 (deadline)" in outcome.stdout
    assert "no hospital contributed" in outcome.stderr


def test_diff_shows_each_change_from_the_authors_earlier_request(cli, study):
    old_id = study.submit_request(title="Amended", max_age=60)
    study.submit_request(title="Unrelated")
    new_id = study.submit_request(title="Amended", epsilon="0.75")
    lines = cli.run("request", "diff", new_id[:10], study.owner).stdout.splitlines()
    assert [line for line in lines if line[0] in "+-" and "revision" not in line] == [
        f"--- {old_id}",
        f"+++ {new_id}",
        "-epsilon: 0.5",
        "+epsilon: 0.75",
        "-parameter age: int, from 0 to 60",
        "+parameter age: int, from 0 to 110",
    ]
    assert cli.read_json("request", "diff", old_id, new_id, study.owner)["lines"] == lines


def test_titles_stay_text_and_a_shortened_list_says_so(cli, study):
    title = "=SUM(A1) [link=x]y[/link]"
    study.submit_request()
    study.submit_request(title=title)
    listing = cli.run("request", "list", "--limit=1", study.owner)
    assert listing.stdout.splitlines()[2].endswith(title)
    assert "Only the newest 1 " in listing.stderr
    output = cli.run("request", "list", "--format=csv", study.owner).stdout
    assert next(csv.DictReader(io.StringIO(output)))["title"] == "'" + title


@pytest.mark.parametrize(
    ("option", "expected_message"),
    [
        ("--param=age", "is not NAME=VALUE"),
        ("--param=age=1", "is given twice"),
        ("--param=height=1", "unknown parameter 'height'"),
        ("--epsilon=nan", "epsilon"),
        ("--epsilon=0", "greater than 0"),
        ("--deadline=nan", "--deadline must be from"),
        ("--dataset=hospital-09/visits", "not one of the request's datasets"),
    ],
)
def test_invalid_run_names_the_cause_and_spends_nothing(cli, study, option, expected_message):
    request_id = study.integrate_request()
    submit = ("run", "submit", request_id, "--param=age=1", study.rika)
    assert expected_message in cli.read_error(3, *submit, option)
    assert cli.read_json("request", "show", request_id, study.rika)["run_count"] == 0


def test_policy_changes_only_what_is_named(cli, study):
    policy = ("dataset", "policy", study.get_profile("hospital-03-owner-1"))
    before = cli.read_json(*policy)
    changed = cli.read_json(*policy, "--researcher-cap=2.5", "--escrow-allowance=0")
    assert changed == before | {"researcher_cap": "2.5", "escrow_allowance": "10"}
    reset = cli.read_json(*policy, "--researcher-cap=default", "--escrow-allowance=default")
    assert reset == before
    assert cli.read_json(*policy, "--named-cap=rika=0.5")["named_caps"] == {"rika": "0.5"}
    assert "lowercase" in cli.read_error(3, *policy, "--named-cap=Rika Oduya=1")
    assert cli.read_json(*policy, "--named-cap=rika=default") == before
    cli.read_error(5, "dataset", "policy", "hospital-03/visits", "--budget=1", study.owner)


def test_datasets_are_listed_with_their_schemas(cli, study, cluster):
    datasets = cli.read_json("dataset", "list", study.rika)
    assert [dataset["name"] for dataset in datasets] == cluster.datasets
    schema = ("dataset", "schema", "hospital-02/visits", study.rika)
    assert cli.read_json(*schema) == datasets[1]["columns"]
    assert "F, M, U" in cli.run(*schema).stdout
    assert cli.read_json("dataset", "budget", "hospital-02/visits", study.rika)["limit"] == "1000"
    assert "unknown dataset" in cli.read_error(4, "dataset", "schema", "x/y", study.rika)


def test_import_replaces_the_rows_and_resets_no_budget(cli, study, tmp_path):
    table = pyarrow.Table.from_batches(generate_batches(load_default_schema(), 300, seed=5))
    path = tmp_path / "visits.csv"
    pyarrow.csv.write_csv(table.rename_columns({"age": "years"}), path)
    with path.open("a") as file:
        file.write("not,a,row\n")
    request_id = study.integrate_request(hospitals=(3,), epsilon=300)
    submit = ("run", "submit", request_id, "--param=age=0", "--no-reuse", study.rika)
    assert sum(row["visits"] for row in cli.read_json(*submit)["rows"]) > 1500

    operator = study.get_profile("hospital-03-operator")
    command = ("dataset", "import", path, "--column=age=years", "--allow-shrink")
    assert "line 302" in cli.read_error(3, *command, operator)
    assert "only an operator" in cli.read_error(5, *command, study.owner)
    assert cli.read_json(*command, "--on-invalid=skip", "--dry-run")["snapshot_id"] is None
    report = cli.read_json(*command, "--on-invalid=skip", "--budget=5000", operator)

    assert (report["row_count"], report["skipped_row_count"]) == (300, 1)
    # Each count's noise has scale 1/3, so their sum stays within 15 of the truth.
    assert abs(sum(row["visits"] for row in cli.read_json(*submit)["rows"]) - 300) < 15
    budget = cli.read_json("dataset", "budget", operator)
    assert (budget["limit"], budget["spent"]) == ("1000", "600")
