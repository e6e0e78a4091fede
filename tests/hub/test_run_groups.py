"""What users and operators see of a hub that grows from one group to three, on real processes."""

from pathlib import Path

import pytest

from riverbend import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.cli.run_group import parse_slots
from riverbend.client.run_groups import format_slots, plan_balance
from riverbend.hub.groups.calls import DescribeGroup, ForwardedGroupCall
from riverbend.protocol import hub_calls
from riverbend.protocol.routing import SLOT_COUNT, GroupCall
from tests.cli.conftest import CommandLine
from tests.hub.test_catalogs import TOTAL, call_hub, execute_run, integrate_request, sum_counts

COUNT = {"sql": "SELECT count(*) AS n FROM visits", "epsilon": "0.1", "max_runs": 1000}


def execute_runs(client, request_id, keys):
    runs = [
        client.submit_run(request_id, idempotency_key=key, deadline_seconds=120) for key in keys
    ]
    return {run.id: client.wait_for_result(run.id).rows for run in runs}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """Its earlier_results are those of runs from before the first run group."""
    cluster = create_module_cluster(hospital_count=2)
    cluster.request_id, cluster.keys = integrate_request(cluster, **COUNT), list("abcdefghijkl")
    with cluster.connect("rika") as rika, cluster.connect("hub-operator") as operator:
        cluster.earlier_results = execute_runs(rika, cluster.request_id, cluster.keys)
        assert [cluster.add_run_group(), cluster.add_run_group()] == ["runs-1", "runs-2"]
        operator.balance_slots(["runs-1", "runs-2"])
    return cluster


@pytest.fixture
def rika(cluster):
    """She calls a machine of a run group."""
    with cluster.connect("rika", cluster.get_status(["runs-2-1"])[0].address) as client:
        yield client


@pytest.fixture
def admin(cluster):
    with cluster.connect("admin") as client:
        yield client


def test_a_repeated_run_from_before_a_move_has_its_result_and_no_second_charge(cluster, rika):
    with cluster.connect("hospital-01-owner-1") as owner:
        spent = owner.get_budget(cluster.datasets[0]).spent
        assert execute_runs(rika, cluster.request_id, cluster.keys) == cluster.earlier_results
        assert owner.get_budget(cluster.datasets[0]).spent == spent
    with pytest.raises(ConflictError, match="already names run"):
        rika.submit_run(cluster.request_id, idempotency_key="a", epsilon="0.05")


def test_lists_prefixes_and_run_counts_span_the_groups(cluster, rika, admin):
    run_ids = [
        *cluster.earlier_results,
        *execute_runs(rika, cluster.request_id, map(str, range(30))),
    ]
    assert all(status.run_count for status in admin.list_run_groups())
    assert rika.get_request(cluster.request_id).run_count == len(run_ids)
    assert [rika.resolve_id("run", run_id[:10]) for run_id in run_ids] == run_ids
    listed_ids = []
    while page := rika.list_runs(
        request_id=cluster.request_id, before=listed_ids[-1] if listed_ids else None, limit=5
    ):
        listed_ids += [run.id for run in page]
    assert listed_ids == run_ids[::-1]
    with pytest.raises(NotFoundError):
        rika.get_run("0" * 32)


def test_max_runs_is_exact_for_a_request_and_for_each_user_of_a_library(cluster):
    limited = COUNT | {"max_runs": 40}
    library_id = integrate_request(cluster, **limited, collaborators="all")
    cases = [("rika", integrate_request(cluster, **limited))]
    for name, request_id in cases + [(name, library_id) for name in cluster.researchers[1:]]:
        with cluster.connect(name) as client:
            for _ in range(40):
                client.submit_run(request_id, epsilon="0.001")
            for _ in range(6):
                with pytest.raises(ConflictError, match="max_runs"):
                    client.submit_run(request_id, epsilon="0.001")
            assert client.get_request(request_id).run_count == 40


def test_a_run_group_refuses_a_pending_request_and_admits_it_after_its_approval(cluster, rika):
    fields = {"title": "Pending", "purpose": "Test", "max_rows_per_patient": 5}
    request_id = rika.submit_request(COUNT | fields | {"datasets": cluster.datasets[:1]}).id
    with cluster.connect("rika") as client, pytest.raises(ConflictError, match="pending"):
        client.submit_run(request_id, idempotency_key="first")
    with cluster.connect("hospital-01-owner-1") as owner:
        owner.approve_request(request_id)
        assert len(execute_runs(rika, request_id, ["first"])) == 1
        owner.revoke_request(request_id)
    assert execute_run(cluster, request_id).excluded == {"hospital-01": "revoked"}


