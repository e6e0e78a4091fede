"""Replacements of machines, with power losses and lost disks, on real processes under load."""

import asyncio
import contextlib
import os
import random

from riverbend import ConflictError, InvalidRequestError, UnavailableError
from riverbend.system.configuration import HUB_GROUP
from tests.deploy.joiners import provision_joiner
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario


def _provision_joiners(cluster):
    for group in (HUB_GROUP, *cluster.hospitals):
        template, name = cluster.load_node_config(f"{group}-1"), f"{group}-4"
        proxy = template.proxy.replace(template.name, name)
        provision_joiner(cluster, group, name, proxy=proxy, peer_proxy=proxy)


class MachineReplacement:
    """One group's replacement of a founder. It loses as many disks as the group then may."""

    def __init__(self, scenario, group, seed, is_founder_dead):
        self._faults, self._group, self._is_founder_dead = scenario.faults, group, is_founder_dead
        self._random = random.Random(f"{seed} {group}")
        self._operator = scenario.recorder.get_client(f"{group}-operator")
        self._names = self._faults.list_nodes(group)

    async def replace_founder(self):
        faults, (*founders, joiner) = self._faults, self._names
        # The local cluster has linked its snapshot into every node's directory.
        await faults.cut_power(joiner)
        faults.erase_disk(joiner)
        faults.start(joiner)
        replaced = self._random.choice(founders)
        if self._is_founder_dead:
            await faults.cut_power(replaced)
            self._names.remove(replaced)
        member = faults.configs[joiner].get_own_member()
        await self._change_members(lambda: self._operator.add_member(member))
        if not self._is_founder_dead:
            await self._lose_disks(2)
        await self._change_members(lambda: self._remove_member(replaced))
        await faults.kill(replaced)
        del faults.configs[replaced]
        self._names = faults.list_nodes(self._group)
        await self._lose_disks(1)
        if self._group != HUB_GROUP:
            await self._damage_rows()

    async def _remove_member(self, name):
        statuses = (await self._operator.get_group_status()).values()
        leader = next((s.replica for s in statuses if s and s.replica.role == "leader"), None)
        if not leader:
            raise UnavailableError(f"{self._group} has no leader")
        if any(member.name == name for member in leader.members):
            await self._operator.remove_member(name)

    async def _change_members(self, change):
        """Repeat change until it succeeds, while machines fail at a random moment."""

        async def try_change():
            with contextlib.suppress(ConflictError, InvalidRequestError, UnavailableError):
                await change()
                return True

        await asyncio.gather(wait_until(try_change, "change"), self._interrupt_machines())

    async def _interrupt_machines(self):
        """Beside a dead founder, a reboot would stop the group until that one returns."""
        await asyncio.sleep(self._random.uniform(0, 1))
        names = self._random.sample(self._names, self._random.randint(1, len(self._names)))
        if self._is_founder_dead:
            await self._faults.kill(*names)
        else:
            await self._faults.cut_power(*names, keeps_some_writes=True)
        self._faults.start(*names)

    async def _lose_disks(self, disk_count):
        faults = self._faults
        await wait_until(self._is_healthy, f"health of {self._group}")
        await faults.cut_power(*self._names, keeps_some_writes=True)
        for name in self._random.sample(self._names, disk_count):
            faults.erase_disk(name)
        faults.start(*self._names)
        await wait_until(self._is_healthy, f"recovery of {self._group}")

    async def _is_healthy(self):
        statuses = await self._operator.get_group_status(checks_progress=True)
        members = [statuses.get(self._faults.get_address(name)) for name in self._names]
        return all(status and not (status.problems or status.warnings) for status in members)

    async def _damage_rows(self):
        """Overwrite bytes of the new replica's snapshot, which no other replica shares."""
        faults, name = self._faults, self._names[-1]
        directory = faults.configs[name].snapshot_directory
        path = max(directory.glob("*/*"), key=lambda item: item.stat().st_size)
        assert path.stat().st_nlink == 1
        content = path.read_bytes()
        faults.record_fault("damage_open_snapshot", [name])
        with path.open("r+b", buffering=0) as file:
            for offset in self._random.sample(range(len(content)), 64):
                os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)

        def is_repaired():
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == content

        await wait_until(is_repaired, f"repair of {path}")


async def run_membership_soak(directory, seed, is_founder_dead):
    """Return the report of a soak, in which no hospital may be excluded from a run."""
    options = {"seed": seed, "hospital_count": 1, "prepare_cluster": _provision_joiners}
    async with run_scenario(directory, **options) as scenario:
        groups = (HUB_GROUP, *scenario.cluster.hospitals)
        replacements = [MachineReplacement(scenario, g, seed, is_founder_dead) for g in groups]
        async with scenario.workload.generate_load(RUNS_PER_SECOND):
            for replacement in replacements:
                await replacement.replace_founder()
    scenario.assert_runs_are_complete()
    return scenario.report
