"""Repeated restores of whole groups under load, while the hospitals fail and reconnect."""

import asyncio
import contextlib
import functools
import random
import time
from typing import NamedTuple

from riverbend import ConflictError, PermissionDeniedError, UnavailableError
from riverbend.model.epsilon import to_decimal
from riverbend.system.configuration import HUB_GROUP
from tests.faults.scenario import run_scenario
from tests.faults.soak import DEADLINE_SECONDS, GroupFaults
from tests.faults.workload import Workload, retry_call

_BACKUP_AGE_SECONDS = (0.0, 8.0)
_RECONNECTION_GAP_SECONDS = (0.0, 2.0)
_REUSED_BACKUP_SHARE = 0.3
_MAX_CONCURRENT_RESUBMISSIONS = 16
_CONFIRMATION_POLL_SECONDS = 1.0


class Backup(NamedTuple):
    """One backup of each replica of a group. Without paths, it stands for empty disks."""

    group: str
    started_at: float | None = None
    paths: dict | None = None
    # The numbers of the requests and the runs that had been submitted.
    counts: tuple[int, int] = (0, 0)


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


async def back_up_group(scenario, group):
    started_at, faults, workload = time.monotonic(), scenario.faults, scenario.workload
    counts = len(workload.sources), len(workload.runs)
    paths = {name: await faults.create_backup(name) for name in faults.list_nodes(group)}
    return Backup(group, started_at, paths, counts)


async def restore_group(faults, backup):
    """Replace the state on every disk of a stopped group, and start it as after a reboot."""
    names = faults.list_nodes(backup.group)
    faults.record_fault("restore_group", [backup.group], backup.started_at)
    for name in names:
        if backup.group == HUB_GROUP:
            await asyncio.to_thread(faults.erase_disk, name)
        if backup.paths:
            await asyncio.to_thread(faults.restore_backup, name, backup.paths[name])
    faults.delete_witnesses(*names)
    faults.start(*names)


async def _restore_hub(scenario, backup, generator):
    """The hospitals are cut off from the restored hub, and reconnect in a random order."""
    faults, workload = scenario.faults, scenario.workload
    names = faults.list_nodes(HUB_GROUP)
    await faults.kill(*names)
    hospitals = generator.sample(scenario.cluster.hospitals, len(scenario.cluster.hospitals))
    cuts = [faults.cut_links(faults.list_nodes(name), names) for name in hospitals]
    await restore_group(faults, backup)
    await faults.wait_until_ready(*names)
    workload.start_task(workload.resubmit_operations(*backup.counts))
    for links in cuts:
        faults.heal_links(links)
        await asyncio.sleep(generator.uniform(*_RECONNECTION_GAP_SECONDS))


async def _restore_hub_until(scenario, seed, end_time):
    generator, backup = random.Random(seed), None
    while time.monotonic() < end_time:
        if not backup or generator.random() > _REUSED_BACKUP_SHARE:
            backup = await back_up_group(scenario, HUB_GROUP)
        await asyncio.sleep(generator.uniform(*_BACKUP_AGE_SECONDS))
        await _restore_hub(scenario, backup, generator)


def _has_unconfirmed_exclusion(workload):
    return any("budget_unconfirmed" in item.excluded.values() for item in workload.results.values())


async def _confirm_budget(scenario, request_id, dataset):
    """Do what a data owner must after a double loss, if there has been one."""
    client = scenario.recorder.get_client(scenario.recorder.get_data_owner(dataset))
    with contextlib.suppress(UnavailableError):
        if (budget := await client.get_budget(dataset)).needs_confirmation:
            if not _has_unconfirmed_exclusion(scenario.workload):
                # A slow load might bring no run before the confirmation.
                await scenario.workload.execute_run(
                    scenario.workload.plan_run(request_id, [dataset])
                )
                return
            operator = scenario.recorder.get_client(f"{client.group}-operator")
            for name in scenario.recorder.data_owners[client.group]:
                with contextlib.suppress(ConflictError):
                    await operator.add_data_owner(scenario.cluster.directory / f"keys/{name}.pem")
            # A further loss can undo the listing.
            with contextlib.suppress(ConflictError, PermissionDeniedError, UnavailableError):
                await client.confirm_budget(dataset, budget.remaining)
            await scenario.workload.decide_request(request_id, "approve", dataset)


