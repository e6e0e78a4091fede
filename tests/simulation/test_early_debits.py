"""Scripted faults between an early debit and its partial."""

import asyncio
import functools
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.owner import dataset_api
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.compute.tasks import ExecutionError
from riverbend.owner.leader import runs
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.state.debits import NO_SENDER
from riverbend.owner.state.recovery import Recovery
from riverbend.owner.state.release import ReleaseRule
from tests.simulation.fakes import SNAPSHOT_IDS, FakeSnapshotStore
from tests.simulation.injection import Injection, inject_bug, limit_to_caller, replace_result
from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import DATASET, OWNER, has_envelope, open_scenario
from tests.simulation.release_bugs import ACCEPT_ANY_VALUE, SCAN_CURRENT_ROWS

SEEDS = range(2)


class ScanGate:
    """Withholds each computed candidate while is_closed."""

    def __init__(self):
        self.is_closed, self.error = False, None

    async def compute_candidate(self, compute_candidate, server, offer):
        candidate = await compute_candidate(server, offer)
        while self.is_closed:
            await asyncio.sleep(0.01)
        if self.error:
            raise self.error
        return candidate


def get_debit(scenario):
    return scenario.checker.ledgers.models[OWNER].debits[scenario.run_id]


def start_early_debit(scenario, gate):
    gate.is_closed = True
    scenario.start_run()
    debit = get_debit(scenario)
    assert scenario.checker.ledgers.is_receipted(debit.record_hash) and not debit.entry.commitment


def check_failed_scan(scenario, gate):
    start_early_debit(scenario, gate)
    gate.is_closed, gate.error = False, ExecutionError("the plan could not be executed")
    scenario.simulation.run_for(2)
    assert get_debit(scenario).state != "held"
    gate.error = None
    assert scenario.finish() == ("failed", False)


def check_late_scan_of_a_lost_leader(scenario, gate):
    start_early_debit(scenario, gate)
    leader = scenario.deployment.groups[OWNER].find_leader()
    leader.lose_power()
    scenario.outlast_deadline()
    leader.start()
    gate.is_closed = False
    assert scenario.finish() == ("deadline", False)


def check_new_leader(scenario, gate):
    start_early_debit(scenario, gate)
    scenario.deployment.groups[OWNER].find_leader().pause()
    gate.is_closed = False
    scenario.outlast_deadline()
    assert scenario.finish() == ("delivered", False)


def check_import_during_the_scan(scenario, gate):
    start_early_debit(scenario, gate)
    scenario.import_rows(SNAPSHOT_IDS[1])
    gate.is_closed = False
    assert scenario.finish() == ("delivered", False)


def check_import_and_fault(scenario, gate, loses_power):
    def record_snapshot_id(compute_partial, driver, task, *arguments):
        if task.dataset == DATASET:
            scanned_ids.add(task.snapshot_id)
        return compute_partial(driver, task, *arguments)

    scanned_ids = set()
    start_early_debit(scenario, gate)
    scenario.import_rows(SNAPSHOT_IDS[1])
    group = scenario.deployment.groups[OWNER]
    if loses_power:
        for replica in group.replicas.values():
            replica.lose_power()
        for replica in group.replicas.values():
            replica.start()
    else:
        group.find_leader().pause()
    gate.is_closed = False
    with inject_bug(Injection(ComputeDriver, "compute_partial", record_snapshot_id)):
        scenario.outlast_deadline()
    assert scanned_ids == {SNAPSHOT_IDS[0]}
    assert scenario.finish() == ("delivered", False)


def check_revocation_during_the_scan(scenario, gate):
    start_early_debit(scenario, gate)
    workload, request_id = scenario.workload, get_debit(scenario).entry.request_id
    # The debit stays held, as if the hub's refusal were slow.
    with inject_bug(replace_result(ReportStream, "_is_verdict", False)):
        scenario.run_task(workload.decide_request(request_id, DATASET, "revoke"))
        gate.is_closed = False
        scenario.simulation.run_for(1)
    assert scenario.finish() == ("revoked", False)


