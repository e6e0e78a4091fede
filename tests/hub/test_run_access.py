import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend import PermissionDeniedError
from riverbend.hub.user_api import UserApi
from riverbend.protocol.hub_calls import GetRunStatus
from tests.hub.test_hub_state import HubHarness


@pytest.mark.parametrize(("owners", "expected_state"), [("a", "running"), ("ab", "complete")])
def test_only_its_researcher_reads_a_run(owners, expected_state):
    hub = HubHarness()
    for owner in "ab":
        hub.decide(owner, "approve")
    run = hub.admit_run()
    for owner in owners:
        hub.answer(owner, run, partial=b"value")
    node = mock.Mock(state=hub.state)
    node.replica.read_barrier = mock.AsyncMock()

    def read_run(name):
        caller = SimpleNamespace(name=name)
        return asyncio.run(UserApi(node)._get_run_status(caller, GetRunStatus(run.id)))

    assert read_run("rika").state == expected_state
    with pytest.raises(PermissionDeniedError, match="belongs to another researcher"):
        read_run("other")
