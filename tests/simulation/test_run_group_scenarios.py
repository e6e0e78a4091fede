"""Each rule of the run groups holds in its scripted history, which fails without that rule."""

import pytest
from msgspec.structs import replace

from riverbend.hub.groups import calls
from riverbend.hub.groups.context import GroupContext
from riverbend.hub.groups.governance import GovernanceRole
from riverbend.hub.groups.slot_moves import SlotMover
from riverbend.hub.state.groups.leases import GrantedLeases, HeldLeases
from riverbend.hub.state.groups.rules import GroupRules
from riverbend.hub.state.groups.slots import SlotTable
from riverbend.hub.state.recovery.generations import Generations
from riverbend.hub.state.requests import RequestTable
from riverbend.owner.leader import debit_queue, run_groups
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state import release
from tests.simulation import run_group_scenarios as scenarios
from tests.simulation.injection import Injection, inject_bug, replace_result


async def _merge_only_in_governance(merge_routing, context, documents):
    if context.state.groups.is_governance:
        await merge_routing(context, documents)


def _keep_governance_records(end_generation, generations, is_history_lost):
    has_records = generations._store.get_setting("has_governance_records")
    end_generation(generations, is_history_lost)
    generations._store.set_setting("has_governance_records", has_records)


def _report_without_ending(_, leases, command):
    return leases.get_usage(command.key.request_id, command.key.researcher)


def _keep_reported_flags(_, leases, generation):
    leases._store.set_setting("governance_generation", generation)


def _accept_incomplete_usages(record_usages, rules, command):
    record_usages(rules, replace(command, complete_generation=rules._generations.current))


def _ignore_holder(record_returned_runs, rules, _holder, after_sequence):
    record_returned_runs(rules, "", after_sequence)


def _check_only_own_attempt(check_attempt, requests, run_id, attempt_id, *arguments):
    check_attempt(requests, run_id + attempt_id.hex(), attempt_id, *arguments)


def _follow_own_ledger(create_follower, state, _):
    return create_follower(state, lambda: state.ledger.position)


