"""Deliberate bugs in a hospital's normal path."""

import asyncio
import functools
import os
from unittest import mock

from msgspec.structs import replace

from riverbend.owner.api import OwnerApi
from riverbend.owner.leader import session
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.escrow_window import EscrowWindow
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.changes import Changes
from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.run_records import RunRecords
from riverbend.privacy import charges
from riverbend.protocol import ledger
from riverbend.protocol.hub_calls import Answer, Outcome, Report
from riverbend.system.errors import UnavailableError
from tests.simulation.fake_workers import FakeWorker
from tests.simulation.injection import Injection, limit_to_caller, replace_result


async def _send_candidate(compute_candidate, server, offer):
    candidate = await compute_candidate(server, offer)
    report = Report(0, answers=[Answer(offer.terms.run_id, partial=candidate.partial)])
    server._link.tasks.create_task(server._link.call_hub(report))
    return candidate


async def _refuse_on_timeout(send_report, stream, report, claims):
    try:
        async with asyncio.timeout(1):
            return await send_report(stream, report, claims)
    except TimeoutError:
        return [Outcome.REFUSED] * len(claims)


def _draw_fresh_noise(create_candidate, worker, task, *arguments):
    return create_candidate(worker, replace(task, noise_secret=os.urandom(32)), *arguments)


async def _read_without_barrier(begin_ledger_read, api, *arguments):
    if api._state.ledger.is_confirmed:
        return api._list_own_datasets(*arguments)
    return await begin_ledger_read(api, *arguments)


def _accept_every_verdict(settle_debits, rule, settle):
    settle_debits(rule, replace(settle, verdicts=[(key, True) for key, _ in settle.verdicts]))


def _charge_open_year(add_charge, budgets, debit, *arguments):
    add_charge(budgets, replace(debit, year=budgets.year), *arguments)


async def _skip_receipt(entry_type, wait_for_receipt, api, position, *arguments):
    if not (
        position and isinstance(api._state.ledger.read_record(position).get_content(), entry_type)
    ):
        await wait_for_receipt(api, position, *arguments)


async def _call_unknown_outcome_stale(commit_change, api, command):
    try:
        return await commit_change(api, command)
    except UnavailableError:
        return None


def _forget_own_envelopes(is_unsent, sender, position, sender_id):
    return sender_id == sender.id or is_unsent(sender, position, sender_id)


def _answer_for_strangers(is_unsent, sender, position, sender_id):
    is_stranger = sender_id not in (sender.id, *sender._predecessors)
    return is_stranger or is_unsent(sender, position, sender_id)


def _ignore_committed_refusals(take_verdicts, queue):
    with mock.patch.object(queue._state.debits, "refused_senders", {}):
        return take_verdicts(queue)


def _skip_check_at_commit(name):
    """Leave a check to the leader, which makes it before the proposal."""
    return limit_to_caller(ReleaseRule, "hold_debit", replace_result(ReleaseRule, name))


def _choose_current_publication(_, server, debit):
    return server._state.governance.datasets[debit.entry.dataset]


# The commitment or the pinned inputs must stop a second value even if a leader scans other rows.
SCAN_CURRENT_ROWS = (
    replace_result(ReleaseRule, "has_lost_rows", False),
    Injection(RunServer, "_choose_publication", _choose_current_publication),
)
ACCEPT_ANY_VALUE = replace_result(ReleaseRule, "is_debited_value", True)

# For each bug: a pattern of the violation that it must cause, and then its injections.
RELEASE_BUGS = {
    "sending before commit": (
        "without a committed debit",
        Injection(RunServer, "_compute_candidate", _send_candidate),
    ),
    "checking the budget at proposal": (
        "exceed the budget",
        _skip_check_at_commit("find_exceeded_limit"),
    ),
    "checking revocation at proposal": (
        "committed revocation",
        _skip_check_at_commit("find_prohibition"),
    ),
    "voiding on a timeout": (
        "voided without the hub's refusal",
        Injection(ReportStream, "_send_report", _refuse_on_timeout),
    ),
    "noising again on retry": (
        "a second value of one run",
        Injection(FakeWorker, "_create_candidate", _draw_fresh_noise),
        replace_result(ReleaseRule, "needs_recomputation", True),
        ACCEPT_ANY_VALUE,
    ),
    "local read at an owner": (
        "a read omits|not a listed data owner",
        Injection(OwnerApi, "_begin_ledger_read", _read_without_barrier),
    ),
    "ignoring the escrow window": (
        "exceed the escrow window",
        replace_result(EscrowWindow, "may_send", True),
    ),
    "charging a late owner": (
        "settled without the hub's acceptance",
        Injection(ReleaseRule, "settle_debits", _accept_every_verdict),
    ),
    "keeping a refunded value": ("still stored", replace_result(RunRecords, "erase_values")),
    "refunding in the new year": (
        "totals contradict|exceed the budget|malformed",
        Injection(Budgets, "add_charge", _charge_open_year),
    ),
    "lowering a budget below what is spent": (
        "below what is spent",
        limit_to_caller(
            Budgets, "build_policy_entry", replace_result(charges, "is_within_budget", True)
        ),
    ),
    "opening a year on one clock": (
        "without a majority of clocks",
        Injection(
            session,
            "choose_next_year",
            lambda choose, year, hub_clock, *_: choose(year, hub_clock, [hub_clock], 1),
        ),
    ),
    "opening a year on wall clocks alone": (
        "wall clocks alone opened",
        Injection(Budgets, "may_open_year", lambda _, budgets, year: year > budgets.year),
    ),
    "acknowledging a decision before the hub": (
        "omits an acknowledged",
        Injection(
            OwnerApi, "wait_for_receipt", functools.partial(_skip_receipt, ledger.DecisionEntry)
        ),
    ),
    "acknowledging a change before the hub": (
        "acknowledged change of .* was undone",
        Injection(
            OwnerApi,
            "wait_for_receipt",
            functools.partial(_skip_receipt, ledger.PolicyEntry | ledger.DataOwnerEntry),
        ),
        replace_result(OwnerApi, "_confirm_read", False),
    ),
    "showing an unreceipted record as confirmed": (
        "as confirmed that a restore can undo|confirmed debit has no receipt",
        replace_result(OwnerApi, "_confirm_read", True),
    ),
    "applying a delayed change over a later one": (
        "acknowledged change of .* was undone",
        replace_result(Changes, "is_overtaken", False),
    ),
    "starting a change again after an unknown outcome": (
        "applied twice",
        Injection(OwnerApi, "commit_change", _call_unknown_outcome_stale),
    ),
    "spending the charge of a refused envelope again": (
        "reserve exceed the budget",
        limit_to_caller(
            ReleaseRule,
            "find_exceeded_limit",
            Injection(charges, "add_reserve", lambda _, budget: budget),
        ),
    ),
    "refunding a sent envelope": (
        "sent envelope is refunded",
        Injection(Sender, "_is_unsent", _forget_own_envelopes),
    ),
    "refunding the envelope of another process": (
        "sent envelope is refunded",
        Injection(Sender, "_is_unsent", _answer_for_strangers),
    ),
    "keeping no witness of sent envelopes": (
        "sent envelope is refunded",
        limit_to_caller(Sender, "record_sent", replace_result(Sender, "_write_witness")),
    ),
    "answering for no envelope as a follower": (
        "refund of every unsent envelope",
        Injection(DebitQueue, "_take_verdicts", _ignore_committed_refusals),
    ),
}
