"""Seeded random faults under load, in several groups at once.

The seed fixes each group's sequence of faults and their durations. It cannot fix the schedule of
real processes. A group loses at most one disk at a time, which is the limit of the fault model.
"""

import asyncio
import random
import time

from riverbend.deploy.provisioning import ClusterSettings
from riverbend.system.configuration import HUB_GROUP
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario

# Shorter than some faults, so that owners are excluded and their holds voided.
DEADLINE_SECONDS = 3
_FAULT_SECONDS = (0.05, 4.0)
_GAP_SECONDS = (0.0, 3.0)
_ROUND_SECONDS = 45
# A run reads over half of the datasets on average, so this exhausts every default budget.
_BUDGETS_PER_SOAK = 3


class GroupFaults:
    """One group's faults. Each inject method also repairs its fault.

    Without can_lose_dataset, a lost disk keeps its snapshot, which would otherwise be copied.
    """

    def __init__(self, faults, group, seed, can_lose_dataset=True):
        self._faults, self._group, self._can_lose_dataset = faults, group, can_lose_dataset
        self._names = faults.list_nodes(group)
        # The leader comes first, so that a seed fixes the roles of a fault's targets.
        self._names_by_role = self._names
        self._random = random.Random(f"{seed} {group}")
        self._methods = [getattr(self, name) for name in dir(self) if name.startswith("_inject_")]

    async def run_until(self, end_time):
        while time.monotonic() < end_time:
            await asyncio.sleep(self._random.uniform(*_GAP_SECONDS))
            await self.run_fault()

    async def run_fault(self, start_time=0.0):
        """Inject one random fault, not before the monotonic start_time, and repair it."""
        leader, *followers = self._names_by_role = await self._faults.list_leader_first(self._group)
        target = self._random.choice([leader, self._random.choice(followers)])
        await asyncio.sleep(max(0, start_time - time.monotonic()))
        await self._random.choice(self._methods)(target)

    async def run_outage(self, start_time, duration_seconds):
        """Pause the whole group, cut its power, or cut it off from all other groups."""
        faults, names = self._faults, self._names
        kind = self._random.choice(["pause", "power", "cut", "cut_calls", "cut_replies"])
        others = [name for name in faults.configs if name not in names]
        await asyncio.sleep(max(0, start_time - time.monotonic()))
        faults.record_fault("outage", [self._group])
        if kind == "pause":
            faults.pause(*names)
            await asyncio.sleep(duration_seconds)
            faults.resume(*names)
        elif kind == "power":
            await faults.cut_power(*names)
            await asyncio.sleep(duration_seconds)
            faults.start(*names)
        else:
            sides = (names, others) if kind == "cut_calls" else (others, names)
            links = faults.cut_links(*sides, is_one_way=kind != "cut")
            await asyncio.sleep(duration_seconds)
            faults.heal_links(links)

    async def run_restore(self, start_time):
        """Back up every replica now, and roll all of them back at the monotonic start_time."""
        faults = self._faults
        await faults.wait_until_ready(*self._names)
        backup_at = time.monotonic()
        backup_paths = await asyncio.gather(*map(faults.create_backup, self._names))
        await asyncio.sleep(max(0, start_time - time.monotonic()))
        await faults.kill(*self._names)
        faults.record_fault("restore_group", [self._group], backup_at)
        for name, path in zip(self._names, backup_paths, strict=True):
            await asyncio.to_thread(faults.restore_backup, name, path)
            path.unlink()
        faults.delete_witnesses(*self._names)
        faults.start(*self._names)
        await faults.wait_until_ready(*self._names)

    async def run_worker_pause(self, start_time):
        """Pause some of the leader's workers at the monotonic start_time."""
        leader = await self._faults.find_leader(self._group)
        await asyncio.sleep(max(0, start_time - time.monotonic()))
        await self._inject_worker_pause(leader)

    async def run_blob_loss(self, start_time):
        """Erase or damage the blob store of one hub node at the monotonic start_time."""
        faults, target = self._faults, self._random.choice(self._names)
        await faults.wait_until_ready(*self._names)
        await asyncio.sleep(max(0, start_time - time.monotonic()))
        await faults.kill(target)
        lose_files = self._random.choice([faults.erase_disk, faults.damage_files])
        await asyncio.to_thread(lose_files, target, "blobs")
        faults.start(target)
        await faults.wait_until_ready(target)

    async def _hold_fault(self):
        await asyncio.sleep(self._random.uniform(*_FAULT_SECONDS))

    def _choose_nodes(self, target):
        others = [name for name in self._names_by_role if name != target]
        return [target, *self._random.sample(others, self._random.randint(0, len(others)))]

    async def _hold_cut(self, links):
        await self._hold_fault()
        self._faults.heal_links(links)

    async def _restart(self, *names):
        await self._hold_fault()
        self._faults.start(*names)

    async def _inject_kill(self, target):
        names = self._choose_nodes(target)
        await self._faults.kill(*names)
        await self._restart(*names)

    async def _inject_shutdown(self, target):
        names = self._choose_nodes(target)
        await self._faults.shut_down(*names)
        await self._restart(*names)

    async def _inject_pause(self, target):
        names = self._choose_nodes(target)
        self._faults.pause(*names)
        await self._hold_fault()
        self._faults.resume(*names)

    async def _inject_power_loss(self, target):
        names = self._choose_nodes(target)
        await self._faults.cut_power(*names, keeps_some_writes=self._random.random() < 0.5)
        await self._restart(*names)

    async def _inject_isolation(self, target):
        await self._hold_cut(self._faults.isolate(target))

    async def _inject_partition(self, target):
        sides = [[target], self._choose_nodes(self._random.choice(self._names_by_role))]
        self._random.shuffle(sides)
        await self._hold_cut(self._faults.cut_links(*sides, self._random.random() < 0.6))

    async def _inject_cut_between_groups(self, target):
        others = [name for name in self._faults.configs if name not in self._names]
        sides = [self._choose_nodes(target), others]
        self._random.shuffle(sides)
        await self._hold_cut(self._faults.cut_links(*sides, self._random.random() < 0.6))

    async def _inject_worker_crash(self, target):
        self._faults.kill_workers(target)

    async def _inject_worker_pause(self, target):
        with self._faults.pause_workers(target):
            await self._hold_fault()

    async def _inject_slow_disks(self, target):
        names = self._choose_nodes(target)
        for name in names:
            delay_seconds = self._random.choice([0.005, 0.05, 0.5])
            self._faults.set_disk_faults(name, sync_delay_seconds=delay_seconds)
        await self._hold_fault()
        if self._random.random() < 0.5:
            await self._faults.cut_power(*names)
        for name in names:
            self._faults.set_disk_faults(name)
        self._faults.start(*names)

    async def _inject_disk_error(self, target):
        fault = self._random.choice(["fails_next_sync", "is_full"])
        self._faults.set_disk_faults(target, **{fault: True})
        await self._hold_fault()
        await self._faults.kill(target)
        self._faults.set_disk_faults(target)
        self._faults.start(target)

    async def _inject_disk_loss(self, target):
        faults = self._faults
        await faults.wait_until_ready(*self._names)
        backup_path = await faults.create_backup(target)
        await self._hold_fault()
        await faults.kill(target)
        losses = [
            lambda: faults.restore_backup(target, backup_path),
            lambda: faults.erase_disk(target, "" if self._can_lose_dataset else "consensus"),
            lambda: faults.damage_files(target, "consensus"),
        ]
        if self._group == HUB_GROUP:
            losses.append(lambda: faults.erase_disk(target, "blobs"))
            losses.append(lambda: faults.damage_files(target, "blobs"))
        elif self._can_lose_dataset:
            losses.append(lambda: faults.damage_files(target, "snapshots"))
        await asyncio.to_thread(self._random.choice(losses))
        if self._random.random() < 0.5:
            faults.delete_witnesses(target)
        backup_path.unlink()
        faults.start(target)
        await faults.wait_until_ready(target)


