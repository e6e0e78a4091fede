import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.local.watchdog import Watchdog
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from tests.deploy.waiting import wait_until


def list_processes(directory):
    """Return the live processes whose command line names a path in directory."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"{directory}/".encode() in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "net"
    watchdog = Watchdog(directory, is_temporary=False)
    yield directory
    if LocalCluster.exists(directory):
        LocalCluster(directory).stop_cluster(force=True)
    watchdog.cancel()


def test_cluster_life_cycle(cli, directory):
    cli.run(
        "cluster", "up", directory, "--hospitals=1", "--replicas=4", "--rows=99", "--budget=2.5"
    )
    nodes = {node["name"]: node for node in cli.read_json("cluster", "status", directory)}
    assert sorted((node["group"], node["role"]) for node in nodes.values()) == [
        *[("hospital-01", "follower")] * 3,
        ("hospital-01", "leader"),
        *[("hub", "follower")] * 2,
        ("hub", "leader"),
    ]
    for node in nodes.values():
        assert os.getpgid(node["pid"]) == node["pid"]
        assert os.getsid(node["pid"]) == os.getsid(0)
        assert not list(Path(node["data_directory"]).rglob("*.key"))
    assert {os.getpgid(pid) for pid in list_processes(directory)} == {
        node["pid"] for node in nodes.values()
    }
    assert "already running" in cli.read_error(6, "cluster", "start", directory, "hub-1")
    assert "no node 'hub-9'" in cli.read_error(4, "cluster", "start", directory, "hub-9")

    os.kill(nodes["hub-1"]["pid"], signal.SIGKILL)
    wait_until(lambda: cli.read_json("cluster", "status", directory)[0]["role"] == "down")
    cli.run("cluster", "start", directory, "hub-1")
    assert cli.read_json("cluster", "status", directory)[0]["pid"] != nodes["hub-1"]["pid"]
    owner = f"--profile={directory}/profiles/hospital-01-owner-2.toml"
    cli.run("dataset", "policy", "--request-cap=1", owner)

    os.killpg(nodes["hospital-01-2"]["pid"], signal.SIGSTOP)
    assert cli.read_json("cluster", "status", directory)[4]["role"] == "unreachable"
    cli.run("cluster", "down", directory)
    assert not list_processes(directory)
    assert not any(Path(node["witness_directory"]).exists() for node in nodes.values())

    assert "Ignored: --budget" in cli.run("cluster", "up", directory, "--budget=7").stderr
    budget = cli.read_json("dataset", "budget", owner)
    assert (budget["limit"], budget["request_cap"]) == ("2.5", "1")


def test_from_files_imports_in_name_order_and_can_be_repeated_after_an_error(
    cli, directory, tmp_path
):
    data_directory = tmp_path / "files"
    data_directory.mkdir()
    batches = generate_batches(load_default_schema(), 50, seed=0)
    table = pyarrow.Table.from_batches(batches)
    pyarrow.parquet.write_table(table[:20], data_directory / "a.parquet")
    (data_directory / "README.md").write_text("not data")
    (data_directory / "b.CSV").write_text("wrong,header\n1,2\n")
    command = ("cluster", "up", directory, "--from-files", data_directory)
    assert "b.CSV" in cli.read_error(3, *command)
    assert "--hospitals is 3" in cli.read_error(3, *command, "--hospitals=3")
    pyarrow.csv.write_csv(table, data_directory / "b.CSV")
    cli.run(*command)
    cluster = LocalCluster(directory)
    paths = [cluster.get_snapshot_path(hospital) for hospital in cluster.hospitals]
    assert [open_snapshot(path).row_count for path in paths] == [20, 50]
    assert (paths[0] / "manifest.json").stat().st_nlink == 3


def test_from_files_takes_a_mapping_and_names_the_file_of_each_dataset(cli, directory, tmp_path):
    data_directory = tmp_path / "files"
    data_directory.mkdir()
    table = pyarrow.Table.from_batches(generate_batches(load_default_schema(), 50, seed=0))
    table = table.append_column("ward", table["age"])
    pyarrow.csv.write_csv(table.rename_columns({"patient_id": "MRN"}), data_directory / "a.csv")
    mapping_path = tmp_path / "mapping.toml"
    mapping_path.write_text('[columns]\npatient_id = "MRN"\n')
    command = ("cluster", "up", directory, "--from-files", data_directory)
    assert "mapping file" in cli.read_error(3, *command)
    assert "--from-files and --rows exclude" in cli.read_error(3, *command, "--rows=10")
    notes = cli.run(*command, "--mapping", mapping_path).stderr
    assert "hospital-01/visits holds a.csv" in notes
    assert "a.csv: ignored the columns 'ward'" in notes
    assert open_snapshot(LocalCluster(directory).get_snapshot_path("hospital-01")).row_count == 50
    assert (directory / ".gitignore").read_text() == "*\n"


@pytest.mark.parametrize(
    ("option", "expected_message"),
    [
        ("--replicas=2", "--replicas must be from 3 to 5"),
        ("--hospitals=0", "--hospitals must be from 1"),
        ("--budget=nan", "budget"),
        ("--rows=-1", "--rows must be from"),
        ("--schema=missing.toml", "missing.toml"),
        ("--from-files=missing", "missing is not a directory"),
        ("--mapping=omop_5_3", "--mapping requires --from-files"),
    ],
)
def test_invalid_option_creates_nothing(cli, tmp_path, option, expected_message):
    assert expected_message in cli.read_error(3, "cluster", "up", tmp_path / "net", option)
    assert not (tmp_path / "net").exists()


def test_directory_with_other_files_is_left_alone(cli, tmp_path):
    (tmp_path / "data").mkdir()
    assert "is not empty" in cli.read_error(3, "cluster", "up", tmp_path)
    assert "is not a cluster" in cli.read_error(4, "cluster", "down", tmp_path)
    assert list(tmp_path.iterdir()) == [tmp_path / "data"]


def start_demo(temporary_directory):
    return subprocess.Popen(
        [sys.executable, "-m", "riverbend", "demo"],
        env=os.environ | {"TMPDIR": str(temporary_directory)},
        cwd=temporary_directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
        # A shell starts a background job, such as a CI step, with SIGINT ignored.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )


def test_demo_prints_an_answer_that_is_signal_and_leaves_nothing(tmp_path):
    demo = start_demo(tmp_path)
    stdout, stderr = demo.communicate()
    assert demo.returncode == 0, stderr
    lines = stdout.replace(",", "").partition("\nage_band")[2].splitlines()[2:6]
    for _, stays, low, _, high, *_ in map(str.split, lines):
        assert int(high) - int(low) < 0.2 * int(stays)
    assert len(lines) == 4
    assert "12 of 12 hospitals contributed" in stdout
    assert stdout.splitlines()[-3].split() == ["hospital-12/visits", "2", "8"]
    assert "12 hospitals send the values" in stdout and "charge epsilon 0 in all" in stdout
    assert int(stdout.replace(",", "").partition("\npatients")[2].splitlines()[2].split()[1]) > 0
    assert not list_processes(tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_demo_leaves_nothing(tmp_path, signal_number):
    demo = start_demo(tmp_path)
    wait_until(lambda: list(tmp_path.glob("*/nodes/hospital-01-1/node.pid")))
    assert list_processes(tmp_path)
    os.killpg(demo.pid, signal_number)
    _, stderr = demo.communicate()
    assert "Traceback" not in stderr
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not list_processes(tmp_path))
    assert not list_processes(tmp_path)
    assert not list(tmp_path.iterdir())
