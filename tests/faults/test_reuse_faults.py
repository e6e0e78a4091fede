"""Reuse, refinement and pacing while a hospital crashes, pauses, is late and is restored."""

import asyncio

from msgspec.structs import replace

from tests.faults.history import OwnerAnswer
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario
from tests.faults.test_disk_rollbacks import create_backups, restore_hospital
from tests.faults.test_refused_envelopes import DEADLINE_SECONDS, LATE_OWNER, WITNESS
from tests.faults.workload import Workload


class ReuseWorkload(Workload):
    """Its runs ask 30 questions at three epsilons, through shared and paced requests."""

    def build_source(self, *arguments, **options):
        keys = {"shared": True, "paced": True, "noise": "gaussian"}
        return super().build_source(*arguments, **options) | keys

    def plan_run(self, *arguments, **options):
        run, age = super().plan_run(*arguments, **options), self.random.randrange(30)
        epsilon = self.epsilon / self.random.choice([1, 2, 4])
        return replace(run, epsilon=epsilon, minimum_age=age, parameters={"minimum_age": str(age)})


async def test_reuse_and_pacing_break_no_promise_under_faults(tmp_path):
    fields = {"epsilon": "0.004", "budget": 10, "policy_preset": "consortium"}
    async with run_scenario(tmp_path, create_workload=ReuseWorkload, **fields) as scenario:
        workload, faults, dataset = scenario.workload, scenario.faults, scenario.datasets[0]
        operator = scenario.recorder.get_client("hospital-01-operator")
        snapshot_id = scenario.cluster.get_snapshot_path("hospital-01").name
        revoked_id = await workload.integrate_request()
        await scenario.complete_runs(revoked_id, 20)
        async with workload.generate_load(RUNS_PER_SECOND, has_races=True) as request_id:
            backup_paths = await create_backups(faults)
            for fault in ("revocation", "kill", "pause", "restore"):
                runs = [workload.plan_run(request_id) for _ in range(80)]
                burst = asyncio.gather(*map(workload.execute_run, runs))
                await scenario.wait_for_claims("hospital-01", 5)
                if fault == "revocation":
                    await workload.decide_request(revoked_id, "revoke", dataset)
                elif fault == "kill":
                    await faults.kill(await faults.find_leader("hospital-01"))
                elif fault == "pause":
                    faults.pause(await faults.find_leader("hospital-01"))
                else:
                    await restore_hospital(scenario, backup_paths, request_id, is_rebooted=True)
                await burst
                await faults.repair_all()
                await scenario.complete_runs(request_id, 20)
                await operator.publish_dataset(dataset, snapshot_id, 10)
    holds = scenario.report.index.ledgers[dataset].holds.values()
    assert all(hold.is_paced for hold in holds)
    assert {bool(hold.charge) for hold in holds if hold.reused_run_ids} == {False, True}
    assert scenario.report.counts["Debit recovered"]


async def delay_envelope(scenario):
    """Cut a link while the hub commits a debit's receipt. Return None if no envelope followed."""
    workload, faults = scenario.workload, scenario.faults
    run = workload.plan_run(await workload.integrate_request(), deadline_seconds=DEADLINE_SECONDS)
    for name in (hub_names := faults.list_nodes("hub")):
        faults.set_disk_faults(name, sync_delay_seconds=0.06)
    claim = asyncio.create_task(scenario.wait_for_claims(LATE_OWNER))
    workload.start_task(workload.submit_run(run))
    await claim
    links = faults.cut_links(faults.list_nodes(LATE_OWNER), hub_names, is_one_way=True)
    await workload.read_result(run)
    answers = [item for item in scenario.load_tap_events() if isinstance(item, OwnerAnswer)]
    if any(
        item.commitment for item in answers if (item.owner, item.run_id) == (LATE_OWNER, run.id)
    ):
        return run, links
    faults.heal_links(links)
    return None


async def test_repeating_a_run_spends_the_reserve_of_its_late_envelope(tmp_path):
    async with run_scenario(tmp_path) as scenario:
        workload, faults, dataset = scenario.workload, scenario.faults, scenario.datasets[1]
        run, links = await wait_until(lambda: delay_envelope(scenario), "late envelope")
        assert (await workload.read_result(run)).view.result.excluded == {LATE_OWNER: "deadline"}
        faults.heal_links(links)

        async def is_reserved():
            return (await scenario.recorder.read_budget(dataset)).reserved

        await wait_until(is_reserved, "reserve", 30)
        earlier = await scenario.recorder.read_budget(dataset)
        repetition = workload.plan_run(run.request_id, researcher=run.researcher)
        fields = {"parameters": run.parameters, "minimum_age": run.minimum_age, "reuse": True}
        result = (await workload.execute_run(replace(repetition, **fields))).view.result
        later = await scenario.recorder.read_budget(dataset)
    assert result.charges == {WITNESS: 0, LATE_OWNER: later.view.spent}
    assert 0 < later.view.spent == earlier.reserved - later.reserved
