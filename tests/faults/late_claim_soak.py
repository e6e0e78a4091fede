"""Outages that are aimed between a hold and its claim, which the other soaks reach too rarely."""

import asyncio
import functools
import time

from riverbend.model.epsilon import to_decimal
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario
from tests.faults.soak import DEADLINE_SECONDS
from tests.faults.workload import retry_call

# Before the aimed outage. Only about 2% of the random ones delay an envelope.
_RANDOM_OUTAGE_COUNT = 3
# The budget covers this much more of the load at the start of an outage, which takes up to 6.5 s.
_BUDGET_SECONDS = 10


def _find_refused_run_ids(events, hospital):
    """Return the runs for which hospital has sent an envelope and the hub a refusal."""
    events = [event for event in events if getattr(event, "owner", "") == hospital]
    verdicts = [event for event in events if isinstance(event, history.HubVerdict)]
    refused_ids = {event.run_id for event in verdicts if event.outcome == "refused"}
    answers = [event for event in events if isinstance(event, history.OwnerAnswer)]
    return {answer.run_id for answer in answers if answer.commitment} & refused_ids


async def _lose_envelope(scenario, hospital):
    """Delay an envelope in the proxy until its run has ended, and wait for its refusal."""

    def find_late_run():
        events = scenario.load_tap_events()
        delays = [event.targets for event in events if isinstance(event, history.Fault)]
        run_ids = {run_id for owner, run_id in delays if owner == hospital}
        return next((run for run in scenario.workload.runs if run.id in run_ids), None)

    with scenario.faults.delay_next_envelope(hospital):
        run = await wait_until(find_late_run, f"envelope of {hospital}")
        await scenario.workload.read_result(run)
    await wait_until(
        lambda: run.id in _find_refused_run_ids(scenario.load_tap_events(), hospital),
        f"refusal of the envelope of {hospital} for run {run.id}",
    )


async def _lose_claims(scenario, hospital, end_time, runs_per_second):
    """Cut off claims until end_time, with a small budget and so an escrow window of few runs."""
    faults, dataset = scenario.faults, f"{hospital}/visits"
    names, random = faults.list_nodes(hospital), faults.random
    await scenario.set_escrow_allowance(dataset, 0)

    async def renew_budget(seconds):
        read = await retry_call(functools.partial(scenario.recorder.read_budget, dataset))
        remaining = scenario.workload.epsilon * runs_per_second * seconds
        limit = to_decimal(read.view.spent + read.reserved) + remaining
        await scenario.recorder.set_budget(dataset, limit)

    async def run_outage():
        await renew_budget(_BUDGET_SECONDS)
        for name in names:
            faults.set_disk_faults(name, sync_delay_seconds=random.choice([0.02, 0.1, 0.3]))
        await asyncio.sleep(random.uniform(0.2, 1.0))
        links = faults.cut_links(names, faults.list_nodes(HUB_GROUP), random.random() < 0.7)
        await asyncio.sleep(DEADLINE_SECONDS + random.uniform(0, 1))
        faults.heal_links(links)
        for name in names:
            faults.set_disk_faults(name)
        await asyncio.sleep(random.uniform(0.5, 1.5))

    for _ in range(_RANDOM_OUTAGE_COUNT):
        await run_outage()
    await renew_budget(10 * _BUDGET_SECONDS)
    await _lose_envelope(scenario, hospital)
    await run_outage()
    while time.monotonic() < end_time:
        await run_outage()
    await renew_budget(1000 * _BUDGET_SECONDS)


async def run_late_claim_soak(
    directory, seed, duration_seconds, runs_per_second=RUNS_PER_SECOND, **fields
):
    """Return the report of a soak in which each hospital loses at least one envelope."""
    options = {"seed": seed, "deadline_seconds": DEADLINE_SECONDS} | fields
    async with run_scenario(directory, **options) as scenario:
        end_time, hospitals = time.monotonic() + duration_seconds, scenario.cluster.hospitals
        async with scenario.workload.generate_load(runs_per_second) as request_id:
            await asyncio.gather(
                *(_lose_claims(scenario, name, end_time, runs_per_second) for name in hospitals)
            )
            await scenario.complete_runs(request_id)
    return scenario.report
