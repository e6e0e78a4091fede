"""The request of docs/cohorts.md, from its files through the review to its result."""

import re
import subprocess
import sys
from pathlib import Path

from riverbend.cohorts.expansion import load_expanded_draft
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.storage.snapshot import open_snapshot
from tests.cohorts.builders import SCHEMA, run_statistic, write_definition
from tests.console.actions import click_button

PAGE = (Path(__file__).parents[2] / "docs" / "cohorts.md").read_text()
NAMES = ("316139: Heart failure", "1503297: metformin")


def run_command(*arguments):
    return subprocess.check_output([sys.executable, "-m", "riverbend", *arguments], text=True)


def test_data_owner_reads_the_true_names(create_cluster, open_console, check_page, tmp_path):
    source = re.search(r"```toml\n(.*?)```", PAGE, re.DOTALL)[1]
    source = source.replace("~/athena", "synthetic").replace(', "hospital-02/omop"', "")
    (request_path := tmp_path / "request.toml").write_text(source.replace("= 0.5", "= 100"))
    (tmp_path / "heart_disease.csv").write_text("concept_id,concept_name\n321588,Common cold\n")
    path = write_definition(tmp_path / "new_users.json", {"DrugExposure": {"CodesetId": 1}})
    snapshot_path = tmp_path / create_synthetic_snapshot(SCHEMA, 50_000, 1, tmp_path)
    cluster = create_cluster(
        hospital_count=1, schema=SCHEMA, budget=10_000, snapshot_paths=[str(snapshot_path)]
    )
    owner_profile = cluster.get_profile_path("hospital-01-owner-1")
    with cluster.connect("rika") as rika:
        request = rika.submit_request(request_path)
        report = run_command("request", "show", request.id, "--profile", owner_profile)
        assert all(name in report for name in NAMES) and "Common cold" not in report
        owner = open_console(owner_profile)
        owner.goto(f"requests/{request.id}")
        check_page(owner, "cohort-review", *NAMES, "FROM drug_exposure")
        click_button(owner, "Approve")
        (row,) = rika.wait_for_result(rika.submit_run(request.id).id).rows
    statistic = load_expanded_draft(request_path).statistic
    assert [(row["persons"],)] == run_statistic(statistic, open_snapshot(snapshot_path)) != [(0,)]

    editor = open_console(cluster.get_profile_path("rika"))
    editor.goto("new")
    source = source.replace('vocabulary = "synthetic"', "")
    editor.get_by_label("Request file").fill(source)
    click_button(editor, "Check")
    check_page(editor, "cohort-file", "code_lists.heart_disease names a file")
    sections = run_command("cohort", "convert", path, "--vocabulary=synthetic", "--name=new_users")
    source = source.partition("file = ")[0] + "codes = [316139]\n" + sections
    editor.get_by_label("Request file").fill(source)
    click_button(editor, "Check")
    check_page(editor, "cohort-check", "The request is valid", *NAMES)
