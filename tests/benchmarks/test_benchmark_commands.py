"""Each benchmark command works at a small size. No test here depends on a measured time."""

import asyncio
import re
import runpy
import shutil
import subprocess
import sys
import typing
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import steps
from benchmarks.deployment import connect_data_owner, find_snapshots
from benchmarks.rows_read import describe_cpu_per_row
from benchmarks.traces import load_trace
from benchmarks.values import check_values
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.storage.snapshot import open_snapshot
from riverbend.system import tracing

SIZES = "--rows 6000 --hospitals 2 --researchers 12"
TRAFFIC = "--statistics count_code_list readmission_rate --runs 10 --bursts 1 --load-processes 1"


def run_benchmark(command):
    process = subprocess.run(
        [sys.executable, "-m", *f"benchmarks.{command}".split()],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """A cluster that was set up step by step, as on several machines."""
    directory = tmp_path_factory.mktemp("steps")
    run_benchmark(f"steps provision {directory} {SIZES} --trace")
    cluster = LocalCluster(directory)
    names = cluster.get_node_names()
    run_benchmark(f"steps generate {directory} {' '.join(names)}")
    try:
        run_benchmark(f"steps start {directory} {' '.join(names)}")
        cluster.wait_until_ready()
        run_benchmark(f"steps publish {directory} hospital-01-1 hospital-02-1")
        run_benchmark(f"steps setup {directory} --statistics count_code_list")
        assert "for planning and loading" in run_benchmark(f"steps wait {directory}")
        assert "10 complete" in run_benchmark(f"steps load {directory} {TRAFFIC}")
        yield directory
        run_benchmark(f"steps stop {directory}")
        assert not any(map(cluster.get_pid, names))
    finally:
        cluster.stop_cluster(force=True)


def test_steps_check_a_hospital_on_its_own(directory):
    output = run_benchmark(f"steps check {directory} hospital-02-1 --last 10 --sample-size 1")
    assert output.endswith("RESULT problems=0 debits=10\n")
    assert "in 9 nodes" in run_benchmark(f"steps usage {directory}")


def test_shards_divide_a_burst(directory, tmp_path):
    (address,) = choose_addresses(1)
    commands = []
    for index in range(2):
        copy = shutil.copytree(
            directory, tmp_path / str(index), ignore=shutil.ignore_patterns("data")
        )
        commands.append(f"steps load {copy} {TRAFFIC} --shard {index} 2 --barrier {address}")
    with ThreadPoolExecutor() as executor:
        outputs = list(executor.map(run_benchmark, commands))
    assert sum(int(re.search(r"(\d+) complete", output)[1]) for output in outputs) == 10
    assert len({re.search(r"at Unix time \S+", output)[0] for output in outputs}) == 1
    assert "burst 2: 10 runs, p50 " in run_benchmark(f"phases {tmp_path}")
    assert "burst 2: 7 runs, p50 " in run_benchmark(f"phases {tmp_path} --omit readmission_rate")


def test_traced_burst_records_every_step_of_every_partial(directory, tmp_path):
    run_benchmark(f"steps sample {directory} --duration 0")
    options = f"--cluster-directory {directory} --check none --trace {tmp_path}"
    output = run_benchmark(f"burst {SIZES} {TRAFFIC} {options}")
    assert run_benchmark(f"phases {tmp_path}") in output
    assert "20 partials, CPU ms each: " in output
    trace = load_trace(tmp_path)
    for outcome in trace.bursts[max(trace.bursts)]:
        for hospital in ("hospital-01", "hospital-02"):
            names = trace.get_times(outcome, hospital).keys()
            assert names == {"submitted", "answered", *typing.get_args(tracing.Step)}


def test_scheduled_fault_restarts_the_largest_hospital(directory):
    cluster = LocalCluster(directory)
    pids = {name: cluster.get_pid(name) for name in cluster.get_node_names()}
    (address,) = choose_addresses(1)
    schedule = f"--faults none restart-hospital --barrier {address}"
    commands = [
        f"steps load {directory} {TRAFFIC} {schedule} --fault-machines 1",
        f"steps faults {directory} {schedule} --settling-seconds 0",
    ]
    with ThreadPoolExecutor() as executor:
        load_output, fault_output = executor.map(run_benchmark, commands)
    assert re.search(r"restart-hospital: p50 .*\n  10 complete", load_output)
    assert re.search(r"in the burst at (\S+)", fault_output)[1] in load_output
    _, hospital = max(zip(cluster.settings.row_counts, cluster.hospitals, strict=True))
    restarted = [name for name, pid in pids.items() if cluster.get_pid(name) not in (pid, None)]
    assert restarted == cluster.get_node_names(hospital)


def test_hosts_go_to_the_hub_and_then_to_the_largest_hospitals():
    settings = ClusterSettings(hospital_count=2, row_counts=[10, 20])
    members = steps.assign_hosts(settings, "abcdefg", 7400)
    addresses = [members[name].address for name in settings.get_node_groups()]
    assert " ".join(addresses) == "a:7400 b:7400 c:7400 g:7400 d:7402 e:7402 d:7400 e:7400 f:7400"


def test_shared_hosts_get_workers_by_row_count(tmp_path):
    options = "--rows 1e8 --hospitals 2 --researchers 1 --max-workers 8 --hosts a b c d e"
    assert steps.main(f"provision {tmp_path} {options}".split()) == 0
    cluster = LocalCluster(tmp_path)
    counts = [cluster.load_node_config(name).worker_count for name in cluster.get_node_names()]
    assert sorted(counts) == [0, 0, 0, 7, 7, 7, 8, 8, 8]


def test_comparison_script_replaces_examples_and_adds_frequent_patients(tmp_path):
    root = Path(__file__).parents[2]
    for name in ("src", "examples"):
        shutil.copytree(root / name, tmp_path / name)
    holdout = root / "benchmarks/holdout"
    subprocess.run([root / "benchmarks/prepare_comparison.sh", tmp_path, holdout], check=True)
    assert {path.name for path in (tmp_path / "examples/temporal").iterdir()} == {
        path.name for path in (holdout / "temporal").iterdir()
    }
    patients = runpy.run_path(tmp_path / "src/riverbend/synthetic/columns.py")["Patients"]
    blocks = [patients(np.random.default_rng(seed), 2**17, 5, 1.15) for seed in range(800)]
    assert 70 <= sum(block.row_counts.max() >= 2_000 for block in blocks) <= 130


def test_wrong_value_is_found(directory):
    cluster = LocalCluster(directory)

    async def get_last_debit():
        async with connect_data_owner(cluster, "hospital-01") as owner:
            return (await owner.list_debits("hospital-01/visits", limit=1))[0]

    debit = asyncio.run(get_last_debit())
    debit = replace(debit, partial=[debit.partial[0] + 10**9, *debit.partial[1:]])
    paths = find_snapshots(cluster, ["hospital-01-1"])
    assert "scales off" in check_values(cluster, paths, {"hospital-01": [debit]}, 1)[0]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("--sample-size 1", "checked 20 of 20 partials"),
        # readmission_rate scans visits more than once, which counts once.
        ("--check none", ": 60,000 rows read; CPU ns per row: workers "),
        (
            "--check none --request-directory benchmarks/holdout --statistics weekday_profile",
            "10 weekday_profile",
        ),
        ("--check sample --sample-size 0", "checked 0 of 20 partials"),
        ("--check none --fault kill-hub-leader", "10 complete"),
        ("--check none --fault kill-owner-leader", "10 complete"),
        ("--check none --fault silent-hub-machine", "10 complete"),
        ("--check none --fault power-loss --fault-duration 1", "10 complete"),
        ("--check none --fault hub-power-loss --fault-duration 1", "10 complete"),
        ("--check none --fault pause-hospital --fault-duration 7 --deadline 5", "runs excluded"),
    ],
)
def test_burst_reuses_a_cluster(directory, options, expected):
    output = run_benchmark(f"burst {SIZES} {TRAFFIC} --cluster-directory {directory} {options}")
    assert expected in output
    assert re.fullmatch(r"RESULT problems=0 .* median_p99_s=[0-9.]+", output.splitlines()[-1])


