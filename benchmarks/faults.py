"""Faults in the middle of a burst. Each machine applies a fault to its own nodes."""

import collections
import contextlib
import itertools
import os
import signal
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.machine import ProcessUsage, sample_processes
from benchmarks.workload import PlannedRun
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.descriptor_store import DescriptorStore

_PAUSE_KINDS = ("pause-owner-leader", "pause-hub-leader", "silent-hub-machine", "pause-hospital")
_POWER_LOSS_KINDS = ("power-loss", "hub-power-loss")
_SLOW_LEADER_KINDS = ("slow-owner-leader", "slow-hub-leader")
_GROUP_KINDS = ("pause-hospital", "restart-hospital", *_POWER_LOSS_KINDS)
DEFAULT_DURATION_SECONDS = {
    **dict.fromkeys((*_PAUSE_KINDS, "pause-worker", "slow-replica"), 5.0),
    **dict.fromkeys(_POWER_LOSS_KINDS, 3.0),
    **dict.fromkeys(_SLOW_LEADER_KINDS, 12.0),
    "restart-hospital": 1.0,
    "pause-hospital": 180.0,
}
FAULT_KINDS = ("kill-owner-leader", "kill-hub-leader", *DEFAULT_DURATION_SECONDS)
# These faults begin this many seconds before the burst.
_LEAD_SECONDS = {"silent-hub-machine": 2.0, **dict.fromkeys(_SLOW_LEADER_KINDS, 7.0)}
# A slow node's processes run for the first number of seconds, and are then paused for the second.
_THROTTLE_SECONDS = {
    "slow-replica": (0.002, 0.018),
    **dict.fromkeys(_SLOW_LEADER_KINDS, (0.01, 0.02)),
}
_HANDOVER_POLL_SECONDS = 0.2
# The time that each machine has for finding out whether it is a fault's target.
FAULT_PREPARATION_SECONDS = 1.0
# The end of a power loss, in which the processes are killed and the page cache is evicted.
_KILL_SECONDS = 1.0


def get_lead_seconds(kind: str) -> float:
    """Return how long before the burst a fault of this kind begins, or 0."""
    return _LEAD_SECONDS.get(kind, 0.0)


def _list_children(pid: int) -> list[int]:
    children = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == pid:
                children.append(int(path.parent.name))
    return sorted(children)


class FaultPlan(msgspec.Struct, frozen=True):
    """A fault at offset_seconds into the burst. A group is out for duration_seconds."""

    kind: str
    offset_seconds: float
    duration_seconds: float


def plan_fault(
    kind: str, offset_seconds: float, duration_seconds: float | None = None
) -> FaultPlan:
    """Return the plan of a fault, with its default duration unless one is given."""
    offset_seconds = -get_lead_seconds(kind) or offset_seconds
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
        self.unhealthy_hospital = group if plan.kind == "pause-hospital" else None
        names = cluster.get_node_names(group)
        if plan.kind not in _GROUP_KINDS and any(map(cluster.get_pid, names)):
            leader = cluster.find_leader(group, are_local=False).name
            is_follower = plan.kind in ("slow-replica", "silent-hub-machine")
            names = [min({*names} - {leader}) if is_follower else leader]
        self.node_names = list(filter(cluster.get_pid, names))
        self._pids = [pid for name in self.node_names if (pid := cluster.get_pid(name))]

    def inject_fault(self, start_time: float) -> dict[int, ProcessUsage]:
        """Apply the fault on schedule, and return the last CPU times of the processes it hit.

        A killed leader stays down. For an outage, this returns when the group is starting again.
        """
        kind = self.plan.kind
        time.sleep(max(0, start_time + self.plan.offset_seconds - time.time()))
        end_time = time.monotonic() + self.plan.duration_seconds
        processes = sample_processes(self._cluster, self.node_names)
        if kind in _PAUSE_KINDS:
            self._pause_nodes(self.plan.duration_seconds)
        elif kind == "pause-worker":
            self._pause_worker()
        elif kind in _THROTTLE_SECONDS:
            self._throttle_nodes(end_time)
        elif kind in _POWER_LOSS_KINDS:
            self._simulate_power_loss(end_time)
        else:
            self._cluster.stop(*self.node_names, force=True)
            if kind == "restart-hospital":
                time.sleep(max(0, end_time - time.monotonic()))
                self._start_nodes()
        return processes

    def restore_cluster(self) -> None:
        """Start what is down, and wait until the fault's nodes are healthy."""
        self._start_nodes()
        self._cluster.wait_until_ready(self.node_names)

    def _simulate_power_loss(self, end_time: float) -> None:
        """Close no connection during the outage, and lose witnesses, tiles and cached data files.

        Unsynced writes survive. tests/faults drops them.
        """
        self._signal_nodes(signal.SIGSTOP)
        configs = list(map(self._cluster.load_node_config, self.node_names))
        for config in configs:
            for path in Path(config.witness_directory).iterdir():
                path.unlink()
            # These records name the boot in which a snapshot was hashed.
            for path in config.snapshot_directory.glob("*"):
                (config.verification_directory / path.name).unlink(missing_ok=True)
        time.sleep(max(0, end_time - _KILL_SECONDS - time.monotonic()))
        self._cluster.stop(*self.node_names, force=True)
        for config in configs:
            DescriptorStore(config.verification_directory).stop_keeper()
            for path in filter(Path.is_file, Path(config.data_directory).rglob("*")):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(max(0, end_time - time.monotonic()))
        self._start_nodes()

    def _pause_nodes(self, duration_seconds: float) -> None:
        self._signal_nodes(signal.SIGSTOP)
        try:
            time.sleep(duration_seconds)
        finally:
            self._signal_nodes(signal.SIGCONT)

    def _pause_worker(self) -> None:
        """Pause the leader's first worker."""
        worker_pid = min(itertools.chain(*map(_list_children, _list_children(self._pids[0]))))
        os.kill(worker_pid, signal.SIGSTOP)
        try:
            time.sleep(self.plan.duration_seconds)
        finally:
            # The node may have replaced it.
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker_pid, signal.SIGCONT)

    def _throttle_nodes(self, end_time: float) -> None:
        run_seconds, pause_seconds = _THROTTLE_SECONDS[self.plan.kind]
        if self.plan.kind in _SLOW_LEADER_KINDS:
            threading.Thread(target=self._print_handover, args=(end_time,), daemon=True).start()
        while time.monotonic() < end_time:
            self._pause_nodes(pause_seconds)
            time.sleep(run_seconds)

    def _print_handover(self, end_time: float) -> None:
        started_at = time.monotonic()
        while time.monotonic() < end_time:
            if self._cluster.get_status(self.node_names)[0].role == "follower":
                print(f"  handed over after {time.monotonic() - started_at:.1f} s")
                return
            time.sleep(_HANDOVER_POLL_SECONDS)
        print(f"  no handover in {self.plan.duration_seconds:g} s")

    def _signal_nodes(self, signal_number: int) -> None:
        for pid in self._pids:
            os.killpg(pid, signal_number)

    def _start_nodes(self) -> None:
        for name in self.node_names:
            if self._cluster.get_pid(name) is None:
                self._cluster.start(name)
