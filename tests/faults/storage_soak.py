"""Errors at random disk calls and damage of open files, on real processes under load."""

import asyncio
import contextlib
import os
import random
import time
from pathlib import Path

from riverbend.system.configuration import HUB_GROUP
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario

_FAULT_SECONDS = (0.5, 2.0)
_FILE_PATTERNS = ("consensus/state-*.sqlite", "consensus/*-wal", "consensus/log-*", "blobs/*.blob")


class StorageFaults:
    """One group's faults. A replica is repaired before the next one gets a fault."""

    def __init__(self, faults, group, seed):
        self._faults, self._group = faults, group
        self._random = random.Random(f"{seed} {group}")

    async def run_until(self, end_time):
        """Inject every kind of fault in a random order, at least once."""
        methods = [self._fail_call, self._fail_start, self._fail_reads, self._fill_disk]
        methods.append(self._damage_file)
        while True:
            for method in self._random.sample(methods, len(methods)):
                await self._run_fault(method)
            if time.monotonic() >= end_time:
                return

    async def _run_fault(self, inject_fault):
        faults = self._faults
        leader, *followers = await faults.list_leader_first(self._group)
        name = self._random.choice([leader, self._random.choice(followers)])

        async def is_repaired():
            faults.start(name)
            status = await faults.get_status(name)
            return status and not status.problems

        with self._open_random_file(name) as file:
            await inject_fault(name, file)
            await asyncio.sleep(self._random.uniform(*_FAULT_SECONDS))
            # A start finds the damage that no read has met.
            await faults.kill(name)
            if inject_fault != self._fail_reads:
                faults.set_disk_faults(name)
            await wait_until(is_repaired, f"repair of {name}")
            faults.set_disk_faults(name)

    def _open_random_file(self, name):
        """No other file can get the inode of an open one."""
        directory = Path(self._faults.configs[name].data_directory)
        while True:
            paths = sorted(directory.glob(self._random.choice(_FILE_PATTERNS)))
            with contextlib.suppress(FileNotFoundError, IndexError):
                return self._random.choice(paths).open("r+b", buffering=0)

    async def _fail_call(self, name, _file):
        self._faults.set_disk_faults(name, failing_call_number=round(200 ** self._random.random()))

    async def _fail_start(self, name, file):
        await self._faults.kill(name)
        await self._fail_call(name, file)
        self._faults.start(name)

    async def _fail_reads(self, name, file):
        self._faults.set_disk_faults(name, unreadable_inode=os.fstat(file.fileno()).st_ino)

    async def _fill_disk(self, name, _file):
        self._faults.set_disk_faults(name, is_full=True)

    async def _damage_file(self, name, file):
        self._faults.record_fault("damage_open_file", [name])
        self._faults.cluster.damaged_names.add(name)
        byte_count = len(file.read().rstrip(b"\0"))
        for offset in self._random.sample(range(byte_count), min(byte_count, 8)):
            os.pwrite(file.fileno(), self._random.randbytes(1), offset)


async def run_storage_soak(
    directory, seed, duration_seconds, runs_per_second=RUNS_PER_SECOND, **fields
):
    """Return the report of a soak, in which no hospital may be excluded from a run."""
    async with run_scenario(directory, seed=seed, **fields) as scenario:
        await scenario.keep_escrow_window_small(scenario.datasets[0])
        names = (HUB_GROUP, *scenario.cluster.hospitals)
        groups = [StorageFaults(scenario.faults, name, seed) for name in names]
        end_time = time.monotonic() + duration_seconds
        async with scenario.workload.generate_load(runs_per_second):
            await asyncio.gather(*(group.run_until(end_time) for group in groups))
    scenario.assert_runs_are_complete()
    return scenario.report
