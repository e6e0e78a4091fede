"""A restored hub serves no cells that a lost publication may have replaced."""

import contextlib

import pytest
from msgspec.structs import replace

from riverbend import UnavailableError
from riverbend.hub.state.commands import StoreCatalog
from riverbend.protocol import hub_calls
from riverbend.protocol.catalogs import CatalogDocument, ListCatalogs
from riverbend.protocol.documents import RunDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from tests.hub.harness import build_request
from tests.hub.histories import get_run_id


def integrate_catalog(network):
    request = build_request(("a/visits", "b/visits"), 2)
    request = replace(request, draft=replace(request.draft, catalog=True))
    network.request = network.rika.sign("request", encode(request))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    return network.integrate()


def publish_run(network, number, names="ab"):
    """Publish the run with catalog_number number, whose key no hospital has stored yet."""
    document = decode(network.sign_run(str(number), names).payload, RunDocument)
    document = replace(document, has_own_key=True, catalog_number=number)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the absent hospital has it")
def test_no_earlier_cells_are_served_while_the_only_contributor_of_a_refresh_is_absent(network):
    earlier = publish_run(integrate_catalog(network), 1)
    backup = network.hub.create_backup()
    publish_run(network, 2, names="a")
    network.a.pull_work()
    network.restore(backup)
    network.sync("bc")
    with contextlib.suppress(UnavailableError):
        assert network.call(ListCatalogs(network.request_id))[0].catalog != earlier
