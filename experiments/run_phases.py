"""The phases of a run between sites, in simulated time. See journal/run-phases.md.

The production hub and owners run on the network simulation, with fixed delays and no CPU time. So
the figures show the waits that the protocol causes, and are the same on a busy machine. With
--fault, it also prints what the first hospital has reserved; see journal/escrow-window.md.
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
from riverbend.owner.leader import debit_queue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import Policy
from riverbend.protocol.encoding import encode
from riverbend.transport.group import GroupClient
from tests.simulation.connection import SimulatedConnection
from tests.simulation.deployment import Deployment, Shape
from tests.simulation.fakes import install_fakes
from tests.simulation.ledger_checker import LedgerChecker
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.scheduler import Simulation

PHASES = ("pull", "scan", "envelope", "verdict", "result")
# One way, inside a site and between sites.
LOCAL_SECONDS, REMOTE_SECONDS = 0.0013, 0.0149
OWNER, UNIT = "hospital-1", 10**9
DEADLINE_SECONDS = 30
FAULTS = ("hub_crash", "hub_pause", "partition", "power_loss")


def inject_fault(deployment, fault, lost_senders):
    """A partition or a power loss of the first hospital outlasts every deadline."""
    simulation, seconds = deployment.simulation, DEADLINE_SECONDS + 5
    if fault == "partition":
        lost_senders.add(OWNER)
        simulation.schedule(seconds, lost_senders.clear)
    elif fault == "power_loss":
        for replica in deployment.groups[OWNER].replicas.values():
            replica.lose_power()
            simulation.schedule(seconds, replica.start)
    else:
        getattr(deployment.groups["hub"].find_leader(), fault.removeprefix("hub_"))()


async def submit_runs(deployment, workload, arguments, times, lost_senders):
    """Submit runs at random times, record when each starts and ends, and return the reserve."""
    simulation, generator = deployment.simulation, random.Random(arguments.seed)
    low, high = (round(epsilon * UNIT) for epsilon in arguments.epsilon)
    workload.epsilon = high
    await workload.set_up()
    policy = {"accountant": "basic", "budget": 100 * UNIT}
    await workload.set_policy(OWNER, policy | {"escrow_allowance": int(arguments.allowance * UNIT)})
    await asyncio.sleep(3)

    async def submit_run(delay_seconds):
        epsilon = generator.randint(low, high)
        await asyncio.sleep(delay_seconds)
        fields = (workload.request_ids[0], (f"{OWNER}/visits",), epsilon, DEADLINE_SECONDS * 1000)
        user, run = workload.create_run(*fields)
        researcher = user.credentials
        client = GroupClient(list(deployment.groups["hub"].replicas), researcher, "hub")
        times[run.compute_id()]["start"] = simulation.now
        await client.call(hub_calls.SubmitRun(researcher.sign("run", encode(run))), 10)
        call = hub_calls.GetRunStatus(run.compute_id(), wait=True)
        while not lost_senders and (await client.call(call, 60)).state == "running":
            pass
        times[run.compute_id()]["result"] = simulation.now
        client.close()

    if arguments.fault:
        seconds = arguments.window * generator.uniform(0.3, 0.9)
        simulation.schedule(seconds, inject_fault, deployment, arguments.fault, lost_senders)
    delays = [generator.random() * arguments.window for _ in range(arguments.runs)]
    await asyncio.gather(*map(submit_run, delays))
    await asyncio.sleep(DEADLINE_SECONDS + 25 if arguments.fault else 1)
    return (await workload.get_budget(OWNER)).reserved / UNIT


def simulate_runs(arguments):
    """Return when each phase of each run ended, and the hospital's reserve and commit count."""
    simulation, times = Simulation(arguments.seed), collections.defaultdict(dict)
    lost_senders, compute_candidate = set(), RunServer._compute_candidate

    def transmit_frame(_connection, sender, receiver, *callback):
        source, destination = (process.name.rpartition("-")[0] for process in (sender, receiver))
        if source == destination:
            receiver.call_later(LOCAL_SECONDS, *callback)
        elif source not in lost_senders:
            receiver.call_later(REMOTE_SECONDS, *callback)

    async def scan_rows(server, offer, *values):
        candidate, _ = await asyncio.gather(
            compute_candidate(server, offer, *values), asyncio.sleep(arguments.scan)
        )
        times[offer.terms.run_id].setdefault("scan", simulation.now)
        return candidate

    def record_calls(target, name, phase, list_run_ids):
        method = getattr(target, name)

        def call_method(self, *values):
            for run_id in list_run_ids(*values):
                times[run_id].setdefault(phase, simulation.now)
            return method(self, *values)

        return mock.patch.object(target, name, call_method)

    commits = mock.Mock(wraps=debit_queue.commit_command)
    meter = SimpleNamespace(measure_utilization=lambda: arguments.utilization)
    patches = [
        install_fakes(simulation),
        # install_fakes changes these three constants.
        mock.patch.object(maintenance, "ORPHAN_PASS_COUNT", maintenance.ORPHAN_PASS_COUNT),
        mock.patch.object(messages, "MAX_PULL_BYTES", messages.MAX_PULL_BYTES),
        mock.patch.object(pacing, "_PERIOD_SECONDS_PER_RUN", pacing._PERIOD_SECONDS_PER_RUN),
        mock.patch("riverbend.hub.node.UtilizationMeter", lambda: meter),
        mock.patch.object(HubLink, "is_narrow", lambda _: False),
        mock.patch.object(debit_queue, "commit_command", commits),
        # This check takes quadratic time.
        mock.patch.object(LedgerChecker, "check_continuation", lambda *_: None),
        mock.patch.object(SimulatedConnection, "_transmit", transmit_frame),
        mock.patch.object(RunServer, "_compute_candidate", scan_rows),
        record_calls(RunServer, "_serve_run", "pull", lambda offer: [offer.terms.run_id]),
        record_calls(
            ReportStream,
            "_send_report",
            "envelope",
            lambda _, claims: [claim.run_id for claim in claims.values() if claim.partial],
        ),
        record_calls(
            ReportStream,
            "_is_verdict",
            "verdict",
            lambda debit, outcome: [debit.entry.run_id] * (outcome == hub_calls.Outcome.ACCEPTED),
        ),
    ]
    if arguments.no_early_debits:
        patches.append(mock.patch.object(RunServer, "_is_latency_bound", lambda _: False))
    with contextlib.ExitStack() as stack:
        for patch in patches:
            stack.enter_context(patch)
        deployment = Deployment(simulation, Shape(10**7, {"hub": 3, OWNER: 3}))
        stack.callback(deployment.close)
        deployment.compute_seconds = 0.0001
        deployment.max_open_run_count = deployment.archive_run_count = 10_000
        simulation.network.latency_seconds = LOCAL_SECONDS
        for name, group in deployment.groups.items():
            for replica in group.replicas.values():
                replica.sync_seconds = arguments.hub_sync if name == "hub" else arguments.owner_sync
        workload = NetworkWorkload(deployment)
        deployment.start()
        runs = submit_runs(deployment, workload, arguments, times, lost_senders)
        task = workload.start_task(runs)
        assert simulation.run_until(task.done, 200 + arguments.window)
    return [run for run in times.values() if "verdict" in run], task.result(), commits.call_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=400)
    parser.add_argument("--window", type=float, default=1.0, help="seconds in which runs arrive")
    parser.add_argument("--epsilon", type=float, nargs=2, default=(0.005, 0.05))
    parser.add_argument("--allowance", type=float, default=Policy().get_escrow_window() / UNIT)
    parser.add_argument("--scan", type=float, default=0.05, help="the least seconds of each scan")
    parser.add_argument("--hub-sync", type=float, default=0.008, help="seconds per fsync")
    parser.add_argument("--owner-sync", type=float, default=0.005, help="seconds per fsync")
    parser.add_argument("--utilization", type=float, default=0.7, help="sets the hub's period")
    parser.add_argument("--fault", choices=FAULTS)
    parser.add_argument("--no-early-debits", action="store_true")
    parser.add_argument("--seeds", type=int, default=2)
    arguments, runs, reserves = parser.parse_args(), [], []
    for seed in range(arguments.seeds):
        seed_runs, reserve, commit_count = simulate_runs(
            argparse.Namespace(seed=seed, **vars(arguments))
        )
        runs += seed_runs
        reserves.append(f"{reserve:.2f}")
    for previous, phase in itertools.pairwise(("start", *PHASES)):
        seconds = statistics.mean(run[phase] - run[previous] for run in runs)
        print(f"{phase} {seconds * 1000:.1f}", end=" ")
    percentiles = statistics.quantiles([run["result"] - run["start"] for run in runs], n=100)
    print(
        f"| {len(runs)} delivered, p50 {percentiles[49] * 1000:.0f}",
        f"p99 {percentiles[98] * 1000:.0f} ms | reserved {' '.join(reserves)}",
        f"| {commit_count / arguments.runs:.2f} commits per run",
    )


if __name__ == "__main__":
    main()
