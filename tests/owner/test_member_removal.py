"""A change of a hospital's members keeps each snapshot on a majority."""

import asyncio
import contextlib
import shutil
from unittest import mock

import pytest

import riverbend
from riverbend.consensus.file_quorum import FileQuorum
from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.node import OwnerNode
from riverbend.protocol.owner_calls import PublishDataset
from riverbend.system.configuration import Member
from tests.deploy.joiners import provision_joiner
from tests.deploy.waiting import wait_until
from tests.owner.state_harness import OwnerHarness

HOSPITAL = "hospital-01"


def test_a_change_of_members_waits_until_a_majority_has_the_rows(create_cluster):
    cluster = create_cluster(hospital_count=1, replica_count=4)
    removed_name, _, *names = cluster.get_node_names(HOSPITAL)
    staging_paths = []
    for name in names:
        [path] = cluster.load_node_config(name).snapshot_directory.iterdir()
        # A file in place of the staging directory fails each fetch, as a full disk does.
        staging_paths.append(path.with_name(f"staging-{path.name}"))
        staging_paths[-1].touch()
        shutil.rmtree(path)
    wait_until(lambda: all(node.problems for node in cluster.get_status(names)))
    profile_path = cluster.get_profile_path(f"{HOSPITAL}-operator")
    member = cluster.load_node_config(names[0]).get_own_member()
    with riverbend.connect(profile_path, timeout_seconds=5) as operator:
        # The repetition of an addition is checked as the addition is.
        with pytest.raises(riverbend.UnavailableError, match="only 2 of the 4 replicas"):
            operator.add_member(member)
        with pytest.raises(riverbend.UnavailableError, match="only 1 of the 3 replicas"):
            operator.remove_member(removed_name)
    staging_paths[0].unlink()
    with riverbend.connect(profile_path) as operator:
        operator.add_member(member)
        operator.remove_member(removed_name)
    assert not cluster.get_status(names[:1])[0].problems


@pytest.mark.parametrize(
    ("other_ids", "expectation"),
    [
        (frozenset(), contextlib.nullcontext()),
        (None, pytest.raises(riverbend.UnavailableError, match="only 0 of the 2")),
    ],
)
def test_an_addition_ignores_a_snapshot_only_if_every_member_reports_its_absence(
    other_ids, expectation
):
    api = DatasetApi("own", OwnerHarness().state, *[None] * 5)
    api._list_copies = mock.AsyncMock(return_value={"own": frozenset(), "other": other_ids})
    api._verify_copy = mock.AsyncMock(return_value=False)
    with expectation:
        asyncio.run(api.check_addition("own"))


@pytest.mark.parametrize("method_name", ["check_removal", "check_addition"])
@pytest.mark.parametrize("holder_name", ["a", "b", None])
def test_a_change_of_members_counts_the_only_copy_while_it_is_hashed(method_name, holder_name):
    replica = mock.AsyncMock(members=[Member(name, f"{name}:1", f"{name}:2") for name in "abcd"])
    snapshots, peers = mock.AsyncMock(list_snapshot_ids=frozenset), mock.AsyncMock()
    snapshots.install_snapshot.return_value = holder_name == "a"
    peers.list_peers = lambda: [
        mock.Mock(
            endpoint=mock.Mock(
                peer_name=name, call=mock.AsyncMock(return_value=name == holder_name)
            ),
            status=mock.Mock(snapshot_ids=frozenset()),
        )
        for name in "bcd"
    ]
    api = DatasetApi("a", OwnerHarness().state, replica, snapshots, peers, None, None)
    refusal = pytest.raises(riverbend.UnavailableError, match="replicas have the rows")
    with refusal if holder_name else contextlib.nullcontext():
        asyncio.run(getattr(api, method_name)(holder_name or "b"))


def test_a_voter_is_added_only_once_it_has_the_rows_that_a_dead_member_lacks(create_cluster):
    cluster = create_cluster(hospital_count=1)
    first_name, _, dead_name = cluster.get_node_names(HOSPITAL)
    [path] = cluster.load_node_config(first_name).snapshot_directory.iterdir()
    cluster.stop(dead_name, force=True)
    config = provision_joiner(cluster, HOSPITAL, f"{HOSPITAL}-4")
    profile_path = cluster.get_profile_path(f"{HOSPITAL}-operator")
    cluster.start(config.name)
    cluster.wait_until_reachable(config.name)
    staging_path = config.snapshot_directory / f"staging-{path.name}"
    staging_path.touch()
    with riverbend.connect(profile_path, timeout_seconds=5) as operator:
        with pytest.raises(riverbend.UnavailableError):
            operator.add_member(config.get_own_member())
        statuses = filter(None, operator.get_group_status().values())
        assert {len(status.replica.members) for status in statuses} == {3}
    staging_path.unlink()
    with riverbend.connect(profile_path) as operator:
        operator.add_member(config.get_own_member())
        operator.remove_member(dead_name)
    assert (config.snapshot_directory / path.name).exists()


def test_a_fetch_asks_a_silent_peer_last():
    silent, answering = mock.Mock(status=None, status_time=0), mock.Mock(status_time=0)
    node = mock.AsyncMock()
    node.peers.list_peers = lambda: [silent, answering]
    node.snapshots.install_snapshot.return_value = False
    assert asyncio.run(OwnerNode._obtain_snapshot(node, "id"))
    node.snapshots.fetch_snapshot.assert_awaited_once_with("id", answering.endpoint)


def test_an_import_counts_the_copies_again_after_a_concurrent_removal(monkeypatch):
    state = OwnerHarness().state
    entry = next(iter(state.governance.datasets.values()))
    members = [Member(name, f"{name}:1", f"{name}:2") for name in "abcde"]
    replica, snapshots, peers = mock.AsyncMock(members=members), mock.AsyncMock(), mock.AsyncMock()
    replica.get_file_quorum = lambda: FileQuorum({m.name for m in members}, 5 - len(members))
    snapshots.get_manifest = lambda _: mock.Mock(
        schema=entry.schema, tables=(), segments=(), source_row_counts={}
    )
    snapshots.list_snapshot_ids, snapshots.pin_snapshot = lambda: {entry.snapshot_id}, mock.Mock()
    peers.list_peers = lambda: [
        mock.Mock(
            endpoint=mock.Mock(peer_name=member.name),
            status=mock.Mock(snapshot_ids={entry.snapshot_id} if member.name in "bc" else set()),
        )
        for member in members[1:]
    ]
    owner_api = mock.AsyncMock()
    owner_api.commit_change.side_effect = lambda *_: members.pop(2)
    api = DatasetApi("a", state, replica, snapshots, peers, None, owner_api)
    call = PublishDataset(bytes(16), entry.dataset, entry.snapshot_id, 1)
    with pytest.raises(riverbend.UnavailableError, match="only 2 of the 4 replicas"):
        asyncio.run(api._publish_dataset(mock.Mock(group=entry.dataset.split("/")[0]), call))


def test_a_replacements_rows_do_not_count_for_the_dead_member_at_its_address():
    members = [Member(name, "shared:1", "shared:2") for name in ("dead", "new")]
    replica, peers = mock.AsyncMock(members=members), mock.AsyncMock()
    endpoint = mock.Mock(address="shared:1", peer_name="new")
    peers.list_peers = lambda: [mock.Mock(endpoint=endpoint, status=mock.Mock(snapshot_ids={"id"}))]
    api = DatasetApi("own", None, replica, mock.Mock(), peers, None, None)
    ids_by_name = asyncio.run(api._list_copies())
    assert (ids_by_name["dead"], ids_by_name["new"]) == (None, {"id"})
