"""Scripted histories of a hub with two run groups. Each aims at the window of one rule."""

import asyncio
import contextlib
import itertools

from riverbend.hub.groups.run_group import RunGroupRole
from riverbend.hub.groups.slot_moves import SlotMover
from riverbend.owner.leader.run_groups import RunGroupSession
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.protocol.routing import SLOT_COUNT, compute_slot
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import ConflictError, UnavailableError
from tests.simulation.deployment import Shape
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_campaign import run_task
from tests.simulation.run_group_campaign import check_groups_converge, open_deployment
from tests.simulation.run_group_checker import RunGroupChecker

FIRST, SECOND = "hub-runs-1", "hub-runs-2"
OWNERS = ["hospital-1", "hospital-2"]
_GROUPS = [HUB_GROUP, FIRST, SECOND]
_SHAPE = Shape(10**7, dict.fromkeys([HUB_GROUP, *OWNERS], 3), run_group_count=2)
_MAX_RUNS = 5


class RunGroupScenario:
    """A network without random faults, whose researchers keep no results."""

    def __init__(self, deployment, workload):
        self.deployment, self.workload = deployment, workload
        self.simulation = deployment.simulation
        for researcher in workload.researchers:
            researcher.keeps_closures = False

    def run_task(self, coroutine):
        """Return the result of coroutine, or None after an UnavailableError or a ConflictError."""

        async def catch_refusal():
            with contextlib.suppress(UnavailableError, ConflictError):
                return await coroutine

        return run_task(self.deployment, self.workload, catch_refusal())

    def spread_slots(self):
        self.run_task(self.workload.spread_slots())

    def move_all_slots(self, group):
        self.run_task(self.workload.assign_slots(range(SLOT_COUNT), group))
        self.simulation.run_for(2)

    def create_run(self, group=FIRST, request_id=None, owners=OWNERS):
        """Return the (researcher, document) of a run that spread_slots gives to group."""
        workload, datasets = self.workload, tuple(f"{owner}/visits" for owner in owners)
        while True:
            fields = (request_id or workload.request_ids[0], datasets, workload.epsilon // 10)
            researcher, run = workload.create_run(*fields, 20_000)
            if _GROUPS[compute_slot(run.compute_id()) % len(_GROUPS)] == group:
                return researcher, run

    def execute_run(self, researcher, run):
        return self.run_task(researcher.submit_run(run))

    def count_admissions(self, request_id, groups):
        return sum(bool(self.execute_run(*self.create_run(name, request_id))) for name in groups)

    def submit_at(self, group, researcher, run):
        """Submit a run to a machine of group."""
        call = hub_calls.SubmitRun(researcher.credentials.sign("run", encode(run)))
        return self.run_task(self.workload.call_machines(researcher.credentials, [group], call))

    def list_replicas(self, group):
        return self.deployment.groups[group].replicas.values()

    @contextlib.contextmanager
    def pause_group(self, group):
        for replica in self.list_replicas(group):
            replica.pause()
        yield
        for replica in self.list_replicas(group):
            replica.resume()

    def roll_back(self, group, backup):
        self.simulation.run_for(2)
        self.deployment.restore_backup(group, backup, is_marked=False)

    def finish(self):
        self.simulation.network.heal()
        check_groups_converge(self.deployment, self.workload)


def run_scenario(play_history, seed):
    with open_deployment(seed, _SHAPE) as (deployment, workload):
        deployment.checker.is_hub_healthy = False
        play_history(RunGroupScenario(deployment, workload))


def _delay_syncs(delay_seconds):
    async def exchange_late(exchange_records, role):
        await asyncio.sleep(delay_seconds)
        return await exchange_records(role)

    return inject_bug(Injection(RunGroupRole, "_exchange_records", exchange_late))


def repeat_run_after_moves(scenario):
    run = scenario.create_run()
    closure = scenario.execute_run(*run).closure
    for group in (FIRST, SECOND, HUB_GROUP):
        scenario.move_all_slots(group)
        assert scenario.execute_run(*run).closure == closure
        assert scenario.execute_run(*scenario.create_run()).state == "complete"
    scenario.finish()


def submit_at_source_that_missed_move(scenario):
    deployment, workload = scenario.deployment, scenario.workload
    scenario.move_all_slots(FIRST)
    researcher, _ = run = scenario.create_run()
    # Every gateway of the source caches the request, and the source gets a lease.
    for _ in range(40):
        call = hub_calls.GetRequestDocument(workload.request_ids[0])
        scenario.run_task(workload.call_machines(researcher.credentials, [FIRST], call))
    scenario.execute_run(*scenario.create_run())
    slots = deployment.get_leader_state(HUB_GROUP).groups.slots
    workload.start_operation(workload.assign_slots(range(SLOT_COUNT), SECOND))
    assert scenario.simulation.run_until(lambda: slots.routing.list_slots(SECOND), 10)
    names = (deployment.groups[group].replicas for group in (HUB_GROUP, FIRST))
    scenario.simulation.network.blocked_links.update(itertools.product(*names))
    scenario.simulation.run_for(3)
    for group in (FIRST, SECOND):
        assert scenario.submit_at(group, *run)
    scenario.finish()


def roll_back_source_after_move(scenario):
    scenario.move_all_slots(FIRST)
    backup, run = scenario.deployment.create_backup(FIRST), scenario.create_run()
    scenario.move_all_slots(SECOND)
    scenario.execute_run(*run)
    with _delay_syncs(8):
        scenario.roll_back(FIRST, backup)
        scenario.submit_at(FIRST, *run)
    scenario.finish()


def move_while_holder_of_lost_run_is_absent(scenario):
    scenario.move_all_slots(FIRST)
    backup, run = scenario.deployment.create_backup(FIRST), scenario.create_run(owners=OWNERS[:1])
    closure = scenario.execute_run(*run).closure
    scenario.simulation.run_for(2)
    with scenario.pause_group(OWNERS[0]):
        scenario.roll_back(FIRST, backup)
        scenario.simulation.run_for(10)
        scenario.move_all_slots(SECOND)
        assert not scenario.execute_run(*run)
    scenario.simulation.run_for(10)
    assert scenario.execute_run(*run).closure == closure
    scenario.finish()


def roll_back_move_while_its_holders_are_absent(scenario):
    backup = scenario.deployment.create_backup(HUB_GROUP)
    researcher, run = scenario.create_run(owners=OWNERS[1:])
    for replica in scenario.list_replicas(OWNERS[1]):
        replica.crash()
    scenario.move_all_slots(FIRST)
    with scenario.pause_group(OWNERS[0]), scenario.pause_group(FIRST), scenario.pause_group(SECOND):
        scenario.roll_back(HUB_GROUP, backup)
        for replica in scenario.list_replicas(OWNERS[1]):
            replica.start()
        scenario.simulation.run_for(10)
        assert scenario.submit_at(HUB_GROUP, researcher, run)
        scenario.simulation.run_for(3)
    scenario.simulation.run_for(10)
    assert scenario.execute_run(researcher, run).state == "complete"
    scenario.finish()


def _move_without_removed_holder(scenario, is_removed_before_loss):
    """The only hospital of a lost run is absent and removed during a move, and then returns."""
    admin, run = scenario.workload.admin, scenario.create_run(owners=OWNERS[:1])
    scenario.move_all_slots(FIRST)
    backup = scenario.deployment.create_backup(FIRST)
    closure = scenario.execute_run(*run).closure
    scenario.simulation.run_for(2)
    with scenario.pause_group(OWNERS[0]):
        if is_removed_before_loss:
            scenario.run_task(admin.set_membership(OWNERS[0], True))
            # The source cannot detect this loss, so it does not name the hospital in its handover.
            scenario.roll_back(FIRST, backup)
        else:
            scenario.deployment.erase_group(FIRST)
        scenario.simulation.run_for(10)
        scenario.run_task(admin.set_membership(OWNERS[0], True))
        scenario.move_all_slots(SECOND)
        if not is_removed_before_loss:
            assert not scenario.execute_run(*run)
        assert scenario.execute_run(*scenario.create_run(owners=OWNERS[1:])).state == "complete"
    scenario.run_task(admin.set_membership(OWNERS[0], False))
    scenario.simulation.run_for(10)
    assert scenario.execute_run(*run).closure == closure
    assert scenario.execute_run(*scenario.create_run()).state == "complete"
    scenario.finish()


def remove_holder_before_loss_and_move(scenario):
    _move_without_removed_holder(scenario, is_removed_before_loss=True)


def remove_holder_between_loss_and_move(scenario):
    _move_without_removed_holder(scenario, is_removed_before_loss=False)


def erase_source_again_before_holder_returns(scenario):
    admin, run = scenario.workload.admin, scenario.create_run(owners=OWNERS[:1])
    scenario.move_all_slots(FIRST)
    backup = scenario.deployment.create_backup(FIRST)
    closure = scenario.execute_run(*run).closure
    scenario.simulation.run_for(2)
    with scenario.pause_group(OWNERS[0]):
        scenario.run_task(admin.set_membership(OWNERS[0], True))
        scenario.roll_back(FIRST, backup)
        scenario.simulation.run_for(10)
        scenario.move_all_slots(SECOND)
        scenario.run_task(admin.set_membership(OWNERS[0], False))
        scenario.deployment.erase_group(FIRST)
    with _delay_syncs(1.5):
        scenario.simulation.run_for(20)
    assert scenario.execute_run(*run).closure == closure
    scenario.finish()


def roll_back_used_lease_while_holder_is_absent(scenario):
    scenario.spread_slots()
    request_id = scenario.run_task(scenario.workload.integrate_request(_MAX_RUNS))
    assert scenario.execute_run(*scenario.create_run(FIRST, request_id, OWNERS[:1]))
    backup = scenario.deployment.create_backup(FIRST)
    for _ in range(_MAX_RUNS - 1):
        assert scenario.execute_run(*scenario.create_run(FIRST, request_id, OWNERS[:1]))
    with scenario.pause_group(OWNERS[0]):
        scenario.roll_back(FIRST, backup)
        scenario.simulation.run_for(15)
        run = scenario.create_run(FIRST, request_id, OWNERS[1:])
        assert not scenario.execute_run(*run), "max_runs is exceeded"
    scenario.finish()


def exhaust_max_runs(scenario):
    scenario.spread_slots()
    request_id = scenario.run_task(scenario.workload.integrate_request(_MAX_RUNS))
    admission_count = scenario.count_admissions(request_id, [FIRST, SECOND, *[HUB_GROUP] * 3])
    assert admission_count == _MAX_RUNS, "a run was refused below max_runs"
    assert not scenario.count_admissions(request_id, _GROUPS)
    scenario.finish()


def roll_back_recalled_lease(scenario):
    scenario.spread_slots()
    request_id = scenario.run_task(scenario.workload.integrate_request(_MAX_RUNS))
    assert scenario.count_admissions(request_id, [FIRST])
    backup = scenario.deployment.create_backup(FIRST)
    assert scenario.count_admissions(request_id, [SECOND] * 4) == 4
    scenario.roll_back(FIRST, backup)
    assert not scenario.count_admissions(request_id, [FIRST] * 2), "max_runs is exceeded"
    scenario.finish()


def roll_back_granted_leases(scenario):
    scenario.spread_slots()
    request_id = scenario.run_task(scenario.workload.integrate_request(_MAX_RUNS))
    backup = scenario.deployment.create_backup(HUB_GROUP)
    assert scenario.count_admissions(request_id, [FIRST] * _MAX_RUNS) == _MAX_RUNS
    with _delay_syncs(1.5):
        scenario.roll_back(HUB_GROUP, backup)
        assert not scenario.count_admissions(request_id, [HUB_GROUP] * 2), "max_runs is exceeded"
    scenario.finish()


def erase_all_groups_together(scenario):
    async def return_late(return_records, *arguments):
        await asyncio.sleep(4)
        await return_records(*arguments)

    scenario.spread_slots()
    request_id = scenario.run_task(scenario.workload.integrate_request(_MAX_RUNS))
    assert scenario.count_admissions(request_id, [FIRST] * _MAX_RUNS) == _MAX_RUNS
    scenario.simulation.run_for(2)
    with inject_bug(Injection(RunGroupSession, "_return_records", return_late)):
        for group in _GROUPS:
            scenario.deployment.erase_group(group)
        assert not scenario.count_admissions(request_id, [HUB_GROUP] * 2), "max_runs is exceeded"
    scenario.finish()


def deliver_refused_submission_after_move(scenario):
    workload, datasets = scenario.workload, tuple(f"{owner}/visits" for owner in OWNERS)
    request_id = scenario.run_task(workload.submit_request(datasets, _MAX_RUNS))
    researcher, run = scenario.create_run(request_id=request_id)
    call = hub_calls.SubmitRun(researcher.credentials.sign("run", encode(run)), attempt_id=b"a")
    assert not scenario.run_task(researcher.call_hub(call))
    for dataset in datasets:
        scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
    for group in (FIRST, SECOND):
        scenario.move_all_slots(group)
        assert not scenario.run_task(researcher.call_hub(call)), "a refused submission was admitted"
    assert scenario.execute_run(researcher, run).state == "complete"
    scenario.finish()


def _deliver_copy_of_earlier_call(scenario, lose_history):
    """The first call has no reply, its repetition is refused, and then the first one arrives."""
    workload, datasets = scenario.workload, tuple(f"{owner}/visits" for owner in OWNERS)
    scenario.spread_slots()
    request_id = scenario.run_task(workload.submit_request(datasets, _MAX_RUNS))
    researcher, run = scenario.create_run(request_id=request_id)
    signed = researcher.credentials.sign("run", encode(run))
    first_call, repetition = (hub_calls.SubmitRun(signed, attempt_id=key) for key in (b"a", b"b"))
    assert not scenario.run_task(researcher.call_hub(repetition))
    for dataset in datasets:
        scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
    lose_history()
    for group in (FIRST, SECOND):
        scenario.move_all_slots(group)
        status = scenario.run_task(researcher.call_hub(first_call))
        assert not status, f"a refused submission was admitted in {group}"
    assert scenario.execute_run(researcher, run).state == "complete"
    scenario.finish()


def deliver_earlier_call_after_refusal(scenario):
    _deliver_copy_of_earlier_call(scenario, lambda: None)


def deliver_earlier_call_after_erasure(scenario):
    def erase_group():
        scenario.deployment.erase_group(FIRST)
        scenario.simulation.run_for(10)

    _deliver_copy_of_earlier_call(scenario, erase_group)


def erase_each_group(scenario):
    scenario.spread_slots()
    runs = list(map(scenario.create_run, _GROUPS))
    closures = [scenario.execute_run(*run).closure for run in runs]
    for group in (FIRST, HUB_GROUP):
        scenario.simulation.run_for(2)
        scenario.deployment.erase_group(group)
        scenario.simulation.run_for(10)
        statuses = [scenario.execute_run(*run) for run in runs]
        assert [status.closure for status in statuses] == closures, "a result was lost"
    scenario.finish()


def roll_back_while_holder_of_closure_is_absent(scenario):
    scenario.spread_slots()
    researcher, run = scenario.create_run(owners=OWNERS[:1])
    with scenario.pause_group(OWNERS[0]):
        scenario.submit_at(FIRST, researcher, run)
        backup = scenario.deployment.create_backup(FIRST)
    assert scenario.execute_run(researcher, run).state == "complete"
    scenario.execute_run(*scenario.create_run())
    scenario.simulation.run_for(2)
    with scenario.pause_group(OWNERS[0]):
        scenario.roll_back(FIRST, backup)
        scenario.simulation.run_for(10)
        status = scenario.run_task(researcher.get_status(run.compute_id()))
    assert status.state == "interrupted"
    assert not status.may_resume, "a run with a lost closure is resumed unasked"
    scenario.finish()


def run_just_after_removal(scenario):
    scenario.spread_slots()
    scenario.execute_run(*scenario.create_run())
    with _delay_syncs(1.2):
        scenario.simulation.run_for(0.5)
        for is_removed in (True, False) * 2:
            change = scenario.workload.admin.set_membership(OWNERS[0], is_removed)
            run_task(scenario.deployment, scenario.workload, change)
            answer = scenario.execute_run(*scenario.create_run()).answers[0]
            assert (answer == "removed") == is_removed, "an acknowledged membership is ignored"
    scenario.finish()


def cut_power_with_envelope_in_flight(scenario):
    scenario.spread_slots()
    scenario.run_task(scenario.workload.set_policy(OWNERS[0], {"escrow_allowance": 0}))
    researcher, run = scenario.create_run()
    scenario.workload.start_operation(researcher.submit_run(run))
    sent_entries = scenario.deployment.checker.envelopes.sent_entries[OWNERS[0]]
    assert scenario.simulation.run_until(lambda: sent_entries, 10)
    for replica in scenario.list_replicas(FIRST):
        replica.lose_power()
    for group in (SECOND, HUB_GROUP):
        status = scenario.execute_run(*scenario.create_run(group))
        assert status.state == "complete", "one group's outage stopped another's run"
        # The next leader has the held debit, and never gets a session with its group.
        leader = scenario.deployment.groups[OWNERS[0]].find_leader()
        leader.crash()
        leader.start()
    for replica in scenario.list_replicas(FIRST):
        replica.start()
    scenario.finish()


def offer_debited_run_in_second_group(scenario):
    """The hub breaks its own rule here, as after a loss of every copy of its routing table."""
    run = scenario.create_run()
    scenario.execute_run(*run)
    with inject_bug(
        replace_result(SlotMover, "_copy_run_ids", set()),
        replace_result(RunGroupChecker, "observe_command"),
        replace_result(RunGroupChecker, "check_result"),
    ):
        scenario.move_all_slots(FIRST)
        answers = scenario.execute_run(*run).answers
    assert answers == ["already_answered"] * len(OWNERS), "a debit serves a second group"
