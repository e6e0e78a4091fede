"""Catalogs and library requests on real processes, also after a loss of the hub's disks."""

import contextlib
import itertools

import pytest
from msgspec.structs import replace

from riverbend import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
)
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.protocol.catalogs import CatalogDocument, GetCatalogRun, ListCatalogs, PublishCatalog
from riverbend.protocol.documents import PartialDocument, get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.envelope import open_envelope
from tests.console.studies import restore_hospital_afterward
from tests.deploy.waiting import wait_until
from tests.hub.test_erased_hub import erase_hub
from tests.result_copies import connect_with_copies

TOTAL = "SELECT sum(n) AS n FROM cells"
_REVISIONS = itertools.count()


def integrate_request(cluster, **fields):
    source = {
        "title": "Visits",
        "purpose": "Test",
        "revision": next(_REVISIONS),
        "datasets": cluster.datasets,
        "epsilon": 1,
        "max_runs": 3,
        "max_rows_per_patient": 500,
        "sql": "SELECT sex, age, count(*) AS n FROM visits GROUP BY ALL",
    }
    with cluster.connect("rika") as rika:
        request_id = rika.submit_request(source | fields).id
    for dataset in fields.get("datasets", cluster.datasets):
        with cluster.connect(f"{get_owner(dataset)}-owner-1") as owner:
            owner.approve_request(request_id)
    return request_id


def execute_run(cluster, request_id, researcher="rika"):
    with cluster.connect(researcher) as client:
        return client.wait_for_result(client.submit_run(request_id, deadline_seconds=120).id)


def call_hub(client, call):
    return client.run_coroutine(client.asynchronous.call_hub(call))


def sum_counts(result, *owners):
    return sum(row["n"] for owner in owners for row in result.rows_by_owner[owner])


@pytest.fixture
def reader(cluster):
    with cluster.connect(cluster.researchers[1]) as client:
        yield client


def test_anyone_queries_the_latest_result_that_its_author_has_read(cluster, reader):
    request_id = integrate_request(cluster, catalog=True)
    with pytest.raises(PermissionDeniedError, match="neither the author"):
        reader.submit_run(request_id)
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        run_id = rika.submit_run(request_id).id
        wait_until(lambda: rika.get_run(run_id).state == "complete")
        with pytest.raises(NotFoundError, match="no published cells"):
            reader.query_catalog(request_id, TOTAL)
        first = rika.wait_for_result(run_id)
        spent = owner.get_budget(cluster.datasets[0]).spent
        cells = reader.query_catalog(request_id[:10], "SELECT * FROM cells")
        assert (cells.rows, cells.intervals) == (first.rows, first.intervals)
        subset = reader.query_catalog(request_id, TOTAL, cluster.datasets[1:])
        assert subset.rows == [{"n": sum_counts(first, *cluster.hospitals[1:])}]
        assert owner.get_budget(cluster.datasets[0]).spent == spent
        second = execute_run(cluster, request_id)
        assert rika.wait_for_result(run_id).is_published
        assert rika.find_earlier_run(request_id).id == second.run.id
    assert reader.query_catalog(request_id, TOTAL, by_hospital=True).rows == [
        {"hospital": name, "n": sum_counts(second, name)} for name in cluster.hospitals
    ]
    assert reader.list_catalogs()[0].run_id == second.run.id
    with pytest.raises(PermissionDeniedError):
        reader.wait_for_result(run_id)
    with pytest.raises(InvalidRequestError, match="not one of the catalog's datasets"):
        reader.query_catalog(request_id, TOTAL, ["hospital-01"])


def test_a_published_key_opens_one_run_and_only_the_author_publishes(cluster, reader):
    request_id = integrate_request(cluster, catalog=True)
    private = execute_run(cluster, integrate_request(cluster))
    earlier = execute_run(cluster, request_id)
    execute_run(cluster, request_id)
    (row,) = call_hub(reader, ListCatalogs(request_id))
    catalog = decode(row.catalog.payload, CatalogDocument)
    for result in (private, earlier):
        partial = decode(result.openings["hospital-01"][0].payload, PartialDocument)
        with pytest.raises(PermissionDeniedError, match="does not open"):
            open_envelope(partial, catalog.load_key())
    with pytest.raises(ConflictError):
        call = GetCatalogRun(request_id, private.run.id, catalog.generation, cluster.datasets)
        call_hub(reader, call)
    with cluster.connect("rika") as rika:
        for client, fields in (
            (reader, {}),
            (rika, {"run_id": private.run.id}),
            (rika, {"request_id": private.run.request_id}),
            (rika, {"private_key": bytes(32)}),
            (rika, {"admitted_at": 2**60}),
        ):
            payload = encode(replace(catalog, **fields))
            signed = client.asynchronous.credentials.sign("catalog", payload)
            with pytest.raises((PermissionDeniedError, InvalidRequestError)):
                call_hub(client, PublishCatalog(signed))


