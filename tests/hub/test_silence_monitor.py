"""A backlog makes many owners silent at once, and their monitor must not add to it."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.hub.silence import SilenceMonitor
from riverbend.hub.state import commands
from riverbend.protocol.hub_calls import OWNER_SILENCE_SECONDS, Answer
from tests.hub.harness import HubHarness, build_run, wrap_document
from tests.hub.node_harness import VirtualTimeLoop


@pytest.fixture
def loop():
    yield (loop := VirtualTimeLoop(0))
    loop.close()


def admit_runs(hub, run_count):
    documents = [build_run(hub.request_id, str(index)) for index in range(run_count)]
    admissions = [
        replace(commands.Admission.from_document(wrap_document(run), run, 0, 0), is_counted=False)
        for run in documents
    ]
    return [entry.unfinished for entry in hub.apply_batch(admissions=admissions).admissions]


async def start_monitor(hub, on_stall):
    monitor = SilenceMonitor(hub.state, on_stall)
    hub.state.on_report = monitor.record_report
    monitor.schedule_check()
    await asyncio.sleep(OWNER_SILENCE_SECONDS + 1)
    return monitor


def test_a_report_announces_only_its_own_runs_again(loop):
    hub, stalled_ids = HubHarness().integrate(), []
    awaits_a, awaits_b = admit_runs(hub, 2)
    hub.report("a", answers=[Answer(awaits_b.id, partial=b"p")])
    hub.report("b", answers=[Answer(awaits_a.id, partial=b"p")])
    loop.run_until_complete(start_monitor(hub, lambda run: stalled_ids.append(run.id)))
    assert stalled_ids == [awaits_a.id, awaits_b.id]
    hub.report("a")
    loop.run_until_complete(asyncio.sleep(OWNER_SILENCE_SECONDS + 1))
    assert stalled_ids[2:] == [awaits_a.id]


def test_a_backlog_is_scanned_at_a_bounded_rate(loop):
    hub = HubHarness().integrate()
    admit_runs(hub, 5000)
    monitor = loop.run_until_complete(start_monitor(hub, pytest.fail))
    with mock.patch.object(monitor, "is_stalled", return_value=False) as is_stalled:
        loop.run_until_complete(asyncio.sleep(1))
    assert 0 < is_stalled.call_count <= 20_000
