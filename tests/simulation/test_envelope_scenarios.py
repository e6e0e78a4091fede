"""Scripted faults between a hold and its envelope, which random histories reach too rarely."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from riverbend.hub.gateway.reports import ReportApi
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.release import ReleaseRule
from tests.simulation.fakes import SNAPSHOT_IDS
from tests.simulation.hub_bugs import HUB_BUGS
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_scenario import (
    DATASET,
    DEADLINE_SECONDS,
    OWNER,
    has_answer,
    has_envelope,
    is_call,
    is_report,
    open_scenario,
    opens_session,
)
from tests.simulation.recovery_bugs import RECOVERY_BUGS
from tests.simulation.release_bugs import ACCEPT_ANY_VALUE, RELEASE_BUGS, SCAN_CURRENT_ROWS

SEEDS = range(4)
is_pull = functools.partial(is_call, "PullWork")


def check_paused_hospital(scenario):
    replicas = scenario.deployment.groups[OWNER].replicas.values()
    scenario.start_run(lambda: [replica.pause() for replica in replicas])
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", False)


def check_pause_after_receipt(scenario):
    def pause_hospital(body):
        if has_answer(body):
            scenario.stop_losing_calls()
            for replica in scenario.deployment.groups[OWNER].replicas.values():
                replica.pause()

    scenario.is_lost = pause_hospital
    scenario.start_run()
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", False)


def check_paused_leader(scenario):
    scenario.start_run(scenario.deployment.groups[OWNER].find_leader().pause)
    scenario.outlast_deadline()
    assert scenario.finish() == ("delivered", False)


def check_lost_envelope_of_the_next_leader(scenario):
    scenario.is_lost = has_envelope
    scenario.start_run(scenario.deployment.groups[OWNER].find_leader().pause)
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", True)


def check_restore(import_time, scenario):
    """Restore the hospital while a run's report is in flight."""
    deployment = scenario.deployment
    backup = deployment.create_backup(OWNER)
    if import_time == "receipted":
        assert scenario.import_rows(SNAPSHOT_IDS[1])
    scenario.is_lost = is_report
    scenario.start_run()
    if import_time == "unreceipted":
        assert not scenario.import_rows(SNAPSHOT_IDS[1])
    scenario.is_lost = is_pull
    deployment.restore_backup(OWNER, backup)
    if import_time == "after":
        assert scenario.import_rows(SNAPSHOT_IDS[1])
    assert scenario.finish() == ("delivered", False)
    assert not scenario.has_lost_envelope()


def check_repeated_envelope(scenario):
    """Restore the hospital to a backup with the debit, while its envelope is in flight."""
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.deployment.restore_backup(OWNER, scenario.deployment.create_backup(OWNER))
    assert scenario.finish() == ("delivered", False)
    assert scenario.simulation.path_counts["envelope repeated after a restore"]


def check_undelivered_claim(imports_rows, expected, scenario):
    """Restore the hospital to a backup without the debit, while its envelope is in flight."""
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.is_lost = is_pull
    scenario.deployment.restore_backup(OWNER, backup)
    if imports_rows:
        assert scenario.import_rows(SNAPSHOT_IDS[1])
    assert scenario.finish() == expected


def check_delayed_report(scenario):
    """A report of the lost history reaches the hub after the restored hospital's recovery."""
    backup = scenario.deployment.create_backup(OWNER)
    scenario.is_lost = has_answer
    scenario.start_run()
    connection, call_id, body = scenario.lost_calls[0]
    scenario.is_lost = is_pull
    scenario.deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(5)
    connection._server.call_soon(connection._dispatch_call, call_id, body)
    scenario.simulation.run_for(1)
    assert scenario.finish()[0] == "delivered"


def check_exhausted_budget(scenario):
    """The only run that the budget allows loses its envelope, which the hub could have kept."""
    policy = {"budget": scenario.workload.epsilon, "accountant": "basic"}
    scenario.run_task(scenario.workload.set_policy(OWNER, policy))
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.outlast_deadline()
    scenario.stop_losing_calls()
    run_id = scenario.workload.start_run((DATASET,), DEADLINE_SECONDS * 1000)
    scenario.simulation.run_for(5)
    assert scenario.checker.hub.answers[run_id][OWNER] == "budget_exhausted"
    assert scenario.deployment.get_leader_state(OWNER).budgets.get_budget(DATASET).spent == 0