def test_omop_burst_counts_the_rows_of_scanned_tables(tmp_path):
    options = f"--schema omop --statistics pressure_after_treatment --data-directory {tmp_path}"
    output = run_benchmark(f"burst {SIZES} {TRAFFIC} {options} --sample-size 1")
    row_count = sum(
        open_snapshot(path).get_table(table_name).row_count
        for path in tmp_path.glob("omop/rows-*/[0-9a-f]*")
        for table_name in ("drug_exposure", "measurement")
    )
    assert f": {10 * row_count:,} rows read; CPU ns per row: workers " in output
    assert "checked 20 of 20 partials (2 by DuckDB)" in output


def test_burst_over_imported_files_ends_with_its_incomplete_runs_and_ledgers(tmp_path):
    options = f"--from-files --data-directory {tmp_path} --sample-size 1"
    output = run_benchmark(f"burst {SIZES} {TRAFFIC} {options}")
    assert "exported and imported 6,000 rows" in output
    assert "generated" not in output
    assert " incomplete_runs=0 settled_debits=20 ledger_problems=0 " in output.splitlines()[-1]


def test_cpu_per_row_is_reported_for_workers_and_in_total():
    description = describe_cpu_per_row({"workers": [1.0, 2.0], "clients": [5.0]}, 4 * 10**9)
    assert description.endswith("CPU ns per row: workers 0.750, total 2.000")


