"""Archives compress runs and receipts, and every read gives what it gave before."""

import pytest
from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs import archives
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, encode
from tests.hub.histories import get_run_id


@pytest.fixture
def hub_options():
    return {"archive_run_count": 2}


def finish_runs(network, run_count):
    runs = [network.start_run(str(index)) for index in range(run_count)]
    for run in runs:
        network.a.claim(run)
        network.b.claim(run)
    return runs


def read_everything(network, runs):
    run_ids = list(map(get_run_id, runs))
    return (
        [network.read_run(run) for run in runs],
        network.call(hub_calls.ListRuns(None, None, None, 10)),
        [item.call(hub_calls.FetchRunRecords(run_ids, True)) for item in (network.a, network.b)],
    )


def count_blob_bytes(network):
    return sum(path.stat().st_size for path in network.hub.blob_directory.iterdir())


@pytest.mark.parametrize("max_bundle_bytes", [archives.MAX_BUNDLE_BYTES, 100])
def test_an_archive_changes_no_read(network, monkeypatch, max_bundle_bytes):
    monkeypatch.setattr(archives, "MAX_BUNDLE_BYTES", max_bundle_bytes)
    network.hub.replica.dropped_types.add("CommitArchive")
    runs = finish_runs(network, 2)
    expected = read_everything(network, runs)
    assert all(len(record.partials) == 1 for records in expected[2] for record in records)
    network.hub.replica.dropped_types.clear()
    network.hub.run_for(10)
    assert any(b"CommitArchive" in command[:32] for command in network.hub.replica.commands)
    assert read_everything(network, runs) == expected


def test_archived_receipts_are_compressed_and_listed(network):
    receipts = [Signed(bytes([index]) * 10_000, b"", b"") for index in range(10)]
    for receipt in receipts:
        network.a.report(receipt=receipt)
    network.hub.run_for(10)
    assert 0 < count_blob_bytes(network) < len(encode(receipts)) / 10
    page = network.a.call(hub_calls.ListReceipts(2**62))
    assert [receipt for _, receipt in page][: len(receipts)] == receipts[::-1]


def test_a_page_of_archived_runs_is_limited_by_their_decoded_size(network, monkeypatch):
    runs = finish_runs(network, 2)
    network.hub.run_for(10)
    monkeypatch.setattr(messages, "RUN_PAGE_BYTES", len(runs[1].payload))
    # As if the records were compressed to nothing.
    monkeypatch.setattr(messages, "get_item_length", lambda _: 0)
    call = hub_calls.ListRuns(None, None, None, 10)
    page = network.call(call)
    assert [row.id for row in page.rows] == [get_run_id(runs[1])] == [page.last_id]
    page = network.call(replace(call, before=page.last_id))
    assert [row.id for row in page.rows] == [get_run_id(runs[0])]