_TWO_GROUPS, _EXCEEDED = "two groups admitted one run", "max_runs is exceeded"
# The history, the violation and the injection of each bug.
BUGS = {
    "a slot is acquired without its run ids": (
        scenarios.repeat_run_after_moves,
        _TWO_GROUPS,
        replace_result(SlotMover, "_copy_run_ids", set()),
    ),
    "a source lists its runs without stopping": (
        scenarios.submit_at_source_that_missed_move,
        _TWO_GROUPS,
        Injection(GroupContext, "merge_routing", _merge_only_in_governance),
    ),
    "a restored group trusts its routing table": (
        scenarios.roll_back_source_after_move,
        _TWO_GROUPS,
        Injection(Generations, "end_generation", _keep_governance_records),
    ),
    "a source hands over before its hospitals have synced": (
        scenarios.move_while_holder_of_lost_run_is_absent,
        _TWO_GROUPS,
        replace_result(GroupRules, "find_handover_error"),
    ),
    "the runs admitted after the loss of a move are not announced": (
        scenarios.roll_back_move_while_its_holders_are_absent,
        _TWO_GROUPS,
        replace_result(SlotTable, "mark_misrouted_runs"),
    ),
    "a run that returns after its slot's handover is not announced": (
        scenarios.remove_holder_before_loss_and_move,
        _TWO_GROUPS,
        replace_result(GroupRules, "record_returned_runs"),
    ),
    "the next group does not await a holder that was removed after the source's loss": (
        scenarios.remove_holder_between_loss_and_move,
        _TWO_GROUPS,
        replace_result(GroupRules, "find_key_error"),
    ),
    "only the source's own state shows that it has handed over": (
        scenarios.erase_source_again_before_holder_returns,
        _TWO_GROUPS,
        Injection(GroupRules, "record_returned_runs", _ignore_holder),
    ),
    "a restored group reuses the lease of its lost runs": (
        scenarios.roll_back_used_lease_while_holder_is_absent,
        _EXCEEDED,
        replace_result(GroupRules, "_check_reported_runs"),
    ),
    "a refusal holds only for the copies of its own call": (
        scenarios.deliver_earlier_call_after_refusal,
        "a refused submission was admitted",
        Injection(RequestTable, "check_attempt", _check_only_own_attempt),
    ),
    "a group trusts its refusals after a loss": (
        scenarios.deliver_earlier_call_after_erasure,
        f"was admitted in {scenarios.FIRST}",
        replace_result(Generations, "record_lost_refusals"),
    ),
    "a handover does not say that refusals were lost": (
        scenarios.deliver_earlier_call_after_erasure,
        f"was admitted in {scenarios.SECOND}",
        Injection(calls, "Handover", lambda create, *fields: create(*fields[:2], False)),
    ),
    "a run group ignores its lease": (
        scenarios.exhaust_max_runs,
        _EXCEEDED,
        replace_result(HeldLeases, "check_admission"),
    ),
    "the governance group uses leased runs": (
        scenarios.exhaust_max_runs,
        _EXCEEDED,
        replace_result(GrantedLeases, "check_admission"),
    ),
    "a recall leaves the lease in force": (
        scenarios.exhaust_max_runs,
        _EXCEEDED,
        Injection(HeldLeases, "end_lease", _report_without_ending),
    ),
    "no lease is recalled": (
        scenarios.exhaust_max_runs,
        "refused below max_runs",
        replace_result(GovernanceRole, "_recall_leases", False),
    ),
    "a lease outlasts its group's restore": (
        scenarios.roll_back_recalled_lease,
        _EXCEEDED,
        replace_result(HeldLeases, "discard_leases"),
    ),
    "a restored governance group does not wait for usages": (
        scenarios.roll_back_granted_leases,
        _EXCEEDED,
        replace_result(GroupRules, "_check_usages_complete"),
    ),
    "usages are not reported to a new generation": (
        scenarios.roll_back_granted_leases,
        _EXCEEDED,
        Injection(HeldLeases, "set_generation", _keep_reported_flags),
    ),
    "usages count as complete before the hospitals have returned their runs": (
        scenarios.erase_all_groups_together,
        _EXCEEDED,
        Injection(GroupRules, "_record_usages", _accept_incomplete_usages),
    ),
    "a refused submission is forgotten with its slot": (
        scenarios.deliver_refused_submission_after_move,
        "a refused submission was admitted",
        replace_result(SlotTable, "store_locations"),
    ),
    "hospitals return nothing to a run group": (
        scenarios.erase_each_group,
        "a result was lost",
        replace_result(run_groups.RunGroupSession, "_return_records"),
    ),
    "a returned run proves no rollback": (
        scenarios.roll_back_while_holder_of_closure_is_absent,
        "resumed unasked",
        replace_result(Generations, "record_returned_run"),
    ),
    "a membership is acknowledged before the run groups have it": (
        scenarios.run_just_after_removal,
        "membership is ignored",
        replace_result(GovernanceRole, "distribute_records", []),
    ),
    "an envelope for a run group does not wait for its receipt": (
        scenarios.repeat_run_after_moves,
        "before the receipt of its debit",
        Injection(run_groups, "ReceiptFollower", _follow_own_ledger),
    ),
    "a failed group keeps its part of the escrow window": (
        scenarios.cut_power_with_envelope_in_flight,
        "stopped another's run",
        replace_result(HubLink, "is_hub_fresh", True),
    ),
    "the debits of a group without a session fill the escrow window": (
        scenarios.cut_power_with_envelope_in_flight,
        "stopped another's run",
        Injection(debit_queue, "DeliveryRoute", lambda create, *_: create(lambda: True, bool)),
    ),
    "a debit does not name its group": (
        scenarios.offer_debited_run_in_second_group,
        "serves a second group",
        replace_result(release, "is_debited_group", True),
    ),
}


@pytest.mark.parametrize("play_history", dict.fromkeys(bug[0] for bug in BUGS.values()))
def test_scripted_history_keeps_every_promise(play_history):
    scenarios.run_scenario(play_history, seed=0)


@pytest.mark.parametrize("bug", BUGS)
def test_scripted_history_catches_deliberate_bug(bug):
    play_history, violation, injection = BUGS[bug]
    with inject_bug(injection), pytest.raises(AssertionError, match=violation):
        scenarios.run_scenario(play_history, seed=0)
