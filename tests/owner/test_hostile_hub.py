"""Real hospitals against a mock hub that holds the hub's key and lies."""

import asyncio
import functools
import hashlib
import itertools
import time

import msgspec
import numpy as np
import pytest

import riverbend
from riverbend.node.service import Service
from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.protocol import calls, hub_calls, owner_calls
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    PartialDocument,
    RunDocument,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import read_values
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.array_groups import list_array_groups
from riverbend.system.configuration import Profile, load_config
from riverbend.transport import sockets
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

TARGET = "hospital-01"
REQUEST = {
    "title": "Visits",
    "purpose": "Test",
    "datasets": ["hospital-01/visits", "hospital-02/visits"],
    "epsilon": 0.1,
    "max_runs": 100,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(DISTINCT patient_id) AS n FROM visits WHERE age > 40",
}


def is_query(answer):
    return not (answer.partial or answer.decline_reason)


class Scenario:
    """Three requests: approved by both hospitals, by the target alone, and by the other alone."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.keys = itertools.count()
        self.request_ids, self.requests = {}, {}
        with self.cluster.connect("rika") as rika:
            for revision, approvers in enumerate(["12", "1", "2"]):
                request_id = rika.submit_request(REQUEST | {"revision": revision}).id
                for number in approvers:
                    with self.cluster.connect(f"hospital-0{number}-owner-1") as owner:
                        owner.approve_request(request_id)
                call = rika.asynchronous.call_hub(hub_calls.GetRequestDocument(request_id))
                self.request_ids[approvers] = request_id
                self.requests[approvers] = rika.run_coroutine(call)
            result = rika.wait_for_result(rika.submit_run(self.request_ids["12"]).id)
            status = rika.run_coroutine(
                rika.asynchronous.call_hub(hub_calls.GetRunStatus(result.run.id))
            )
        assert result.state == "complete"
        self.released_partial = status.partials[0]
        self.released_run = result.signed_run
        with self.cluster.connect(f"{TARGET}-owner-1") as owner:
            while owner.get_budget(f"{TARGET}/visits").held:
                time.sleep(0.05)
        cluster.stop(*cluster.get_node_names("hub"), force=True)

    def sign(self, signer, kind, document):
        path = self.cluster.get_profile_path(signer)
        files = (
            load_config(path, Profile) if path.exists() else self.cluster.load_node_config(signer)
        )
        return Credentials(files).sign(kind, encode(document))

    def endorse(self, approvers, hospital, data_owner=None, node=None, kind="approve"):
        request_id, dataset = self.request_ids[approvers], f"{hospital}/visits"
        data_owner = data_owner or f"{hospital}-owner-1"
        decision = DecisionDocument(request_id=request_id, dataset=dataset, kind=kind)
        signed = self.sign(data_owner, "decision", decision)
        endorsement = EndorsementDocument(position=1, data_owner=data_owner, decision=signed)
        return self.sign(node or f"{hospital}-1", "endorsement", endorsement)

    def create_run(self, approvers, signer="rika", **changes):
        run = msgspec.structs.replace(
            decode(self.released_run.payload, RunDocument),
            request_id=self.request_ids[approvers],
            idempotency_key=str(next(self.keys)),
            defaults=(),
            **changes,
        )
        return self.sign(signer, "run", run)

    def feed_run(self, run, integration=None):
        """Return the target's answer to run, and the change in its number of debits."""
        with self.cluster.connect(f"{TARGET}-owner-1") as owner:
            debit_count = len(owner.list_debits(f"{TARGET}/visits"))
            answer = asyncio.run(asyncio.wait_for(self.serve_run(run, integration), 120))
            return answer, len(owner.list_debits(f"{TARGET}/visits")) - debit_count

    async def serve_run(self, run, integration):
        config = self.cluster.load_node_config("hub-1")
        credentials = Credentials(config)
        service, connections = Service(credentials), []
        answered = asyncio.get_running_loop().create_future()
        run_id, sequence = decode(run.payload, RunDocument).compute_id(), time.time_ns() // 1000

        async def open_session(*_):
            return hub_calls.Session(1, 1, "confirmed")

        async def exchange_records(_, call):
            return call.records

        async def ignore_records(*_):
            return None

        async def fetch_run_records(_, call):
            return [None] * len(call.run_ids)

        async def pull_work(caller, call):
            await asyncio.sleep(0.05)
            is_new = caller.group == TARGET and call.run_sequence < sequence
            runs = [hub_calls.OpenRun(sequence, 100.0, run)] if is_new else []
            return hub_calls.Work(runs, 0.05, time.time())

        async def get_integration(*_):
            return integration

        async def apply_report(_, report):
            for answer in report.answers:
                if answer.run_id == run_id and not (is_query(answer) or answered.done()):
                    answered.set_result(answer)
            outcomes = hub_calls.Outcome
            return [outcomes.OPEN if is_query(a) else outcomes.ACCEPTED for a in report.answers]

        def accept(connection):
            connections.append(connection)
            connection.on_message = lambda *message: service.dispatch(connection.peer, *message)

        service.register(hub_calls.OpenSession, ["owner"], open_session)
        service.register(hub_calls.ExchangeNetworkRecords, ["owner"], exchange_records)
        service.register(hub_calls.ReturnRecords, ["owner"], ignore_records)
        service.register(hub_calls.FetchRunRecords, ["owner"], fetch_run_records)
        service.register(hub_calls.PullWork, ["owner"], pull_work)
        service.register(hub_calls.GetIntegration, ["owner"], get_integration)
        service.register(hub_calls.Report, ["owner"], apply_report)
        listener = sockets.bind_socket(config.get_own_member().address)
        server = await sockets.listen(listener, credentials, accept)
        try:
            return await answered
        finally:
            server.close()
            for connection in connections:
                connection.close()


