"""The whole-process time of common commands, on a local cluster of the default size."""

import argparse
import asyncio
import json
import resource
import statistics
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from decimal import Decimal
from pathlib import Path

from benchmarks import options
from benchmarks.deployment import approve_examples, get_row_counts, run_cluster
from benchmarks.machine import describe_hardware
from benchmarks.workload import EXAMPLES_DIRECTORY, PlannedRun, Traffic, plan_burst
from riverbend.deploy.local.cluster import LocalCluster

# A budget of 10 then lasts for 250 rounds of the 40 examples.
_EPSILON = Decimal("0.001")
_COMMAND = str(Path(sys.executable).with_name("riverbend"))
_API_SCRIPT = """
import json, sys, riverbend
profile, request_id, parameters, epsilon = sys.argv[1:]
with riverbend.connect(profile) as client:
    run = client.submit_run(request_id, json.loads(parameters), epsilon=epsilon)
    sys.exit(client.wait_for_result(run.id).state != "complete")
"""


def _build_submission(cluster: LocalCluster, run: PlannedRun) -> list[str]:
    command = [_COMMAND, "run", "submit", run.request_id[:12], "--epsilon", str(run.epsilon)]
    for name, value in run.parameters.items():
        command += ["--param", f"{name}={value if isinstance(value, str) else ','.join(value)}"]
    return [*command, "--profile", str(cluster.get_profile_path(run.researcher))]


def plan_runs(cluster: LocalCluster, patterns: Sequence[str]) -> list[PlannedRun]:
    """Integrate the matching examples, and return one run of each."""
    traffic = Traffic(run_count=1, min_epsilon=_EPSILON, max_epsilon=_EPSILON)
    return [
        plan_burst(traffic, [statistic], get_row_counts(cluster), 0)[0]
        for statistic in asyncio.run(approve_examples(cluster, patterns))
    ]


def build_other_commands(cluster: LocalCluster, run: PlannedRun) -> dict[str, list[str]]:
    """Return the command lines other than `run submit`, by label."""
    profile = str(cluster.get_profile_path(run.researcher))
    data_owner_profile = str(cluster.get_profile_path(f"{cluster.hospitals[0]}-owner-1"))
    request_path = cluster.directory / "diabetes.toml"
    # The example names twelve datasets, and the cluster may have fewer.
    lines = (EXAMPLES_DIRECTORY / "diabetes.toml").read_text().split("]\n", 1)[1]
    request_path.write_text(f'title = "x"\npurpose = "x"\ndatasets = {cluster.datasets}\n{lines}')
    commands = {"--help": [_COMMAND, "--help"]}
    for label, argument, profile_path in (
        ("run list", [], profile),
        ("request check", [str(request_path)], profile),
        ("request submit", [str(request_path)], profile),
        ("request dry-run", [str(request_path)], profile),
        ("request show", [run.request_id], data_owner_profile),
        ("request approve", [run.request_id], data_owner_profile),
        ("dataset budget", [], data_owner_profile),
    ):
        commands[label] = [_COMMAND, *label.split(), *argument, "--profile", profile_path]
    script_arguments = [profile, run.request_id, json.dumps(run.parameters), str(run.epsilon)]
    commands["Python API, one run"] = [sys.executable, "-c", _API_SCRIPT, *script_arguments]
    return commands


def measure_command(command: Sequence[str]) -> tuple[float, float]:
    """Return the wall and CPU seconds of a command that must succeed."""
    before, started_at = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    process = subprocess.run(command, capture_output=True, text=True)
    wall_seconds = time.perf_counter() - started_at
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    if process.returncode or "\nExcluded: " in process.stdout:
        raise RuntimeError(
            f"{command} failed with exit code {process.returncode}: "
            f"{process.stdout}{process.stderr}"
        )
    return wall_seconds, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def report_commands(commands: Mapping[str, Sequence[str]], repeat_count: int) -> dict[str, float]:
    """Print each command's times, and return its median wall time by label.

    The commands alternate, so that a slow period of the host affects all of them alike.
    """
    rounds = [list(map(measure_command, commands.values())) for _ in range(repeat_count + 1)]
    medians = {}
    # The first round writes the bytecode caches, and waits until the workers have planned.
    for label, *samples in zip(commands, *rounds[1:], strict=True):
        wall_seconds, cpu_seconds = zip(*samples, strict=True)
        medians[label] = statistics.median(wall_seconds)
        print(
            f"{label:40} {medians[label]:7.3f} {max(wall_seconds):7.3f} "
            f"{statistics.median(cpu_seconds):7.3f}"
        )
    return medians


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. It raises if a command fails."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.commands", description=__doc__)
    options.add_size_options(parser)
    options.add_statistics_option(parser)
    parser.set_defaults(rows=600_000, hospitals=12, researchers=11)
    parser.add_argument("--repeats", type=options.parse_count, default=5)
    parser.add_argument("--directory", type=Path, help="keep the cluster here, and reuse it")
    arguments = options.parse_arguments(parser, argument_list)
    with run_cluster(options.build_settings(arguments), arguments.directory) as cluster:
        runs = plan_runs(cluster, arguments.statistics)
        print(f"{'seconds':40} {'median':>7} {'maximum':>7} {'CPU':>7}")
        submissions = {
            f"run submit {run.statistic}": _build_submission(cluster, run) for run in runs
        }
        medians = report_commands(submissions, arguments.repeats)
        report_commands(build_other_commands(cluster, runs[0]), arguments.repeats)
        slowest_label = max(medians, key=medians.__getitem__)
        print(
            f"run submit of {len(medians)} examples: median "
            f"{statistics.median(medians.values()):.3f} s, slowest {medians[slowest_label]:.3f} s "
            f"({slowest_label.split()[-1]})"
        )
        print(describe_hardware(cluster.directory))
    return 0


if __name__ == "__main__":
    sys.exit(main())
