"""Runs a hub, hospitals and their users under random faults for each seed.

Usage: python -m tests.simulation.network_campaign --first-seed 0 --seed-count 10000
"""

import contextlib
from unittest import mock

from riverbend.owner.leader.runs import RunServer
from tests.simulation.blob_checker import check_references
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.deployment import Deployment
from tests.simulation.fakes import install_fakes
from tests.simulation.hub_interleavings import ARCHIVE_STEPS
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.revocation_probe import probe_revocations
from tests.simulation.scheduler import Simulation

FAULT_DURATION_SECONDS = 8
PROGRESS_TIMEOUT_SECONDS = 60
RARE_PATHS = (
    "LossEntry",
    "VetoEntry",
    "answer budget_exhausted",
    "answer deadline",
    "answer removed",
    "answer request_cap",
    "answer researcher_cap",
    "answer restored",
    "answer revoked",
    "archive refused",
    "archive",
    "archived run submitted again",
    "basic debit",
    "batch of runs",
    "blob collected",
    "blob of an earlier incarnation",
    "blob repaired",
    "call or reply duplicated",
    "call or reply lost",
    "candidate dropped: budget_exhausted",
    "candidate dropped: restored",
    "candidate dropped: revoked",
    "change timed out",
    "chunk appended",
    "chunk collected",
    "chunk refused",
    "claim on an archived run refused",
    "claim refused after its blob was synced",
    "clock jump",
    "complete result",
    "crash before a call",
    "crash before a reply",
    "crash before a sync",
    "crash before an apply",
    "debit after a refused envelope",
    "debit refunded",
    "debit reserved",
    "debit taken over by another leader",
    "early debit computed in another session",
    "early debit refunded",
    "empty disk",
    "failed result",
    "gateway paused during a revocation",
    "gateway paused",
    "hedge of a refused submission after the integration",
    "hospital restore",
    "incomplete result",
    "item erased",
    "item unreachable",
    "ledger cut at a fork",
    "old disk",
    "one-way partition",
    "partial computed again",
    "policy refused",
    *(f"power loss after an archive's {step}" for step in ARCHIVE_STEPS),
    "power loss of the network",
    "query",
    "recovered DataOwnerEntry",
    "recovered DebitEntry",
    "recovered DecisionEntry",
    "recovered PolicyEntry",
    "recovered PublicationEntry",
    "recovered VerdictEntry",
    "recovered YearEntry",
    "reference to a blob that a replaced disk had",
    "reference to a collected blob",
    "rejection after integration",
    "repeated DecisionEntry",
    "report fenced after its blob was synced",
    "report fenced",
    "report of a deposed leader",
    "report of a restored hospital fenced after its blob was synced",
    "report overtakes another",
    "request rejected",
    "request withdrawn",
    "restore after a report overtook another",
    "revoked caller refused",
    "run refused with ConflictError",
    "run refused with OverloadedError",
    "run resumed",
    "run submitted again",
    "scan interrupted",
    "scan split",
    "snapshot install",
    "unconfirmed budget read",
    "unsynced write lost",
    "verdict after the new year",
    "worker crash",
    "worker killed",
    "worker slow",
    "worker stuck",
    "zcdp debit",
)


def wait_until(simulation, is_done, description):
    """Poll is_done, which is too slow to evaluate after every event."""
    deadline = simulation.now + PROGRESS_TIMEOUT_SECONDS
    while not is_done():
        assert simulation.now < deadline, f"timeout while waiting for {description}"
        simulation.run_for(0.05)


def run_task(deployment, workload, coroutine):
    task = workload.start_task(coroutine)
    wait_until(deployment.simulation, task.done, coroutine.__name__)
    return task.result()


def wait_for_recovery(deployment):
    """Wait until every group has converged, and every hospital has synced and is healthy."""
    simulation, checker = deployment.simulation, deployment.checker

    def has_recovered(owner):
        is_synced = owner in checker.hub.synced_owners
        is_synced = is_synced and not checker.losses.is_hub_copy_stale(owner)
        return is_synced and deployment.is_healthy(owner)

    for group in deployment.groups.values():
        wait_until(simulation, group.is_converged, f"the convergence of {group.name}")
        if group.name == "hub" and not simulation.path_counts["blob lost on every disk"]:
            check_references(deployment.get_leader_state("hub"))
    replicas = deployment.groups["hub"].replicas.values()
    wait_until(simulation, lambda: not any(item.has_lost_blobs for item in replicas), "repairs")
    wait_until(simulation, lambda: all(map(has_recovered, deployment.owners)), "every sync")


def check_convergence(deployment, workload):
    simulation, checker = deployment.simulation, deployment.checker
    ledgers = checker.ledgers
    wait_for_recovery(deployment)
    wait_until(simulation, workload.is_idle, "the replies to earlier calls")
    wait_until(simulation, checker.has_only_final_runs, "the end of every run")
    workload.admin.check_memberships()
    run_task(deployment, workload, workload.check_progress())
    run_task(deployment, workload, workload.read_requests())
    attempt_count = None
    # A delayed submission or proposal can add a run or a debit at any time.
    while attempt_count != len(checker.hub.attempts) or not ledgers.has_no_held_debit():
        attempt_count = len(checker.hub.attempts)
        wait_until(simulation, checker.has_only_final_runs, "the end of every run")
        wait_until(simulation, ledgers.has_no_held_debit, "the verdict on every debit")
        run_task(deployment, workload, workload.read_results())
        wait_until(simulation, ledgers.has_no_unpaid_refund, "the refund of every unsent envelope")
        deadline = simulation.now + PROGRESS_TIMEOUT_SECONDS
        # A hospital learns of a returned closure when it next asks for it.
        while attempt_count == len(checker.hub.attempts) and (error := ledgers.find_wrong_charge()):
            assert simulation.now < deadline, error
            simulation.run_for(0.2)
        for group in deployment.groups.values():
            group.wait_until_converged()
    for owner, model in ledgers.models.items():
        years = sorted({debit.entry.year for debit in model.debits.values()})
        budgets = deployment.get_leader_state(owner).budgets
        ledgers.check_final_ledger(owner, [budgets.get_budget(f"{owner}/visits", y) for y in years])
    wait_until(simulation, checker.has_no_refused_envelope, "the erasure of refused envelopes")


def choose_early_debits(seed):
    """Let the hospitals of odd seeds make early debits, however near the hub is."""
    return mock.patch.object(RunServer, "_is_latency_bound", lambda _: bool(seed % 2))


def run_seed(seed, create_workload=NetworkWorkload):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    with (
        report_seed(seed),
        install_fakes(simulation),
        choose_early_debits(seed),
        contextlib.closing(Deployment(simulation)) as deployment,
    ):
        workload = create_workload(deployment)
        faults = NetworkFaultInjector(deployment, workload)
        deployment.start()
        wait_until(simulation, workload.start_task(workload.set_up()).done, "the set-up")
        faults.start()
        deployment.on_archive_step = faults.react_to_archive_step
        deployment.on_reference_delayed = faults.react_to_delayed_reference
        workload.hedged_run_probability = 0.5
        workload.start_task(workload.generate_load())
        workload.start_task(probe_revocations(deployment, workload))
        simulation.run_for(FAULT_DURATION_SECONDS)
        faults.stop()
        workload.is_running = False
        check_convergence(deployment, workload)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