@pytest.fixture(scope="module")
def scenario(create_module_cluster):
    return Scenario(create_module_cluster(hospital_count=2))


def assert_declined(outcome, reason):
    answer, new_debit_count = outcome
    assert (answer.decline_reason, answer.partial, new_debit_count) == (reason, b"", 0)


def test_the_mock_hub_gets_a_partial_for_a_valid_run(scenario):
    answer, new_debit_count = scenario.feed_run(scenario.create_run("12"))
    assert answer.partial
    assert new_debit_count == 1


def test_a_forged_approval_releases_nothing(scenario):
    own_approval = scenario.endorse("1", TARGET)
    genuine = scenario.endorse("1", "hospital-02")
    for forged in [
        own_approval,
        msgspec.structs.replace(genuine, signature=bytes(64)),
        scenario.endorse("12", "hospital-02"),
        scenario.endorse("1", "hospital-02", kind="reject"),
        scenario.endorse("1", "hospital-02", node="hub-1"),
        scenario.endorse("1", "hospital-02", node=f"{TARGET}-1"),
        scenario.endorse("1", "hospital-02", data_owner=f"{TARGET}-owner-1"),
        scenario.endorse("1", "hospital-02", data_owner="hospital-02-operator"),
    ]:
        integration = hub_calls.Integration(scenario.requests["1"], [own_approval, forged])
        assert_declined(scenario.feed_run(scenario.create_run("1"), integration), "not_integrated")


def test_a_signed_approval_that_the_own_log_lacks_releases_nothing(scenario):
    endorsements = [scenario.endorse("2", hospital) for hospital in (TARGET, "hospital-02")]
    integration = hub_calls.Integration(scenario.requests["2"], endorsements)
    assert_declined(scenario.feed_run(scenario.create_run("2"), integration), "not_integrated")


def test_a_request_altered_by_one_byte_releases_nothing(scenario):
    payload = scenario.requests["1"].payload.replace(b"age > 40", b"age > 41")
    assert payload != scenario.requests["1"].payload
    altered = scenario.sign("rika", "request", msgspec.Raw(payload))
    endorsements = [scenario.endorse("1", hospital) for hospital in (TARGET, "hospital-02")]
    integration = hub_calls.Integration(altered, endorsements)
    assert_declined(scenario.feed_run(scenario.create_run("1"), integration), "not_integrated")


