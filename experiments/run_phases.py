"""The phases of a run between sites, in simulated time. See journal/run-phases.md.

The production hub and owners run on the network simulation, with fixed delays and no CPU time. So
the figures show the waits that the protocol causes, and are the same on a busy machine.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import random
import statistics
from types import SimpleNamespace
from unittest import mock

from riverbend.hub import messages, pacing
from riverbend.hub.blobs import maintenance
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.transport.group import GroupClient
from tests.simulation.connection import SimulatedConnection
from tests.simulation.deployment import Deployment
from tests.simulation.fakes import install_fakes
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.scheduler import Simulation

PHASES = ("pull", "compute", "hold_wait", "commit", "verdict", "result")
# One way, inside a site and between sites.
LOCAL_SECONDS, REMOTE_SECONDS = 0.0013, 0.0149
EPSILON = 10**7
# What Deployment would draw: hospitals, compute_seconds, max_open_run_count, archive_run_count,
# learners, seconds until a new year, and each group's members and snapshot interval.
DEPLOYMENT_CHOICES = (3, 0.0001, 1000, 1000, 0, 10**7, *(3, 1000) * 4)


def transmit_frame(_connection, sender, receiver, *callback):
    is_local = sender.name.rpartition("-")[0] == receiver.name.rpartition("-")[0]
    receiver.call_later(LOCAL_SECONDS if is_local else REMOTE_SECONDS, *callback)


async def submit_runs(deployment, workload, arguments, times):
    """Submit runs on all hospitals at random times, and record when each starts and ends."""
    owners, simulation = deployment.owners, deployment.simulation
    await workload.set_up()
    for owner, hold_count in zip(owners, (arguments.holds, 1000, 1000), strict=True):
        policy = {"accountant": "basic", "escrow_allowance": hold_count * EPSILON}
        await workload.set_policy(owner, policy)
    await asyncio.sleep(3)

    async def submit_run(delay_seconds):
        await asyncio.sleep(delay_seconds)
        datasets = tuple(f"{owner}/visits" for owner in owners)
        user, run = workload.create_run(workload.request_ids[0], datasets, EPSILON, 30_000)
        researcher = user.credentials
        client = GroupClient(list(deployment.groups["hub"].replicas), researcher, "hub")
        times[run.compute_id()]["start"] = simulation.now
        await client.call(hub_calls.SubmitRun(researcher.sign("run", encode(run))), 10)
        call = hub_calls.GetRunStatus(run.compute_id(), wait=True)
        while (status := await client.call(call, 10)).state == "running":
            pass
        assert status.state == "complete", status.state
        times[run.compute_id()]["result"] = simulation.now

    if arguments.fault:
        leader = deployment.groups["hub"].find_leader()
        simulation.schedule(arguments.window / 3, getattr(leader, arguments.fault))
    generator = random.Random(0)
    delays = [generator.random() * arguments.window for _ in range(arguments.runs)]
    await asyncio.gather(*map(submit_run, delays))


def simulate_runs(seed, arguments):
    """Return the time at which each phase of each run ended at the first hospital."""
    simulation, times = Simulation(seed), collections.defaultdict(dict)

    def record_calls(target, name, phase, list_run_ids):
        method = getattr(target, name)

        def call_method(self, *values):
            if asyncio.get_running_loop().name.startswith("hospital-1-"):
                for run_id in list_run_ids(*values):
                    times[run_id].setdefault(phase, simulation.now)
            return method(self, *values)

        return mock.patch.object(target, name, call_method)

    meter = SimpleNamespace(measure_utilization=lambda: arguments.utilization)
    patches = [
        install_fakes(simulation),
        # install_fakes changes these three constants.
        mock.patch.object(maintenance, "ORPHAN_PASS_COUNT", maintenance.ORPHAN_PASS_COUNT),
        mock.patch.object(messages, "MAX_PULL_BYTES", messages.MAX_PULL_BYTES),
        mock.patch.object(pacing, "_PERIOD_SECONDS_PER_RUN", pacing._PERIOD_SECONDS_PER_RUN),
        mock.patch("riverbend.hub.node.UtilizationMeter", lambda: meter),
        mock.patch.object(SimulatedConnection, "_transmit", transmit_frame),
        record_calls(RunServer, "_serve_run", "pull", lambda _, run, *__: [run.compute_id()]),
        record_calls(DebitQueue, "submit_hold", "compute", lambda hold, *_: [hold.terms.run_id]),
        record_calls(
            DebitQueue,
            "_commit_batch",
            "hold_wait",
            lambda _, holds: [queued.hold.terms.run_id for queued in holds],
        ),
        record_calls(
            ReportStream,
            "_send_report",
            "commit",
            lambda _, claims: [claim.run_id for claim in claims.values()],
        ),
        record_calls(
            ReportStream, "_interpret_outcome", "verdict", lambda debit, _: [debit.entry.run_id]
        ),
    ]
    with contextlib.ExitStack() as stack:
        for patch in patches:
            stack.enter_context(patch)
        with mock.patch.object(simulation.random, "choice", side_effect=DEPLOYMENT_CHOICES):
            deployment = stack.enter_context(contextlib.closing(Deployment(simulation)))
        simulation.network.latency_seconds = LOCAL_SECONDS
        for name, group in deployment.groups.items():
            for replica in group.replicas.values():
                replica.sync_seconds = arguments.hub_sync if name == "hub" else arguments.owner_sync
        workload = NetworkWorkload(deployment)
        deployment.start()
        task = workload.start_task(submit_runs(deployment, workload, arguments, times))
        assert simulation.run_until(task.done, 120 + arguments.window)
    return list(times.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=420)
    parser.add_argument("--window", type=float, default=1.2, help="seconds in which runs arrive")
    parser.add_argument("--holds", type=int, default=36, help="the first hospital's allowance")
    parser.add_argument("--hub-sync", type=float, default=0.008, help="seconds per fsync")
    parser.add_argument("--owner-sync", type=float, default=0.005, help="seconds per fsync")
    parser.add_argument("--utilization", type=float, default=0.7, help="sets the hub's period")
    parser.add_argument("--fault", choices=("crash", "pause"), help="of the hub's leader")
    parser.add_argument("--seeds", type=int, default=2)
    arguments = parser.parse_args()
    runs = [run for seed in range(arguments.seeds) for run in simulate_runs(seed, arguments)]
    for previous, phase in itertools.pairwise(("start", *PHASES)):
        seconds = statistics.mean(run[phase] - run[previous] for run in runs if "verdict" in run)
        print(f"{phase} {seconds * 1000:.1f}", end=" ")
    percentiles = statistics.quantiles([run["result"] - run["start"] for run in runs], n=100)
    print(f"| p50 {percentiles[49] * 1000:.0f} p99 {percentiles[98] * 1000:.0f} ms")


if __name__ == "__main__":
    main()
