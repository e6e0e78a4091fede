"""The CPU time per run on the thread of the hub's leader, with little noise from other processes.

The production node runs as a group of one voter, with its log and state on disk. It gets the calls
that its gateways would make, encoded in advance, and its messages to them are discarded. So the
figure omits only the appends to followers, which benchmarks.hub includes.

In each step some runs are admitted and some hospitals report. A hospital's report has the receipt
and a query for each of its new runs, and the envelopes of those in its previous report.

The defaults resemble Thousand. For Burst, use --runs 2000 --hospitals 40 --step 3 --report-steps 6.
"""

import argparse
import asyncio
import collections
import gc
import itertools
import random
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest import mock

import uvloop
from msgspec.structs import replace

from benchmarks import options
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.hub import messages
from riverbend.hub.blobs.format import BlobBuilder
from riverbend.hub.gateway.reports import pack_input
from riverbend.hub.node import HubNode
from riverbend.hub.state import commands
from riverbend.node.base import GC_THRESHOLDS, get_unix_milliseconds
from riverbend.privacy.limits import PriceTerms
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.calls import Call
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.protocol.schema import load_default_schema
from tests.hub.harness import build_endorsement, build_leader, build_run
from tests.owner.state_harness import build_request

_HOSPITALS_PER_RUN = 12
_REQUEST_COUNT, _RESEARCHER_COUNT = 2, 400


class _Gateway:
    """The node's end of the stream to a gateway. It counts what the node sends."""

    def __init__(self, dispatch_call: Any) -> None:
        self.byte_count = 0
        self._dispatch_call = dispatch_call
        self._call_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[None]] = {}

    def call(self, body: bytes) -> "asyncio.Future[None]":
        reply = self._replies[call_id := next(self._call_ids)] = asyncio.Future()
        self._dispatch_call(self, call_id, body)
        return reply

    def send(self, body: bytes) -> None:
        self.byte_count += len(body)

    buffer_message = send

    def flush(self) -> None:
        """Do nothing, since send has no buffer."""

    def reply(self, call_id: int, body: bytes) -> None:
        self.send(body)
        self._replies.pop(call_id).set_result(None)

    def reply_error(self, call_id: int, error: Exception) -> None:
        self._replies.pop(call_id).set_exception(error)

    async def wait_until_closed(self) -> None:
        await asyncio.Future()


def _encode_call(call: Call[Any]) -> bytes:
    return encode(messages.ForwardedCall(None, encode(call)))


