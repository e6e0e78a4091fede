"""A hub of real processes loses every disk, and has no backup."""

import concurrent.futures
import shutil
from decimal import Decimal

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.deploy.authority import CertificateAuthority, write_certificate
from riverbend.transport.identity import load_certificate
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.studies import approve_study, restore_hospital_afterward, submit_study
from tests.deploy.waiting import wait_until
from tests.hub.test_blob_stores import HUB_NODES, assert_results_are_served
from tests.hub.test_skipped_work import REQUEST
from tests.result_copies import connect_with_copies

DATASETS = ["hospital-01/visits", "hospital-02/visits"]
ABSENT_NODES = [f"hospital-02-{number}" for number in (1, 2, 3)]


def erase_hub(cluster):
    cluster.stop(*HUB_NODES, force=True)
    for name in HUB_NODES:
        shutil.rmtree(cluster.load_node_config(name).data_directory)
    for name in HUB_NODES:
        cluster.start(name)
    with cluster.connect("admin") as admin:
        for address in [cluster.wait_until_reachable(name).address for name in HUB_NODES][:2]:
            admin.vouch(address)
    cluster.wait_until_ready(HUB_NODES)


def test_an_author_returns_her_undecided_request_under_a_renewed_certificate(create_cluster):
    cluster = create_cluster(hospital_count=1)
    with connect_with_copies(cluster) as rika:
        request_id = rika.submit_request(REQUEST | {"datasets": DATASETS[:1]}).id
    path = cluster.directory / "keys" / "rika.pem"
    authority = CertificateAuthority(cluster.directory / "authority")
    write_certificate(path, authority.renew_certificate(load_certificate(path)))
    erase_hub(cluster)
    with connect_with_copies(cluster) as rika:
        assert rika.get_request(request_id).state == "pending"


@pytest.mark.timed
def test_the_hospitals_return_every_result_and_an_absent_one_blocks_only_its_own(create_cluster):
    cluster = create_cluster(hospital_count=2)
    source = REQUEST | {"datasets": DATASETS, "epsilon": 0.01, "max_runs": 200}
    with (
        connect_with_copies(cluster) as rika,
        cluster.connect("hospital-01-owner-1") as first_owner,
        cluster.connect("hospital-02-owner-1") as second_owner,
    ):
        request_id = first_owner.approve_request(rika.submit_request(source).id).id
        second_owner.approve_request(request_id)
        withdrawn_id = rika.submit_request(source | {"title": "Withdrawn"}).id
        rika.withdraw_request(withdrawn_id)
        own_request = rika.submit_request(source | {"datasets": DATASETS[:1]})
        first_owner.approve_request(own_request.id)
        with connect_with_copies(cluster) as author:
            undecided_id = author.submit_request(source | {"title": "Undecided"}).id
        runs = [rika.submit_run(request_id) for _ in range(100)]
        results = [rika.wait_for_result(run.id) for run in runs]
        cluster.stop(*ABSENT_NODES)
        late_result = rika.wait_for_result(rika.submit_run(request_id, deadline_seconds=2).id)
        open_id = rika.submit_run(request_id, deadline_seconds=600).id
        wait_until(lambda: rika.get_run(open_id).list_awaited_owners() == ["hospital-02"])

        erase_hub(cluster)
        # Its hospital may not have fetched the newest closure, which the client's read returns.
        assert rika.resume_run(late_result.run.id).state == "incomplete"
        assert_results_are_served(cluster, "hub-1", [late_result])
        own_run = rika.submit_run(own_request.id)
        assert rika.wait_for_result(own_run.id).state == "complete"

        for name in ABSENT_NODES:
            cluster.start(name)
        assert_results_are_served(cluster, "hub-2", results)
        assert rika.get_request(withdrawn_id).state == "withdrawn"
        assert rika.get_request(undecided_id[:12]).state == "pending"
        assert undecided_id in [item.id for item in first_owner.list_requests()]
        with pytest.raises(ConflictError, match="interrupted"):
            rika.wait_for_result(open_id)
        resumed_result = rika.wait_for_result(rika.resume_run(open_id).id)
        assert resumed_result.excluded == {"hospital-02": "hub_restored"}
        assert rika.get_request(request_id).run_count == 102
        # A debit that was reserved at the loss is settled once its hospital has the closure.
        wait_until(lambda: first_owner.get_budget(DATASETS[0]).spent == Decimal("1.03"))
        assert second_owner.get_budget(DATASETS[1]).spent == Decimal("1.00")


