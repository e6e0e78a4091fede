"""Every replica of the hub learns a run's deadline, whatever its clock and however it restarts."""

import pytest

from tests.simulation.network_campaign import wait_until
from tests.simulation.network_scenario import (
    OWNER,
    open_scenario,
)

DEADLINE_SECONDS = 60


def assert_none_closed(scenario, run_ids, is_restored=False):
    assert run_ids
    for status in map(scenario.get_status, sorted(run_ids)):
        assert status.state == ("interrupted" if is_restored else "running"), "a run closed"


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
        run_id = scenario.submit_run(DEADLINE_SECONDS)
        simulation.run_for(10)
        replicas[0].resume()
        simulation.run_for(2)
        scenario.checker.is_hub_healthy = not fault.endswith("power loss")
        for replica in replicas if fault.endswith("power loss") else ():
            replica.lose_power()
        for replica in replicas[fault == "pause and restarts" :]:
            replica.crash()
            replica.start()
            simulation.run_for(4)
        if fault.endswith("power loss"):
            # The run is interrupted, and then has a whole new deadline.
            scenario.workload.start_task(
                scenario.workload.get_researcher(run_id).wait_for_result(run_id)
            )
            wait_until(simulation, lambda: scenario.checker.hub.open_attempts, "the resumption")
            simulation.run_for(1)
            expiry_time = scenario.checker.hub.open_attempts[run_id].max_expiry_time - 0.1
        for node in deployment.list_nodes("hub"):
            assert 0 <= node._deadlines.expiry_times[run_id] - expiry_time < 1
        simulation.run_for(expiry_time - simulation.now - 0.1)
        assert scenario.get_answer(run_id) == "pending"
        wait_until(simulation, scenario.checker.has_only_final_runs, "the expiry")
        assert simulation.now < expiry_time + 1


def test_the_slow_clock_of_an_absent_replica_closes_no_run_early():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = list(deployment.groups["hub"].replicas.values())
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        # Any replica may admit the run, so all clocks are slow until then.
        deployment.clock_offsets.update({replica.name: -600 for replica in replicas})
        run_id = scenario.submit_run(DEADLINE_SECONDS)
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


@pytest.mark.parametrize("is_restored", [False, True])
def test_the_correction_of_one_slow_clock_during_an_outage_closes_no_run_early(is_restored):
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = list(deployment.groups["hub"].replicas.values())
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        # Any replica may admit a run, so each clock is slow in turn.
        for replica in replicas:
            deployment.clock_offsets[replica.name] = -600
            for _ in range(4):
                scenario.submit_run(DEADLINE_SECONDS)
            simulation.run_for(2)
            deployment.clock_offsets[replica.name] = 0
        open_ids = set(deployment.get_leader_state("hub").runs.running)
        deployment.checker.is_hub_healthy = False
        if is_restored:
            deployment.restore_backup("hub", deployment.create_backup("hub"))
        else:
            for replica in replicas:
                replica.crash()
            for replica in replicas:
                replica.start()
        simulation.run_for(10)
        assert_none_closed(scenario, open_ids, is_restored)


def test_the_restart_of_a_leader_with_a_corrected_clock_closes_no_run_early():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        for replica in deployment.groups[OWNER].replicas.values():
            replica.pause()
        leader = deployment.groups["hub"].find_leader()
        deployment.checker.is_hub_healthy = False
        deployment.clock_offsets[leader.name] = -600
        for _ in range(16):
            scenario.submit_run(DEADLINE_SECONDS)
            simulation.run_for(0.05)
        open_ids = set(deployment.get_leader_state("hub").runs.running)
        leader.crash()
        simulation.run_for(2)
        deployment.clock_offsets[leader.name] = 0
        leader.start()
        simulation.run_for(8)
        assert_none_closed(scenario, open_ids)


def test_a_slow_clock_reopens_no_expired_run_after_a_restore():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = [
            replica
            for owner in deployment.owners
            for replica in deployment.groups[owner].replicas.values()
        ]
        for replica in replicas:
            replica.crash()
        run_id = scenario.submit_run(DEADLINE_SECONDS)
        simulation.run_for(2)
        backup = deployment.create_backup("hub")
        simulation.run_for(DEADLINE_SECONDS)
        assert scenario.get_status(run_id).answers == ["deadline"]
        deployment.clock_offsets[min(backup.disks)] = -600
        deployment.restore_backup("hub", backup)
        for replica in replicas:
            replica.start()
        simulation.run_for(10)
        assert scenario.get_status(run_id).state == "interrupted"
        assert scenario.resume_run(run_id).answers == ["deadline"]
        assert scenario.get_budget().debit_count == 0


