"""A leader's view of its peers' clocks does not lag, although it asks them rarely."""

import asyncio
import datetime
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from riverbend.owner import peers as peers_module
from riverbend.owner.compute.tasks import PeerStatus
from riverbend.owner.leader.years import choose_next_year
from riverbend.owner.peers import Peer, Peers

NEW_YEAR_TIME = datetime.datetime(2031, 1, 1, tzinfo=datetime.UTC).timestamp()


def test_year_opens_at_midnight_with_statuses_from_before_it(monkeypatch):
    clock = Mock()
    monkeypatch.setattr(peers_module, "time", clock)

    def choose_year(offset_seconds):
        clock.time.return_value = now = NEW_YEAR_TIME + offset_seconds
        clock.monotonic.return_value = 100 + offset_seconds
        return choose_next_year(2030, now + 1, peers.list_clocks(is_extrapolated=True), 3)

    replica = Mock(members=[SimpleNamespace(name=name, address=name) for name in "abc"])
    peers = Peers(SimpleNamespace(name="a"), Mock(), replica)
    status = PeerStatus(1, frozenset(), NEW_YEAR_TIME - 4)
    peers._peers = {name: Peer(Mock(call=AsyncMock(return_value=status))) for name in "bc"}
    assert choose_year(-4) is None
    asyncio.run(peers.refresh_statuses())
    assert [choose_year(-0.1), choose_year(0.1)] == [None, 2031]


@pytest.mark.parametrize(("age_seconds", "expected"), [(0.9, False), (1.1, True)])
def test_a_peer_is_asked_again_once_its_clock_should_have_passed_midnight(
    monkeypatch, age_seconds, expected
):
    monkeypatch.setattr(peers_module, "time", Mock(monotonic=lambda: age_seconds))
    status = PeerStatus(1, frozenset(), NEW_YEAR_TIME + 86_400 - 1)
    assert Peer(Mock(), status).is_past_midnight() == expected
