"""Scripted faults between a blob's sync and its reference, which random histories reach rarely."""

import asyncio
import functools

import pytest

from riverbend.hub import messages
from riverbend.hub.blobs import maintenance
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state.commands import ReportGroup
from riverbend.protocol.encoding import decode
from tests.simulation.hub_bugs import HUB_BUGS
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    DEADLINE_SECONDS,
    has_envelope,
    open_scenario,
    opens_session,
)

SEEDS = range(2)
_POLL_SECONDS = 0.05
_SHORT_DEADLINE_SECONDS = 2
# An archive would delete the whole blob, and so hide an item that was not erased.
_SKIP_ARCHIVES = replace_result(maintenance, "write_archive", False)


def delay_reference(scenario, may_commit):
    """Submit a run, and return the StoredBlob of its envelope, whose commit awaits may_commit.

    The hub gets no further copy of the envelope, and the hospital no new session.
    """
    blobs = []

    async def delay_commit(call_replica, link, call, *arguments):
        is_commit = isinstance(call, messages.CommitReports) and not blobs
        if is_commit and (blob := decode(call.group, ReportGroup).blob):
            blobs.append(blob)
            scenario.is_lost = lambda body: has_envelope(body) or opens_session(body)
            while not may_commit(blob):
                await asyncio.sleep(_POLL_SECONDS)
        return await call_replica(link, call, *arguments)

    with inject_bug(Injection(ReplicaLink, "call", delay_commit)):
        scenario.run_id = scenario.submit_run(DEADLINE_SECONDS)
        wait_until(scenario.simulation, lambda: blobs, "the sync of the envelope")
    return blobs[0]


def check_unreferenced_envelope(is_appended, scenario):
    """A gateway syncs an envelope in a new blob or a further chunk, and never commits it."""
    with inject_bug(_SKIP_ARCHIVES):
        if is_appended:
            assert scenario.execute_run() == "delivered"
        blob = delay_reference(scenario, lambda _: False)
        assert bool(blob.start_offset) == is_appended
        assert not scenario.checker.has_no_refused_envelope()
        scenario.outlast_deadline()
        assert scenario.finish() == ("deadline", True)


def check_refused_envelope(scenario):
    """An envelope arrives after its deadline, and extends the blob of an accepted one."""
    with inject_bug(_SKIP_ARCHIVES):
        assert scenario.execute_run() == "delivered"
        scenario.is_lost = has_envelope
        scenario.run_id = scenario.submit_run(_SHORT_DEADLINE_SECONDS)
        assert scenario.wait_for_answer(scenario.run_id) == "deadline"
        connection, call_id, body = scenario.lost_calls[0]
        connection._server.call_soon(connection._dispatch_call, call_id, body)
        scenario.simulation.run_for(1)
        assert scenario.simulation.path_counts["claim refused after its blob was synced"]
        assert scenario.finish() == ("deadline", True)


def check_collected_envelope(scenario):
    """Every store deletes an envelope's blob before its reference. The gateway writes it again."""
    replicas = scenario.list_replicas("hub")
    delay_reference(scenario, lambda blob: not any(blob.id in r.disk.blobs for r in replicas))
    scenario.outlast_deadline()
    assert scenario.simulation.path_counts["reference to a collected blob"]
    assert scenario.finish() == ("delivered", False)


SCENARIOS = {
    "unreferenced blob": functools.partial(check_unreferenced_envelope, False),
    "unreferenced chunk": functools.partial(check_unreferenced_envelope, True),
    "refused envelope": check_refused_envelope,
    "collected envelope": check_collected_envelope,
}
SCENARIOS_BY_BUG = {
    "keeping an unreferenced blob": "unreferenced blob",
    "keeping an unreferenced chunk": "unreferenced chunk",
    "keeping a refused envelope": "refused envelope",
    "collecting without a fence": "collected envelope",
    "counting the copy of an earlier incarnation": "collected envelope",
}


def run_seeds(name):
    for seed in SEEDS:
        with open_scenario(seed) as scenario:
            SCENARIOS[name](scenario)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_has_the_expected_outcome(name):
    run_seeds(name)


@pytest.mark.parametrize("bug", SCENARIOS_BY_BUG)
def test_scenario_catches_deliberate_bug(bug):
    violation, *injections = HUB_BUGS[bug]
    with inject_bug(*injections), pytest.raises(AssertionError, match=violation):
        run_seeds(SCENARIOS_BY_BUG[bug])