def check_restore(
    scenario, gate, is_backup_older, has_import=False, stored_ids=SNAPSHOT_IDS, expected="delivered"
):
    """The value of the debit has left in a history whose CommitmentEntry is lost."""
    backup = scenario.deployment.create_backup(OWNER)
    start_early_debit(scenario, gate)
    backup = backup if is_backup_older else scenario.deployment.create_backup(OWNER)
    if has_import:
        scenario.import_rows(SNAPSHOT_IDS[1])
    scenario.is_lost, gate.is_closed = has_envelope, False
    wait_until(scenario.simulation, scenario.has_lost_envelope, "the envelope")
    gate.is_closed = expected == "deadline"

    def has_snapshot(_store, snapshot_id):
        return snapshot_id in stored_ids

    with mock.patch.object(FakeSnapshotStore, "has_snapshot", has_snapshot):
        scenario.deployment.restore_backup(OWNER, backup)
        scenario.stop_losing_calls()
        scenario.outlast_deadline()
    gate.is_closed = False
    assert scenario.finish() == (expected, expected != "delivered")


def check_mixed_versions(scenario, _gate):
    with mock.patch.object(dataset_api, "ENGINE_VERSION", b"other"):
        scenario.simulation.run_for(5)
        scenario.start_run()
    assert not get_debit(scenario).entry.options.inputs_id


SCENARIOS = {
    "failed scan": check_failed_scan,
    "late scan of a lost leader": check_late_scan_of_a_lost_leader,
    "new leader": check_new_leader,
    "import during the scan": check_import_during_the_scan,
    "import and new leader": functools.partial(check_import_and_fault, loses_power=False),
    "import and power loss": functools.partial(check_import_and_fault, loses_power=True),
    "revocation during the scan": check_revocation_during_the_scan,
    "restore": functools.partial(check_restore, is_backup_older=True),
    "restore and import": functools.partial(
        check_restore, is_backup_older=True, has_import=True, expected="restored"
    ),
    "restore without rows": functools.partial(
        check_restore, is_backup_older=True, stored_ids=(), expected="restored"
    ),
    "restore and deleted rows": functools.partial(
        check_restore,
        is_backup_older=True,
        has_import=True,
        stored_ids=SNAPSHOT_IDS[1:],
        expected="restored",
    ),
    "adoption and deadline": functools.partial(
        check_restore, is_backup_older=True, expected="deadline"
    ),
    "restore and deadline": functools.partial(
        check_restore, is_backup_older=False, expected="deadline"
    ),
    "mixed versions": check_mixed_versions,
}


def _keep_refundable(forget_senders, recovery):
    debits = [debit for debit in recovery._debits.outbox.values() if debit.sender == NO_SENDER]
    forget_senders(recovery)
    for debit in debits:
        debit.sender = NO_SENDER


def _omit_publication(compute_inputs_id, rule, command):
    return compute_inputs_id(rule, replace(command, publication_id=""))


def _require_a_sender(is_only_sender, rule, position, sender):
    return sender != NO_SENDER and is_only_sender(rule, position, sender)


# For each bug: its scenario, a pattern of the violation that it must cause, and its injections.
BUGS = {
    "ignoring the pinned inputs": (
        "restore and deleted rows",
        "second value",
        ACCEPT_ANY_VALUE,
        *SCAN_CURRENT_ROWS,
    ),
    "pinning no publication": (
        "restore and deleted rows",
        "second value",
        Injection(ReleaseRule, "compute_inputs_id", _omit_publication),
        *SCAN_CURRENT_ROWS,
    ),
    "refunding a recovered early debit": (
        "restore and deadline",
        "sent envelope is refunded",
        Injection(Recovery, "forget_senders", _keep_refundable),
    ),
    "checking revocation only at the debit": (
        "revocation during the scan",
        "a value follows a committed revocation",
        limit_to_caller(
            ReleaseRule, "_attach_partial", replace_result(ReleaseRule, "find_prohibition")
        ),
    ),
    "reserving a debit that never had a value": (
        "late scan of a lost leader",
        "refund of every unsent envelope",
        Injection(ReleaseRule, "is_only_sender", _require_a_sender),
    ),
}


def run_seeds(name):
    for seed in SEEDS:
        gate = ScanGate()
        with (
            mock.patch.object(runs, "_MIN_EARLY_ROUND_TRIP_SECONDS", 0),
            inject_bug(Injection(runs.RunServer, "_compute_candidate", gate.compute_candidate)),
            open_scenario(seed) as scenario,
        ):
            SCENARIOS[name](scenario, gate)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_has_the_expected_outcome(name):
    run_seeds(name)


@pytest.mark.parametrize("bug", BUGS.values(), ids=BUGS)
def test_scenario_catches_deliberate_bug(bug):
    name, violation, *injections = bug
    with inject_bug(*injections), pytest.raises(AssertionError, match=violation):
        run_seeds(name)