def test_a_reader_refuses_a_partial_that_the_hub_has_exchanged(cluster, reader, monkeypatch):
    request_id = integrate_request(cluster, catalog=True)
    execute_run(cluster, request_id)
    decode_reply = GetCatalogRun.decode_reply

    def exchange_partials(call, body):
        status = decode_reply(call, body)
        return replace(status, partials=status.partials[::-1])

    monkeypatch.setattr(GetCatalogRun, "decode_reply", exchange_partials)
    with pytest.raises(PermissionDeniedError, match="hospital-01 is signed by hospital-03"):
        reader.query_catalog(request_id, TOTAL)


def test_the_largest_catalog_is_served_and_a_larger_one_is_refused(cluster, reader):
    sql = "SELECT age, systolic_bp, count(*) AS n FROM visits GROUP BY ALL"
    keys = {"age": {"min": 0, "max": 499}, "systolic_bp": {"min": 0, "max": 499}}
    request_id = integrate_request(cluster, catalog=True, sql=sql, keys=keys)
    result = execute_run(cluster, request_id)
    assert (result.state, len(result.rows)) == ("complete", 250_000)
    expected = [{"n": sum(row["n"] for row in result.rows)}]
    assert reader.query_catalog(request_id, TOTAL).rows == expected
    with pytest.raises(InvalidRequestError, match="limit of 250000"):
        integrate_request(cluster, sql=sql, keys=keys | {"age": {"min": 0, "max": 500}})


def test_each_researcher_has_her_own_runs_of_a_library_request(cluster, reader):
    request_id = integrate_request(cluster, collaborators="all", max_runs=1, study="Asthma 2027")
    first = execute_run(cluster, request_id)
    assert [(item.id, item.run_count) for item in reader.list_library()] == [(request_id, 0)]
    assert execute_run(cluster, request_id[:10], reader.name).state == "complete"
    with pytest.raises(ConflictError, match=f"max_runs, 1, for {reader.name}"):
        reader.submit_run(request_id)
    with pytest.raises(PermissionDeniedError):
        reader.wait_for_result(first.run.id)
    assert reader.get_request(request_id).run_count == 1
    assert len(reader.list_runs(request_id=request_id)) == 1
    with cluster.connect("hospital-01-owner-1") as owner:
        assert [item.run_count for item in owner.list_requests(search="asthma")] == [2]
        (preview,) = owner.preview_approval([owner.get_request(request_id)])
        assert preview.charge == preview.spending.budget.remaining


def test_hospitals_return_catalogs_revocations_and_run_counts_to_an_erased_hub(create_cluster):
    cluster = create_cluster()
    catalog_id = integrate_request(cluster, catalog=True)
    library_id = integrate_request(cluster, collaborators="all", max_runs=1)
    result, name = execute_run(cluster, catalog_id), cluster.researchers[1]
    execute_run(cluster, library_id)
    expected = [{"n": sum_counts(result, "hospital-01", "hospital-02")}]
    with cluster.connect(name) as reader, cluster.connect("hospital-03-owner-1") as owner:
        assert reader.query_catalog(catalog_id, TOTAL).state == "complete"
        owner.revoke_request(catalog_id)
        answer = reader.query_catalog(catalog_id, TOTAL)
        assert (answer.rows, answer.excluded) == (expected, {"hospital-03": "revoked"})
        with pytest.raises(ConflictError):
            call = GetCatalogRun(catalog_id, result.run.id, result.generation, cluster.datasets)
            call_hub(reader, call)

    cluster.stop(*cluster.get_node_names("hospital-03"))
    erase_hub(cluster)
    with cluster.connect(name) as reader:
        wait_until(lambda: reader.query_catalog(catalog_id, TOTAL).rows == expected)
        assert reader.query_catalog(catalog_id, TOTAL).excluded == {"hospital-03": "unknown"}
        for node in cluster.get_node_names("hospital-03"):
            cluster.start(node)
        wait_until(lambda: "revoked" in reader.query_catalog(catalog_id, TOTAL).excluded.values())
    with pytest.raises(ConflictError, match="max_runs"):
        execute_run(cluster, library_id)
    assert execute_run(cluster, library_id, name).excluded == {}

    cluster.stop(*(node for group in cluster.hospitals for node in cluster.get_node_names(group)))
    with cluster.connect(name) as reader:
        assert reader.query_catalog(catalog_id, TOTAL).rows == expected