async def run_soak(
    directory,
    seed,
    duration_seconds,
    runs_per_second=RUNS_PER_SECOND,
    has_default_policies=False,
    **fields,
):
    """Return the report of a soak. The whole network loses power between rounds of faults.

    The first hospital has an escrow window of few runs, and the last is always short of budget.
    With has_default_policies no policy changes, and the load exhausts each year's budget.
    """
    options = {"seed": seed, "deadline_seconds": DEADLINE_SECONDS, "hospital_count": 3} | fields
    if has_default_policies:
        options["budget"] = budget = ClusterSettings().budget
        epsilon = _BUDGETS_PER_SOAK * float(budget) / (duration_seconds * runs_per_second)
        options["epsilon"] = f"{epsilon:.6f}"
    async with run_scenario(directory, **options) as scenario:
        faults, workload = scenario.faults, scenario.workload
        groups = [GroupFaults(faults, g, seed) for g in (HUB_GROUP, *scenario.cluster.hospitals)]
        if not has_default_policies:
            await scenario.keep_escrow_window_small(scenario.datasets[0])
        end_time = time.monotonic() + duration_seconds
        async with workload.generate_load(runs_per_second, has_races=True):
            budget_task = workload.start_task(
                asyncio.sleep(0)
                if has_default_policies
                else workload.keep_budget_scarce(scenario.datasets[-1], runs_per_second // 2)
            )
            while time.monotonic() < end_time:
                round_end_time = min(end_time, time.monotonic() + _ROUND_SECONDS)
                await asyncio.gather(*(group.run_until(round_end_time) for group in groups))
                await faults.cut_power(*faults.configs)
                await faults.repair_all()
            budget_task.cancel()
            await asyncio.wait([budget_task])
    return scenario.report
