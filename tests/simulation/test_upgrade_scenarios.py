"""Scripted faults during the upgrade of a recorded network of release 0.3."""

from unittest import mock

import pytest

from tests.simulation.connection import SimulatedConnection
from tests.simulation.network_campaign import check_convergence, wait_until
from tests.simulation.network_scenario import is_report
from tests.simulation.network_upgrade_campaign import start_upgrade
from tests.simulation.recorded_network import load_networks
from tests.simulation.scheduler import Simulation


def lose_reports(connection, call_id, body, send_call=SimulatedConnection._send_call):
    if not (body and is_report(body)):
        send_call(connection, call_id, body)


@pytest.mark.parametrize("network_index", range(3))
def test_a_rollback_of_the_hub_before_the_first_sync_loses_no_partial(network_index):
    simulation, network = Simulation(0), load_networks()[network_index]
    with start_upgrade(simulation, network) as (deployment, workload):
        checker = deployment.checker
        expected_keys, models = set(checker.hub.accepted_commitments), checker.ledgers.models
        with mock.patch.object(SimulatedConnection, "_send_call", lose_reports):
            wait_until(simulation, lambda: all(m.position for m in models.values()), "conversions")
            early_backup = network.early_backups["hub"].build_backup()
            deployment.restore_backup("hub", early_backup, is_marked=False)
        check_convergence(deployment, workload)
        assert expected_keys <= checker.results.released_commitments.keys()