def test_a_replayed_run_releases_nothing_new(scenario):
    answer, new_debit_count = scenario.feed_run(scenario.released_run)
    assert (answer.partial, new_debit_count) == (scenario.released_partial, 0)
    run = decode(scenario.released_run.payload, RunDocument)
    run = msgspec.structs.replace(run, epsilon=run.epsilon // 2, defaults=())
    assert_declined(scenario.feed_run(scenario.sign("rika", "run", run)), "already_answered")


@pytest.mark.parametrize("reuse", ["never", "allowed"])
def test_an_altered_or_unauthorized_run_releases_nothing(scenario, reuse):
    create_run = functools.partial(scenario.create_run, "12", reuse=reuse)
    genuine = create_run()
    other_key = msgspec.structs.replace(decode(genuine.payload, RunDocument), partial_key=b"k" * 32)
    for run in [
        msgspec.structs.replace(genuine, payload=encode(other_key)),
        create_run(signer="hub-1"),
        create_run(signer="researcher-0001"),
        create_run(signer="researcher-0001", researcher="researcher-0001"),
        create_run(epsilon=10**9),
        create_run(parameters={"age": "1"}),
    ]:
        assert_declined(scenario.feed_run(run), "invalid_run")


def test_a_profile_cannot_act_in_another_role_or_for_another_hospital(scenario):
    target_address = scenario.cluster.load_node_config(f"{TARGET}-1").get_own_member().address
    dataset = f"{TARGET}/visits"
    decision = DecisionDocument(
        request_id=scenario.request_ids["2"], dataset=dataset, kind="approve"
    )

    async def call_target(name, call):
        credentials = Credentials(load_config(scenario.cluster.get_profile_path(name), Profile))
        await GroupClient([target_address], credentials, TARGET).call(call, 30)

    own_decision = scenario.sign(f"{TARGET}-owner-1", "decision", decision)
    for name in ["rika", "admin", "hospital-02-owner-1", f"{TARGET}-operator"]:
        for call in [
            owner_calls.Decide(scenario.sign(name, "decision", decision)),
            owner_calls.Decide(own_decision),
            owner_calls.SetPolicy(bytes(32), dataset, {"budget": 10**12}),
            owner_calls.ListDebits(dataset, None, None, None, 10),
            tasks.RunTask(
                0,
                task := tasks.ComputePartials(
                    dataset, "0" * 64, [scenario.released_run], bytes(32)
                ),
            ),
            ExecuteRound([Scan(task, [0], 0.0)], 0.0, [0.0]),
        ]:
            with pytest.raises(riverbend.PermissionDeniedError):
                asyncio.run(call_target(name, call))
    for name, call in [
        (f"{TARGET}-owner-2", owner_calls.Decide(own_decision)),
        (f"{TARGET}-owner-1", owner_calls.RemoveDataOwner(bytes(32), f"{TARGET}-owner-2")),
        (f"{TARGET}-owner-1", owner_calls.GetBudget("hospital-02/visits")),
        ("admin", calls.RemoveMember(f"{TARGET}-2")),
    ]:
        with pytest.raises(riverbend.PermissionDeniedError):
            asyncio.run(call_target(name, call))


def compute_partials(scenario, runs, noise_secret=bytes(32), **fields):
    """Call a replica of the target as its leader would."""
    config = scenario.cluster.load_node_config(f"{TARGET}-1")
    (snapshot_path,) = config.snapshot_directory.glob("?" * 64)
    fields |= {"max_cpu_seconds": 30, "timeout_seconds": 30}
    fields.setdefault("array_groups", tuple(range(len(list_array_groups(load_default_schema())))))
    task = tasks.ComputePartials(
        f"{TARGET}/visits", snapshot_path.name, runs, noise_secret, **fields
    )
    call = tasks.RunTask(0, task)

    async def call_replica():
        address = config.get_own_member().address
        return await GroupClient([address], Credentials(config), TARGET).call(call, 30)

    return task.decode_reply(asyncio.run(call_replica()))


def read_value(candidate):
    (value,) = read_values(candidate.plaintext, candidate.commitment)
    return value


def test_noise_secret_of_another_length_is_refused(scenario):
    with pytest.raises(riverbend.InvalidRequestError, match="length"):
        compute_partials(scenario, [scenario.released_run], noise_secret=b"")


def test_a_task_without_the_array_groups_of_its_plan_is_refused(scenario):
    with pytest.raises(tasks.ExecutionError, match="array_groups"):
        compute_partials(scenario, [scenario.create_run("12")], array_groups=())


def test_each_run_of_a_batch_gets_its_own_partial_and_its_own_noise(scenario):
    epsilons = [1, 10**8] * 8
    runs = [scenario.create_run("12", epsilon=epsilon) for epsilon in epsilons]
    candidates = compute_partials(scenario, runs).candidates
    for run, candidate in zip(runs, candidates, strict=True):
        partial = decode(decode(candidate.partial, Signed).payload, PartialDocument)
        assert partial.run_digest == hashlib.sha256(run.payload).digest()
    exact_value, omitted_count = sum(
        np.frombuffer(compute_partials(scenario, runs[:1], **part).exact_values, np.int64)
        for part in ({"part_index": index, "part_count": 2} for index in range(2))
    )
    assert omitted_count == 0
    errors = [abs(read_value(candidate) - exact_value) for candidate in candidates]
    # The scales are 1e9 and 10.
    assert len(set(errors[::2])) == 8
    assert max(errors[::2]) > 10**6
    assert max(errors[1::2]) < 300


def test_the_parts_of_a_batch_are_added_run_by_run(scenario):
    runs = [scenario.create_run("12") for _ in range(3)]
    # Each run's value is followed by its count of omitted patients.
    parts = [np.outer(values, [10**6, 0]).tobytes() for values in ([1, 2, 3], [10, 20, 30])]
    candidates = compute_partials(scenario, runs, exact_parts=parts).candidates
    assert [round(read_value(candidate) / 10**6) for candidate in candidates] == [11, 22, 33]


@pytest.mark.parametrize("byte_count", [0, 8, 15, 32])
def test_part_of_another_length_is_refused(scenario, byte_count):
    with pytest.raises(riverbend.RiverbendError, match="exact_parts must have 16 bytes"):
        compute_partials(
            scenario, [scenario.create_run("12")], exact_parts=[bytes(16), bytes(byte_count)]
        )


@pytest.mark.parametrize("index", range(3))
def test_every_run_of_a_batch_is_checked(scenario, index):
    runs = [scenario.create_run("12") for _ in range(3)]
    for run, error_type in [
        (msgspec.structs.replace(runs[0], signature=bytes(64)), riverbend.PermissionDeniedError),
        (scenario.create_run("1"), riverbend.ConflictError),
        (scenario.create_run("12", epsilon=10**9), riverbend.InvalidRequestError),
    ]:
        with pytest.raises(error_type):
            compute_partials(scenario, [*runs[:index], run, *runs[index + 1 :]])