def check_revocation_before_hold(scenario):
    """A revocation commits while a computed run waits for the hub to answer a report."""
    workload = scenario.workload
    scenario.is_lost = is_report
    workload.start_operation(workload.set_policy(OWNER, {"request_cap": None}))
    scenario.simulation.run_for(0.5)
    scenario.run_id = scenario.submit_run(DEADLINE_SECONDS)
    scenario.simulation.run_for(2)
    workload.start_operation(workload.decide_request(workload.request_ids[0], DATASET, "revoke"))
    scenario.simulation.run_for(1)
    assert scenario.finish() == ("revoked", False)
    assert scenario.simulation.path_counts["candidate dropped: revoked"]


def check_crash_after_envelope(scenario):
    scenario.is_lost = has_envelope
    scenario.start_run()
    scenario.is_lost = lambda body: is_report(body) or opens_session(body)
    leader = scenario.deployment.groups[OWNER].find_leader()
    leader.crash()
    leader.start()
    scenario.outlast_deadline()
    assert scenario.finish() == ("deadline", True)


def check_full_window(scenario):
    """A slow hub has two reports outstanding, and answers a later receipt before an envelope."""

    async def delay_verdicts(commit_input, api, logged):
        outcomes = await commit_input(api, logged)
        answers = logged[1].answers if isinstance(logged, tuple) else ()
        await asyncio.sleep(1.5 if any(answer.partial for answer in answers) else 0.3)
        return outcomes

    policy = {"accountant": "basic", "request_cap": None, "researcher_cap": None}
    scenario.set_policy(escrow_allowance=scenario.workload.epsilon, **policy)
    with inject_bug(Injection(ReportApi, "commit_input", delay_verdicts)):
        for _ in range(6):
            scenario.run_id = scenario.submit_run()
        scenario.wait_for_answer(scenario.run_id)
    assert scenario.finish() == ("delivered", False)


def check_absent_hospital(scenario):
    for replica in scenario.list_replicas():
        replica.pause()
    assert scenario.wait_for_answer(scenario.submit_run(2)) == "deadline"


def check_jump_of_every_clock(scenario):
    deployment = scenario.deployment
    for name in (name for group in deployment.groups.values() for name in group.replicas):
        deployment.clock_offsets[name] = 400 * 86_400
    assert scenario.execute_run() == "delivered"
    scenario.simulation.run_for(10)


def check_unreachable_receipts(scenario):
    """No disk of the hub can read the receipt of a debit when a restored hospital asks for it."""
    # The setup draws a policy, which need not pay for four runs.
    caps = {"request_cap": None, "researcher_cap": None}
    scenario.set_policy(accountant="basic", budget=100 * scenario.workload.epsilon, **caps)
    deployment = scenario.deployment
    backup = deployment.create_backup(OWNER)
    # Only the receipt in a report with an envelope is stored in a blob.
    for _ in range(4):
        scenario.run_id = scenario.submit_run(DEADLINE_SECONDS)
        scenario.simulation.run_for(0.01)
    scenario.simulation.run_for(5)
    deployment.blob_outage_end_time = scenario.simulation.now + 10
    deployment.restore_backup(OWNER, backup)
    scenario.simulation.run_for(10)
    assert scenario.finish() == ("delivered", False)
    assert scenario.simulation.path_counts["item unreachable"]


