"""A hospital is healthy only once a restored hub has its receipts again."""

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
