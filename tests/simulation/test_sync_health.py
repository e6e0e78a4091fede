"""A hospital's health after a restore of the hub or of itself."""

from tests.simulation.fakes import SNAPSHOT_IDS
from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.test_envelope_scenarios import OWNER, is_report, open_scenario


def test_a_hospital_is_unhealthy_until_it_has_sent_its_receipts_again(monkeypatch):
    # The simulated replicas have no status.
    monkeypatch.setattr("riverbend.node.base.Node.get_problems", lambda _: [])
    with open_scenario(1, HubLossChecker, HubLossWorkload) as scenario:
        deployment = scenario.deployment
        deployment.restore_backup("hub", deployment.create_backup("hub"))
        for is_lost, expected in ((is_report, True), (lambda _: False, False)):
            scenario.is_lost = is_lost
            scenario.simulation.run_for(15)
            nodes = deployment.list_nodes(OWNER)
            assert any("receipts" in text for n in nodes for text in n.get_problems()) == expected


def test_a_hospital_is_unhealthy_while_a_recovered_import_lacks_its_rows(monkeypatch):
    monkeypatch.setattr("riverbend.node.base.Node.get_problems", lambda _: [])
    # A backup of release 0.1 lacks the secret that decrypts a receipted import.
    monkeypatch.setattr("riverbend.owner.state.governance.decrypt_publication", lambda *_: None)
    with open_scenario(1, HubLossChecker, HubLossWorkload) as scenario:
        deployment = scenario.deployment
        backup = deployment.create_backup(OWNER)
        for is_restored in (True, False):
            assert scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
            if is_restored:
                deployment.restore_backup(OWNER, backup)
            scenario.simulation.run_for(15)
            for node in deployment.list_nodes(OWNER):
                assert any("import it again" in text for text in node.get_problems()) == is_restored
