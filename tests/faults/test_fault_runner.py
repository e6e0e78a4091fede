"""The command-line runner: a short soak, and a load whose faults come from outside."""

import subprocess
import sys

from riverbend.deploy.provisioning import ClusterSettings
from tests.faults.burst_soak import run_burst_soak
from tests.faults.bursts import BurstOptions
from tests.faults.injector import FaultyCluster
from tests.faults.restore_soak import run_hub_restore_soak
from tests.faults.scenario import RUNS_PER_SECOND
from tests.faults.soak import run_soak


async def test_a_short_soak_breaks_no_promise(tmp_path):
    report = await run_soak(tmp_path, seed=0, duration_seconds=30)
    assert report.counts["Debit settled"] and report.counts["Fault cut_power"]


async def test_restores_of_the_hub_under_load_reverse_nothing(tmp_path):
    report = await run_hub_restore_soak(tmp_path, 0, 12, RUNS_PER_SECOND)
    assert report.counts["Debit settled"] and report.counts["Fault restore_group"]


async def test_bursts_with_faults_break_no_promise(tmp_path):
    options = BurstOptions(row_counts=[3000] * 3, run_count=40, interval_seconds=2, process_count=2)
    report = await run_burst_soak(tmp_path, 0, 1, RUNS_PER_SECOND, options, None)
    assert report.counts["Burst run"] == 80 and report.counts["Exclusion budget_exhausted"]
    assert report.counts["Partial compared with its exact values"]


def test_a_used_deployment_is_loaded_and_checked_from_its_profiles(cluster, tmp_path, pytestconfig):
    def run_command(*arguments):
        command = [sys.executable, "-m", "tests.faults", *map(str, arguments)]
        options = {"cwd": pytestconfig.rootpath, "stdout": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, **options)

    for group, burst_options in (("hospital-01", []), ("hub", ["--bursts", "--burst-runs", 40])):
        path = tmp_path / f"{group}.jsonl"
        options = ["--history", path, "--seconds", 4, "--runs-per-second", RUNS_PER_SECOND]
        options += burst_options
        with run_command("load", "--profiles", cluster.directory / "profiles", *options) as process:
            assert process.stdout.readline().startswith("loading 3 datasets")
            cluster.stop(cluster.find_leader(group).name, force=True)
            output = process.stdout.read()
        assert process.returncode == 0 and "Run complete" in output, output
        assert ("Burst partial" in output) == bool(burst_options), output

    path.write_text(path.read_text().replace('"settled":[', '"reserved":['))
    with run_command("check", path) as process:
        assert "VIOLATION released_partials_are_charged" in process.stdout.read()
    assert process.returncode == 1


def test_only_an_injected_disk_error_excuses_a_crash(tmp_path):
    cluster = FaultyCluster.provision(tmp_path, ClusterSettings(hospital_count=1))
    cluster.attach_disks()
    traceback = "Traceback (most recent call last):\n  File x\n"
    disk_errors = f'{traceback}OSError: [Errno 28] full\n{{"level":"critical","m":"[Errno 5]"}}\n'
    for name in cluster.disks:
        cluster.get_config_path(name).with_name("node.log").write_text('{"level":"info"}\n')
    assert cluster.list_crashes() == []
    log_path = cluster.get_config_path("hub-1").with_name("node.log")
    log_path.write_text(f"{traceback}KeyError: 1\n{disk_errors}")
    assert len(cluster.list_crashes()) == 3
    cluster.disks["hub-1"].get_injected_error_count = lambda: 1
    assert cluster.list_crashes() == [f"hub-1: {traceback}KeyError: 1"]
    for crash in (
        f'{traceback}    log("disk is full")\nKeyError: 1\n',
        f'{traceback}{{"level":"error","m":"[Errno 5]"}}\n',
        "  + Exception Group Traceback (most recent call last):\n  | KeyError: 1\n",
    ):
        log_path.write_text(crash)
        assert len(cluster.list_crashes()) == 1, crash
