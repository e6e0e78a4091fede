"""The command-line runner: a short soak, and a load whose faults come from outside."""

import subprocess
import sys

from tests.faults.scenario import RUNS_PER_SECOND
from tests.faults.soak import run_soak


async def test_a_short_soak_breaks_no_promise(tmp_path):
    report = await run_soak(tmp_path, seed=0, duration_seconds=30)
    assert report.counts["Debit settled"] and report.counts["Fault cut_power"]


def test_a_used_deployment_is_loaded_and_checked_from_its_profiles(cluster, tmp_path, pytestconfig):
    def run_command(*arguments):
        command = [sys.executable, "-m", "tests.faults", *map(str, arguments)]
        options = {"cwd": pytestconfig.rootpath, "stdout": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, **options)

    for group in ("hospital-01", "hub"):
        path = tmp_path / f"{group}.jsonl"
        options = ["--history", path, "--seconds", 4, "--runs-per-second", RUNS_PER_SECOND]
        with run_command("load", "--profiles", cluster.directory / "profiles", *options) as process:
            assert process.stdout.readline().startswith("loading 3 datasets")
            cluster.stop(cluster.find_leader(group).name, force=True)
            output = process.stdout.read()
        assert process.returncode == 0 and "Run complete" in output, output

    path.write_text(path.read_text().replace('"settled":[', '"voided":['))
    with run_command("check", path) as process:
        assert "VIOLATION released_partials_are_charged" in process.stdout.read()
    assert process.returncode == 1