def test_a_fit_retries_the_round_that_a_hospital_has_missed_at_the_loss(create_cluster):
    cluster = create_cluster(hospital_count=2, row_counts=[20_000] * 2)

    def stop_hospital(finished_count, _):
        if finished_count == 1:
            cluster.stop(*ABSENT_NODES)

    def list_awaited_owners():
        return [rika.get_run(run.id).list_awaited_owners() for run in rika.list_runs()]

    with connect_with_copies(cluster) as rika, concurrent.futures.ThreadPoolExecutor() as pool:
        request = approve_study(cluster, submit_study(cluster, epsilon=1, **LOGISTIC))
        rika.wait_for_request(request.id)
        options = {"fit_id": "fit", "deadline_seconds": 300}
        attempt = pool.submit(rika.fit_model, request.id, on_progress=stop_hospital, **options)
        wait_until(lambda: list_awaited_owners() == [["hospital-02"], []], 300)
        open_id = rika.list_runs()[0].id
        erase_hub(cluster)
        for name in ABSENT_NODES:
            cluster.start(name)
        assert attempt.exception()
        resumed_result = rika.wait_for_result(rika.resume_run(open_id).id)
        assert resumed_result.excluded == {"hospital-02": "hub_restored"}
        fit = rika.fit_model(request.id, **options)
        assert fit.contributors == cluster.hospitals and len(fit.retry_run_ids) == 1
        assert set(fit.charges.values()) == {1}


def test_a_revoked_hospital_lets_no_revoked_researcher_in(create_cluster):
    cluster = create_cluster(hospital_count=2)
    cluster.stop(*ABSENT_NODES)
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates("rika", group="hospital-02")
    with cluster.connect("admin") as admin:
        admin.set_hospital_removed("hospital-02")
        admin.publish_revocation_list(authority.revocation_list_path)
    cluster.stop(*cluster.get_node_names("hospital-01"))
    erase_hub(cluster)
    for name in ABSENT_NODES:
        cluster.start(name)
    with pytest.raises(PermissionDeniedError, match="revoked"), cluster.connect("rika") as rika:
        rika.list_datasets(DATASETS[1:])


def has_logged_outcome(cluster):
    """Return whether every replica of hospital-01 has a KeepRequest, which no call shows."""
    directories = [
        cluster.load_node_config(name).consensus_directory
        for name in cluster.get_node_names("hospital-01")
    ]
    return all(
        any(b"KeepRequest" in path.read_bytes() for path in directory.glob("log-*.segment"))
        for directory in directories
    )


def test_a_rejection_is_read_without_the_other_hospital(create_cluster):
    cluster = create_cluster(hospital_count=2)
    cluster.stop(*ABSENT_NODES)
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request_id = rika.submit_request(REQUEST | {"datasets": DATASETS}).id
        assert data_owner.reject_request(request_id, "no").state == "rejected"
    wait_until(lambda: has_logged_outcome(cluster))
    erase_hub(cluster)
    with cluster.connect("rika") as rika:
        assert rika.get_request(request_id).state == "rejected"


def test_the_key_of_a_run_that_both_groups_have_lost_starts_no_run(create_cluster, tmp_path):
    cluster, hospital = create_cluster(hospital_count=1), "hospital-01"
    request = approve_study(cluster, submit_study(cluster))
    with restore_hospital_afterward(cluster, tmp_path):
        with connect_with_copies(cluster) as rika:
            rika.submit_run(request.id, idempotency_key="lost")
        with cluster.connect(f"{hospital}-owner-1") as data_owner:
            wait_until(lambda: data_owner.get_budget(DATASETS[0]).spent)
        cluster.stop(*cluster.get_node_names(hospital))
        erase_hub(cluster)
    with (
        connect_with_copies(cluster) as rika,
        cluster.connect(f"{hospital}-owner-1") as data_owner,
        cluster.connect(f"{hospital}-operator") as operator,
    ):
        operator.add_data_owner(cluster.directory / "keys" / f"{hospital}-owner-1.pem")
        data_owner.confirm_budget(DATASETS[0], 5)
        data_owner.approve_request(request.id)
        with pytest.raises(ConflictError, match=f"{hospital} may have lost its answer"):
            rika.submit_run(request.id, idempotency_key="lost")
        assert data_owner.list_debits(DATASETS[0]) == []
        assert rika.execute_run(request.id, idempotency_key="new").state == "complete"
