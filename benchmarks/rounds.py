"""The lines of benchmarks.phases about scan rounds."""

import statistics
from collections.abc import Iterator, Sequence

from benchmarks.latency import compute_percentile
from benchmarks.traces import Job

# The measurements of a round that are listed, each with its heading and its factor.
_COLUMNS = {
    "held_worker_count": ("workers", 1),
    "part_count": ("parts", 1),
    "sensitivity_seconds": ("shift_us", 1e6),
    "load_seconds": ("estimate", 1e3),
    "cpu_seconds": ("all_cpu", 1e3),
    "scan_seconds": ("all_wall", 1e3),
    "noise_scale": ("scale", 1e3),
    "padded_seconds": ("padded", 1e3),
    "overrun_level": ("overrun", 1),
}


def _select_rounds(jobs: Sequence[Job]) -> list[Job]:
    return [job for job in jobs if "freed" in job.times and "padded_seconds" in job.measurements]


def _get_milliseconds(job: Job, step: str) -> float:
    return (job.times[step] - job.times["started"]) * 1000


def describe_rounds(name: str, jobs: Sequence[Job]) -> Iterator[str]:
    """Yield one line about the rounds among jobs, if there are any."""
    if not (rounds := _select_rounds(jobs)):
        return
    padded = [job for job in rounds if job.measurements["padded_seconds"]]
    overrun_count = sum(job.measurements["overrun_level"] >= 0 for job in padded)
    columns = {
        "last worker ms": [_get_milliseconds(job, "scanned") for job in rounds],
        "reply ms": [_get_milliseconds(job, "freed") for job in rounds],
        "shift us": [job.measurements.get("sensitivity_seconds", 0) * 1e6 for job in rounds],
    }
    cells = (
        f"{heading} {statistics.median(values):.0f}/{compute_percentile(values, 99):.0f}"
        for heading, values in columns.items()
    )
    yield (
        f"{name}: {len(rounds)} of {statistics.fmean(job.run_count for job in rounds):.1f} runs, "
        f"{len(padded)} padded, {overrun_count} overran; p50/p99: {', '.join(cells)}"
    )


def list_round_lines(jobs: Sequence[Job]) -> Iterator[str]:
    """Yield a table of the rounds among jobs. Times are in ms, and start counts from the first."""
    headings = (heading for heading, _ in _COLUMNS.values())
    yield "node round start runs scanned freed " + " ".join(headings)
    for number, job in enumerate(rounds := _select_rounds(jobs)):
        start = (job.times["started"] - rounds[0].times["started"]) * 1000
        values = [number, start, job.run_count]
        values += [_get_milliseconds(job, step) for step in ("scanned", "freed")]
        values += [job.measurements.get(name, 0) * item[1] for name, item in _COLUMNS.items()]
        yield " ".join([job.node, *(f"{round(value, 1):6g}" for value in values)])
