"""Reading what the machines of a burst have recorded, with all times on the hub's clock."""

import collections
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.load import Outcome
from benchmarks.recording import (
    BURST_DIRECTORY,
    RECORDING_PATTERN,
    TRACE_DIRECTORY,
    MachineRecording,
)
from riverbend.system import tracing
from riverbend.system.configuration import HUB_GROUP


@dataclass
class Machine:
    """The recordings of one machine, oldest first."""

    recordings: list[MachineRecording]

    def get_recording(self, unix_time: float) -> MachineRecording:
        """Return the last recording that began before unix_time, or else the first."""
        earlier = [item for item in self.recordings if item.sample_times[0] <= unix_time]
        return earlier[-1] if earlier else self.recordings[0]

    def convert_time(self, unix_time: float) -> float:
        """Return a time of this machine on the hub's clock."""
        if not self.recordings:
            return unix_time
        return unix_time + self.get_recording(unix_time).clock_offset_seconds


def measure_increase(
    recording: MachineRecording, name_suffix: str, start_time: float, end_time: float
) -> float:
    """Return how much the counters whose names end with name_suffix rose between two times."""
    times = np.array([start_time, end_time]) - recording.clock_offset_seconds
    return sum(
        float(np.diff(np.interp(times, recording.sample_times[: len(values)], values))[0])
        for name, values in recording.counters.items()
        if name.endswith(name_suffix)
    )


@dataclass
class Job:
    """One occupation of a worker, or a round of several. node has recorded its steps."""

    node: str = ""
    times: dict[str, float] = field(default_factory=dict)
    measurements: dict[str, float] = field(default_factory=dict)
    run_count: int = 0


@dataclass
class Trace:
    """All that a directory holds."""

    machines: list[Machine] = field(default_factory=list)
    # By burst number. submitted_at is on the hub's clock.
    bursts: dict[int, list[Outcome]] = field(default_factory=dict)
    # The machines that submitted the runs.
    client_machines: list[Machine] = field(default_factory=list)
    # The time of each step, by run id and group.
    step_times: dict[tuple[str, str], dict[str, float]] = field(
        default_factory=lambda: collections.defaultdict(dict)
    )
    # By hospital: its jobs, and the time and node of each pull.
    jobs: dict[str, list[Job]] = field(default_factory=lambda: collections.defaultdict(list))
    pulls: dict[str, list[tuple[float, str]]] = field(
        default_factory=lambda: collections.defaultdict(list)
    )

    def add_steps(self, path: Path, machine: Machine) -> None:
        """Add the file of one process, whose name is steps-GROUP-REPLICA-PID.jsonl."""
        node = path.stem.partition("-")[2].rpartition("-")[0]
        group, open_jobs = node.rpartition("-")[0], dict[float, Job]()
        # A running node may be writing the last line.
        lines = path.read_bytes().rpartition(b"\n")[0]
        for record in msgspec.json.Decoder(tracing.StepRecord).decode_lines(lines):
            step, unix_time = record.step, machine.convert_time(record.unix_time)
            if step == "pulled":
                self.pulls[group].append((unix_time, node))
            if (job_id := record.measurements.get("job_id")) is not None:
                if step == "started":
                    self.jobs[group].append(open_jobs.setdefault(job_id, Job(node)))
                if job := (open_jobs.pop if step == "freed" else open_jobs.get)(job_id, None):
                    job.times[step], job.run_count = unix_time, len(record.run_ids)
                    job.measurements |= record.measurements
            for run_id in record.run_ids:
                times = self.step_times[run_id, group]
                # A run is scanned with its last part. Every other step counts when first passed.
                if step == "scanned" and "computed" not in times:
                    times[step] = unix_time
                times[step] = min(times.get(step, unix_time), unix_time)

    def get_times(self, outcome: Outcome, hospital: str) -> dict[str, float]:
        """Return the times of a run's steps in its client, at the hub and at one hospital."""
        return {
            "submitted": outcome.submitted_at,
            "answered": outcome.submitted_at + outcome.latency_seconds,
            **self.step_times[outcome.run_id, HUB_GROUP],
            **self.step_times[outcome.run_id, hospital],
        }


def load_trace(directory: Path) -> Trace:
    """Read every trace/ and bursts/ below directory. Those with one parent are of one machine."""
    trace, names = Trace(), (TRACE_DIRECTORY, BURST_DIRECTORY)
    for root in sorted({path.parent for name in names for path in directory.glob(f"**/{name}")}):
        paths = sorted((root / TRACE_DIRECTORY).glob(RECORDING_PATTERN))
        machine = Machine(
            [msgspec.json.decode(p.read_bytes(), type=MachineRecording) for p in paths]
        )
        burst_paths = list((root / BURST_DIRECTORY).glob("*.json"))
        if machine.recordings:
            trace.machines.append(machine)
            trace.client_machines += [machine] if burst_paths else []
        for path in (root / TRACE_DIRECTORY).glob(tracing.FILE_PATTERN):
            trace.add_steps(path, machine)
        for path in burst_paths:
            outcomes = msgspec.json.decode(path.read_bytes(), type=list[Outcome])
            for outcome in outcomes:
                outcome.submitted_at = machine.convert_time(outcome.submitted_at)
            trace.bursts.setdefault(int(path.stem), []).extend(outcomes)
    return trace
