"""One researcher's large messages on a link of 1 Mbit/s, beside other runs."""

import asyncio
import contextlib
import functools
from unittest import mock

import pytest

from riverbend.hub.gateway import pulls
from riverbend.hub.gateway.uploads import UploadStore
from riverbend.hub.messages import OpenedRun
from riverbend.owner.leader.deferred_runs import DeferredRunFetcher
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.protocol import uploads
from riverbend.protocol.closures import PENDING
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Answer, PullWork, Report
from riverbend.system.errors import UnavailableError
from tests.simulation.deployment import Deployment
from tests.simulation.network_scenario import (
    DATASET,
    OWNER,
    is_report,
    open_scenario,
)

BYTES_PER_SECOND = 125_000


class NarrowLink:
    """Each direction carries one message at a time."""

    def __init__(self, scenario):
        self.calls, self.max_transfer_seconds, self.key_delay_seconds = [], 0, 0
        for node in scenario.deployment.list_nodes(OWNER):
            locks = asyncio.Lock(), asyncio.Lock()
            node.hub.call = functools.partial(self._call_hub, node.hub.call, locks)

    async def _transfer_message(self, lock, message):
        seconds = len(encode(message)) / BYTES_PER_SECOND
        self.max_transfer_seconds = max(self.max_transfer_seconds, seconds)
        async with lock:
            await asyncio.sleep(seconds)

    async def _call_hub(self, call_hub, locks, call, *arguments):
        self.calls.append(call)
        await self._transfer_message(locks[0], call)
        transfers, on_interim = [], arguments[-1]

        async def transfer_interim_reply(reply):
            await self._transfer_message(locks[1], reply)
            on_interim(reply)

        def start_transfer(reply):
            transfers.append(asyncio.create_task(transfer_interim_reply(reply)))

        reply = await call_hub(call, *arguments[:-1], on_interim and start_transfer)
        await asyncio.gather(*transfers)
        if isinstance(call, Report) and any(answer.upload_key for answer in call.answers):
            await asyncio.sleep(self.key_delay_seconds)
        await self._transfer_message(locks[1], reply)
        return reply


@pytest.fixture
def scenario():
    with open_narrow_scenario(seed=1) as scenario:
        yield scenario


@contextlib.contextmanager
def open_narrow_scenario(seed):
    def start_deployment(deployment, start=Deployment.start):
        # With some seeds, the hub would refuse a researcher's fifth open run.
        deployment.max_open_run_count = 1000
        start(deployment)

    with (
        mock.patch.object(Deployment, "start", start_deployment),
        open_scenario(seed=seed) as scenario,
    ):
        scenario.set_policy(accountant="basic", request_cap=None, researcher_cap=None)
        scenario.set_policy(escrow_allowance=0, budget=100 * scenario.workload.epsilon)
        scenario.link = NarrowLink(scenario)
        yield scenario


def start_large_runs(scenario, run_count, transfer_seconds, deadline_seconds):
    scenario.deployment.envelope_padding = bytes(transfer_seconds * BYTES_PER_SECOND)
    run_ids = [scenario.submit_run(deadline_seconds) for _ in range(run_count)]
    scenario.simulation.run_for(3)
    scenario.deployment.envelope_padding = b""
    return run_ids


def execute_small_runs(scenario, run_count):
    answers = []
    for _ in range(run_count):
        answers.append(scenario.wait_for_answer(scenario.submit_run(deadline_seconds=4)))
        scenario.simulation.run_for(2)
    return set(answers)


def test_small_runs_pass_large_envelopes_whose_slices_are_sent_once(scenario):
    run_ids = start_large_runs(scenario, 3, transfer_seconds=8, deadline_seconds=50)
    assert execute_small_runs(scenario, 8) == {"delivered"}
    assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"}
    assert scenario.link.max_transfer_seconds < 1
    byte_count = sum(len(encode(call)) for call in scenario.link.calls)
    assert byte_count < 1.1 * 3 * 8 * BYTES_PER_SECOND


def test_many_envelopes_of_medium_size_do_not_form_one_long_report(scenario):
    scenario.set_policy(escrow_allowance=10**10)
    # The session began on a fast link, and measures this one with its first large envelope.
    scenario.wait_for_answer(*start_large_runs(scenario, 1, 8, deadline_seconds=50))
    scenario.deployment.envelope_padding = bytes(100_000)
    run_ids = [scenario.submit_run() for _ in range(25)]
    assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"}
    assert scenario.link.max_transfer_seconds < 2


@pytest.mark.parametrize("seed", range(2, 12))
def test_envelopes_of_medium_size_form_no_long_report_with_any_seed(seed):
    with open_narrow_scenario(seed) as scenario:
        test_many_envelopes_of_medium_size_do_not_form_one_long_report(scenario)


