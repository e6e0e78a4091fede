"""Scripted faults between a hold and its envelope, which random histories reach too rarely."""

import contextlib
import functools
from unittest import mock

import pytest

from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.state.earlier_runs import EarlierRuns
from riverbend.owner.state.restoration import Restoration
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Report
from riverbend.protocol.ledger import REPORTED_ENTRY_TYPES, PublicationEntry
from tests.simulation.connection import SimulatedConnection
from tests.simulation.deployment import Deployment
from tests.simulation.fakes import SNAPSHOT_IDS, install_fakes
from tests.simulation.mutations import mutate_function
from tests.simulation.network_campaign import check_convergence, wait_until
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.promise_checker import PromiseChecker
from tests.simulation.release_mutations import RELEASE_BUGS
from tests.simulation.scheduler import Simulation

OWNER, DATASET = "hospital-1", "hospital-1/visits"
SEEDS = range(4)
DEADLINE_SECONDS = 20


class Scenario:
    """A network without random faults. A call is lost if is_lost accepts its encoded form."""

    def __init__(self, deployment, workload):
        self.deployment, self.simulation = deployment, deployment.simulation
        self.workload = workload
        self.lost_calls = []
        self.is_lost = lambda body: False

    def run_task(self, coroutine):
        task = self.workload.start_task(coroutine)
        wait_until(self.simulation, task.done, coroutine.__name__)
        return task.result()

    def start_run(self, on_hold=lambda: None):
        """Submit a run, and call on_hold at the instant at which its debit is committed."""
        checker = self.deployment.checker

        def handle_transition(_):
            checker.on_transition = lambda _: None
            on_hold()

        checker.on_transition = handle_transition
        self._run_id = self.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
        wait_until(self.simulation, lambda: checker.ledgers[OWNER].debits, "the hold")
        self.simulation.run_for(0.5)

    def outlast_deadline(self):
        self.simulation.run_for(DEADLINE_SECONDS + 5)
        for replica in self.deployment.groups[OWNER].replicas.values():
            replica.resume()

    def finish(self):
        """Return the hospital's answer to the run, and whether it lost escrow allowance."""
        self.is_lost = lambda body: False
        check_convergence(self.deployment, self.workload)
        checker = self.deployment.checker
        debit = checker.ledgers[OWNER].debits.get(self._run_id)
        budgets = self.deployment.get_leader_state(OWNER).budgets
        budget = budgets.get_budget(DATASET, debit and debit.hold.year)
        return checker.answers[self._run_id][OWNER], budget.escrow_voided > 0


@contextlib.contextmanager
def open_scenario(seed, create_checker=PromiseChecker, create_workload=NetworkWorkload):
    def send_call(connection, call_id, body, send=SimulatedConnection._send_call):
        if body is None or not scenario.is_lost(body):
            send(connection, call_id, body)
        else:
            scenario.lost_calls.append((connection, call_id, body))

    simulation = Simulation(seed)
    with (
        install_fakes(simulation),
        mock.patch.object(SimulatedConnection, "_send_call", send_call),
        contextlib.closing(Deployment(simulation, create_checker)) as deployment,
    ):
        scenario = Scenario(deployment, create_workload(deployment))
        deployment.start()
        scenario.run_task(scenario.workload.set_up())
        # Some seeds start just before a new year.
        simulation.run_for(15)
        scenario.run_task(scenario.workload.set_policy(OWNER, {"escrow_allowance": 10**10}))
        yield scenario


def is_report(body):
    return body.startswith(encode(Report.__name__), 1)


def opens_session(body):
    return body.startswith(encode("OpenSession"), 1)


def has_answer(body):
    return is_report(body) and bool(decode(body, Report).answers)


def has_envelope(body):
    return is_report(body) and any(answer.partial for answer in decode(body, Report).answers)


def check_paused_hospital(scenario):
    replicas = scenario.deployment.groups[OWNER].replicas.values()
    scenario.start_run(lambda: [replica.pause() for replica in replicas])
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", False)


def check_pause_after_receipt(scenario):
    def pause_hospital(body):
        if has_answer(body):
            scenario.is_lost = lambda _: False
            for replica in scenario.deployment.groups[OWNER].replicas.values():
                replica.pause()

    scenario.is_lost = pause_hospital
    scenario.start_run()
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", False)


def check_paused_leader(scenario):
    scenario.start_run(scenario.deployment.groups[OWNER].find_leader().pause)
    scenario.outlast_deadline()
    assert scenario.finish() == ("delivered", False)


def check_lost_envelope_of_the_next_leader(scenario):
    scenario.is_lost = has_envelope
    scenario.start_run(scenario.deployment.groups[OWNER].find_leader().pause)
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", True)


def check_restore(import_time, expected_answer, scenario):
    """Restore the hospital while a run's report is in flight."""
    deployment = scenario.deployment
    backup = deployment.create_backup(OWNER)
    if import_time == "receipted":
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
        scenario.simulation.run_for(1)
    elif import_time == "before":
        # No receipt announces the inputs of new software, or of an import by release 0.2.
        entry_types = tuple(set(REPORTED_ENTRY_TYPES) - {PublicationEntry})
        with mock.patch("riverbend.owner.state.ledger.REPORTED_ENTRY_TYPES", entry_types):
            scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    scenario.is_lost = is_report
    scenario.start_run()
    scenario.is_lost = opens_session
    deployment.restore_backup(OWNER, backup)
    if import_time == "after":
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    assert scenario.finish()[0] == expected_answer
    assert not any(has_envelope(body) for *_, body in scenario.lost_calls)


