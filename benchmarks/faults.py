"""Faults in the middle of a burst. Each machine applies a fault to its own nodes."""

import collections
import contextlib
import os
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.machine import ProcessUsage, sample_processes
from benchmarks.workload import PlannedRun
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP
from tests.faults.disk_faults import FaultyDisk, compile_library

_OUTAGE_SECONDS = {"pause-hospital": 180.0, "power-loss": 2.0}
_PAUSE_KINDS = ("pause-owner-leader", "pause-hub-leader", "silent-hub-machine", "pause-hospital")
DEFAULT_DURATION_SECONDS = {
    **dict.fromkeys((*_PAUSE_KINDS, "pause-worker", "slow-replica"), 5.0),
    "restart-hospital": 1.0,
    **_OUTAGE_SECONDS,
}
# A silent hub machine is gone from this long before the burst.
_SILENCE_LEAD_SECONDS = 2.0
FAULT_KINDS = ("kill-owner-leader", "kill-hub-leader", *DEFAULT_DURATION_SECONDS)
# A slow replica's processes run for the first duration, and are then paused for the second.
_SLOW_RUN_SECONDS, _SLOW_PAUSE_SECONDS = 0.002, 0.018
_DISK_STATE_NAME = "disk-faults"


def _list_children(pid: int) -> list[int]:
    children = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == pid:
                children.append(int(path.parent.name))
    return sorted(children)


class FaultPlan(msgspec.Struct, frozen=True):
    """A fault at offset_seconds into the burst. A hospital is out for duration_seconds."""

    kind: str
    offset_seconds: float
    duration_seconds: float


def plan_fault(
    kind: str, offset_seconds: float, duration_seconds: float | None = None
) -> FaultPlan:
    """Return the plan of a fault, with its default duration unless one is given."""
    if kind == "silent-hub-machine":
        offset_seconds = -_SILENCE_LEAD_SECONDS
    return FaultPlan(
        kind, offset_seconds, duration_seconds or DEFAULT_DURATION_SECONDS.get(kind, 0)
    )


def find_busiest_hospital(runs: Sequence[PlannedRun]) -> str:
    """Return the hospital that most of the runs read."""
    counts = collections.Counter(dataset for run in runs for dataset in run.datasets)
    return get_owner(counts.most_common(1)[0][0])


class Fault:
    """One fault, aimed at the hub or at hospital. node_names are its targets on this machine."""

    def __init__(self, cluster: LocalCluster, plan: FaultPlan, hospital: str) -> None:
        self._cluster = cluster
        self.plan = plan
        group = HUB_GROUP if "hub" in plan.kind else hospital
        # The hospital that runs may exclude. No other fault excuses one.
        self.unhealthy_hospital = group if plan.kind in _OUTAGE_SECONDS else None
        names = cluster.get_node_names(group)
        is_whole_group = plan.kind in (*_OUTAGE_SECONDS, "restart-hospital")
        if not is_whole_group and any(map(cluster.get_pid, names)):
            leader = cluster.find_leader(group, are_local=False).name
            is_follower = plan.kind in ("slow-replica", "silent-hub-machine")
            names = [min({*names} - {leader}) if is_follower else leader]
        self.node_names = list(filter(cluster.get_pid, names))
        self._disks = self._record_writes() if plan.kind == "power-loss" else []
        self._pids = [pid for name in self.node_names if (pid := cluster.get_pid(name))]

    def inject_fault(self, start_time: float) -> dict[int, ProcessUsage]:
        """Apply the fault on schedule, and return the last CPU times of the processes it hit.

        A killed leader stays down. For an outage, this returns when the hospital is starting again.
        """
        time.sleep(max(0, start_time + self.plan.offset_seconds - time.time()))
        processes = sample_processes(self._cluster, self.node_names)
        if self.plan.kind in _PAUSE_KINDS:
            self._signal_nodes(signal.SIGSTOP)
            try:
                time.sleep(self.plan.duration_seconds)
            finally:
                self._signal_nodes(signal.SIGCONT)
            return processes
        if self.plan.kind == "pause-worker":
            self._pause_worker()
            return processes
        if self.plan.kind == "slow-replica":
            self._throttle_nodes()
            return processes
        self._cluster.stop(*self.node_names, force=True)
        if self.plan.kind == "power-loss":
            for disk in self._disks:
                disk.drop_unsynced_writes()
            shutil.rmtree(self._cluster.directory / _DISK_STATE_NAME)
            # A reboot clears tmpfs.
            for config in map(self._cluster.load_node_config, self.node_names):
                for path in Path(config.witness_directory).iterdir():
                    path.unlink()
        if self.plan.kind in ("power-loss", "restart-hospital"):
            time.sleep(self.plan.duration_seconds)
            self._start_nodes()
        return processes

    def restore_cluster(self) -> None:
        """Start what is down, and wait until the fault's nodes are healthy."""
        self._start_nodes()
        self._cluster.wait_until_ready(self.node_names)

    def _record_writes(self) -> list[FaultyDisk]:
        """Restart the nodes with a library that logs their unsynced writes."""
        cluster, disks = self._cluster, []
        state_directory = cluster.directory / _DISK_STATE_NAME
        state_directory.mkdir()
        library_path = compile_library(state_directory)
        cluster.stop(*self.node_names)
        for name in self.node_names:
            data_directory = cluster.load_node_config(name).data_directory
            disks.append(FaultyDisk(library_path, data_directory, state_directory / name))
            LocalCluster(cluster.directory, cluster.environment | disks[-1].environment).start(name)
        cluster.wait_until_ready(self.node_names)
        return disks

    def _pause_worker(self) -> None:
        """Pause the leader's first worker, which the scheduler prefers to all others."""
        (template_pid,) = _list_children(self._pids[0])
        worker_pid = _list_children(template_pid)[0]
        os.kill(worker_pid, signal.SIGSTOP)
        try:
            time.sleep(self.plan.duration_seconds)
        finally:
            # The node may have replaced it.
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker_pid, signal.SIGCONT)

    def _throttle_nodes(self) -> None:
        end_time = time.monotonic() + self.plan.duration_seconds
        while time.monotonic() < end_time:
            self._signal_nodes(signal.SIGSTOP)
            try:
                time.sleep(_SLOW_PAUSE_SECONDS)
            finally:
                self._signal_nodes(signal.SIGCONT)
            time.sleep(_SLOW_RUN_SECONDS)

    def _signal_nodes(self, signal_number: int) -> None:
        for pid in self._pids:
            os.killpg(pid, signal_number)

    def _start_nodes(self) -> None:
        for name in self.node_names:
            if self._cluster.get_pid(name) is None:
                self._cluster.start(name)
