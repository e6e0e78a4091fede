"""Repeated bursts on a local cluster, with seeded random faults in the middle of each."""

import asyncio
import functools
import os
import random
import time

from benchmarks.deployment import connect_data_owner, find_snapshots, generate_snapshots
from benchmarks.values import check_values
from benchmarks.workload import Traffic
from riverbend import RiverbendError
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.bursts import (
    ACTIVE_SECONDS,
    SHORT_DEADLINE_SECONDS,
    BurstWorkload,
    has_short_deadline,
)
from tests.faults.injector import RECOVERY_TIMEOUT_SECONDS
from tests.faults.mixed import MixedWorkload, compute_steady_epsilon
from tests.faults.scenario import run_scenario
from tests.faults.soak import GroupFaults

_STEADY_EPSILON = "0.005"
_HUB_FAULT_SHARE = 0.7
_HOSPITALS_PER_FAULT = 6
_BURSTS_PER_OUTAGE = 7
_BURSTS_PER_POWER_LOSS = 15
_BURSTS_PER_BLOB_LOSS = 5
# An outage ends around the burst's deadline, so that late claims race with the runs' closure.
_OUTAGE_SECONDS = (Traffic().deadline_seconds - 4, Traffic().deadline_seconds + 6)
_SHORT_OUTAGE_SECONDS = (SHORT_DEADLINE_SECONDS - 1, SHORT_DEADLINE_SECONDS + 3)
# A replica that loses a larger dataset would fetch a copy that the disk may not have room for.
_MAX_LOST_DATASET_ROWS = 7_000_000
_NODES_PER_PROXY = 12
_SAMPLE_PAGE_COUNT = 10
_SAMPLE_PAGE_SIZE = 20


