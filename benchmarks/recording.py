"""What a machine records for benchmarks.phases, beside the steps that its nodes trace.

A cluster's trace/ directory has both, and its bursts/ directory has what the clients saw.
"""

import asyncio
import contextlib
import os
import re
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from benchmarks.deployment import get_row_counts
from benchmarks.machine import measure_sync_seconds, sample_processes
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.probes import PROBE_TIMEOUT_SECONDS
from riverbend.protocol.calls import GetNodeStatus
from riverbend.system.configuration import HUB_GROUP, NodeConfig, Profile, load_config
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials

TRACE_DIRECTORY, BURST_DIRECTORY, RECORDING_PATTERN = "trace", "bursts", "machine-*.json"
_SAMPLE_INTERVAL_SECONDS = 0.1
_CLOCK_PROBE_COUNT = 25
# A node writes a step at most half a second after it.
_TRACE_DELAY_SECONDS = 0.7
_DISK_NAME = re.compile(r"x?[vs]d[a-z]+|nvme\d+n\d+")
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class MachineRecording(msgspec.Struct, kw_only=True):
    """One machine during one interval.

    counters has the values of each cumulative counter at sample_times. The machine's are "busy",
    "network" and "stolen" in CPU seconds, "disk" in busy seconds and "sent" in bytes. Each node has
    NODE/replica and NODE/children in CPU seconds, and NODE/thread and NODE/runnable for the seconds
    in which the replica's main thread ran, and waited for a core.
    """

    core_count: int
    sync_seconds: float
    round_trip_seconds: float
    # The hub's clock minus this machine's.
    clock_offset_seconds: float
    # The group of each node on this machine, and the rows of each dataset in the cluster.
    node_groups: dict[str, str]
    row_counts: dict[str, int]
    sample_times: list[float] = []
    counters: dict[str, list[float]] = {}


def enable_tracing(config: NodeConfig) -> NodeConfig:
    """Return config with the cluster's trace/ as its trace_directory."""
    return msgspec.structs.replace(config, trace_directory=f"../../{TRACE_DIRECTORY}")


def is_traced(cluster: LocalCluster) -> bool:
    """Tell whether the cluster was provisioned with enable_tracing."""
    path = cluster.get_config_path("hub-1")
    return path.exists() and bool(load_config(path, NodeConfig).trace_directory)


async def _probe_hub_clock(cluster: LocalCluster) -> tuple[float, float]:
    """Return the shortest of several round trips to the first hub node, and its clock offset."""
    credentials = Credentials(load_config(cluster.get_profile_path("admin"), Profile))
    address, probes = cluster.load_node_config("hub-1").get_own_member().address, []
    with contextlib.closing(Endpoint(address, credentials, HUB_GROUP, "")) as endpoint:
        for _ in range(_CLOCK_PROBE_COUNT):
            sent_at = time.time()
            status = await endpoint.call(GetNodeStatus(), PROBE_TIMEOUT_SECONDS)
            seconds = time.time() - sent_at
            probes.append((seconds, status.clock - sent_at - seconds / 2))
    return min(probes)


def _read_machine_counters() -> dict[str, float]:
    ticks = list(map(int, Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:9]))
    user, nice, system, _, _, hardware_interrupts, software_interrupts, stolen = ticks
    interrupts = hardware_interrupts + software_interrupts
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    links = Path("/proc/net/dev").read_text().splitlines()[2:]
    disk_milliseconds = (int(disk[12]) for disk in disks if _DISK_NAME.fullmatch(disk[2]))
    return {
        "busy": (user + nice + system + interrupts) / _TICKS_PER_SECOND,
        "network": interrupts / _TICKS_PER_SECOND,
        "stolen": stolen / _TICKS_PER_SECOND,
        "disk": max(disk_milliseconds, default=0) / 1000,
        "sent": max(int(link.partition(":")[2].split()[8]) for link in links),
    }


def _read_process_counters(process_id: int, node: str, is_replica: bool) -> dict[str, float]:
    # The clock id of a process's CPU time, as clock_getcpuclockid(3) computes it.
    cpu_seconds = time.clock_gettime(~process_id << 3 | 2)
    if not is_replica:
        return {f"{node}/children": cpu_seconds}
    running, runnable, _ = Path(f"/proc/{process_id}/schedstat").read_text().split()
    return {
        f"{node}/replica": cpu_seconds,
        f"{node}/thread": int(running) / 1e9,
        f"{node}/runnable": int(runnable) / 1e9,
    }


@contextlib.contextmanager
def record_machine(cluster: LocalCluster) -> Iterator[None]:
    """Sample this machine during the block."""
    processes, groups = sample_processes(cluster), cluster.settings.get_node_groups()
    round_trip_seconds, clock_offset_seconds = asyncio.run(_probe_hub_clock(cluster))
    recording = MachineRecording(
        core_count=len(os.sched_getaffinity(0)),
        sync_seconds=measure_sync_seconds(cluster.directory),
        round_trip_seconds=round_trip_seconds,
        clock_offset_seconds=clock_offset_seconds,
        node_groups={usage.node: groups[usage.node] for usage in processes.values()},
        row_counts=get_row_counts(cluster),
    )
    # A process that a fault has ended keeps its last values.
    process_counters: dict[int, dict[str, float]] = {}
    is_stopped = threading.Event()

    def add_sample() -> None:
        recording.sample_times.append(time.time())
        counters = _read_machine_counters()
        for process_id, usage in processes.items():
            with contextlib.suppress(OSError):
                arguments = process_id, usage.node, usage.kind.endswith("replicas")
                process_counters[process_id] = _read_process_counters(*arguments)
            for name, value in process_counters.get(process_id, {}).items():
                counters[name] = counters.get(name, 0.0) + value
        for name, value in counters.items():
            recording.counters.setdefault(name, []).append(round(value, 5))

    def add_samples() -> None:
        while not is_stopped.wait(_SAMPLE_INTERVAL_SECONDS):
            add_sample()

    add_sample()
    (sampler := threading.Thread(target=add_samples)).start()
    try:
        yield
    finally:
        is_stopped.set()
        sampler.join()
    add_sample()
    path = cluster.directory / TRACE_DIRECTORY / f"machine-{time.time_ns()}.json"
    path.parent.mkdir(mode=0o700, exist_ok=True)
    path.write_bytes(msgspec.json.encode(recording))


def copy_recordings(cluster: LocalCluster, output_directory: Path) -> None:
    """Copy all that benchmarks.phases reads, once the nodes have written their last steps."""
    time.sleep(_TRACE_DELAY_SECONDS)
    for name in (TRACE_DIRECTORY, BURST_DIRECTORY):
        shutil.copytree(cluster.directory / name, output_directory / name, dirs_exist_ok=True)
