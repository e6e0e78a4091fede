"""Print the time that runs spent in each step inside the hub, from the traces of its gateways.

DIRECTORY is as in benchmarks.phases.
"""

import argparse
import collections
import math
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.latency import compute_percentile
from benchmarks.recording import RECORDING_PATTERN, MachineRecording
from benchmarks.traces import Machine, load_trace
from riverbend.system.tracing import StepRecord

# The steps at which each interval starts and ends. A step ends when the last hospital passes it.
_INTERVALS = {
    "check": ("received", "checked"),
    "forward": ("checked", "forwarded"),
    "control": ("forwarded", "reserved"),
    "admission": ("received", "admitted"),
    "offer": ("received", "offered"),
    "blob": ("reported", "stored"),
    "claim": ("stored", "claimed"),
    "signature": ("claimed", "closed"),
    "closure": ("reported", "closed"),
}


def print_hub_steps(directory: Path, start_time: float = 0, end_time: float = math.inf) -> None:
    """Print one line for the steps between two Unix times on the hub's clock."""
    times = collections.defaultdict[str, dict[str, float]](dict)
    periods = []
    for path in directory.glob("**/steps-hub-*.jsonl"):
        contents = map(Path.read_bytes, sorted(path.parent.glob(RECORDING_PATTERN)))
        machine = Machine([msgspec.json.decode(item, type=MachineRecording) for item in contents])
        lines = path.read_bytes().rpartition(b"\n")[0]
        for record in msgspec.json.Decoder(StepRecord).decode_lines(lines):
            if start_time <= (unix_time := machine.convert_time(record.unix_time)) <= end_time:
                periods += [record.measurements.get("batch_period_seconds")]
                for run_times in map(times.__getitem__, record.run_ids):
                    run_times[record.step] = max(run_times.get(record.step, 0), unix_time)
    durations = {
        name: [item[end] - item[start] for item in times.values() if {start, end} <= item.keys()]
        for name, (start, end) in _INTERVALS.items()
    }
    durations["period"] = [seconds for seconds in periods if seconds is not None]
    cells = (
        f"{name} " + "/".join(f"{compute_percentile(items, p) * 1000:.0f}" for p in (50, 99))
        for name, items in durations.items()
    )
    print(f"  p50/p99 ms: {', '.join(cells)}")


def main(argument_list: Sequence[str] | None = None) -> None:
    """Print the steps of each burst."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub_steps", description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory = parser.parse_args(argument_list).directory
    for number, outcomes in sorted(load_trace(directory).bursts.items()):
        print(f"burst {number}: {len(outcomes)} runs")
        end_time = max(item.submitted_at + item.latency_seconds for item in outcomes)
        print_hub_steps(directory, min(item.submitted_at for item in outcomes), end_time)


if __name__ == "__main__":
    main()
