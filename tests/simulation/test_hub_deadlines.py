"""Every replica of the hub learns a run's deadline, whatever its clock and however it restarts."""

import pytest

from tests.simulation.hub_loss_campaign import HubLossChecker, HubLossWorkload
from tests.simulation.network_campaign import wait_until
from tests.simulation.test_envelope_scenarios import DATASET, OWNER, open_scenario

DEADLINE_SECONDS = 60
_EARLY_CLOSURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after a restore, the fastest clock decides"
)


@pytest.mark.parametrize("skew_seconds", [0, 600, -600])
@pytest.mark.parametrize(
    "fault", ["rolling restart", "pause and restarts", "power loss", "pause and power loss"]
)
def test_a_run_closes_at_its_deadline(fault, skew_seconds):
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        hub = deployment.groups["hub"]
        replicas = sorted(hub.replicas.values(), key=lambda replica: replica.is_leader)
        deployment.clock_offsets[replicas[0].name] = skew_seconds
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        if fault.startswith("pause"):
            replicas[0].pause()
        expiry_time = simulation.now + DEADLINE_SECONDS
        run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
        simulation.run_for(10)
        replicas[0].resume()
        simulation.run_for(2)
        for replica in replicas if fault.endswith("power loss") else ():
            replica.lose_power()
        for replica in replicas[fault == "pause and restarts" :]:
            replica.crash()
            replica.start()
            simulation.run_for(4)
        # With all timers lost, only the slowest clock is sure not to close the run early.
        max_delay_seconds = DEADLINE_SECONDS if (fault, skew_seconds) == ("power loss", -600) else 1
        for node in deployment.list_nodes("hub"):
            remaining_seconds = node._deadlines.expiry_times[run_id] - node._loop.time()
            assert 0 <= simulation.now + remaining_seconds - expiry_time < max_delay_seconds

        def has_expired():
            return deployment.get_leader_state("hub").runs.find_entry(run_id).run.stage

        simulation.run_for(expiry_time - simulation.now - 0.1)
        assert not has_expired()
        wait_until(simulation, has_expired, "the expiry")
        assert simulation.now < expiry_time + max_delay_seconds


def test_the_slow_clock_of_an_absent_replica_closes_no_run_early():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = list(deployment.groups["hub"].replicas.values())
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        # Any replica may admit the run, so all clocks are slow until then.
        deployment.clock_offsets.update({replica.name: -600 for replica in replicas})
        run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
        simulation.run_for(2)
        deployment.checker.is_hub_healthy = False
        for replica in replicas:
            replica.crash()
        for replica in replicas[1:]:
            deployment.clock_offsets[replica.name] = 0
            replica.start()
        simulation.run_for(DEADLINE_SECONDS - 5)
        assert run_id in deployment.get_leader_state("hub").runs.running
        simulation.run_for(10)
        assert run_id not in deployment.get_leader_state("hub").runs.running


@pytest.mark.parametrize(
    "is_restored",
    [False, pytest.param(True, marks=_EARLY_CLOSURE)],
)
def test_the_correction_of_one_slow_clock_during_an_outage_closes_no_run_early(is_restored):
    with open_scenario(0, *(HubLossChecker, HubLossWorkload) * is_restored) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = list(deployment.groups["hub"].replicas.values())
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        # Any replica may admit a run, so each clock is slow in turn.
        for replica in replicas:
            deployment.clock_offsets[replica.name] = -600
            for _ in range(4):
                scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
            simulation.run_for(2)
            deployment.clock_offsets[replica.name] = 0
        open_ids = set(deployment.get_leader_state("hub").runs.running)
        deployment.checker.is_hub_healthy = deployment.checker.are_clocks_accurate = False
        if is_restored:
            deployment.restore_backup("hub", deployment.create_backup("hub"))
        else:
            for replica in replicas:
                replica.crash()
            for replica in replicas:
                replica.start()
        simulation.run_for(10)
        runs = deployment.get_leader_state("hub").runs.running.values()
        assert open_ids == {run.id for run in runs if not run.stage}, "a run closed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followers take the skew for a lag")
def test_the_restart_of_a_leader_with_a_corrected_clock_closes_no_run_early():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        leader = deployment.groups["hub"].find_leader()
        deployment.checker.is_hub_healthy = deployment.checker.are_clocks_accurate = False
        deployment.clock_offsets[leader.name] = -600
        for _ in range(16):
            scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
            simulation.run_for(0.05)
        open_ids = set(deployment.get_leader_state("hub").runs.running)
        leader.crash()
        simulation.run_for(2)
        deployment.clock_offsets[leader.name] = 0
        leader.start()
        simulation.run_for(8)
        runs = deployment.get_leader_state("hub").runs.running.values()
        assert open_ids <= {run.id for run in runs if not run.stage}, "a run closed"


def test_a_slow_clock_reopens_no_expired_run_after_a_restore():
    with open_scenario(0, HubLossChecker, HubLossWorkload) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = [
            replica
            for owner in deployment.owners
            for replica in deployment.groups[owner].replicas.values()
        ]
        for replica in replicas:
            replica.crash()
        run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
        simulation.run_for(2)
        backup = deployment.create_backup("hub")
        simulation.run_for(DEADLINE_SECONDS)

        def get_answers():
            return deployment.get_leader_state("hub").runs.find_entry(run_id).run.answers

        assert get_answers() == ["deadline"]
        deployment.clock_offsets[min(backup.disks)] = -600
        deployment.restore_backup("hub", backup)
        for replica in replicas:
            replica.start()
        simulation.run_for(10)
        assert get_answers() == ["deadline"]


def test_a_run_closes_at_its_deadline_if_only_a_lagging_replica_keeps_running():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        hub = deployment.groups["hub"]
        follower, *others = sorted(hub.replicas.values(), key=lambda replica: replica.is_leader)
        for replica in (follower, *deployment.groups[OWNER].replicas.values()):
            replica.pause()
        expiry_time = simulation.now + DEADLINE_SECONDS
        run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
        simulation.run_for(20)
        deployment.checker.is_hub_healthy = False
        for replica in others:
            replica.crash()
        follower.resume()
        for replica in others:
            replica.start()
        simulation.run_for(expiry_time + 3 - simulation.now)
        assert run_id not in deployment.get_leader_state("hub").runs.running, "the run is open"
