"""A change of a hospital's members keeps each snapshot on a majority."""

import asyncio
import contextlib
import shutil
from unittest import mock

import pytest

import riverbend
from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.node import OwnerNode
from riverbend.protocol.calls import AddMember
from riverbend.system.configuration import Member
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
    with expectation:
        asyncio.run(api.check_addition("own"))


HELD, ABSENT = frozenset(["id"]), frozenset()


@pytest.mark.parametrize(
    ("copies", "is_refused"),
    [
        ([HELD, HELD, ABSENT], True),
        ([HELD, HELD, HELD], False),
        ([HELD, HELD, None], False),
        ([HELD, ABSENT, None], True),
        ([ABSENT, None, None], True),
        ([ABSENT, ABSENT, None], False),
        ([HELD, HELD, HELD, ABSENT], False),
    ],
)
def test_a_voter_is_added_only_once_the_running_members_have_the_rows(copies, is_refused):
    governance = mock.Mock(datasets={"visits": mock.Mock(snapshot_id="id")}, outdated_datasets={})
    node = OwnerNode.__new__(OwnerNode)
    node.replica, node._check_operator = mock.AsyncMock(), mock.Mock()
    api = node._dataset_api = DatasetApi("own", mock.Mock(governance=governance), *[None] * 5)
    api._list_copies = mock.AsyncMock(return_value=dict(enumerate(copies)))
    with contextlib.suppress(riverbend.UnavailableError):
        asyncio.run(node._add_member(None, AddMember(Member("new", "new:1", "new:2"))))
    assert node.replica.add_member.called != is_refused


def test_a_fetch_asks_a_silent_peer_last():
    silent, answering = mock.Mock(status=None, status_time=0), mock.Mock(status_time=0)
    node = mock.AsyncMock()
    node.peers.list_peers = lambda: [silent, answering]
    node.snapshots.install_snapshot.return_value = False
    assert asyncio.run(OwnerNode._obtain_snapshot(node, "id"))
    node.snapshots.fetch_snapshot.assert_awaited_once_with("id", answering.endpoint)
