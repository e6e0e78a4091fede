"""Every disk of the hub returns to a backup, and the hub resumes without a vouch."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal

import pytest

from riverbend import ConflictError, PermissionDeniedError, UnavailableError, connect, connect_async
from riverbend.audit.export import export_ledger
from riverbend.deploy.authority import CertificateAuthority
from riverbend.deploy.backup import create_backup, restore_backup
from tests.deploy.waiting import wait_until
from tests.faults.stored_closures import (
    CLOSURE_TIMEOUT_SECONDS,
    build_status_call,
    is_closure_stored,
)
from tests.result_copies import connect_with_copies

HUB_NODES = ("hub-1", "hub-2", "hub-3")
A, B = "hospital-01", "hospital-02"
REFUSAL_SECONDS = 3
_revisions = itertools.count()


class Network:
    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.rika = stack.enter_context(cluster.connect("rika"))
        self.owners = {
            name: stack.enter_context(cluster.connect(f"{name}-owner-1")) for name in (A, B)
        }

    def back_up_hub(self):
        paths = {
            name: self.cluster.directory / f"{name}-{next(_revisions)}.tar" for name in HUB_NODES
        }
        for name, path in paths.items():
            create_backup(self.cluster.load_node_config(name), path)
        return paths

    def reboot_hub(self):
        self.restore_hub({})

    def restore_hub(self, paths):
        self.cluster.stop(*HUB_NODES, force=True)
        for name in HUB_NODES:
            config = self.cluster.load_node_config(name)
            if paths:
                restore_backup(config, paths[name])
            shutil.rmtree(config.witness_directory)
        for name in HUB_NODES:
            self.cluster.start(name)
        self.cluster.wait_until_ready(HUB_NODES)

    @contextlib.contextmanager
    def pause_hospital(self, hospital):
        pids = [self.cluster.get_pid(f"{hospital}-{number}") for number in (1, 2, 3)]
        try:
            for pid in pids:
                os.killpg(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.killpg(pid, signal.SIGCONT)

    def assert_absence(self, hospital, call):
        """Require that call, which gets a researcher's client, is refused with hospital's name.

        The first call can start within the hub's sync window of 5 s. The second one follows it.
        """
        path = self.cluster.get_profile_path("rika")
        for timeout_seconds in (5 + REFUSAL_SECONDS, REFUSAL_SECONDS):
            with (
                connect(path, timeout_seconds=timeout_seconds) as client,
                pytest.raises(UnavailableError, match=f"{hospital} has not connected since"),
            ):
                call(client)

    def wait_until_synced(self, hospital):
        """A change of policy returns once the hub has its receipt, and so all earlier ones."""
        self.owners[hospital].set_policy(f"{hospital}/visits", request_cap="default")

    def wait_until_settled(self, run_id):
        owners = self.owners.items()
        wait_until(lambda: not any(item.get_budget(f"{name}/visits").held for name, item in owners))

        async def get_status():
            async with connect_async(self.cluster.get_profile_path("rika")) as client:
                return await client.call_hub(build_status_call(run_id))

        status = asyncio.run(get_status())
        wait_until(lambda: is_closure_stored(self.cluster, status), CLOSURE_TIMEOUT_SECONDS)

    def has_integration(self, hospital, request_id):
        path = self.cluster.directory / f"ledger-{next(_revisions)}.jsonl"
        export_ledger(self.owners[hospital], path)
        lines = path.read_text().splitlines()
        return any('"integration"' in line and request_id in line for line in lines)

    def get_spent(self):
        return [owner.get_budget(f"{name}/visits").spent for name, owner in self.owners.items()]

    def integrate_request(self):
        request = self.rika.submit_request(build_source())
        for owner in self.owners.values():
            owner.approve_request(request.id)
        return request.id


def build_source():
    return {
        "title": "Visits",
        "purpose": "A restore of the hub",
        "datasets": [f"{A}/visits", f"{B}/visits"],
        "epsilon": 1,
        "max_runs": 10,
        "revision": next(_revisions),
        "max_rows_per_patient": 1,
        "sql": "SELECT COUNT(*) AS n FROM visits",
    }


@pytest.fixture(scope="module")
def network(create_module_cluster):
    with contextlib.ExitStack() as stack:
        yield Network(create_module_cluster(hospital_count=2), stack)


@pytest.mark.parametrize(
    ("steps", "outcome"),
    [
        ([(A, "approve"), None, (A, "reject"), (B, "approve")], "rejected"),
        ([None, (A, "approve"), (B, "approve"), (B, "reject")], "integrated"),
        ([(A, "approve"), None, (None, "withdraw"), (B, "approve")], "withdrawn"),
    ],
)
def test_a_restored_hub_keeps_an_outcome_although_b_reconnects_first(network, steps, outcome):
    rika, profile_path = network.rika, network.cluster.get_profile_path("rika")
    request = rika.submit_request(build_source())
    for step in steps:
        if step is None:
            backup_paths = network.back_up_hub()
            continue
        with contextlib.suppress(ConflictError):
            getattr(network.owners.get(step[0], rika), f"{step[1]}_request")(request.id)
    assert rika.get_request(request.id).state == outcome
    if outcome == "integrated":
        # B fetches it in the background. Until then only A could tell a restored hub the outcome.
        wait_until(lambda: network.has_integration(B, request.id))
    with network.pause_hospital(A):
        network.restore_hub(backup_paths)
        network.wait_until_synced(B)
        try:
            with connect(profile_path, timeout_seconds=5 + REFUSAL_SECONDS) as client:
                assert client.get_request(request.id).state == outcome
        except UnavailableError:
            # B had not yet stored the outcome, and A may hold the veto of an earlier withdrawal.
            assert outcome == "rejected"
            network.assert_absence(A, lambda client: client.get_request(request.id))
    network.wait_until_synced(A)
    assert rika.get_request(request.id).state == outcome
    if outcome == "integrated":
        assert rika.wait_for_result(rika.submit_run(request.id).id).excluded == {B: "revoked"}


def test_a_lost_request_waits_for_the_only_hospital_that_knows_its_withdrawal(network):
    source, backup_paths = build_source(), network.back_up_hub()
    request = network.rika.submit_request(source)
    network.owners[B].approve_request(request.id)
    assert network.rika.withdraw_request(request.id).state == "withdrawn"
    with network.pause_hospital(A):
        network.restore_hub(backup_paths)
        network.wait_until_synced(B)
        network.assert_absence(A, lambda client: client.submit_request(source))
    assert network.rika.get_request(request.id).state == "withdrawn"
    with pytest.raises(ConflictError, match="withdrawn"):
        network.owners[A].approve_request(request.id)


@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_complete_run_never_becomes_failed(network, is_run_in_backup):
    rika, request_id = network.rika, network.integrate_request()
    backup_paths = network.back_up_hub()
    with network.pause_hospital(A), network.pause_hospital(B):
        run = rika.submit_run(request_id, idempotency_key="key")
        backup_paths = network.back_up_hub() if is_run_in_backup else backup_paths
    result = rika.wait_for_result(run.id)
    assert result.state == "complete"
    spent = network.get_spent()
    network.wait_until_settled(run.id)
    network.restore_hub(backup_paths)
    assert rika.wait_for_result(run.id).partials == result.partials
    assert rika.submit_run(request_id, idempotency_key="key").state == "complete"
    assert rika.wait_for_result(rika.submit_run(request_id).id).state == "complete"
    assert network.get_spent() == [amount + 1 for amount in spent]


def test_a_request_and_its_result_since_the_backup_survive(network):
    rika, backup_paths = network.rika, network.back_up_hub()
    result = rika.wait_for_result(rika.submit_run(network.integrate_request(), epsilon=0.01).id)
    network.wait_until_settled(result.run.id)
    for _ in range(2):
        network.restore_hub(backup_paths)
        assert rika.wait_for_result(result.run.id).rows == result.rows
        request = rika.get_request(result.run.request_id)
        assert (request.state, request.run_count) == ("integrated", 1)


@pytest.mark.parametrize("is_decided_before_restore", [False, True])
def test_a_pending_request_with_a_decision_survives(network, is_decided_before_restore):
    backup_paths = network.back_up_hub()
    request = network.rika.submit_request(build_source())
    network.owners[A].get_request(request.id)
    if not is_decided_before_restore:
        network.restore_hub(backup_paths)
    assert network.owners[A].approve_request(request.id).state == "pending"
    network.restore_hub(backup_paths)
    assert network.owners[B].approve_request(request.id).state == "integrated"


def test_a_backup_has_the_results_that_precede_it(network):
    rika = network.rika
    result = rika.wait_for_result(rika.submit_run(network.integrate_request()).id)
    network.restore_hub(network.back_up_hub())
    assert rika.wait_for_result(result.run.id).partials == result.partials


def test_a_repeated_key_waits_for_the_only_hospital_that_contributed(network):
    request_id, backup_paths = network.integrate_request(), network.back_up_hub()
    options = {"idempotency_key": "key", "deadline_seconds": 3600}
    names = network.cluster.get_node_names(A)
    network.cluster.stop(*names)
    run = network.rika.submit_run(request_id, idempotency_key="key", deadline_seconds=5)
    assert network.rika.wait_for_result(run.id).excluded == {A: "deadline"}
    for name in names:
        network.cluster.start(name)
    spent = network.get_spent()
    network.wait_until_settled(run.id)
    with network.pause_hospital(B):
        network.restore_hub(backup_paths)
        network.wait_until_synced(A)
        network.assert_absence(B, lambda client: client.submit_run(request_id, **options))
    assert network.rika.submit_run(request_id, **options).owners == {A: "deadline", B: "delivered"}
    assert network.get_spent() == spent


@pytest.mark.parametrize("is_run_in_backup", [False, True])
def test_a_run_that_every_hospital_declined_is_never_charged(network, is_run_in_backup):
    rika, request_id = network.rika, network.integrate_request()
    backup_paths = network.back_up_hub()
    for name, owner in network.owners.items():
        owner.set_policy(f"{name}/visits", request_cap=0.5)
    with network.pause_hospital(A), network.pause_hospital(B):
        run = rika.submit_run(request_id, idempotency_key="key", deadline_seconds=3600)
        backup_paths = network.back_up_hub() if is_run_in_backup else backup_paths
    expected = {A: "request_cap", B: "request_cap"}
    with connect_with_copies(network.cluster) as holder:
        assert holder.wait_for_result(run.id).excluded == expected
    for name, owner in network.owners.items():
        owner.set_policy(f"{name}/visits", request_cap="default")
    spent = network.get_spent()
    # No hospital has a debit, so only the researcher has the closure.
    network.restore_hub(backup_paths)
    for name in (A, B):
        network.wait_until_synced(name)
    with connect_with_copies(network.cluster) as holder:
        repeated_run = holder.submit_run(request_id, idempotency_key="key", deadline_seconds=3600)
    assert repeated_run.state == "failed"
    assert rika.wait_for_result(run.id).excluded == expected
    assert network.get_spent() == spent


def test_a_restore_during_a_repeated_submission_does_not_compute_a_stored_run(network, monkeypatch):
    request_id, backup_paths = network.integrate_request(), network.back_up_hub()
    for name, owner in network.owners.items():
        owner.set_policy(f"{name}/visits", request_cap=0.5)
    with connect_with_copies(network.cluster) as holder:
        run = holder.submit_run(request_id, idempotency_key="key", min_contributors=1)
        assert holder.wait_for_result(run.id).state == "failed"
        for name, owner in network.owners.items():
            owner.set_policy(f"{name}/visits", request_cap="default")
        return_stored_run = holder.asynchronous._return_stored_run

        async def return_and_restore(run_id):
            record = await return_stored_run(run_id)
            await asyncio.to_thread(network.restore_hub, backup_paths)
            return record

        with monkeypatch.context() as patches:
            patches.setattr(holder.asynchronous, "_return_stored_run", return_and_restore)
            assert holder.submit_run(request_id, idempotency_key="key").state == "failed"
            with pytest.raises(ConflictError, match="already names run"):
                holder.submit_run(request_id, epsilon=0.5, idempotency_key="key")
        assert holder.resume_run(run.id).state == "failed"
    for name, owner in network.owners.items():
        assert owner.list_debits(f"{name}/visits", request_id=request_id) == []


def test_a_lost_revocation_never_reads_as_an_approval(network):
    rika, request_id = network.rika, network.integrate_request()
    backup_paths = network.back_up_hub()
    network.owners[A].revoke_request(request_id)

    def list_decision_states():
        return [item.state for item in rika.get_request(request_id).decisions.values()]

    with network.pause_hospital(A):
        network.restore_hub(backup_paths)
        network.wait_until_synced(B)
        assert list_decision_states() == ["unknown", "approved"]
        network.assert_absence(A, lambda client: client.list_requests())
    network.wait_until_synced(A)
    assert list_decision_states() == ["revoked", "approved"]


def test_a_list_counts_no_approval_of_a_hospital_that_is_absent_since_a_reboot(network):
    network.integrate_request()
    with network.pause_hospital(A):
        network.reboot_hub()
        network.wait_until_synced(B)
        summary = network.rika.list_requests()[0]
        assert (summary.approval_count, summary.unknown_decision_count) == (1, 1)
    network.wait_until_synced(A)


def test_after_a_restore_an_absent_hospital_blocks_only_the_runs_of_its_requests(network):
    rika, request_id = network.rika, network.integrate_request()
    own_request = rika.submit_request(build_source() | {"datasets": [f"{A}/visits"]})
    network.owners[A].approve_request(own_request.id)
    with network.pause_hospital(B):
        network.restore_hub(network.back_up_hub())
        run = rika.submit_run(own_request.id, epsilon=0.01)
        assert rika.wait_for_result(run.id).state == "complete"
        # B may hold lost runs that have used max_runs.
        network.assert_absence(
            B, lambda client: client.submit_run(request_id, datasets=[f"{A}/visits"], epsilon=0.01)
        )
    run = rika.submit_run(request_id, epsilon=0.01)
    assert rika.wait_for_result(run.id).state == "complete"
    assert rika.get_request(request_id).run_count == 1


def test_a_generated_key_waits_for_no_absent_hospital(network):
    request_id = network.integrate_request()
    with network.pause_hospital(B):
        network.reboot_hub()
        network.wait_until_synced(A)
        run = network.rika.submit_run(request_id, epsilon=0.1, deadline_seconds=1)
        assert network.rika.wait_for_result(run.id).excluded[B] == "deadline"


def test_the_removal_of_the_only_hospital_that_knows_a_rejection_integrates_nothing(network):
    request = network.rika.submit_request(build_source())
    backup_paths = network.back_up_hub()
    assert network.owners[A].reject_request(request.id).state == "rejected"
    with network.pause_hospital(A), network.cluster.connect("admin") as admin:
        network.restore_hub(backup_paths)
        network.wait_until_synced(B)
        for _ in range(2):
            admin.set_hospital_removed(A)
        try:
            with (
                connect(
                    network.cluster.get_profile_path(f"{B}-owner-1"), timeout_seconds=8
                ) as owner,
                pytest.raises(UnavailableError, match="has recorded your approval"),
            ):
                owner.approve_request(request.id)
            network.assert_absence(A, lambda client: client.submit_run(request.id))
        finally:
            admin.set_hospital_removed(A, is_removed=False)
    request = network.rika.get_request(request.id)
    assert (request.state, request.decisions[f"{B}/visits"].state) == ("rejected", "approved")


def test_a_removal_does_not_revive_an_approval_that_its_hospital_has_taken_back(network):
    cluster, names = network.cluster, network.cluster.get_node_names(B)
    request = network.rika.submit_request(build_source())
    network.owners[A].approve_request(request.id)
    backup_paths = network.back_up_hub()
    # Without B, no veto can record the rejection anywhere else.
    cluster.stop(*names)
    with pytest.raises(UnavailableError, match="takes part in no run of the request"):
        network.owners[A].reject_request(request.id)
    with network.pause_hospital(A), cluster.connect("admin") as admin:
        network.restore_hub(backup_paths)
        for name in names:
            cluster.start(name)
        network.wait_until_synced(B)
        for _ in range(2):
            admin.set_hospital_removed(A)
        try:
            with (
                connect(cluster.get_profile_path(f"{B}-owner-1"), timeout_seconds=8) as owner,
                pytest.raises(UnavailableError),
            ):
                owner.approve_request(request.id)
        finally:
            admin.set_hospital_removed(A, is_removed=False)
    network.wait_until_synced(A)
    # No client has seen the rejection win, so it acts as a revocation.
    result = network.rika.wait_for_result(network.rika.submit_run(request.id, epsilon=0.01).id)
    assert result.excluded == {A: "revoked"}


def test_a_removal_and_a_certificate_revocation_survive(network):
    cluster, backup_paths = network.cluster, network.back_up_hub()
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates("researcher-0001")
    with cluster.connect("admin") as admin:
        admin.publish_revocation_list(authority.revocation_list_path)
        # A commits the list before the removal.
        admin.set_hospital_removed(B)
        try:
            network.restore_hub(backup_paths)
            network.wait_until_synced(A)
            assert [dataset.name for dataset in admin.list_datasets()] == [f"{A}/visits"]
            with (
                pytest.raises(PermissionDeniedError, match="revoked"),
                cluster.connect("researcher-0001") as researcher,
            ):
                wait_until(lambda: not researcher.list_datasets())
        finally:
            admin.set_hospital_removed(B, is_removed=False)


def test_a_lost_run_is_submitted_again_with_its_min_contributors(network):
    cluster, request_id = network.cluster, network.integrate_request()
    backup_paths, names = network.back_up_hub(), [*map(cluster.get_node_names, (A, B))]
    cluster.stop(*names[0], *names[1])
    run = network.rika.submit_run(request_id, deadline_seconds=3600)
    network.restore_hub(backup_paths)
    for name in (*names[0], *names[1]):
        cluster.start(name)
    for name in (A, B):
        network.wait_until_synced(name)
    network.owners[B].set_policy(f"{B}/visits", request_cap=0)
    try:
        with pytest.raises(ConflictError, match=f"{B}.*request_cap"):
            network.rika.resume_run(run.id)
    finally:
        network.wait_until_synced(B)
    assert network.owners[A].list_debits(f"{A}/visits", request_id=request_id) == []