def test_slices_do_not_grow_while_every_pull_waits_behind_one(scenario):
    scenario.set_policy(escrow_allowance=10**10, budget=1000 * scenario.workload.epsilon)
    start_large_runs(scenario, 1, transfer_seconds=30, deadline_seconds=50)
    for _ in range(50):
        scenario.submit_run()
        scenario.simulation.run_for(0.3)
    assert scenario.link.max_transfer_seconds < 1


def test_a_revocation_ends_the_uploads_of_its_runs(scenario):
    run_ids = start_large_runs(scenario, 4, transfer_seconds=8, deadline_seconds=50)
    workload = scenario.workload
    scenario.run_task(workload.decide_request(workload.request_ids[0], DATASET, "revoke"))
    scenario.simulation.run_for(2)
    assert set(map(scenario.get_answer, run_ids)) == {"revoked"}
    scenario.link.calls.clear()
    scenario.simulation.run_for(2)
    assert not any(isinstance(call, uploads.UploadSlice) for call in scenario.link.calls)


def test_an_envelope_that_cannot_arrive_in_time_has_no_debit_and_delays_no_other(scenario):
    [late_id] = start_large_runs(scenario, 1, transfer_seconds=25, deadline_seconds=20)
    [timely_id] = start_large_runs(scenario, 1, transfer_seconds=5, deadline_seconds=14)
    assert execute_small_runs(scenario, 4) == {"delivered"}
    assert scenario.wait_for_answer(timely_id) == "delivered"
    assert scenario.wait_for_answer(late_id) == "deadline"
    assert late_id not in scenario.checker.ledgers.models[OWNER].debits
    slices = [call.data for call in scenario.link.calls if isinstance(call, uploads.UploadSlice)]
    assert slices and not any(bytes(64) in data for data in slices)


def test_an_upload_that_its_gateway_has_lost_is_sent_again(scenario, monkeypatch):
    add_slice, lost_counts = UploadStore.add_slice, []

    def lose_upload(store, owner, call):
        byte_count = add_slice(store, owner, call)
        is_checker = store is scenario.checker.envelopes._uploads
        if byte_count > 3 * BYTES_PER_SECOND and not (lost_counts or is_checker):
            lost_counts.append(len(store._uploads[owner].pop(call.upload_id)))
        return byte_count

    monkeypatch.setattr(UploadStore, "add_slice", lose_upload)
    [run_id] = start_large_runs(scenario, 1, transfer_seconds=3, deadline_seconds=30)
    assert scenario.wait_for_answer(run_id) == "delivered" and lost_counts
    assert len(list_sent_keys(scenario)) == 2


def test_an_upload_leaves_a_gateway_that_answers_pings_and_refuses_slices(scenario, monkeypatch):
    add_slice, stores = UploadStore.add_slice, []

    def refuse_at_first_gateway(store, owner, call):
        if store is not scenario.checker.envelopes._uploads and call.offset > 2 * BYTES_PER_SECOND:
            stores.append(store)
        if store in stores[:1]:
            raise UnavailableError("this machine has no leader")
        return add_slice(store, owner, call)

    monkeypatch.setattr(UploadStore, "add_slice", refuse_at_first_gateway)
    [run_id] = start_large_runs(scenario, 1, transfer_seconds=6, deadline_seconds=30)
    assert scenario.wait_for_answer(run_id) == "delivered" and len(set(stores)) > 1


@pytest.mark.parametrize("has_failovers", [False, True])
def test_an_upload_outlasts_the_failovers_that_a_stalling_link_causes(scenario, has_failovers):
    [run_id] = start_large_runs(scenario, 1, transfer_seconds=12, deadline_seconds=20)
    for _ in range(8):
        for node in scenario.deployment.list_nodes(OWNER) if has_failovers else ():
            # This is what a call does that a stall has left unanswered.
            node.hub._silence_times[node.hub._current] = scenario.simulation.now
            node.hub._choose_next_endpoint(node.hub._current, [])
        scenario.simulation.run_for(2)
    assert scenario.wait_for_answer(run_id) == "delivered"


def test_a_new_leader_uploads_the_envelope_of_a_held_debit(scenario):
    scenario.deployment.envelope_padding = bytes(3 * BYTES_PER_SECOND)
    scenario.start_run(on_hold=lambda: scenario.deployment.groups[OWNER].find_leader().pause())
    assert scenario.wait_for_answer(scenario.run_id) == "delivered"


def test_only_the_claim_has_the_key_and_that_is_random(scenario):
    draw_bytes, drawn_values = scenario.simulation.random.randbytes, []

    def record_draw(byte_count):
        drawn_values.append(draw_bytes(byte_count))
        return drawn_values[-1]

    with mock.patch("os.urandom", record_draw):
        [run_id] = start_large_runs(scenario, 1, transfer_seconds=3, deadline_seconds=30)
        assert scenario.wait_for_answer(run_id) == "delivered"
    calls = scenario.link.calls
    index, key = next(
        (index, answer.upload_key)
        for index, call in enumerate(calls)
        if isinstance(call, Report)
        for answer in call.answers
        if answer.upload_key
    )
    assert key in drawn_values and len(key) == 32
    assert not any(key[:8] in encode(call) for call in calls[:index])