class _Workload:
    """Builds the calls of the gateways. Hospital i uses gateway i modulo their count."""

    def __init__(self, node: HubNode, gateways: list[_Gateway], hospital_count: int) -> None:
        self._node, self._gateways = node, gateways
        self._owners = [f"hospital-{index:04}" for index in range(hospital_count)]
        self._sessions: dict[str, int] = {}
        self._report_counts = collections.Counter[str]()
        self._request_ids: list[str] = []
        self._blob_ids = itertools.count(1)
        self._random = random.Random(0)

    def _build_reports(self, fields_by_owner: dict[str, dict[str, Any]]) -> bytes:
        builder, reports = BlobBuilder(next(self._blob_ids)), []
        for owner, fields in fields_by_owner.items():
            self._report_counts[owner] += 1
            budgets = [BudgetStatus(f"{owner}/visits", 2027, Policy())]
            report = hub_calls.Report(
                self._sessions[owner], self._report_counts[owner], budgets=budgets, **fields
            )
            reports.append(pack_input(builder, (owner, report)))
        name = self._node.config.name
        incarnations = {name: self._node.state.blobs.get_store(name).incarnation}
        blob = commands.StoredBlob(builder.blob_id, 2**18, [name], incarnations, 1)
        group = encode(commands.ReportGroup(blob, reports, builder.item_count))
        return _encode_call(messages.CommitReports(group))

    async def connect_owners(self) -> None:
        """Sync and subscribe every hospital, and integrate the requests."""
        commit, owners = self._node.commit_command, self._owners
        starts = [commands.StartSession(build_leader(owner), b"nonce") for owner in owners]
        for owner, session in zip(owners, await asyncio.gather(*map(commit, starts)), strict=True):
            self._sessions[owner] = session.number
        sync = {"is_complete": True, "ledger_origin": b"origin"}
        fields: dict[str, dict[str, Any]] = {
            owner: sync | {"schemas": {f"{owner}/visits": load_default_schema()}}
            for owner in owners
        }
        await self._gateways[0].call(self._build_reports(fields))
        request = build_request(tuple(f"{owner}/visits" for owner in owners), max_runs=10**6)
        for revision in range(_REQUEST_COUNT):
            payload = encode(replace(request, draft=replace(request.draft, revision=revision)))
            await commit(commands.AddRequest(self._node.credentials.sign("closure", payload), 0))
            self._request_ids.append(compute_request_id(payload))
        for owner in owners:
            dataset = f"{owner}/visits"
            approvals = [build_endorsement(key, dataset, "approve") for key in self._request_ids]
            fields[owner] = {"endorsements": approvals}
        await self._gateways[0].call(self._build_reports(fields))
        await asyncio.gather(
            *(
                gateway.call(_encode_call(messages.ReadInbox(owner, self._sessions[owner], 0, 0)))
                for owner, gateway in zip(owners, itertools.cycle(self._gateways))
            )
        )
        while self._node.state.votes.tentative_outcomes:
            await asyncio.sleep(0.01)

    def _build_admission(self, index: int) -> commands.Admission:
        owners = sorted(self._random.sample(self._owners, _HOSPITALS_PER_RUN))
        request_id = self._random.choice(self._request_ids)
        run = replace(
            build_run(request_id, f"{index:042}", 1, tuple(f"{name}/visits" for name in owners)),
            researcher=f"researcher-{index % _RESEARCHER_COUNT}",
            deadline_milliseconds=600_000,
        )
        signed = self._node.credentials.sign("run", encode(run))
        attempt_id = hub_calls.Attempt(self._node.state.generations.current).encode_id()
        admission = commands.Admission.from_document(signed, run, get_unix_milliseconds(), 0)
        terms = PriceTerms(request_id, run.researcher, run.epsilon, run.datasets)
        return replace(admission, attempt_id=attempt_id, is_key_new=True, terms=terms)

    def iterate_steps(
        self, run_count: int, runs_per_step: int, steps_per_report: int
    ) -> Iterator[list[tuple[_Gateway, bytes]]]:
        """Yield the calls of each step, until every run has all answers."""
        new_ids: dict[str, list[str]] = {owner: [] for owner in self._owners}
        receipted_ids: dict[str, list[str]] = {owner: [] for owner in self._owners}
        receipt, gateways = self._node.credentials.sign("receipt", bytes(1000)), self._gateways
        for step in range(run_count // runs_per_step + 2 * steps_per_report + 1):
            reports: dict[_Gateway, dict[str, dict[str, Any]]] = collections.defaultdict(dict)
            for index, owner in enumerate(self._owners):
                is_due = (index // len(gateways) + step) % steps_per_report == 0
                if is_due and (new_ids[owner] or receipted_ids[owner]):
                    answers = [hub_calls.Answer(run_id) for run_id in new_ids[owner]] + [
                        hub_calls.Answer(key, "", b"p", self._random.randbytes(32), "0" * 16, 10**7)
                        for key in receipted_ids[owner]
                    ]
                    fields = {"receipt": receipt, "answers": answers}
                    reports[gateways[index % len(gateways)]][owner] = fields
                    receipted_ids[owner], new_ids[owner] = new_ids[owner], []
            admissions: dict[_Gateway, list[commands.Admission]] = collections.defaultdict(list)
            for index in range(step * runs_per_step, min((step + 1) * runs_per_step, run_count)):
                admission = self._build_admission(index)
                admissions[gateways[index % len(gateways)]].append(admission)
                for owner in admission.owners:
                    new_ids[owner].append(admission.run_id)
            yield [(key, self._build_reports(items)) for key, items in reports.items()] + [
                (key, _encode_call(messages.AdmitRuns(items))) for key, items in admissions.items()
            ]


async def _measure_thread(directory: Path, arguments: argparse.Namespace) -> None:
    cluster = LocalCluster.provision(directory, ClusterSettings(hospital_count=1))
    config = cluster.load_node_config("hub-1")
    config = replace(config, members=config.members[:1], worker_count=arguments.gateways)
    gateways: list[_Gateway] = []

    async def start_child(listeners: list[object], dispatch_call: Any) -> _Gateway:
        child = _Gateway(dispatch_call)
        gateways.extend([child] if listeners else [])
        return child

    template = SimpleNamespace(start_child=start_child, stop=lambda: None)
    with mock.patch("riverbend.hub.node.ChildTemplate", lambda _: template):
        node = HubNode(mock.Mock(), config)
    await node.replica.start()
    await node.start_serving()
    while not node.state.blobs.get_store(config.name).incarnation:
        await asyncio.sleep(0.01)
    workload = _Workload(node, gateways, arguments.hospitals)
    await workload.connect_owners()
    steps = list(workload.iterate_steps(arguments.runs, arguments.step, arguments.report_steps))
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    for gateway in gateways:
        gateway.byte_count = 0
    # An old admitted_at would start an exchange of deadlines for each batch.
    with mock.patch("riverbend.hub.deadlines._LAG_MILLISECONDS", 10**9):
        start_seconds = time.thread_time()
        for calls in steps:
            await asyncio.gather(*(gateway.call(body) for gateway, body in calls))
        while node.state.runs.closed:
            await asyncio.sleep(0.01)
    node.state.flush()
    query = "SELECT count(*) FROM closures WHERE length(contributors) > ?"
    complete_count = node.state.store.fetch_value(query, 14 * _HOSPITALS_PER_RUN)
    node.stop_serving()
    # This includes the last checkpoint.
    await node.replica.stop()
    thread_seconds = time.thread_time() - start_seconds
    if complete_count != arguments.runs:
        raise AssertionError(f"{complete_count} of {arguments.runs} runs are complete")
    byte_count = sum(gateway.byte_count for gateway in gateways)
    print(
        f"per run: {thread_seconds / arguments.runs * 1e6:.0f} microseconds, "
        f"{byte_count / arguments.runs / 1000:.1f} kB to the gateways"
    )


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. It raises unless every run ends with all partials."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub_thread", description=__doc__)
    for name, default, text in (
        ("--hospitals", 1000, "of which each run has 12"),
        ("--runs", 25_000, "in all"),
        ("--step", 250, "runs per step; 250 is 20 ms of Thousand"),
        ("--report-steps", 3, "steps between two reports of a hospital"),
        ("--gateways", 8, "of the leader"),
    ):
        parser.add_argument(name, type=options.parse_count, default=default, help=text)
    arguments = parser.parse_args(argument_list)
    with tempfile.TemporaryDirectory(prefix="riverbend-benchmark-") as directory:
        uvloop.run(_measure_thread(Path(directory), arguments))
    return 0


if __name__ == "__main__":
    sys.exit(main())