@contextlib.asynccontextmanager
async def _generate_load(scenario, runs_per_second):
    """Keep up the load for a block, and let each hospital continue after a double loss."""

    async def keep_confirming(dataset):
        while True:
            await asyncio.sleep(_CONFIRMATION_POLL_SECONDS)
            await _confirm_budget(scenario, request_id, dataset)

    workload = scenario.workload
    async with workload.generate_load(runs_per_second, has_races=True) as request_id:
        tasks = [workload.start_task(keep_confirming(name)) for name in scenario.datasets]
        yield request_id
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


def run_restore_scenario(directory, seed, **fields):
    """Return the context manager of a Scenario whose clients survive the loss of the hub."""
    options = {"seed": seed, "deadline_seconds": DEADLINE_SECONDS, "hospital_count": 3} | fields
    return run_scenario(
        directory, create_workload=ResubmittingWorkload, keeps_results=True, **options
    )


async def run_hub_restore_soak(directory, seed, duration_seconds, runs_per_second, **fields):
    """Restore the hub while the hospitals have random faults, and return the report."""
    async with run_restore_scenario(directory, seed, **fields) as scenario:
        groups = [GroupFaults(scenario.faults, name, seed) for name in scenario.cluster.hospitals]
        await scenario.keep_escrow_window_small(scenario.datasets[0])
        async with _generate_load(scenario, runs_per_second):
            end_time = time.monotonic() + duration_seconds
            await asyncio.gather(
                _restore_hub_until(scenario, seed, end_time),
                *(group.run_until(end_time) for group in groups),
            )
    return scenario.report


async def _wait_until_synced(scenario):
    """A change of policy returns once the hub has its receipt, and so all earlier ones."""
    await scenario.faults.wait_until_ready(*scenario.faults.configs)
    for dataset in scenario.datasets:
        async with scenario.policy_lock:
            limit = to_decimal((await scenario.read_budget(dataset)).limit)
            await retry_call(functools.partial(scenario.recorder.set_budget, dataset, limit))


async def run_network_restore_soak(
    directory, seed, duration_seconds, runs_per_second, may_overlap=True, **fields
):
    """Restore every group in turn, each time in a random order, and return the report.

    A group returns to any of its backups, also of an abandoned history, and the hub also to empty
    disks. Without may_overlap, all groups sync between two restores, so that none loses a record.
    """
    async with run_restore_scenario(directory, seed, **fields) as scenario:
        faults, generator = scenario.faults, random.Random(seed)
        groups = [HUB_GROUP, HUB_GROUP, *scenario.cluster.hospitals]
        await scenario.keep_escrow_window_small(scenario.datasets[0])
        async with _generate_load(scenario, runs_per_second):
            backups, end_time = [Backup(HUB_GROUP)], time.monotonic() + duration_seconds
            while len(backups) == 1 or time.monotonic() < end_time:
                await faults.wait_until_ready(*faults.configs)
                for group in generator.sample(groups, len(groups)):
                    backups.append(await back_up_group(scenario, group))
                for group in generator.sample(groups, len(groups)):
                    await asyncio.sleep(generator.uniform(*_RECONNECTION_GAP_SECONDS))
                    chosen_groups = {group, generator.choice(groups) if may_overlap else group}
                    for name in sorted(chosen_groups):
                        await faults.kill(*faults.list_nodes(name))
                    for name in sorted(chosen_groups):
                        backup = generator.choice([item for item in backups if item.group == name])
                        if name == HUB_GROUP:
                            await _restore_hub(scenario, backup, generator)
                        else:
                            await restore_group(faults, backup)
                    if not may_overlap:
                        await _wait_until_synced(scenario)
    return scenario.report