def test_a_run_closes_at_its_deadline_if_only_a_lagging_replica_keeps_running():
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        hub = deployment.groups["hub"]
        follower, *others = sorted(hub.replicas.values(), key=lambda replica: replica.is_leader)
        for replica in (follower, *deployment.groups[OWNER].replicas.values()):
            replica.pause()
        expiry_time = simulation.now + DEADLINE_SECONDS
        run_id = scenario.submit_run(DEADLINE_SECONDS)
        simulation.run_for(20)
        deployment.checker.is_hub_healthy = False
        for replica in others:
            replica.crash()
        follower.resume()
        for replica in others:
            replica.start()
        simulation.run_for(expiry_time + 3 - simulation.now)
        assert run_id not in deployment.get_leader_state("hub").runs.running, "the run is open"


@pytest.mark.parametrize("is_restored", [False, True])
def test_clocks_that_jump_ahead_during_an_outage_close_no_run_early(is_restored):
    with open_scenario(0) as scenario:
        deployment, simulation = scenario.deployment, scenario.simulation
        replicas = deployment.groups["hub"].replicas
        for replica in scenario.list_replicas():
            replica.pause()
        run_id = scenario.submit_run(DEADLINE_SECONDS)
        simulation.run_for(2)
        deployment.checker.is_hub_healthy = False
        if is_restored:
            backup = deployment.create_backup("hub")
            deployment.clock_offsets[min(backup.disks)] = 600
            deployment.restore_backup("hub", backup)
        else:
            for replica in replicas.values():
                replica.crash()
            deployment.clock_offsets.update(dict.fromkeys(replicas, 600))
            for replica in replicas.values():
                replica.start()
        simulation.run_for(10)
        assert_none_closed(scenario, [run_id], is_restored)


def interrupt_hub(scenario, fault, duration_seconds):
    """Take the quorum from the hub, in one of the ways that keep its generation."""
    replicas = sorted(scenario.list_replicas("hub"), key=lambda replica: replica.is_leader)
    scenario.checker.is_hub_healthy = False
    stopped = {"pause": replicas, "crash": replicas, "no followers": replicas[:-1]}
    stopped = stopped.get(fault, replicas[1:])
    for replica in stopped:
        replica.pause() if fault == "pause" else replica.crash()
    scenario.simulation.run_for(duration_seconds)
    for replica in stopped:
        replica.resume() if fault == "pause" else replica.start()


@pytest.mark.parametrize("delay_seconds", [0.02, 0.1])
@pytest.mark.parametrize("fault", ["pause", "crash", "no followers", "one follower"])
def test_an_outage_past_the_deadline_makes_no_run_late_and_reserves_nothing(fault, delay_seconds):
    with open_scenario(1) as scenario:
        scenario.set_policy(budget=100 * scenario.workload.epsilon, escrow_allowance=None)
        run_ids = [scenario.submit_run(10) for _ in range(30)]
        wait_until(scenario.simulation, lambda: scenario.checker.hub.open_attempts, "an admission")
        scenario.simulation.run_for(delay_seconds)
        open_ids = list(scenario.checker.hub.open_attempts)
        interrupt_hub(scenario, fault, 20)
        scenario.simulation.run_for(15)
        assert set(open_ids) <= set(run_ids) and open_ids
        assert {scenario.get_answer(run_id) for run_id in open_ids} <= {"delivered"}
        assert scenario.get_budget().reserved == 0


@pytest.mark.parametrize("fault", ["pause", "follower's pause"])
def test_only_an_outage_of_the_whole_hub_extends_a_deadline(fault):
    with open_scenario(0) as scenario:
        simulation = scenario.simulation
        for replica in scenario.list_replicas():
            replica.pause()
        expiry_time, run_id = (
            simulation.now + DEADLINE_SECONDS,
            scenario.submit_run(DEADLINE_SECONDS),
        )
        simulation.run_for(5)
        if fault == "pause":
            interrupt_hub(scenario, fault, 20)
            expiry_time += 20
        else:
            follower = min(scenario.list_replicas("hub"), key=lambda replica: replica.is_leader)
            follower.pause()
            simulation.run_for(20)
            follower.resume()
        simulation.run_for(5)
        for node in scenario.deployment.list_nodes("hub"):
            assert 0 <= node._deadlines.expiry_times[run_id] - expiry_time < 2
        simulation.run_for(expiry_time + 2 - simulation.now)
        assert scenario.get_answer(run_id) == "deadline"