def list_sent_keys(scenario):
    reports = [call for call in scenario.link.calls if isinstance(call, Report)]
    return {answer.upload_key for call in reports for answer in call.answers} - {b""}


@pytest.mark.parametrize("answer", ["revoked", "deadline"])
def test_the_key_stays_in_the_hospital_if_the_run_ends_after_the_upload(scenario, answer):
    scenario.deployment.envelope_padding = bytes(2 * BYTES_PER_SECOND)
    scenario.start_run(on_hold=lambda: setattr(scenario, "is_lost", is_report))
    # The runs of finish have small envelopes.
    scenario.deployment.envelope_padding = b""
    if answer == "revoked":
        workload = scenario.workload
        workload.start_operation(
            workload.decide_request(workload.request_ids[0], DATASET, "revoke")
        )
        scenario.simulation.run_for(1)
    else:
        scenario.outlast_deadline()
    assert scenario.finish() == (answer, False)
    assert any(isinstance(call, uploads.UploadSlice) for call in scenario.link.calls)
    assert not list_sent_keys(scenario)


def has_upload_key(body):
    return is_report(body) and any(item.upload_key for item in decode(body, Report).answers)


def test_a_key_without_a_verdict_is_reserved(scenario):
    scenario.deployment.envelope_padding = bytes(2 * BYTES_PER_SECOND)
    scenario.is_lost = has_upload_key
    scenario.start_run()
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", True)


def test_keys_fill_at_most_the_escrow_window(scenario):
    scenario.set_policy(escrow_allowance=2 * scenario.workload.epsilon)
    scenario.link.key_delay_seconds = 1.5
    scenario.deployment.envelope_padding = bytes(2000)
    with mock.patch.object(EnvelopeUploader, "needs_upload", lambda *_: True):
        run_ids = [scenario.submit_run() for _ in range(12)]
        # The envelope checker compares the keys without a verdict with the window.
        assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"}
    assert len(list_sent_keys(scenario)) >= len(run_ids)


def test_researchers_take_turns_at_uploads(scenario):
    workload, run_ids = scenario.workload, []
    for researcher, transfer_seconds in zip(workload.researchers, (20, 2), strict=True):
        with mock.patch.object(workload, "researchers", [researcher]):
            run_ids += start_large_runs(scenario, 1, transfer_seconds, deadline_seconds=50)
    scenario.simulation.run_for(5)
    assert list(map(scenario.get_answer, run_ids)) == [PENDING, "delivered"]


def test_researchers_take_turns_at_fetches():
    link = mock.Mock(get_time=lambda: 0, estimator=mock.Mock(report_seconds=0))
    link.tasks.create_task = lambda coroutine: coroutine.close()
    runs = [mock.Mock(researcher=name, remaining_seconds=9) for name in "aaab"]
    fetcher = DeferredRunFetcher(link, mock.AsyncMock())
    fetcher.add_work(mock.Mock(deferred_runs=runs), 0)
    assert [run.researcher for _, run in fetcher._list_next_runs()] == list("abaa")


def test_an_upload_serves_only_its_owner_and_only_when_complete():
    store, key = UploadStore(), bytes(range(32))
    ciphertext, upload_id = uploads.encrypt_upload(key, b"partial"), uploads.compute_upload_id(key)
    claim = Answer("run", commitment=b"commitment", upload_key=key)
    for offset, expected_count in ((5, 0), (0, 5), (0, 5)):
        call = uploads.UploadSlice(upload_id, offset, ciphertext[offset : offset + 5])
        assert store.add_slice("a", call) == expected_count
    assert store.resolve_answer("a", claim) == Answer("run")
    store.add_slice("a", uploads.UploadSlice(upload_id, 5, ciphertext[5:]))
    assert store.resolve_answer("a", claim) == Answer("run", "", b"partial", b"commitment")
    assert store.resolve_answer("b", claim) == Answer("run")


def test_a_small_run_is_pulled_ahead_of_a_backlog_of_long_parameter_lists():
    runs = {number: OpenedRun(number, 3600, bytes(30_000)) for number in range(1, 220)}
    runs[220] = OpenedRun(220, 30, bytes(500))
    call = PullWork(0, 0, 0, max_byte_count=BYTES_PER_SECOND)
    page, deferred = pulls._select_runs(pulls._Stream(runs=runs), call, now=0)
    assert page == [runs.pop(220)] and deferred == list(runs.values())


def test_announced_runs_are_fetched_and_answered(scenario, monkeypatch):
    monkeypatch.setattr(pulls, "_MAX_BACKLOG_RUN_BYTES", 0)
    monkeypatch.setattr(pulls.messages, "MAX_PULL_BYTES", 1000)
    announce_run, announced = pulls._announce_run, []
    monkeypatch.setattr(
        pulls, "_announce_run", lambda *items: announced.append(items) or announce_run(*items)
    )
    run_ids = [scenario.submit_run() for _ in range(30)]
    assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"} and announced
