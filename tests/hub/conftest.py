"""Runs coroutine tests on an event loop, and provides the networks of histories.py."""

import pytest

from tests.faults.conftest import pytest_pyfunc_call
from tests.hub.histories import Network

__all__ = ["pytest_pyfunc_call"]


@pytest.fixture
def hub_options():
    return {}


@pytest.fixture
def pending_network(tmp_path, caplog, hub_options):
    network = Network(tmp_path, **hub_options)
    yield network
    network.hub.close()
    # A caller sees a handler's exception as UnavailableError, which many tests expect.
    assert not [record.exc_info for record in caplog.get_records("call") if record.exc_info]


@pytest.fixture
def network(pending_network):
    return pending_network.integrate()
