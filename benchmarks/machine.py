"""The machine, and the CPU time and memory of the nodes that run on it. Linux only."""

import contextlib
import os
import platform
import re
import statistics
import tempfile
import time
import warnings
from collections.abc import Sequence
from pathlib import Path

import msgspec

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.system.configuration import HUB_GROUP

_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
_FSYNC_SAMPLE_COUNT = 50
# By whether the node is the hub's, and whether the process is the replica itself.
_PROCESS_KINDS = {
    (True, True): "hub replicas",
    (True, False): "gateways",
    (False, True): "owner replicas",
    (False, False): "workers",
}


class ProcessUsage(msgspec.Struct, frozen=True):
    """The CPU time that one process of a node has used since it started."""

    node: str
    kind: str
    cpu_seconds: float


def measure_sync_seconds(directory: Path) -> float:
    """Return the median time of a 4 KiB append with fsync in directory."""
    durations = []
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(_FSYNC_SAMPLE_COUNT):
            started_at = time.perf_counter()
            file.write(bytes(4096))
            os.fsync(file.fileno())
            durations.append(time.perf_counter() - started_at)
    return statistics.median(durations)


def describe_hardware(directory: Path) -> str:
    """Return the CPU, the memory, and the time of a sync in directory."""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return (
        f"{model[1] if model else platform.machine()}, {len(os.sched_getaffinity(0))} cores, "
        f"{memory_bytes / 2**30:.0f} GiB, fsync {measure_sync_seconds(directory) * 1000:.2f} ms, "
        f"Python {platform.python_version()}"
    )


def sample_processes(
    cluster: LocalCluster, node_names: Sequence[str] | None = None
) -> dict[int, ProcessUsage]:
    """Return the local processes of the named nodes, by default all, by pid."""
    groups = cluster.settings.get_node_groups()
    nodes = {pid: name for name in node_names or groups if (pid := cluster.get_pid(name))}
    processes = {}
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            if node := nodes.get(int(fields[2])):
                kind = _PROCESS_KINDS[groups[node] == HUB_GROUP, pid in nodes]
                ticks = int(fields[11]) + int(fields[12])
                processes[pid] = ProcessUsage(node, kind, ticks / _TICKS_PER_SECOND)
    return processes


def subtract_samples(
    after: dict[int, ProcessUsage], before: dict[int, ProcessUsage]
) -> dict[str, list[float]]:
    """Return the CPU seconds that each process used between two samples, by kind."""
    cpu_seconds: dict[str, list[float]] = {}
    for kind in _PROCESS_KINDS.values():
        for pid, usage in after.items():
            if usage.kind == kind:
                earlier_seconds = before[pid].cpu_seconds if pid in before else 0.0
                cpu_seconds.setdefault(kind, []).append(usage.cpu_seconds - earlier_seconds)
    return cpu_seconds


def describe_cpu(cpu_seconds: dict[str, list[float]]) -> str:
    """Return the total of each kind, with that of its busiest process."""
    parts = [f"{kind} {sum(used):.1f} ({max(used):.2f})" for kind, used in cpu_seconds.items()]
    total_seconds = sum(map(sum, cpu_seconds.values()))
    return f"CPU s (busiest process): {', '.join(parts)}; total {total_seconds:.1f}"


def measure_memory(cluster: LocalCluster) -> dict[str, float]:
    """Return each node's private memory in MB. A page that forks share counts once."""
    megabytes: dict[str, float] = {}
    for pid, usage in sample_processes(cluster).items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            try:
                summary = Path(f"/proc/{pid}/smaps_rollup").read_text()
            except PermissionError:
                warnings.warn("without root, a page counts in each fork that has it", stacklevel=1)
                summary = Path(f"/proc/{pid}/status").read_text()
            if match := re.search(r"(?:Pss_Anon|RssAnon):\s*(\d+) kB", summary):
                megabytes[usage.node] = megabytes.get(usage.node, 0) + int(match[1]) * 1024 / 1e6
    return megabytes


def describe_memory(cluster: LocalCluster) -> str:
    """Return the total, median and largest private memory of the nodes."""
    megabytes = measure_memory(cluster)
    if not megabytes:
        return "no node runs on this machine"
    largest_node = max(megabytes, key=megabytes.__getitem__)
    return (
        f"private memory, MB: {sum(megabytes.values()):,.0f} in {len(megabytes)} nodes, "
        f"median {statistics.median(megabytes.values()):.0f}, "
        f"largest {megabytes[largest_node]:.0f} ({largest_node})"
    )
