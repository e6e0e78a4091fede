"""Records when a group has recovered from its lost disks, and when a hospital has synced again."""

import asyncio
import math
import time

from riverbend import RiverbendError
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history

_POLL_SECONDS = 0.25


class RecoveryMonitor:
    """Polls only the groups that have lost a disk, and only until they have recovered."""

    def __init__(self, faults, writer):
        self._faults, self._writer = faults, writer
        self._groups = {config.group for config in faults.configs.values()}
        # The time of the latest disk loss or start of each group that has not recovered since.
        self._change_times = {}
        self._affected_groups, self._unsynced_owners = set(), set()
        self._hub_recovered_at = -math.inf

    def observe_fault(self, fault):
        configs = self._faults.configs
        groups = {configs[name].group if name in configs else name for name in fault.targets}
        if fault.is_disk_loss():
            self._affected_groups |= groups
            self._unsynced_owners |= (self._groups if HUB_GROUP in groups else groups) - {HUB_GROUP}
        if fault.is_disk_loss() or fault.action == "start":
            for group in groups & self._affected_groups:
                self._change_times[group] = fault.injected_at

    def record_initial_state(self):
        now = time.monotonic()
        for group in self._groups:
            founder_config = self._faults.configs[self._faults.list_nodes(group)[0]]
            self._record_recovery(group, now, len(founder_config.members))

    async def record_recoveries(self):
        """Poll until cancelled."""
        await asyncio.gather(*map(self._monitor_group, self._groups))

    async def _monitor_group(self, group):
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if group in self._change_times:
                await self._check_recovery(group)
            if group in self._unsynced_owners and not self._is_recovering(group):
                await self._check_sync(group)

    def _is_recovering(self, owner):
        return owner in self._change_times or HUB_GROUP in self._change_times

    async def _list_statuses(self, group):
        """Return the status of each member of group, or none unless all of them answer."""
        try:
            calls = map(self._faults.get_status, self._faults.list_nodes(group))
            statuses = await asyncio.gather(*calls)
        except RiverbendError:
            return []
        if not all(statuses):
            return []
        return [item for item in statuses if item.replica.role not in ("joining", "removed")]

    async def _check_recovery(self, group):
        invoked_at = time.monotonic()
        replicas = [status.replica for status in await self._list_statuses(group)]
        leader = next((item for item in replicas if item.role == "leader"), None)
        if (
            leader
            and self._change_times[group] < invoked_at
            and all(item.role in ("leader", "follower", "learner") for item in replicas)
            and all((item.term, item.leader) == (leader.term, leader.name) for item in replicas)
            and all(member.state == "active" for member in leader.members if not member.is_learner)
        ):
            del self._change_times[group]
            self._record_recovery(group, invoked_at, sum(not m.is_learner for m in leader.members))

    def _record_recovery(self, group, invoked_at, replica_count):
        times = {"invoked_at": invoked_at, "completed_at": time.monotonic()}
        self._writer.append(
            history.GroupRecovery(group=group, replica_count=replica_count, **times)
        )
        if group == HUB_GROUP:
            self._hub_recovered_at = times["completed_at"]

    async def _check_sync(self, owner):
        """A healthy leader has synced with the generation of the hub that answers its pulls."""
        invoked_at = time.monotonic()
        statuses = await self._list_statuses(owner)
        silences = [item.hub_silence_seconds for item in statuses if item.replica.role == "leader"]
        if (
            not self._is_recovering(owner)
            and not any(status.problems for status in statuses)
            and any(
                seconds is not None and invoked_at - seconds > self._hub_recovered_at
                for seconds in silences
            )
        ):
            self._unsynced_owners.remove(owner)
            times = {"invoked_at": invoked_at, "completed_at": time.monotonic()}
            self._writer.append(history.OwnerSync(owner=owner, **times))