def test_overhead():
    output = run_benchmark(
        "overhead --hospitals 2 --runs 10 --bursts 1 --single-runs 3 --rounds 1 --load-processes 1"
    )
    assert "checked 30 of 30 partials" in output
    assert re.search(r"RESULT problems=0 single_ms=[0-9.]+ ", output)


def test_hub():
    output = run_benchmark(f"hub {SIZES} --statistics count_code_list --runs 10 --bursts 1")
    assert "10 runs, 20 answers" in output


def test_suspended_reader():
    output = run_benchmark("suspended_reader --hospitals 1 --reads 20")
    assert re.search(r"RESULT problems=0 result_mb=0\.7 answered=20 disconnected=0 ", output)


def test_commands():
    output = run_benchmark(f"commands {SIZES} --repeats 1 --statistics odds_ratio care_gap")
    assert re.search(r"^run submit odds_ratio( +\d+\.\d+){3}$", output, re.MULTILINE)
    assert re.search(r"^run submit of 2 examples: median .+, slowest ", output, re.MULTILINE)


def test_resources():
    output = run_benchmark(
        f"resources {SIZES} {TRAFFIC} --history-runs 20 --idle-duration 0.5 --sample-size 1"
        " --settling-duration 0"
    )
    rows = re.findall(r"^\| (\w+)[^|]*\| \d.*\|$", output, re.MULTILINE)
    assert rows == ["Disk", "Generating", "Private", "CPU", "Memory", "Burst", "Restart"]
    assert "| Memory after 4, 12 and 20 runs |" in output
    assert "RESULT problems=0 " in output


@pytest.mark.parametrize("fault", ["pause-worker", "slow-replica"])
def test_worker_fault_costs_no_run(fault):
    options = f"--fault {fault} --fault-at 0 --fault-duration 4 --check none"
    assert "10 complete" in run_benchmark(f"burst {SIZES} {TRAFFIC} {options}")


def test_counts_are_timed_alone_and_beside_large_results():
    options = "--preset large-results-and-counts --runs 3 --bursts 1 --sample-size 1"
    output = run_benchmark(f"burst {SIZES} {options}")
    assert "3 runs are large_result and complete" in output
    assert "40 runs are counts alone and complete" in output


def test_mixed_reports_costly_runs_and_large_results_separately():
    options = "--preset mixed --integrated-requests 10 --sample-size 1"
    output = run_benchmark(f"burst {SIZES} {TRAFFIC} {options}")
    assert "1 runs are large_result and complete" in output and "1 runs are costly" in output
