"""What hospitals do for the hub, on real processes: vetoes, and keeping results."""

import pytest

import riverbend
from riverbend.owner.leader.record_fetcher import compute_retry_seconds
from riverbend.protocol.hub_calls import GetRunStatus
from tests.console.studies import (
    approve_study,
    erase_hub,
    restore_hospital_afterward,
    run_study,
    submit_study,
)


def test_a_rejection_after_an_approval_needs_the_veto_of_an_undecided_hospital(create_cluster):
    cluster = create_cluster(hospital_count=2)
    first, second = (
        approve_study(cluster, submit_study(cluster), ["hospital-01"]) for _ in range(2)
    )
    with cluster.connect("hospital-01-owner-1") as data_owner:
        assert data_owner.reject_request(first.id).state == "rejected"
        with cluster.connect("hospital-02-owner-1") as other:
            with pytest.raises(riverbend.ConflictError, match="has no effect"):
                other.approve_request(first.id)
            assert (
                other.reject_request(first.id).decisions["hospital-02/visits"].state == "rejected"
            )
        cluster.stop(*cluster.get_node_names("hospital-02"))
        with pytest.raises(riverbend.UnavailableError, match="stays pending"):
            data_owner.reject_request(second.id)
        cluster.start_cluster()
        assert data_owner.wait_for_request(second.id, 60).state == "rejected"


def test_a_restored_hospital_fetches_a_result_and_returns_it_to_an_erased_hub(
    create_cluster, tmp_path
):
    def read_record():
        """Read the hub's copy, and not the client's own."""
        with cluster.connect("rika") as rika:
            status = rika.run_coroutine(rika.asynchronous.call_hub(GetRunStatus(run_id)))
        return status.state, status.closure, status.partials

    cluster = create_cluster(hospital_count=1)
    with restore_hospital_afterward(cluster, tmp_path):
        run_id = run_study(cluster, approve_study(cluster, submit_study(cluster))).run.id
        expected = read_record()
    erase_hub(cluster)
    cluster.wait_until_ready()
    assert read_record() == expected and expected[0] == "complete"


@pytest.mark.parametrize(
    ("age_seconds", "expected"), [(0, 0.2), (3600, 1), (3700, 11), (10**6, 300)]
)
def test_the_closure_of_an_open_run_is_polled_at_least_each_second(age_seconds, expected):
    assert compute_retry_seconds(age_seconds, deadline_seconds=3600) == expected