def test_every_group_enforces_an_acknowledged_removal(cluster, admin):
    request_id = integrate_request(cluster, **COUNT)
    admin.set_hospital_removed("hospital-02")
    try:
        results = [execute_run(cluster, request_id) for _ in range(6)]
    finally:
        admin.set_hospital_removed("hospital-02", is_removed=False)
    assert all(result.excluded == {"hospital-02": "removed"} for result in results)
    assert not execute_run(cluster, request_id).excluded


def test_a_run_group_serves_a_catalog_and_refuses_gaussian_noise_without_zcdp(cluster, rika):
    request_id = integrate_request(cluster, catalog=True)
    result = execute_run(cluster, request_id)
    with cluster.connect(cluster.researchers[1]) as reader:
        expected = [{"n": sum_counts(result, *cluster.hospitals)}]
        assert reader.query_catalog(request_id, TOTAL).rows == expected
    with pytest.raises(InvalidRequestError, match="zcdp"):
        rika.submit_run(integrate_request(cluster, **COUNT, noise="gaussian"))


def test_a_wrong_change_of_the_routing_is_refused(cluster, admin):
    first, second = (status.addresses for status in admin.list_run_groups()[1:])
    with pytest.raises(InvalidRequestError, match="belongs to runs-2"):
        admin.add_run_group("runs-1", [*first, second[0]])
    with pytest.raises(InvalidRequestError, match="name"):
        admin.add_run_group("governance", first)
    with pytest.raises(NotFoundError, match="runs-9"):
        admin.move_slots([1], "runs-9")
    with pytest.raises(InvalidRequestError, match="slot"):
        admin.move_slots([SLOT_COUNT], "runs-1")
    for name in ("rika", "hospital-01-operator"):
        with cluster.connect(name) as client, pytest.raises(PermissionDeniedError):
            client.move_slots([1], "runs-1")


def test_only_a_hub_node_can_call_for_another_member(cluster, admin):
    call = hub_calls.StartMembershipChange("hospital-01")
    calls = [
        ForwardedGroupCall("governance", call, admin.asynchronous.credentials.identity),
        GroupCall("runs-1", DescribeGroup([])),
        DescribeGroup([]),
    ]
    for name in ("rika", "hospital-01-operator"):
        with cluster.connect(name) as client:
            for call in calls:
                with pytest.raises((PermissionDeniedError, InvalidRequestError)):
                    call_hub(client, call)


def test_the_commands_move_and_show_slots(cluster, capsys):
    cli, options = CommandLine(capsys), ["--profile", cluster.get_profile_path("admin")]
    rows = cli.read_json("run-group", "move", "0-9, 20", "governance", *options)
    assert (rows[0]["name"], rows[0]["slots"]) == ("governance", "0-9,20")
    cli.run("run-group", "balance", "runs-1", "runs-2", *options)
    rows = cli.read_json("run-group", "status", *options)
    assert [(row["state"], row["slot_count"]) for row in rows] == [
        ("serving", count) for count in (0, 128, 128)
    ]


def test_a_node_with_another_run_group_than_its_log_exits(cluster):
    path = cluster.get_config_path("runs-2-3")
    content = path.read_text()
    cluster.stop("runs-2-3")
    path.write_text(content.replace('run_group = "runs-2"', 'run_group = "runs-1"'))
    cluster.start("runs-2-3")
    with pytest.raises(UnavailableError, match="is down"):
        cluster.wait_until_ready(["runs-2-3"])
    assert (
        "this is the log of 'runs-2'"
        in Path(cluster.get_status(["runs-2-3"])[0].log_path).read_text()
    )
    path.write_text(content)
    cluster.start("runs-2-3")
    cluster.wait_until_ready(["runs-2-3"])


@pytest.mark.parametrize("text", ["", "256", "5-4", "1,,2", "-1", "1-2-3", "a"])
def test_malformed_slots_are_refused(text):
    with pytest.raises(InvalidRequestError, match="slots must be"):
        parse_slots(text)


def test_a_balance_moves_only_the_slots_that_a_new_group_needs():
    slots_by_group = {"a": list(range(128)), "b": list(range(128, 256)), "c": []}
    moves = plan_balance(slots_by_group, ["a", "b", "c"])
    assert {name: format_slots(slots) for name, slots in moves.items()} == {"c": "86-127,213-255"}
    assert plan_balance(slots_by_group, ["a", "b"]) == {}
