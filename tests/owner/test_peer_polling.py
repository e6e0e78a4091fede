"""How often a leader asks a peer with an unanswered task for its status."""

import time
from unittest.mock import Mock

import pytest

from riverbend.owner.peers import Peer


@pytest.mark.parametrize(
    ("silence_seconds", "status_age_seconds", "expected"),
    [(0.0, 4.0, False), (0.2, 4.0, True), (0.2, 0.5, False), (1.1, 1.1, True)],
)
def test_a_recent_status_postpones_the_next_call(
    monkeypatch, silence_seconds, status_age_seconds, expected
):
    peer = Peer(Mock(get_silence_seconds=lambda: silence_seconds))
    monkeypatch.setattr(
        "riverbend.owner.peers.time", Mock(time, monotonic=lambda: status_age_seconds)
    )
    assert peer.may_be_paused() == expected
