"""What a hospital's new leader does before its first run."""

import pytest

from riverbend.owner.compute.rounds.dispatcher import RoundDispatcher
from tests.simulation.network_scenario import DATASET, OWNER, is_call, open_scenario


@pytest.fixture
def scenario():
    with open_scenario(1) as scenario:
        assert scenario.execute_run() == "delivered"
        scenario.simulation.run_for(2)
        yield scenario


def replace_leader(scenario):
    """Pause the leader. Return its name, and the node of its successor."""
    group = scenario.deployment.groups[OWNER]
    leader = group.find_leader()
    leader.pause()
    assert scenario.simulation.run_until(lambda: group.find_leader() not in (leader, None), 2)
    nodes = dict(zip(group.replicas, scenario.deployment.list_nodes(OWNER), strict=True))
    return leader.name, nodes[group.find_leader().name]


def test_no_round_goes_to_the_paused_predecessor(scenario, monkeypatch):
    nodes, names = scenario.deployment.list_nodes(OWNER), []
    status = next(peer.status for node in nodes for peer in node.peers.list_peers() if peer.status)
    # An import through a follower has this effect.
    for node in nodes:
        for peer in node.peers.list_peers():
            peer.status = status

    def start_round(dispatcher, started, original=RoundDispatcher._start_round):
        names.append(started.replica.name)
        original(dispatcher, started)

    monkeypatch.setattr(RoundDispatcher, "_start_round", start_round)
    paused_name, _ = replace_leader(scenario)
    run_ids = []
    for _ in range(4):
        run_ids.append(scenario.submit_run())
        scenario.simulation.run_for(0.02)
    assert set(map(scenario.wait_for_answer, run_ids)) == {"delivered"}
    assert len(set(names)) == 2 and paused_name not in names


def test_the_statistics_of_recent_runs_are_planned_before_the_hub_answers(scenario):
    scenario.is_lost = lambda _: True
    _, node = replace_leader(scenario)
    scenario.simulation.run_for(0.1)
    assert node.compute.estimate_worker_seconds(scenario.workload.request_ids[0], DATASET)


@pytest.mark.parametrize("has_newer_records", [False, True])
def test_records_are_exchanged_only_if_they_differ(scenario, has_newer_records):
    if has_newer_records:
        scenario.is_lost = lambda _: True
        scenario.simulation.run_for(3)
        scenario.run_task(
            scenario.workload.admin.set_membership(scenario.deployment.owners[1], True)
        )
    scenario.is_lost = lambda body: is_call("ExchangeNetworkRecords", body)
    scenario.lost_calls.clear()
    replace_leader(scenario)
    run_id = scenario.submit_run()
    scenario.simulation.run_for(3)
    assert bool(scenario.lost_calls) == has_newer_records
    assert scenario.get_answer(run_id) == ("pending" if has_newer_records else "delivered")
