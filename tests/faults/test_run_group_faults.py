"""A hub of three groups on real processes, under load. run_scenario checks each history."""

import asyncio
import contextlib
import random
import time

from riverbend import UnavailableError
from riverbend.system.configuration import GOVERNANCE_GROUP, HUB_GROUP
from tests.faults.restore_soak import CLOSURE_FETCH_SECONDS
from tests.faults.scenario import run_scenario
from tests.faults.soak import GroupFaults

GROUPS = [GOVERNANCE_GROUP, "runs-1", "runs-2"]
RUNS_PER_SECOND = 8
FAULT_SECONDS = 15
MAX_RUNS = 12


async def move_slots_until(scenario, end_time):
    admin, generator = scenario.recorder.get_client("admin"), random.Random(0)
    move_count = 0
    while time.monotonic() < end_time or not move_count:
        with contextlib.suppress(UnavailableError):
            await admin.move_slots(generator.sample(range(256), 100), generator.choice(GROUPS))
            move_count += 1


async def test_runs_keep_every_promise_while_slots_move_and_each_group_has_faults(tmp_path):
    async with run_scenario(tmp_path, run_group_count=2) as scenario:
        workload = scenario.workload
        limited_id = await workload.integrate_request(max_runs=MAX_RUNS)

        async def race_for_run(delay_seconds):
            await asyncio.sleep(delay_seconds)
            return (await workload.execute_run(workload.plan_run(limited_id))).error

        async with workload.generate_load(RUNS_PER_SECOND, has_races=True):
            end_time = time.monotonic() + FAULT_SECONDS
            errors, *_ = await asyncio.gather(
                asyncio.gather(*(race_for_run(index // 4) for index in range(3 * MAX_RUNS))),
                move_slots_until(scenario, end_time),
                *(GroupFaults(scenario.faults, group, 0).run_until(end_time) for group in GROUPS),
            )
    assert sorted(filter(None, errors)) == ["ConflictError"] * 2 * MAX_RUNS
    # The races of decisions revoke some requests.
    exclusions = {name for name in scenario.report.counts if name.startswith("Exclusion")}
    assert exclusions <= {"Exclusion revoked"} and scenario.report.counts["Run complete"]


async def test_one_groups_outage_delays_only_its_runs_and_its_restore_loses_no_result(tmp_path):
    async with run_scenario(tmp_path, run_group_count=2, keeps_results=True) as scenario:
        workload, faults = scenario.workload, scenario.faults
        admin, names = scenario.recorder.get_client("admin"), faults.list_nodes("runs-1")
        slots = next(item.slots for item in await admin.list_run_groups() if item.name == "runs-1")
        backup_at, paths = time.monotonic(), [await faults.create_backup(name) for name in names]
        async with workload.generate_load(RUNS_PER_SECOND) as request_id:
            earlier_runs = await scenario.complete_runs(request_id, 40)
            assert any(int(run.id[:2], 16) in slots for run in earlier_runs)
            await asyncio.sleep(CLOSURE_FETCH_SECONDS)
            await faults.kill(*names)
            runs = [workload.plan_run(request_id) for _ in range(30)]
            other_runs = [run for run in runs if int(run.id[:2], 16) not in slots]
            for operation in await asyncio.gather(*map(workload.execute_run, other_runs)):
                assert operation.view.state == "complete"
            states = [item.is_reachable for item in await admin.list_run_groups()]
            assert not states[1]

            faults.record_fault("restore_group", [HUB_GROUP], backup_at)
            for name, path in zip(names, paths, strict=True):
                await asyncio.to_thread(faults.erase_disk, name)
                await asyncio.to_thread(faults.restore_backup, name, path)
            faults.delete_witnesses(*names)
            faults.start(*names)
            # No researcher has returned these.
            reads = await workload.read_hub_results(earlier_runs)
            assert [read.error or None for read in reads] == [None] * len(earlier_runs)
    assert not scenario.report.counts["Double loss"]