def check_repeated_envelope(scenario):
    """Restore the hospital to a backup with the debit, while its envelope is in flight."""
    scenario.is_lost = has_envelope
    scenario.start_run()
    connection, _, body = scenario.lost_calls[0]
    connection._client.observe_call(body)
    scenario.deployment.restore_backup(OWNER, scenario.deployment.create_backup(OWNER))
    assert scenario.finish() == ("delivered", False)
    assert scenario.simulation.path_counts["envelope repeated after a restore"]


def check_undelivered_claim(imports_rows, expected_answer, scenario):
    """Restore the hospital while the envelope of an accepted strict claim is in flight."""
    scenario.run_task(scenario.workload.set_policy(OWNER, {"escrow_allowance": 0}))
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.is_lost = opens_session
    scenario.deployment.restore_backup(OWNER, backup)
    if imports_rows:
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    assert scenario.finish()[0] == expected_answer


def check_delayed_report(scenario):
    """A report of the lost history reaches the hub after the restored hospital's recovery."""
    scenario.run_task(scenario.workload.set_policy(OWNER, {"escrow_allowance": 0}))
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_answer
    scenario.start_run()
    connection, call_id, body = scenario.lost_calls[0]
    connection._client.observe_call(body)
    scenario.is_lost = lambda body: body.startswith(encode("PullWork"), 1)
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    connection._server.call_soon(connection._dispatch_call, call_id, body)
    scenario.simulation.run_for(1)
    checker = scenario.deployment.checker
    assert not checker._lacks_accepted_debit(OWNER), "an accepted claim has no debit"
    assert scenario.finish()[0] == "delivered"


def check_exhausted_budget(scenario):
    """The only run that the budget allows loses its envelope, which the hub could have kept."""
    policy = {"budget": scenario.workload._epsilon, "accountant": "basic"}
    scenario.run_task(scenario.workload.set_policy(OWNER, policy))
    scenario.is_lost = has_envelope
    scenario.start_run()
    connection, _, body = scenario.lost_calls[0]
    connection._client.observe_call(body)
    scenario.outlast_deadline()
    scenario.is_lost = lambda body: False
    run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
    scenario.simulation.run_for(5)
    assert scenario.deployment.checker.answers[run_id][OWNER] == "budget_exhausted"
    assert scenario.deployment.get_leader_state(OWNER).budgets.get_budget(DATASET).spent == 0


SCENARIOS = {
    "refused envelope and exhausted budget": check_exhausted_budget,
    "delayed report": check_delayed_report,
    "repeated envelope": check_repeated_envelope,
    "undelivered claim": functools.partial(check_undelivered_claim, False, "delivered"),
    "undelivered claim and import": functools.partial(check_undelivered_claim, True, "lost"),
    "paused hospital": check_paused_hospital,
    "pause after the receipt": check_pause_after_receipt,
    "paused leader": check_paused_leader,
    "lost envelope of the next leader": check_lost_envelope_of_the_next_leader,
    "restore": functools.partial(check_restore, "never", "delivered"),
    "import and restore": functools.partial(check_restore, "before", "delivered"),
    "receipted import and restore": functools.partial(check_restore, "receipted", "delivered"),
    "restore and import": functools.partial(check_restore, "after", "restored"),
}
# For each bug: its scenario, the violation, and mutate_function's arguments.
BUGS = {
    "ignoring the session fence": ("delayed report", *RELEASE_BUGS["ignoring the session fence"]),
    "delivering a recomputed partial with another value": (
        "undelivered claim and import",
        "two values of one run",
        (Restoration, "restore_partial", " and debit.entry.commitment == command.commitment", ""),
    ),
    "sending an envelope without evidence": (
        "pause after the receipt",
        "left after its run had closed",
        (HubLink, "is_run_open", "return ", "return True or "),
    ),
    "sending the envelope of another process": (
        "lost envelope of the next leader",
        "refunded envelope was sent",
        (Sender, "may_send", "return is_allowed and", "return"),
        (ReportStream, "_interpret_outcome", "Outcome.OPEN and is_own", "Outcome.OPEN"),
    ),
    "noising an earlier run under new inputs": (
        "restore and import",
        "'delivered' == 'restored'",
        (EarlierRuns, "allows_inputs", "return ", "return True or "),
    ),
    "sending an envelope before its receipt": (
        "restore",
        *RELEASE_BUGS["sending an envelope before its receipt"],
    ),
    "spending the charge of a refused envelope again": (
        "refused envelope and exhausted budget",
        *RELEASE_BUGS["spending the charge of a refused envelope again"],
    ),
}


def run_seeds(name):
    for seed in SEEDS:
        with open_scenario(seed) as scenario:
            SCENARIOS[name](scenario)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_has_the_expected_outcome(name):
    run_seeds(name)


@pytest.mark.parametrize("bug", BUGS)
def test_scenario_catches_deliberate_bug(bug):
    name, violation, *mutations = BUGS[bug]
    with contextlib.ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutate_function(*mutation))
        error = pytest.RaisesExc(AssertionError, match=violation)
        with pytest.RaisesGroup(error, allow_unwrapped=True, flatten_subgroups=True):
            run_seeds(name)
