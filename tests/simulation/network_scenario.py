"""Steps for scripted histories of a hub, its hospitals and their users."""

import contextlib
import functools
from unittest import mock

import pytest

from riverbend.protocol.closures import PENDING
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Report
from riverbend.system.errors import ConflictError, PermissionDeniedError, UnavailableError
from tests.simulation.connection import SimulatedConnection
from tests.simulation.deployment import Deployment, Shape
from tests.simulation.fakes import install_fakes
from tests.simulation.network_campaign import check_convergence, run_task, wait_until
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.scheduler import Simulation
from tests.simulation.staff_workload import create_data_owner, create_operator

OWNER, DATASET = "hospital-1", "hospital-1/visits"
DATA_OWNER, OPERATOR = create_data_owner(OWNER), create_operator(OWNER)
DEADLINE_SECONDS = 20


class KnownIssueError(Exception):
    """The outcome that a known issue prevents. No failure of a test's other steps raises it."""


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def require_outcome(actual, expected):
    if actual != expected:
        raise KnownIssueError(f"expected {expected!r}, got {actual!r}")


def is_call(name, body):
    # The MessagePack header of an array of over 15 elements is 0xDC and a 2-byte length.
    return body.startswith(encode(name), 3 if body.startswith(b"\xdc") else 1)


is_report = functools.partial(is_call, "Report")
opens_session = functools.partial(is_call, "OpenSession")
fetches_records = functools.partial(is_call, "FetchRunRecords")


def has_answer(body):
    return is_report(body) and bool(decode(body, Report).answers)


def has_envelope(body):
    return is_report(body) and any(answer.partial for answer in decode(body, Report).answers)


class NetworkScenario:
    """A network without random faults. A call of OWNER is lost if is_lost accepts its bytes."""

    def __init__(self, deployment):
        self.deployment, self.simulation = deployment, deployment.simulation
        self.checker, self.workload = deployment.checker, NetworkWorkload(deployment)
        self.lost_calls = []
        self.is_lost = lambda body: False

    def stop_losing_calls(self):
        self.is_lost = lambda body: False

    def has_lost_envelope(self):
        return any(has_envelope(body) for *_, body in self.lost_calls)

    def list_replicas(self, group=OWNER):
        return list(self.deployment.groups[group].replicas.values())

    # Users

    def run_task(self, coroutine):
        return run_task(self.deployment, self.workload, coroutine)

    def call_group(self, credentials, call, group=OWNER):
        """Return the reply to call, or the type of its refusal."""

        async def send_call():
            try:
                return await self.workload.call_group(credentials, group, call)
            except (ConflictError, PermissionDeniedError, UnavailableError) as error:
                return type(error)

        return self.run_task(send_call())

    def set_policy(self, **changes):
        self.run_task(self.workload.set_policy(OWNER, changes))

    def get_budget(self):
        return self.run_task(self.workload.get_budget(OWNER))

    def import_rows(self, snapshot_id):
        return self.run_task(self.workload.import_rows(OWNER, snapshot_id))

    def remove_hospital(self):
        self.run_task(self.workload.admin.set_membership(OWNER, is_removed=True))
        self.simulation.run_for(10)

    def get_status(self, run_id, **options):
        return self.run_task(self.workload.get_researcher(run_id).get_status(run_id, **options))

    def resume_run(self, run_id):
        return self.run_task(self.workload.get_researcher(run_id).resume_run(run_id))

    # Runs

    def submit_run(self, deadline_seconds=50, owner_count=1):
        datasets = tuple(f"{owner}/visits" for owner in self.deployment.owners[:owner_count])
        return self.workload.start_run(datasets, round(deadline_seconds * 1000))

    def get_answer(self, run_id):
        return self.checker.hub.answers.get(run_id, {}).get(OWNER, PENDING)

    def wait_for_answer(self, run_id):
        wait_until(self.simulation, lambda: self.get_answer(run_id) != PENDING, "an answer")
        return self.get_answer(run_id)

    def execute_run(self):
        """Return the hospital's answer to a new run."""
        return self.wait_for_answer(self.submit_run())

    def get_debit_state(self, run_id):
        return self.checker.ledgers.models[OWNER].debits[run_id].state

    def start_run(self, on_hold=lambda: None):
        """Submit a run, and call on_hold at the instant at which its debit is committed."""
        checker = self.checker

        def handle_transition(_):
            checker.on_transition = lambda _: None
            on_hold()

        checker.on_transition = handle_transition
        self.run_id = self.submit_run(DEADLINE_SECONDS)
        wait_until(self.simulation, lambda: checker.ledgers.models[OWNER].debits, "the hold")
        self.simulation.run_for(0.5)

    def outlast_deadline(self):
        self.simulation.run_for(DEADLINE_SECONDS + 5)
        for replica in self.list_replicas():
            replica.resume()

    def finish(self):
        """Return the hospital's answer to the run of start_run, and whether it has a reserve."""
        self.stop_losing_calls()
        check_convergence(self.deployment, self.workload)
        return self.get_status(self.run_id).answers[0], self.get_budget().reserved > 0


@contextlib.contextmanager
def open_scenario(seed, seconds_to_new_year=None):
    def send_call(connection, call_id, body, send=SimulatedConnection._send_call):
        if body is None or connection._identity.group != OWNER or not scenario.is_lost(body):
            send(connection, call_id, body)
        else:
            scenario.lost_calls.append((connection, call_id, body))

    simulation = Simulation(seed)
    with (
        install_fakes(simulation),
        mock.patch.object(SimulatedConnection, "_send_call", send_call),
        contextlib.closing(Deployment(simulation, Shape(seconds_to_new_year))) as deployment,
    ):
        scenario = NetworkScenario(deployment)
        deployment.start()
        scenario.run_task(scenario.workload.set_up())
        # Some seeds start just before a new year.
        simulation.run_for(15)
        scenario.set_policy(escrow_allowance=10**10)
        yield scenario
