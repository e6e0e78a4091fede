"""A restored hub serves no cells that a lost publication may have replaced."""

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend import ConflictError, UnavailableError
from riverbend.consensus.node import MAX_COMMAND_BYTES
from riverbend.hub.state.commands import StoreCatalog
from riverbend.protocol import hub_calls
from riverbend.protocol.catalogs import (
    MAX_CATALOG_COUNT,
    CatalogDocument,
    GetCatalogRun,
    ListCatalogs,
    PublishCatalog,
)
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from tests.hub.harness import build_request
from tests.hub.histories import get_run_id


def integrate_catalog(network):
    request = build_request(("a/visits", "b/visits"), 3)
    request = replace(request, draft=replace(request.draft, catalog=True))
    network.request = network.rika.sign("request", encode(request))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    return network.integrate()


def publish_run(network, number, names="ab"):
    """Publish the run with catalog_number number, whose key no hospital has stored yet."""
    document = decode(network.sign_run(str(number), names).payload, RunDocument)
    public_key = X25519PrivateKey.from_private_bytes(bytes(32)).public_key().public_bytes_raw()
    document = replace(document, has_own_key=True, catalog_number=number, partial_key=public_key)
    network.submit_run(run := network.rika.sign("run", encode(document)), is_key_new=True)
    for name in names:
        network.hospitals[name].claim(run)
    status = network.read_run(run)
    network.a.fetch_closures()
    catalog = CatalogDocument(
        request_id=network.request_id,
        run_id=get_run_id(run),
        generation=status.generation,
        admitted_at=status.admitted_at,
        private_key=bytes(32),
        number=number,
    )
    signed = network.rika.sign("catalog", encode(catalog))
    network.hub.commit_command(encode(StoreCatalog(signed, "rika")))
    return signed


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_a_query_waits_for_an_absent_member_only_if_there_is_a_later_result(network, is_refreshed):
    expected = publish_run(integrate_catalog(network), 1)
    backup, call = network.hub.create_backup(), ListCatalogs(network.request_id)
    if is_refreshed:
        expected = publish_run(network, 2)
        network.c.pull_work()
    network.restore(backup)
    network.sync("ab")
    if is_refreshed:
        with pytest.raises(UnavailableError, match="c has not connected"):
            network.call(call)
        network.sync("c")
    assert [row.catalog for row in network.call(call)] == [expected]


def get_served_number(network):
    """Return the number of the publication whose cells a query gets, or None if it is refused."""
    (row,) = network.call(ListCatalogs(network.request_id))
    catalog = decode(row.catalog.payload, CatalogDocument)
    datasets = [name for name, consent in row.consents.items() if consent == "approved"]
    call = GetCatalogRun(catalog.request_id, catalog.run_id, catalog.generation, [])
    assert datasets and network.call(call).closure
    try:
        assert any(network.call(replace(call, datasets=datasets)).partials)
    except UnavailableError as error:
        assert "stored the key" in str(error)
        return None
    return catalog.number


def start_refresh(network):
    """Publish 1, and then 2 while only a is connected."""
    publish_run(integrate_catalog(network), 1)
    network.pull_work()
    assert get_served_number(network) == 1
    network.b.session = network.c.session = None
    signed = publish_run(network, 2, names="a")
    network.pull_work()
    return signed


def test_the_earlier_cells_are_served_while_a_restore_could_lose_a_refresh(network):
    call = PublishCatalog(start_refresh(network))
    with pytest.raises(UnavailableError, match="too few hospitals have stored"):
        network.call(call)
    assert get_served_number(network) == 1
    publish_run(network, 3, names="a")
    network.reboot()
    network.sync("a")
    network.hub.run_for(6)
    assert get_served_number(network) == 1
    network.sync("c")
    assert get_served_number(network) == 3
    network.call(call)
    assert get_served_number(network) == 3


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_backup_from_during_a_refresh_does_not_serve_the_earlier_cells(network, is_repeated):
    signed, backup = start_refresh(network), network.hub.create_backup()
    network.sync("c")
    assert get_served_number(network) == 2
    network.restore(backup)
    network.sync("a")
    network.confirm_revocations()
    if is_repeated:
        network.hub.commit_command(encode(StoreCatalog(signed, "rika")))
    assert get_served_number(network) is None
    network.sync("c")
    assert get_served_number(network) == 2


@pytest.mark.parametrize("was_durable", [False, True])
def test_one_returned_key_is_served_only_if_it_was_durable(network, was_durable):
    start_refresh(network)
    if was_durable:
        network.sync("c")
        network.pull_work()
    network.restore("empty")
    network.sync("a")
    network.confirm_revocations()
    assert get_served_number(network) == (2 if was_durable else None)


@pytest.mark.parametrize("holder_names", ["ab", "ac", "bc"])
@pytest.mark.parametrize("returned_names", ["ab", "ac", "bc"])
def test_no_earlier_cells_follow_a_refresh_that_was_served(network, holder_names, returned_names):
    publish_run(integrate_catalog(network), 1)
    backup = network.hub.create_backup()
    expected = publish_run(network, 2, names="a")
    for name in holder_names:
        network.hospitals[name].pull_work()
    assert get_served_number(network) == 2
    network.restore(backup)
    network.sync(returned_names)
    network.pull_work()
    assert [row.catalog for row in network.call(ListCatalogs(network.request_id))] == [expected]


def test_a_served_refresh_stays_served_while_most_hospitals_are_absent(network):
    publish_run(integrate_catalog(network), 1)
    publish_run(network, 2)
    network.pull_work()
    network.reboot()
    network.sync("a")
    network.hub.run_for(6)
    assert get_served_number(network) == 2


def test_no_new_catalog_is_submitted_past_the_limit_of_publications(network, monkeypatch):
    signed = publish_run(integrate_catalog(network), 1)
    assert 2 * MAX_CATALOG_COUNT * len(encode(signed)) < MAX_COMMAND_BYTES
    monkeypatch.setattr("riverbend.hub.request_api.MAX_CATALOG_COUNT", 1)
    network.call(hub_calls.SubmitRequest(network.request))
    request = decode(network.request.payload, RequestDocument)
    request = replace(request, draft=replace(request.draft, max_runs=4))
    with pytest.raises(ConflictError, match="1 published catalogs, the limit"):
        network.call(hub_calls.SubmitRequest(network.rika.sign("request", encode(request))))
    network.submit_request("ab", max_runs=5)
    assert network.get_request_state() == "pending"