SCENARIOS = {
    "absent hospital": check_absent_hospital,
    "jump of every clock": check_jump_of_every_clock,
    "full window": check_full_window,
    "unreachable receipts": check_unreachable_receipts,
    "revocation before the hold": check_revocation_before_hold,
    "crash after the envelope": check_crash_after_envelope,
    "refused envelope and exhausted budget": check_exhausted_budget,
    "delayed report": check_delayed_report,
    "repeated envelope": check_repeated_envelope,
    "undelivered claim": functools.partial(check_undelivered_claim, False, ("delivered", False)),
    "undelivered claim and import": functools.partial(
        check_undelivered_claim, True, ("restored", True)
    ),
    "paused hospital": check_paused_hospital,
    "pause after the receipt": check_pause_after_receipt,
    "paused leader": check_paused_leader,
    "lost envelope of the next leader": check_lost_envelope_of_the_next_leader,
    "restore": functools.partial(check_restore, "never"),
    "import and restore": functools.partial(check_restore, "unreceipted"),
    "receipted import and restore": functools.partial(check_restore, "receipted"),
    "restore and import": functools.partial(check_restore, "after"),
}


def _keep_first_sender(resume_debit, rule, resume, revocations):
    sender = rule._debits.find_debit(resume.terms.run_id).sender
    return resume_debit(rule, replace(resume, sender=sender), revocations)


def _claim_as_first_sender(build_claim, rule, debit, receipted_position, _sender, day):
    return build_claim(rule, debit, receipted_position, debit.sender, day)


# For each bug: its scenario, the violation, and its injections.
BUGS = {
    "ignoring the escrow window": ("full window", *RELEASE_BUGS["ignoring the escrow window"]),
    "opening a year on wall clocks alone": (
        "jump of every clock",
        *RELEASE_BUGS["opening a year on wall clocks alone"],
    ),
    "closing runs late": ("absent hospital", *HUB_BUGS["closing runs late"]),
    "reading an unreachable receipt as none": (
        "unreachable receipts",
        *HUB_BUGS["reading an unreachable receipt as none"],
    ),
    "checking revocation at proposal": (
        "revocation before the hold",
        *RELEASE_BUGS["checking revocation at proposal"],
    ),
    "keeping no witness of sent envelopes": (
        "crash after the envelope",
        *RELEASE_BUGS["keeping no witness of sent envelopes"],
    ),
    "ignoring the session fence": ("delayed report", *HUB_BUGS["ignoring the session fence"]),
    "delivering a recomputed partial with another value": (
        "undelivered claim and import",
        "a second value of one run",
        ACCEPT_ANY_VALUE,
        *SCAN_CURRENT_ROWS,
    ),
    "sending an envelope without evidence": (
        "pause after the receipt",
        "left after its run had closed",
        replace_result(HubLink, "is_run_open", True),
    ),
    "sending the envelope of another process": (
        "lost envelope of the next leader",
        "sent envelope is refunded",
        Injection(ReleaseRule, "resume_debit", _keep_first_sender),
        Injection(ReleaseRule, "build_claim", _claim_as_first_sender),
        replace_result(Sender, "may_send", True),
    ),
    "sending an envelope before its receipt": (
        "restore",
        *RECOVERY_BUGS["sending an envelope before its receipt"],
    ),
    "spending the charge of a refused envelope again": (
        "refused envelope and exhausted budget",
        *RELEASE_BUGS["spending the charge of a refused envelope again"],
    ),
}


def run_seeds(name):
    for seed in SEEDS:
        with open_scenario(seed) as scenario:
            SCENARIOS[name](scenario)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_has_the_expected_outcome(name):
    run_seeds(name)


@pytest.mark.parametrize("bug", BUGS)
def test_scenario_catches_deliberate_bug(bug):
    name, violation, *injections = BUGS[bug]
    with inject_bug(*injections), pytest.raises(AssertionError, match=violation):
        run_seeds(name)


def test_the_commitment_stops_a_second_value_from_other_rows():
    with inject_bug(*SCAN_CURRENT_ROWS):
        run_seeds("undelivered claim and import")


def test_a_repeated_report_omits_its_envelope_after_a_revocation():
    with open_scenario(0) as scenario:
        workload, scenario.is_lost = scenario.workload, has_envelope
        scenario.start_run()
        assert scenario.has_lost_envelope()
        workload.start_operation(
            workload.decide_request(workload.request_ids[0], DATASET, "revoke")
        )
        scenario.simulation.run_for(5)
        assert scenario.finish() == ("revoked", True)
