"""Random histories of the whole network, with scans in rounds."""

import functools

import pytest

from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.system.configuration import NodeConfig
from tests.simulation import deployment
from tests.simulation.injection import Injection, inject_bug
from tests.simulation.network_campaign import run_seed


@pytest.mark.parametrize("seed", range(6))
def test_rounds_violate_no_promise(seed, monkeypatch):
    def record_round(start_round, gate, call):
        calls.append(call)
        return start_round(gate, call)

    calls = []
    monkeypatch.setattr(deployment, "NodeConfig", functools.partial(NodeConfig, scan_rounds=True))
    with inject_bug(Injection(RoundGate, "start_round", record_round)):
        run_seed(seed)
    assert calls
