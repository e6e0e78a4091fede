"""The table of benchmarks.phases, for recordings whose figures are known."""

from decimal import Decimal

import msgspec
import pytest

from benchmarks import phases
from benchmarks.load import Outcome
from benchmarks.recording import MachineRecording
from benchmarks.workload import PlannedRun

START_TIME = 1000.0
RUN = PlannedRun(
    offset_seconds=0,
    researcher="rika",
    statistic="count",
    category="single_pass",
    request_id="request",
    parameters={},
    datasets=["fast/visits", "slow/visits"],
    epsilon=Decimal(1),
    deadline_seconds=30,
)


def write_machine(directory, node, clock_offset, steps, counters):
    """steps has (seconds, step, measurements), and counters each one's increase in 10 s."""
    (directory := directory / node / "trace").mkdir(parents=True)
    start_time = START_TIME - clock_offset
    recording = MachineRecording(
        core_count=2,
        sync_seconds=0.002,
        round_trip_seconds=0.03,
        clock_offset_seconds=clock_offset,
        node_groups={node: node[:-2]} if steps else {},
        row_counts=dict.fromkeys(RUN.datasets, 10**8),
        sample_times=[start_time, start_time + 10],
        counters={name: [5, 5 + increase] for name, increase in counters.items()},
    )
    (directory / "machine-1.json").write_bytes(msgspec.json.encode(recording))
    records = [(start_time + seconds, step, ["run"], fields) for seconds, step, fields in steps]
    lines = msgspec.json.Encoder().encode_lines(records)
    (directory / f"steps-{node}-7.jsonl").write_bytes(lines + b'[1000.5,"unfinished')


def list_hospital_steps(window_seconds):
    return [
        (0.1, "pulled", {}),
        (0.2, "started", {"job_id": 1, "worker_count": 1}),
        (0.4, "scanned", {"job_id": 1, "cpu_seconds": 0.1, "scan_seconds": 0.2}),
        (0.7, "freed", {"job_id": 1}),
        (0.7, "computed", {}),
        (0.7 + window_seconds, "proposed", {}),
        (0.8 + window_seconds, "held", {}),
        (0.9 + window_seconds, "sent", {}),
        (1.0 + window_seconds, "accepted", {}),
    ]


@pytest.fixture
def lines(tmp_path, capsys):
    hub_steps = [(0.06, "received", {}), (1.95, "closed", {})]
    write_machine(tmp_path, "hub-1", 0, hub_steps, {"stolen": 5})
    write_machine(tmp_path, "fast-1", 40, list_hospital_steps(0), {"busy": 2, "fast-1/children": 2})
    counters = {"busy": 6, "slow-1/replica": 6, "slow-1/thread": 5, "disk": 4, "sent": 1e7}
    write_machine(tmp_path, "slow-1", -7, list_hospital_steps(1), counters)
    write_machine(tmp_path, "client", 3, [], {})
    outcome = Outcome(
        run=RUN, state="complete", run_id="run", submitted_at=START_TIME - 3, latency_seconds=2
    )
    (tmp_path / "client/bursts").mkdir()
    (tmp_path / "client/bursts/1.json").write_bytes(msgspec.json.encode([outcome]))
    phases.main([str(tmp_path)])
    return [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]


@pytest.mark.parametrize(
    "expected",
    [
        "burst 1: 1 runs, p50 2.000 s",
        "stolen: 0% of the median machine, and at most 25%, at hub-1",
        "workers: scans 10%, off core in scans 10%, padding 30%, free 50%",
        "limit 0.162 s: 5 round trips of 30.0 ms, 4 syncs of 2.0 ms",
        "pulled 0.10 0.10 0.10",
        "accepted 1.00 2.00 2.00",
        "connection 60 60",
        "padding 300 300",
        "window 1000 1000",
        "result 50 50",
        "hospital machines, 4 cores: workers or gateways 5%, replicas 15%, idle 80%; "
        "network interrupts 0%, at most 8 Mbit/s; disk busy 20%",
        "workers: scans 5%, off core in scans 5%, padding 15%, free 75%",
        "partials wait in: queue 8%, scan 15%, padding 23%, window 38%, commit 8%, receipt 8%",
        "2 partials, CPU ms each: scan 100.00, rest of nodes 700.00",
        "slow 2.00 s: 1 runs, 1.00 ns/row, 1 leader 50% busy 0% runnable, window 1.00 s",
    ],
)
def test_table_aligns_the_clocks_of_several_machines(lines, expected):
    assert any(line.startswith(expected) for line in lines), "\n".join(lines)


def test_directory_without_bursts_is_refused(tmp_path):
    with pytest.raises(SystemExit, match="has no bursts/ directory"):
        phases.main([str(tmp_path)])
