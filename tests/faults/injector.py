"""Injects faults into the processes, links and disks of a local cluster."""

import asyncio
import contextlib
import itertools
import os
import re
import secrets
import shutil
import signal
import time
from pathlib import Path

import msgspec

from riverbend import UnavailableError
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.disk_faults import FaultyDisk, compile_library
from tests.faults.recovery_monitor import RecoveryMonitor

RECOVERY_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.05
_PROBE_TIMEOUT_SECONDS = 1.0
# A critical log record, or an uncaught exception with its indented lines and its message.
_CRASH_PATTERN = re.compile(
    r'^(?:.*"level":"critical".*|Fatal Python error.*|  \+ Exception Group Traceback.*'
    r"|Traceback.*(?:\n .*)*(?:\n\w.*)?)",
    re.MULTILINE,
)
_DISK_ERROR_PATTERN = re.compile(r"Errno (5|28)\]|disk is full|disk I/O error")
# A checkpoint's own connection can meet the damage before any checksum is compared.
_DAMAGE_PATTERN = re.compile(r"DamagedStorageError|in _copy_wal_into_file.*apsw\.\w+Error")


async def wait_until(condition, description, timeout_seconds=RECOVERY_TIMEOUT_SECONDS):
    """Return the first true value of condition, a function or a coroutine function."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = condition()
        if value := await value if asyncio.iscoroutine(value) else value:
            return value
        assert time.monotonic() < deadline, f"no {description} after {timeout_seconds:g} s"
        await asyncio.sleep(_POLL_SECONDS)


def _signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class FaultyCluster(LocalCluster):
    """A cluster whose nodes each have a FaultyDisk."""

    def attach_disks(self):
        library_path = compile_library(self.directory)
        # The nodes whose files were damaged while they ran.
        self.damaged_names = set()
        # Seconds by node, from its next start. They need patches/ in PYTHONPATH.
        self.clock_offsets = {}
        self.disks = {
            name: FaultyDisk(
                library_path,
                self.load_node_config(name).data_directory,
                self.directory / "disks" / name,
            )
            for name in self.get_node_names()
        }

    def start(self, name):
        self.environment = self.disks[name].environment
        if name in self.clock_offsets:
            offset = {"FAULTS_CLOCK_OFFSET_SECONDS": str(self.clock_offsets[name])}
            self.environment = self.environment | offset
        return super().start(name)

    def list_crashes(self):
        """Return the crashes that no injected disk error explains. A restart would hide them."""
        return [
            f"{name}: {crash}"
            for name, disk in self.disks.items()
            for crash in _CRASH_PATTERN.findall(
                self.get_config_path(name).with_name("node.log").read_text()
            )
            if not disk.get_injected_error_count()
            or not _DISK_ERROR_PATTERN.search(crash.splitlines()[-1])
            if name not in self.damaged_names or not _DAMAGE_PATTERN.search(crash)
        ]


class FaultInjector:
    """Each action is recorded in the history. proxies are the processes that run proxy.py."""

    def __init__(self, cluster, proxies, recorder, random):
        self.cluster, self.random = cluster, random
        self._proxies, self._recorder = proxies, recorder
        self.configs = {name: cluster.load_node_config(name) for name in cluster.get_node_names()}
        self._paused_names, self._cut_links, self._armed_owners = set(), set(), set()
        self._link_conditions = {}
        self.monitor = RecoveryMonitor(self, recorder.writer)

    def list_nodes(self, group):
        return [name for name, config in self.configs.items() if config.group == group]

    def get_address(self, name):
        return self.configs[name].get_own_member().address

    def record_fault(self, action, targets, backup_at=None):
        event = history.Fault(
            injected_at=time.monotonic(), action=action, targets=list(targets), backup_at=backup_at
        )
        self._recorder.writer.append(event)
        self.monitor.observe_fault(event)

    async def get_status(self, name):
        """Return a node's status, or None if it does not answer."""
        if name in self._paused_names or name not in self.configs:
            return None
        group = self.configs[name].group
        # Only a hospital's own members see all of its problems.
        client = self._recorder.get_client("admin" if group == HUB_GROUP else f"{group}-operator")
        with contextlib.suppress(UnavailableError):
            return await client.get_node_status(
                self.get_address(name), group, _PROBE_TIMEOUT_SECONDS
            )
        return None

    async def wait_for_status(self, name):
        """Return a running node's first status. The recorder's own backlog can outlast a probe."""
        return await wait_until(lambda: self.get_status(name), f"status of {name}")

    async def find_leader(self, group, excluded_name=None):
        """Wait until a node of group reports that it leads. The latest term wins."""

        async def list_leaders():
            names = [name for name in self.list_nodes(group) if name != excluded_name]
            statuses = await asyncio.gather(*map(self.get_status, names))
            replicas = [status.replica for status in statuses if status]
            return [(item.term, item.name) for item in replicas if item.role == "leader"]

        return max(await wait_until(list_leaders, f"leader of {group}"))[1]

    async def list_leader_first(self, group):
        leader = await self.find_leader(group)
        return sorted(self.list_nodes(group), key=lambda name: name != leader)

    async def wait_until_ready(self, *names):
        await asyncio.to_thread(self.cluster.wait_until_ready, names)

    async def kill(self, *names):
        self.record_fault("kill", names)
        await asyncio.to_thread(self.cluster.stop, *names, force=True)
        self._paused_names.difference_update(names)

    async def shut_down(self, *names):
        self.record_fault("shut_down", names)
        await asyncio.to_thread(self.cluster.stop, *names)

    def start(self, *names):
        """Start those of the nodes that are down."""
        for name in names:
            if self.cluster.get_pid(name) is None:
                self.record_fault("start", [name])
                self.cluster.start(name)

    def pause(self, *names):
        self._paused_names.update(names)
        self._signal_nodes("pause", names, signal.SIGSTOP)

    def resume(self, *names):
        self._paused_names.difference_update(names)
        self._signal_nodes("resume", names, signal.SIGCONT)

    def _signal_nodes(self, action, names, signal_number):
        self.record_fault(action, names)
        for pid in filter(None, map(self.cluster.get_pid, names)):
            os.killpg(pid, signal_number)

    def _list_child_pids(self, name):
        """Return every process in a node's process group but the node."""
        node_pid, pids = self.cluster.get_pid(name), []
        for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
            with contextlib.suppress(ProcessLookupError):
                if pid != node_pid and os.getpgid(pid) == node_pid:
                    pids.append(pid)
        return pids

    def kill_workers(self, name):
        """Kill a node's child processes. Return their number."""
        self.record_fault("kill_workers", [name])
        pids = self._list_child_pids(name)
        _signal_processes(pids, signal.SIGKILL)
        return len(pids)

    @contextlib.contextmanager
    def pause_workers(self, name):
        """Pause a random subset of a node's child processes for a block, while the node runs."""
        self.record_fault("pause_workers", [name])
        pids = self._list_child_pids(name)
        pids = self.random.sample(pids, self.random.randint(min(1, len(pids)), len(pids)))
        _signal_processes(pids, signal.SIGSTOP)
        try:
            yield
        finally:
            self.record_fault("resume_workers", [name])
            _signal_processes(set(pids).intersection(self._list_child_pids(name)), signal.SIGCONT)

    def cut_links(self, senders, receivers, is_one_way=False):
        """Hold back what senders send to receivers. Return the links, for heal_links."""
        links = {link for link in itertools.product(senders, receivers) if link[0] != link[1]}
        if not is_one_way:
            links |= {(receiver, sender) for sender, receiver in links}
        self.record_fault("cut_one_way" if is_one_way else "cut", [*senders, "to", *receivers])
        self._set_cut_links(self._cut_links | links)
        return links

    def isolate(self, name):
        """Cut a node off from all other nodes. Clients still reach it."""
        return self.cut_links([name], self.configs)

    def heal_links(self, links):
        self.record_fault("heal", sorted({sender for sender, _ in links}))
        self._set_cut_links(self._cut_links - links)

    @contextlib.contextmanager
    def delay_next_envelope(self, owner):
        """For a block, hold back owner's next new envelope and its later bytes to the hub."""
        self._armed_owners.add(owner)
        self._set_cut_links(self._cut_links)
        try:
            yield
        finally:
            self._armed_owners.remove(owner)
            self._set_cut_links(self._cut_links)

    def slow_down_link(self, hospital, round_trip_seconds, kilobits_per_second=10**6):
        """Delay and limit what hospital exchanges with the hub, until repair_all."""
        self.record_fault("slow_down_link", [hospital])
        self._link_conditions[hospital] = (round_trip_seconds / 2, kilobits_per_second * 125)
        self._set_cut_links(self._cut_links)

    def _set_cut_links(self, links):
        self._cut_links = links
        for proxy in self._proxies:
            proxy.stdin.write(
                msgspec.json.encode([links, self._armed_owners, self._link_conditions]) + b"\n"
            )
            proxy.stdin.flush()
        for proxy in self._proxies:
            assert proxy.stdout.readline() == b"applied\n"

    def set_disk_faults(self, name, **faults):
        self.record_fault(" ".join(["set_disk_faults", *faults]), [name])
        self.cluster.disks[name].set_faults(**faults)

    async def cut_power(self, *names, keeps_some_writes=False):
        """Kill the nodes, and drop their unsynced writes and witnesses. Return the write count."""
        await self.kill(*names)
        self.record_fault("cut_power", names)
        self.delete_witnesses(*names)
        random = self.random if keeps_some_writes else None
        return sum(self.cluster.disks[name].drop_unsynced_writes(random) for name in names)

    def delete_witnesses(self, *names):
        self.record_fault("delete_witnesses", names)
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(self.configs[name].witness_directory)

    async def create_backup(self, name):
        path = self.cluster.directory / "backups" / f"{name}-{secrets.token_hex(4)}"
        await asyncio.to_thread(create_backup, self.configs[name], path)
        return path

    def restore_backup(self, name, path):
        """Roll a stopped node's disk back. Its witness stays."""
        self.record_fault("restore_backup", [name])
        self.cluster.disks[name].clear_undo_logs()
        _, replaced_path = restore_backup(self.configs[name], path)
        if replaced_path:
            shutil.rmtree(replaced_path)

    def erase_disk(self, name, subdirectory=""):
        """Delete a stopped node's data, by default its dataset too. Its witness stays."""
        self.record_fault(f"erase_disk {subdirectory}".strip(), [name])
        self.cluster.disks[name].clear_undo_logs()
        shutil.rmtree(Path(self.configs[name].data_directory, subdirectory))

    def damage_files(self, name, subdirectory, pattern="*"):
        """Invert a byte in each matching file in a subdirectory of a stopped node's data."""
        self.record_fault(f"damage {subdirectory}", [name])
        self.cluster.disks[name].clear_undo_logs()
        for path in sorted(Path(self.configs[name].data_directory, subdirectory).rglob(pattern)):
            if path.is_file() and (content := bytearray(path.read_bytes())):
                # Zeros at the end are preallocated space, in which damage changes nothing.
                content[self.random.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0xFF
                # A new inode, because the other replicas share snapshot files by hard link.
                path.unlink()
                path.write_bytes(content)

    async def repair_all(self):
        """End every fault, and wait until every node is healthy."""
        self._link_conditions.clear()
        self.heal_links(self._cut_links)
        self.resume(*self._paused_names)
        for disk in self.cluster.disks.values():
            disk.set_faults()
        self.start(*self.configs)
        await self.wait_until_ready(*self.configs)
