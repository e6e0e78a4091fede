"""Outages that are aimed between a hold and its claim, which the other soaks reach too rarely."""

import asyncio
import time

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.injector import wait_until
from tests.faults.scenario import RUNS_PER_SECOND, run_scenario
from tests.faults.soak import DEADLINE_SECONDS


def _has_refused_envelope(events, hospital):
    events = [event for event in events if getattr(event, "owner", "") == hospital]
    verdicts = [event for event in events if isinstance(event, history.HubVerdict)]
    refused_ids = {event.run_id for event in verdicts if event.outcome == "refused"}
    answers = [event for event in events if isinstance(event, history.OwnerAnswer)]
    return any(answer.commitment and answer.run_id in refused_ids for answer in answers)


async def _lose_claims(scenario, hospital, end_time):
    """Cut off claims until end_time, and until a voided envelope has used the whole allowance."""
    faults, dataset = scenario.faults, f"{hospital}/visits"
    names, random = faults.list_nodes(hospital), faults.random
    await scenario.set_escrow_allowance(dataset, scenario.workload.epsilon)

    async def run_outage():
        for name in names:
            faults.set_disk_faults(name, sync_delay_seconds=random.choice([0.02, 0.1, 0.3]))
        await asyncio.sleep(random.uniform(0.2, 1.0))
        links = faults.cut_links(names, faults.list_nodes(HUB_GROUP), random.random() < 0.7)
        await asyncio.sleep(DEADLINE_SECONDS + random.uniform(0, 1))
        faults.heal_links(links)
        for name in names:
            faults.set_disk_faults(name)
        await asyncio.sleep(random.uniform(0.5, 1.5))
        return _has_refused_envelope(scenario.load_tap_events(), hospital)

    await wait_until(run_outage, f"voided envelope of {hospital}", 300)
    while time.monotonic() < end_time:
        await run_outage()


async def run_late_claim_soak(
    directory, seed, duration_seconds, runs_per_second=RUNS_PER_SECOND, **fields
):
    """Return the report of a soak in which each hospital loses at least one escrow envelope."""
    options = {"seed": seed, "deadline_seconds": DEADLINE_SECONDS} | fields
    async with run_scenario(directory, **options) as scenario:
        end_time, hospitals = time.monotonic() + duration_seconds, scenario.cluster.hospitals
        async with scenario.workload.generate_load(runs_per_second) as request_id:
            await asyncio.gather(*(_lose_claims(scenario, name, end_time) for name in hospitals))
            await scenario.complete_runs(request_id)
    return scenario.report