def restore_hub(cluster, backup_directory):
    names = cluster.get_node_names("hub")
    cluster.stop(*names)
    for name in names:
        restore_backup(cluster.load_node_config(name), backup_directory / name)
        cluster.start(name)
    with cluster.connect("admin") as admin:
        for address in [cluster.wait_until_reachable(name).address for name in names][:2]:
            # A replica that has already recovered refuses a vouch.
            with contextlib.suppress(ConflictError):
                admin.vouch(address)


def back_up_hub(cluster, backup_directory):
    for name in cluster.get_node_names("hub"):
        create_backup(cluster.load_node_config(name), backup_directory / name)


def test_a_resumed_run_replaces_no_later_refresh(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    request_id, absent_names = (
        integrate_request(cluster, catalog=True),
        cluster.get_node_names("hospital-02"),
    )
    back_up_hub(cluster, tmp_path)
    cluster.stop(*absent_names)
    with connect_with_copies(cluster) as rika:
        old_id = rika.submit_run(request_id, deadline_seconds=600).id
        wait_until(lambda: rika.get_run(old_id).owners["hospital-01"] == "delivered")
        refresh = rika.execute_run(request_id, datasets=cluster.datasets, deadline_seconds=5)
        # The hub has the key, but one holder of two does not confirm it.
        assert not refresh.is_published
        assert rika.get_catalog(request_id).run_id == refresh.run.id
        restore_hub(cluster, tmp_path)
        for name in absent_names:
            cluster.start(name)
        # The hub has given the old run the time of its return.
        assert rika.wait_for_result(rika.resume_run(old_id).id).contributors == ["hospital-01"]
        rika.resume_run(refresh.run.id)
        assert rika.get_catalog(request_id).run_id == refresh.run.id
        latest = rika.execute_run(request_id)
        assert rika.get_catalog(request_id).run_id == latest.run.id


def test_the_returned_refreshes_of_a_lost_history_replace_no_later_one(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    request_id = integrate_request(cluster, catalog=True)
    first_names, second_names = map(cluster.get_node_names, cluster.hospitals)
    back_up_hub(cluster, tmp_path)
    cluster.stop(*second_names)
    with connect_with_copies(cluster) as rika, cluster.connect("admin") as admin:
        lost = [rika.execute_run(request_id, datasets=cluster.datasets[:1]) for _ in range(2)]
        assert not any(result.is_published for result in lost)
        assert rika.get_catalog(request_id).run_id == lost[0].run.id
        cluster.stop(*first_names)
        restore_hub(cluster, tmp_path)
        for name in second_names:
            cluster.start(name)
        wait_until(lambda: rika.list_absent_hospitals() == ["hospital-01"])
        admin.set_hospital_removed("hospital-01")
        latest = rika.execute_run(request_id)
        for name in first_names:
            cluster.start(name)
        admin.set_hospital_removed("hospital-01", is_removed=False)
        wait_until(lambda: not rika.list_absent_hospitals())
        assert rika.get_catalog(request_id).run_id == latest.run.id


def test_no_clock_ranks_the_publications_of_numbered_runs():
    def get_rank(admitted_at, **fields):
        fields |= {"request_id": "a", "run_id": "b", "generation": 1, "private_key": bytes(32)}
        return CatalogDocument(admitted_at=admitted_at, **fields).get_rank()

    assert get_rank(8) < get_rank(9) < get_rank(7, number=1) < get_rank(6, number=2)
    assert get_rank(1, number=1) == get_rank(2, number=1)


def test_lists_survive_an_absent_hospital_and_its_lost_run(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    intact_id = integrate_request(cluster, catalog=True)
    library_id = integrate_request(cluster, collaborators="all")
    lost_id = integrate_request(cluster, catalog=True, datasets=cluster.datasets[:1])
    execute_run(cluster, intact_id)
    back_up_hub(cluster, tmp_path)
    with cluster.connect("rika") as rika, cluster.connect("admin") as admin:
        assert execute_run(cluster, lost_id).is_published
        # This returns once hospital-02 has stored the key too.
        admin.set_hospital_removed("hospital-01", is_removed=False)
        cluster.stop(*cluster.get_node_names("hospital-01"))
        restore_hub(cluster, tmp_path)
        assert [item.id for item in rika.list_library(allow_omissions=True)] == [library_id]
        assert [item.id for item in rika.list_catalogs(allow_omissions=True)] == [intact_id]
        admin.set_hospital_removed("hospital-01")
        assert [item.id for item in rika.list_catalogs()] == [intact_id]


def test_a_partial_that_both_copies_have_lost_excludes_only_its_hospital(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    request_id = integrate_request(cluster, catalog=True)
    back_up_hub(cluster, tmp_path)
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        with restore_hospital_afterward(cluster, tmp_path):
            result = execute_run(cluster, request_id)
            wait_for_closures(cluster, "hospital-02")
            cluster.stop(*cluster.get_node_names("hospital-01"))
            restore_hub(cluster, tmp_path)
        with cluster.connect("hospital-01-operator") as operator:
            operator.add_data_owner(cluster.directory / "keys" / f"{owner.name}.pem")
        owner.confirm_budget(cluster.datasets[0], 1)
        owner.approve_request(request_id)
        answer = rika.query_catalog(request_id, TOTAL)
    assert answer.excluded == {"hospital-01": "restored"}
    assert answer.rows == [{"n": sum_counts(result, "hospital-02")}]


def wait_for_closures(cluster, hospital):
    """A new leader is healthy only once it has fetched them, and has the network's records."""
    cluster.stop(*(names := cluster.get_node_names(hospital)))
    for name in names:
        cluster.start(name)
    cluster.wait_until_ready(names)


def test_a_double_loss_withholds_cells_until_a_new_approval(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    revoked_id, renewed_id = (integrate_request(cluster, catalog=True) for _ in range(2))
    results = {key: execute_run(cluster, key) for key in (revoked_id, renewed_id)}

    def assert_withheld(client, request_id):
        result, answer = results[request_id], client.query_catalog(request_id, TOTAL)
        assert answer.excluded == {"hospital-01": "unknown"}
        assert answer.rows == [{"n": sum_counts(result, "hospital-02")}]
        call = GetCatalogRun(request_id, result.run.id, result.generation, cluster.datasets)
        with pytest.raises(ConflictError):
            call_hub(client, call)

    with (
        cluster.connect(cluster.researchers[1]) as reader,
        cluster.connect("hospital-01-owner-1") as owner,
    ):
        for request_id in results:
            assert reader.query_catalog(request_id, TOTAL).state == "complete"
        back_up_hub(cluster, tmp_path)
        with restore_hospital_afterward(cluster, tmp_path):
            owner.revoke_request(revoked_id)
            cluster.stop(*cluster.get_node_names("hospital-01"))
            restore_hub(cluster, tmp_path)
        # This returns only after the hospital has synced and the hub has the receipt.
        with cluster.connect("hospital-01-operator") as operator:
            operator.add_data_owner(cluster.directory / "keys" / f"{owner.name}.pem")
        owner.confirm_budget(cluster.datasets[0], 1)
        wait_until(lambda: "hospital-02" in reader.query_catalog(revoked_id, TOTAL).contributors)
        with cluster.connect("rika") as new_reader:
            for client, request_id in itertools.product((reader, new_reader), results):
                assert_withheld(client, request_id)
            owner.approve_request(renewed_id)
            expected = [{"n": sum_counts(results[renewed_id], *cluster.hospitals)}]
            for client in (reader, new_reader):
                assert client.query_catalog(renewed_id, TOTAL).rows == expected
                assert_withheld(client, revoked_id)


def test_a_run_on_some_datasets_names_the_other_hospitals(create_cluster):
    cluster = create_cluster(hospital_count=2)
    request_id = integrate_request(cluster, catalog=True)
    with cluster.connect("rika") as rika:
        assert rika.execute_run(request_id, datasets=cluster.datasets[1:]).is_published
        result = rika.query_catalog(request_id, TOTAL)
        assert (result.state, result.excluded) == ("incomplete", {"hospital-01": "not_asked"})
        assert rika.query_catalog(request_id, TOTAL, cluster.datasets[:1]).state == "failed"
