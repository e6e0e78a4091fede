"""Repeated restores of the whole hub under load, while the hospitals fail and reconnect."""

import asyncio
import functools
import random
import time

from riverbend.system.configuration import HUB_GROUP
from tests.faults.checker.hub_restores import BACKUP_ACTION
from tests.faults.scenario import run_scenario
from tests.faults.soak import DEADLINE_SECONDS, GroupFaults
from tests.faults.workload import Workload, retry_call

_BACKUP_AGE_SECONDS = (0.0, 8.0)
_RECONNECTION_GAP_SECONDS = (0.0, 2.0)
_REUSED_BACKUP_SHARE = 0.3
_MAX_CONCURRENT_RESUBMISSIONS = 16


class ResubmittingWorkload(Workload):
    """Can submit again what a restore may have erased, as a researcher who reruns her script."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.sources = []

    async def submit_request(self, source, author=None):
        request_id = await super().submit_request(source, author)
        self.sources.append(source)
        return request_id

    async def _resubmit_request(self, source):
        """Then try to reach a random outcome, which must not replace an earlier one."""
        call = functools.partial(self.recorder.submit_request, self.author, source)
        if request_id := (await retry_call(call)).request_id:
            kind = self.random.choice(["approve", "approve", "reject", "withdraw"])
            datasets = source["datasets"] if kind == "approve" else source["datasets"][-1:]
            await asyncio.gather(*(self.decide_request(request_id, kind, d) for d in datasets))

    async def resubmit_operations(self, source_count, run_count):
        """Repeat the submissions after the first source_count requests and run_count runs."""
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_RESUBMISSIONS)

        async def resubmit(function, argument):
            async with semaphore:
                await function(argument)

        runs = {run.id: run for run in self.runs[run_count:]}.values()
        calls = [(self._resubmit_request, source) for source in self.sources[source_count:]]
        calls += [(self.submit_run, run) for run in runs]
        self.random.shuffle(calls)
        await asyncio.gather(*(resubmit(*call) for call in calls))


async def _restore_hub(scenario, backup_paths, counts, generator):
    """The hospitals are cut off from the restored hub, and reconnect in a random order."""
    faults, workload = scenario.faults, scenario.workload
    await faults.kill(*backup_paths)
    hospitals = generator.sample(scenario.cluster.hospitals, len(scenario.cluster.hospitals))
    cuts = [faults.cut_links(faults.list_nodes(name), backup_paths) for name in hospitals]
    faults.record_fault("restore_group", [HUB_GROUP])
    for name, path in backup_paths.items():
        await asyncio.to_thread(faults.erase_disk, name, "blobs")
        await asyncio.to_thread(faults.restore_backup, name, path)
    faults.delete_witnesses(*backup_paths)
    faults.start(*backup_paths)
    await faults.wait_until_ready(*backup_paths)
    workload.start_task(workload.resubmit_operations(*counts))
    for links in cuts:
        faults.heal_links(links)
        await asyncio.sleep(generator.uniform(*_RECONNECTION_GAP_SECONDS))


async def _restore_until(scenario, seed, end_time):
    faults, workload, generator = scenario.faults, scenario.workload, random.Random(seed)
    names, backup_paths = faults.list_nodes(HUB_GROUP), {}
    while time.monotonic() < end_time:
        if not backup_paths or generator.random() > _REUSED_BACKUP_SHARE:
            faults.record_fault(BACKUP_ACTION, [])
            counts = len(workload.sources), len(workload.runs)
            backup_paths = {name: await faults.create_backup(name) for name in names}
        await asyncio.sleep(generator.uniform(*_BACKUP_AGE_SECONDS))
        await _restore_hub(scenario, backup_paths, counts, generator)


async def run_hub_restore_soak(directory, seed, duration_seconds, runs_per_second, **fields):
    """Return the report. The first hospital releases strictly."""
    options = {"seed": seed, "deadline_seconds": DEADLINE_SECONDS, "hospital_count": 3} | fields
    async with run_scenario(directory, create_workload=ResubmittingWorkload, **options) as scenario:
        groups = [GroupFaults(scenario.faults, name, seed) for name in scenario.cluster.hospitals]
        await scenario.set_escrow_allowance(scenario.datasets[0], 0)
        async with scenario.workload.generate_load(runs_per_second, has_races=True):
            end_time = time.monotonic() + duration_seconds
            await asyncio.gather(
                _restore_until(scenario, seed, end_time),
                *(group.run_until(end_time) for group in groups),
            )
    return scenario.report
