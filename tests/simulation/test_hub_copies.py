"""A hospital and then the hub are restored to before a result or a request."""

import pytest

from riverbend import ConflictError
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.test_envelope_scenarios import DATASET, OWNER, open_scenario


@pytest.fixture
def scenario():
    with open_scenario(1, HubLossChecker, HubLossWorkload) as scenario:
        yield scenario


def fetches_partial(body):
    return body.startswith(encode("GetDeliveredPartial"), 1)


def call_hub(scenario, credentials, call):
    return scenario.run_task(scenario.workload._call(credentials, "hub", call))


def execute_run(scenario, datasets):
    """Return the arguments of call_hub that read a new run's result."""
    run_id = scenario.workload.start_run(datasets, 20_000)
    scenario.simulation.run_for(6)
    return scenario.workload._runs[-1][0], hub_calls.GetRunStatus(run_id)


@pytest.mark.parametrize("is_imported_again", [False, True])
def test_a_result_survives_a_restore_of_a_hospital_and_then_of_the_hub(scenario, is_imported_again):
    deployment = scenario.deployment
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    read = execute_run(scenario, tuple(f"{owner}/visits" for owner in deployment.owners[:2]))
    expected = call_hub(scenario, *read)
    assert expected.state == "complete"
    if is_imported_again:
        scenario.run_task(scenario.workload.import_rows(OWNER, SNAPSHOT_IDS[1]))
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    status = call_hub(scenario, *read)
    assert (status.answers, status.partials) == (expected.answers, expected.partials)


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="the partial is not yet fetched")
def test_a_result_survives_a_restore_of_the_hub_during_the_fetch(scenario):
    deployment = scenario.deployment
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    read = execute_run(scenario, (DATASET,))
    scenario.is_lost = fetches_partial
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    assert call_hub(scenario, *read).state == "complete"


def test_a_hospital_is_unhealthy_until_it_has_fetched_its_partials(scenario, monkeypatch):
    # The simulated replicas have no status.
    monkeypatch.setattr("riverbend.node.base.Node.get_problems", lambda _: [])
    backup = scenario.deployment.create_backup(OWNER)
    execute_run(scenario, (DATASET,))
    scenario.deployment.restore_backup(OWNER, backup)
    for is_lost, expected in ((fetches_partial, True), (lambda _: False, False)):
        scenario.is_lost = is_lost
        scenario.simulation.run_for(15)
        nodes = scenario.deployment.list_nodes(OWNER)
        assert any("partials" in text for n in nodes for text in n.get_problems()) == expected


def test_a_request_survives_a_restore_of_its_hospital_and_then_of_the_hub(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    backups = {group: deployment.create_backup(group) for group in (OWNER, "hub")}
    request_id = scenario.run_task(workload._submit_request((DATASET,), 10))
    scenario.run_task(workload._decide(request_id, DATASET, "reject"))
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
        scenario.simulation.run_for(15)
    assert deployment.get_leader_state("hub").requests.find_state(request_id) == "rejected"


def test_a_hospital_gets_no_partial_of_another(scenario):
    researcher, read = execute_run(scenario, (DATASET,))
    call = hub_calls.GetDeliveredPartial(read.run_id)
    own, other = (
        call_hub(scenario, FakeCredentials(f"{owner}-node", "owner", owner), call)
        for owner in scenario.deployment.owners[:2]
    )
    assert [own.partial] == call_hub(scenario, researcher, read).partials
    assert other is None
