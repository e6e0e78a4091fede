"""The problems that every node reports about its own machine."""

import math
import shutil
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.node.base import Node


@pytest.fixture
def follower(tmp_path):
    node = mock.Mock(config=SimpleNamespace(data_directory=str(tmp_path)))
    node.credentials.identity.expires_at = math.inf
    node.replica.get_status.return_value = SimpleNamespace(detail="", role="follower", leader="a")
    node.replica.measure_lag_seconds.return_value = 0
    node.replica.get_membership_problem.return_value = ""
    node._state.get_migration_problem.return_value = ""
    assert Node.get_problems(node) == []
    return node


def test_a_follower_with_an_expired_certificate_is_unhealthy(follower):
    follower.credentials.identity.expires_at = time.time() - 1
    [problem] = Node.get_problems(follower)
    assert "certificate has expired" in problem


def test_a_follower_with_a_nearly_full_disk_is_unhealthy(follower, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=2**40, free=2**26))
    [problem] = Node.get_problems(follower)
    assert "nearly full" in problem