class BurstFaults:
    """Chooses the faults of each burst. A group has one fault at a time.

    has_restores also restores each hospital once from backups, which is beyond the fault model.
    """

    def __init__(self, scenario, seed, has_restores, is_mixed):
        self._is_mixed = is_mixed
        self._faults, self._workload = scenario.faults, scenario.workload
        self._random = random.Random(seed)
        self._row_counts = {get_owner(name): n for name, n in self._workload.row_counts.items()}
        self._groups = {
            group: GroupFaults(self._faults, group, seed, row_count <= _MAX_LOST_DATASET_ROWS)
            for group, row_count in {HUB_GROUP: 0, **self._row_counts}.items()
        }
        self._tasks = {}
        self._unrestored_hospitals = list(self._row_counts) * has_restores
        self._random.shuffle(self._unrestored_hospitals)

    async def wait_for_repairs(self):
        await asyncio.gather(*self._tasks.values())

    async def run_burst(self, index):
        """Start a burst and its faults. Only a power loss of the whole network is awaited."""
        if index % _BURSTS_PER_POWER_LOSS == 4:
            await self.wait_for_repairs()
            fault_time = self._draw_time(self._workload.start_burst(index))
            await asyncio.sleep(fault_time - time.monotonic())
            self._faults.record_fault("network_power_loss", [])
            await self._faults.cut_power(*self._faults.configs)
            await self._faults.repair_all()
            return
        start_time = self._workload.start_burst(index)
        hospitals, weights = list(self._row_counts), list(self._row_counts.values())
        if self._unrestored_hospitals:
            hospital = self._unrestored_hospitals.pop()
            self._start_fault(hospital, GroupFaults.run_restore, start_time + ACTIVE_SECONDS)
        count = max(1, len(hospitals) // _HOSPITALS_PER_FAULT // 2)
        outage_ranges = [_OUTAGE_SECONDS] * (index % _BURSTS_PER_OUTAGE == 1)
        outage_ranges += [_SHORT_OUTAGE_SECONDS] * (count + 1) * has_short_deadline(index)
        for outage_range in outage_ranges:
            (hospital,) = self._random.choices(hospitals, weights)
            arguments = (self._draw_time(start_time), self._random.uniform(*outage_range))
            self._start_fault(hospital, GroupFaults.run_outage, *arguments)
        if self._is_mixed:
            (hospital,) = self._random.choices(hospitals, weights)
            self._start_fault(hospital, GroupFaults.run_worker_pause, self._draw_time(start_time))
            if index % _BURSTS_PER_BLOB_LOSS == 0:
                self._start_fault(HUB_GROUP, GroupFaults.run_blob_loss, self._draw_time(start_time))
        # Half are drawn by size, since the largest hospitals have the most runs in flight.
        groups = self._random.choices(hospitals, weights, k=count)
        groups += self._random.sample(hospitals, count)
        # Deadlines hold only while the hub is available, so half of the short ones spare it.
        is_hub_spared = has_short_deadline(index) and index % 2
        groups += [HUB_GROUP] * (self._random.random() < _HUB_FAULT_SHARE and not is_hub_spared)
        for group in groups:
            self._start_fault(group, GroupFaults.run_fault, self._draw_time(start_time))

    def _draw_time(self, start_time):
        return start_time + self._random.uniform(0, ACTIVE_SECONDS)

    def _start_fault(self, group, method, *arguments):
        if task := self._tasks.get(group):
            if not task.done():
                return
            task.result()
        self._tasks[group] = self._workload.start_task(method(self._groups[group], *arguments))


async def _sample_debits(client, dataset, workload):
    """Return the bursts' settled debits in a few random ranges of dataset's ledger."""
    debits = {}
    for last_debit in await client.list_debits(dataset, limit=1):
        for _ in range(_SAMPLE_PAGE_COUNT):
            position = workload.random.randint(1, last_debit.position) + 1
            page = await client.list_debits(
                dataset, before_position=position, limit=_SAMPLE_PAGE_SIZE
            )
            debits |= {debit.position: debit for debit in page if debit.partial}
    return [debit for debit in debits.values() if debit.request_id in workload.burst_request_ids]


async def _record_value_check(scenario):
    cluster, recorder = scenario.cluster, scenario.recorder
    paths, debits = find_snapshots(cluster, cluster.get_node_names()), {}
    try:
        for hospital, dataset in zip(cluster.hospitals, cluster.datasets, strict=True):
            async with connect_data_owner(cluster, hospital) as client:
                debits[hospital] = await _sample_debits(client, dataset, scenario.workload)
        problems = await asyncio.to_thread(check_values, cluster, paths, debits, 0)
    except RiverbendError as error:
        # The rest of the history shows the cause, so it must still be checked.
        problems = [f"the sample could not be read: {error!r}"]
    partial_count = sum(map(len, debits.values()))
    recorder.writer.append(history.ValueCheck(partial_count=partial_count, problems=problems))


async def run_burst_soak(
    directory,
    seed,
    duration_seconds,
    runs_per_second,
    options,
    data_directory,
    has_restores=False,
    **fields,
):
    """Return the report. data_directory has the benchmark's snapshots, or else is None.

    fields are those of ClusterSettings, and options.row_counts gives the hospitals.
    """
    fields |= {"hospital_count": len(options.row_counts), "row_counts": options.row_counts}
    settings = ClusterSettings(**fields)
    if data_directory:
        paths = generate_snapshots(settings, settings.get_hospital_names(), data_directory)
        fields |= {"row_counts": [], "snapshot_paths": list(map(os.fspath, paths.values()))}
    is_mixed = options.request_count > 0
    steady_run_count = duration_seconds * runs_per_second
    async with run_scenario(
        directory,
        seed=seed,
        epsilon=compute_steady_epsilon(steady_run_count) if is_mixed else _STEADY_EPSILON,
        deadline_seconds=SHORT_DEADLINE_SECONDS,
        proxy_count=max(1, len(settings.get_node_groups()) // _NODES_PER_PROXY),
        has_exact_counts=False,
        create_workload=functools.partial(MixedWorkload if is_mixed else BurstWorkload, options),
        budget=settings.budget,
        **fields,
    ) as scenario:
        workload, faults = scenario.workload, BurstFaults(scenario, seed, has_restores, is_mixed)
        await workload.prepare_bursts()
        async with workload.generate_load(runs_per_second, has_races=True):
            print(f"{time.strftime('%X')} bursts and faults for {duration_seconds:g} s", flush=True)
            async for index in workload.schedule_bursts(duration_seconds):
                await faults.run_burst(index)
        await faults.wait_for_repairs()
        await scenario.faults.repair_all()
        print(f"{time.strftime('%X')} repaired; a last burst, then the final state", flush=True)
        await workload.run_final_burst(RECOVERY_TIMEOUT_SECONDS)
        await _record_value_check(scenario)
    return scenario.report
