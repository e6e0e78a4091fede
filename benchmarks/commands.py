"""The whole-process time of common commands, on a local cluster of the default size."""

import argparse
import asyncio
import json
import resource
import statistics
import subprocess
import sys
import time
import tomllib
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path

from benchmarks import options
from benchmarks.deployment import approve_requests, get_row_counts, run_cluster
from benchmarks.machine import describe_hardware
from benchmarks.workload import EXAMPLES_DIRECTORY, PlannedRun, Traffic, plan_burst
from riverbend.deploy.cluster import LocalCluster

# A mean, a plain count, quantiles, HAVING with ORDER BY, window functions, and 5,184 cells.
_EXAMPLES = (
    "diabetes",
    "single_pass/count_code_list",
    "single_pass/hba1c_quartiles",
    "single_pass/top_diagnosis_chapters",
    "temporal/kaplan_meier",
    "single_pass/surveillance_cube",
)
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


def build_commands(cluster: LocalCluster) -> dict[str, list[str]]:
    """Integrate the examples, and return each command line by its label."""
    paths = {Path(name).name: EXAMPLES_DIRECTORY / f"{name}.toml" for name in _EXAMPLES}
    requests = {
        ("single_pass", name): tomllib.loads(path.read_text(), parse_float=Decimal)
        for name, path in paths.items()
    }
    runs = [
        plan_burst(Traffic(run_count=1), [statistic], get_row_counts(cluster), 0)[0]
        for statistic in asyncio.run(approve_requests(cluster, requests))
    ]
    run = runs[0]
    profile = str(cluster.get_profile_path(run.researcher))
    data_owner_profile = str(cluster.get_profile_path(f"{cluster.hospitals[0]}-owner-1"))
    request_path = cluster.directory / "diabetes.toml"
    # The example names twelve datasets, and the cluster may have fewer.
    lines = paths["diabetes"].read_text().split("]\n", 1)[1]
    request_path.write_text(f'title = "x"\npurpose = "x"\ndatasets = {cluster.datasets}\n{lines}')
    commands = {"--help": [_COMMAND, "--help"]}
    commands |= {f"run submit {item.statistic}": _build_submission(cluster, item) for item in runs}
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
        raise RuntimeError(f"{command} failed: {process.stdout}{process.stderr}")
    return wall_seconds, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. It raises if a command fails."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.commands", description=__doc__)
    options.add_size_options(parser)
    parser.set_defaults(rows=600_000, hospitals=12, researchers=11)
    parser.add_argument("--repeats", type=options.parse_count, default=5)
    parser.add_argument("--directory", type=Path, help="keep the cluster here, and reuse it")
    arguments = options.parse_arguments(parser, argument_list)
    with run_cluster(options.build_settings(arguments), arguments.directory) as cluster:
        print(f"{'seconds':36} {'median':>7} {'maximum':>7} {'CPU':>7}")
        commands = build_commands(cluster)
        for command in commands.values():
            # This writes the bytecode caches, and waits until the workers have planned.
            measure_command(command)
        for label, command in commands.items():
            samples = [measure_command(command) for _ in range(arguments.repeats)]
            wall_seconds, cpu_seconds = zip(*samples, strict=True)
            print(
                f"{label:36} {statistics.median(wall_seconds):7.3f} {max(wall_seconds):7.3f} "
                f"{statistics.median(cpu_seconds):7.3f}"
            )
        print(describe_hardware(cluster.directory))
    return 0


if __name__ == "__main__":
    sys.exit(main())
