"""A hospital's health after a restore of the hub or of itself."""

from tests.simulation.fakes import SNAPSHOT_IDS, FakeSnapshotStore
from tests.simulation.network_scenario import (
    OWNER,
    is_report,
    open_scenario,
)


def test_a_hospital_is_unhealthy_until_it_has_sent_its_receipts_again():
    with open_scenario(1) as scenario:
        deployment = scenario.deployment
        deployment.restore_backup("hub", deployment.create_backup("hub"))
        for is_lost, expected in ((is_report, True), (lambda _: False, False)):
            scenario.is_lost = is_lost
            scenario.simulation.run_for(15)
            nodes = deployment.list_nodes(OWNER)
            assert any("receipts" in text for n in nodes for text in n.get_problems()) == expected


def test_a_hospital_is_unhealthy_while_a_recovered_import_lacks_its_rows():
    with open_scenario(1) as scenario:
        for is_erased in (True, False):
            assert scenario.import_rows(SNAPSHOT_IDS[1])
            if is_erased:
                # An empty disk lacks the secret that decrypts a receipted import.
                scenario.deployment.erase_group(OWNER)
            scenario.simulation.run_for(15)
            for node in scenario.deployment.list_nodes(OWNER):
                assert any("import it again" in text for text in node.get_problems()) == is_erased


def test_the_problem_of_a_missing_snapshot_does_not_depend_on_its_id(monkeypatch):
    problem_lists = []
    with open_scenario(1) as scenario:
        for snapshot_id in SNAPSHOT_IDS[1:3]:
            assert scenario.import_rows(snapshot_id)
            scenario.simulation.run_for(5)
            with monkeypatch.context() as patches:
                patches.setattr(FakeSnapshotStore, "has_snapshot", lambda *_: False)
                nodes = scenario.deployment.list_nodes(OWNER)
                problem_lists += [node.get_problems() for node in nodes]
    assert "is being verified or fetched" in problem_lists[0][0]
    assert all(problems == problem_lists[0] for problems in problem_lists)
