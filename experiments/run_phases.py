"""The steps of a run between sites, in simulated time. See journal/run-latency.md.

The production hub and owners run on the network simulation, with fixed delays and no CPU time. So
the figures show the waits that the protocol causes, and are the same on a busy machine. Clients
need no handshake here.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import random
from types import SimpleNamespace
from unittest import mock

from benchmarks.latency import compute_percentile
from riverbend.hub import messages, pacing
from riverbend.hub.blobs import maintenance
from riverbend.hub.state import runs as run_table
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.runs import RunServer
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.system import tracing
from riverbend.transport.group import GroupClient
from tests.simulation.connection import SimulatedConnection
from tests.simulation.deployment import Deployment, Shape
from tests.simulation.fakes import install_fakes
from tests.simulation.ledger_checker import LedgerChecker
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.scheduler import Simulation

STEPS = (
    *("submitted", "received", "admitted", "offered", "pulled", "computed", "proposed"),
    *("held", "sent", "reported", "stored", "claimed", "closed", "answered"),
)
UNIT = 10**9


async def submit_runs(deployment, workload, arguments):
    generator = random.Random(arguments.seed)
    low, high = (round(epsilon * UNIT) for epsilon in arguments.epsilon)
    workload.epsilon = high
    submit_request = workload.submit_request
    workload.submit_request = lambda datasets, _: submit_request(datasets, arguments.runs)
    await workload.set_up()
    for owner in deployment.owners:
        policy = {"accountant": "basic", "budget": 50 * UNIT, "escrow_allowance": UNIT // 2}
        await workload.set_policy(owner, policy)
    await asyncio.sleep(3)
    datasets = tuple(f"{owner}/visits" for owner in deployment.owners)

    async def submit_run(delay_seconds, epsilon):
        await asyncio.sleep(delay_seconds)
        user, run = workload.create_run(workload.request_ids[0], datasets, epsilon, 30_000)
        client = GroupClient(list(deployment.groups["hub"].replicas), user.credentials, "hub")
        tracing.record_step("submitted", [run.compute_id()])
        await client.call(hub_calls.SubmitRun(user.credentials.sign("run", encode(run))), 10)
        call = hub_calls.GetRunStatus(run.compute_id(), wait=True)
        while (await client.call(call, 60)).state == "running":
            pass
        tracing.record_step("answered", [run.compute_id()])
        client.close()

    await asyncio.gather(
        *(
            submit_run(generator.random() * arguments.window, generator.randint(low, high))
            for _ in range(arguments.runs)
        )
    )
    await asyncio.sleep(1)


def simulate_runs(arguments):
    """Return the times at which each run passed each step, and the counts of the calls."""
    simulation, call_counts = Simulation(arguments.seed), collections.Counter()
    times = collections.defaultdict(lambda: collections.defaultdict(list))
    compute_candidate, generator = RunServer._compute_candidate, random.Random(arguments.seed)

    def add_record(record):
        for run_id in record.run_ids:
            times[run_id][record.step].append(simulation.now)

    def transmit_frame(_connection, sender, receiver, *callback):
        source, destination = (process.name.rpartition("-")[0] for process in (sender, receiver))
        seconds = arguments.local_round_trip if source == destination else arguments.round_trip
        for name in ("PullWork", "Report", "WriteBlob"):
            body = callback[-1]
            call_counts[name] += isinstance(body, bytes) and encode(name) in body[:16]
        receiver.call_later(seconds / 2, *callback)

    async def scan_rows(server, *values):
        await asyncio.sleep(arguments.scan + generator.random() * arguments.scan_spread)
        return await compute_candidate(server, *values)

    meter = SimpleNamespace(measure_utilization=lambda: arguments.utilization)
    patches = [
        install_fakes(simulation),
        # install_fakes changes these constants.
        mock.patch.object(maintenance, "ORPHAN_PASS_COUNT", maintenance.ORPHAN_PASS_COUNT),
        mock.patch.object(messages, "MAX_PULL_BYTES", messages.MAX_PULL_BYTES),
        mock.patch.object(run_table, "DEFERRED_RUN_COUNT", run_table.DEFERRED_RUN_COUNT),
        mock.patch.object(pacing, "_PERIOD_SECONDS_PER_RUN", pacing._PERIOD_SECONDS_PER_RUN),
        mock.patch("riverbend.hub.node.UtilizationMeter", lambda: meter),
        mock.patch.object(HubLink, "is_narrow", lambda _: False),
        # This check takes quadratic time.
        mock.patch.object(LedgerChecker, "check_continuation", lambda *_: None),
        mock.patch.object(SimulatedConnection, "_transmit", transmit_frame),
        mock.patch.object(RunServer, "_compute_candidate", scan_rows),
        mock.patch.object(tracing, "_writer", SimpleNamespace(add_record=add_record)),
    ]
    with contextlib.ExitStack() as stack:
        for patch in patches:
            stack.enter_context(patch)
        names = [f"hospital-{number + 1}" for number in range(arguments.hospitals)]
        deployment = Deployment(simulation, Shape(10**7, dict.fromkeys(["hub", *names], 3)))
        stack.callback(deployment.close)
        deployment.compute_seconds = 0.0001
        deployment.envelope_padding = bytes(arguments.envelope_bytes)
        deployment.max_open_run_count = deployment.archive_run_count = 10_000
        simulation.network.latency_seconds = arguments.local_round_trip / 2
        for group in deployment.groups.values():
            for replica in group.replicas.values():
                replica.sync_seconds = arguments.sync
        workload = NetworkWorkload(deployment)
        deployment.start()
        task = workload.start_task(submit_runs(deployment, workload, arguments))
        assert simulation.run_until(task.done, 200 + arguments.window)
        task.result()
    return [run for run in times.values() if "answered" in run], call_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=340)
    parser.add_argument("--window", type=float, default=1.0, help="seconds in which runs arrive")
    parser.add_argument("--hospitals", type=int, default=3)
    parser.add_argument("--epsilon", type=float, nargs=2, default=(0.005, 0.02))
    parser.add_argument("--scan", type=float, default=0.02, help="the least seconds of each scan")
    parser.add_argument("--scan-spread", type=float, default=0.0, help="the most further seconds")
    parser.add_argument("--envelope-bytes", type=int, default=2000)
    parser.add_argument("--sync", type=float, default=0.003, help="seconds per fsync")
    parser.add_argument("--round-trip", type=float, default=0.03, help="seconds, to the hub")
    parser.add_argument("--local-round-trip", type=float, default=0.002, help="inside a site")
    parser.add_argument("--utilization", type=float, default=0.7, help="sets the hub's period")
    parser.add_argument("--seeds", type=int, default=2)
    arguments, runs, call_counts = parser.parse_args(), [], collections.Counter()
    for seed in range(arguments.seeds):
        seed_runs, counts = simulate_runs(argparse.Namespace(seed=seed, **vars(arguments)))
        runs, call_counts = runs + seed_runs, call_counts + counts
    print("A step ends when the last hospital has passed it.\nms           p50    p99")
    for previous, step in [*itertools.pairwise(STEPS), ("submitted", "answered")]:
        seconds = [max(run[step]) - max(run[previous]) for run in runs]
        cells = (f"{compute_percentile(seconds, percent) * 1000:7.1f}" for percent in (50, 99))
        print(f"{'total' if previous == 'submitted' != step != 'received' else step:9}", *cells)
    print(*(f"{name} {count / len(runs):.2f}" for name, count in call_counts.items()), "per run")


if __name__ == "__main__":
    main()
