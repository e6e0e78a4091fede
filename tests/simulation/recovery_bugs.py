"""Deliberate bugs in each rule of recovery, in the form of release_bugs.RELEASE_BUGS."""

import functools
from unittest import mock

from msgspec.structs import replace

from riverbend.hub.gateway.results import ResultReader
from riverbend.hub.gateway.runs import RunApi
from riverbend.hub.listings import Listings
from riverbend.hub.state import votes
from riverbend.hub.state.recovery.generations import Generations
from riverbend.hub.state.recovery.results import ResultRecovery
from riverbend.hub.state.run import Phase
from riverbend.owner.api import OwnerApi
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.state import recovery
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.debits import ANY_SENDER
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.kept_requests import KeptRequests
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.run_records import RunRecords
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import LeaderEntry
from tests.simulation.hub_bugs import accept_instead_of
from tests.simulation.injection import Injection, limit_to_caller, replace_result


def _keep_closed_runs(interrupt_runs, results):
    with mock.patch.object(results._runs, "closed", {}):
        interrupt_runs(results)


def _show_uncommitted_closure(prepare_status, reader, run, *arguments, **options):
    if run.phase == Phase.CLOSED:
        closure = reader._credentials.sign("closure", encode(run.build_closure()))
        run = replace(run, phase=Phase.FINAL, closure=closure)
    return prepare_status(reader, run, *arguments, **options)


def _reply_without_signature(_, api, _caller, call, found, address=""):
    arguments = (call.omits_partials, call.generation, address)
    return api._results.load_status(call.run_id, found, *arguments)


def _ignore_researchers(merge_records, results, logged, adopted_items):
    if logged.holder:
        merge_records(results, logged, adopted_items)


def _replace_earlier_debit(hold_debit, rule, hold, revocations):
    query = "UPDATE debits SET run_id = position WHERE run_id = ?"
    rule._debits._store.execute(query, (hold.terms.run_id,))
    return hold_debit(rule, hold, revocations)


def _refund_without_sender(settle_debits, rule, settle):
    debits = [
        rule._debits.outbox.get(key) for key, is_accepted in settle.verdicts if not is_accepted
    ]
    settle_debits(rule, settle)
    positions = [debit.position for debit in debits if debit and debit.sender == ANY_SENDER]
    rule._record_events((rule._debits.read_debit(key), "never_sent") for key in positions)


def _omit_leader_record(follows_epoch, append_entry, ledger, entry, *arguments):
    is_omitted = isinstance(entry, LeaderEntry) and entry.follows_epoch == follows_epoch
    return ledger.position * is_omitted or append_entry(ledger, entry, *arguments)


def _ignore_blocks(update_request, governance, key, **fields):
    fields.pop("block_position", None)
    update_request(governance, key, **fields)


def _read_unconfirmed_dataset(begin_ledger_read, api, caller, dataset=None):
    return api._begin_read(caller, dataset) if dataset else begin_ledger_read(api, caller)


def _prefer_blocks(derive_vote, records):
    return derive_vote(records if "veto" in records else dict(reversed(records.items())))


def _trust_unsynced_decisions(get_request_status, listings, sequence):
    with mock.patch.object(listings._state.owners, "unsynced_names", set()):
        return get_request_status(listings, sequence)


def _ignore_memberships(merge_network_records, generations, command):
    merge_network_records(generations, replace(command, memberships=[]))


_LOST_RESULT = "result that its hospitals hold was lost"

# By rule. hub_loss_campaign must catch these.
RULE_BUGS = {
    "generations": {
        "continuing an earlier attempt": (
            "later generation continues an attempt",
            replace_result(ResultRecovery, "interrupt_runs"),
        ),
        "signing the close of an earlier generation": (
            "later generation signed a closure",
            Injection(ResultRecovery, "interrupt_runs", _keep_closed_runs),
        ),
    },
    "closures": {
        "showing a closure before its commit": (
            "shown before its commit",
            Injection(ResultReader, "prepare_status", _show_uncommitted_closure),
            Injection(RunApi, "_finish_read", _reply_without_signature),
        ),
        "ignoring the closures that researchers return": (
            "returned closure was ignored",
            Injection(ResultRecovery, "merge_records", _ignore_researchers),
        ),
        "keeping no closure at a hospital": (
            _LOST_RESULT,
            replace_result(RunRecords, "store_closures"),
        ),
        "ignoring the partials that hospitals return": (
            _LOST_RESULT,
            replace_result(ResultRecovery, "_adopt_partial", False),
        ),
        "keeping no partial that a restored hospital fetches": (
            _LOST_RESULT,
            replace_result(RunRecords, "lacks_any_partial", False),
        ),
    },
    "resumption": {
        "debiting each attempt": (
            "a run has two debits",
            Injection(
                RunServer,
                "_prepare_resume",
                lambda _, server, offer, debit: server._prepare_hold(offer),
            ),
            replace_result(ReleaseRule, "has_debit", False),
            Injection(ReleaseRule, "hold_debit", _replace_earlier_debit),
        ),
        "awaiting every hospital": (
            "an absent hospital blocks",
            Injection(
                Generations,
                "find_window_error",
                lambda _, generations: generations.find_absence_error(generations._owners.records),
            ),
        ),
    },
    "no guessed charge": {
        "charging an interrupted or unknown run": (
            "accepts an excluded owner",
            accept_instead_of(Outcome.INTERRUPTED),
        ),
        "refunding after a restart": (
            "sent envelope is refunded",
            Injection(ReleaseRule, "settle_debits", _refund_without_sender),
        ),
    },
    "one ledger in two copies": {
        "sending an envelope before its receipt": (
            "before the receipt of its debit",
            replace_result(ReleaseRule, "is_receipted", True),
        ),
        "omitting the record of an epoch": (
            "before the receipt of its leader",
            Injection(Ledger, "append_entry", functools.partial(_omit_leader_record, True)),
        ),
        "omitting the record of a leader": (
            "before the receipt of its leader",
            Injection(Ledger, "append_entry", functools.partial(_omit_leader_record, False)),
        ),
        "skipping recovery": (
            "continues without the debit|noised again|omits a released partial",
            replace_result(recovery, "should_adopt", False),
        ),
        "recovering no revocation": (
            "undid an acknowledged revocation",
            limit_to_caller(
                recovery.Recovery,
                "_replay_records",
                Injection(Governance, "_update_request", _ignore_blocks),
            ),
        ),
        "reading a budget before the recovery": (
            "budget omits a released partial",
            Injection(OwnerApi, "_begin_ledger_read", _read_unconfirmed_dataset),
            replace_result(OwnerApi, "_wait_for_verdicts"),
        ),
    },
    "double loss": {
        "continuing after a double loss": (
            "continues after a double loss",
            replace_result(recovery, "is_double_loss", False),
        ),
        "spending an unconfirmed budget": (
            "precedes the confirmation of the budget",
            limit_to_caller(
                ReleaseRule,
                "find_prohibition",
                replace_result(Budgets, "needs_confirmation", False),
            ),
        ),
        "keeping the approvals of a double loss": (
            "precedes the renewed approval",
            replace_result(Governance, "needs_approval", False),
        ),
    },
    "votes": {
        "letting the hub order the decisions": (
            "rejected without the votes",
            Injection(votes, "derive_vote", _prefer_blocks),
        ),
        "counting unconfirmed votes": (
            "vote of an unsynced hospital",
            replace_result(votes.VoteTable, "is_vote_counted", True),
        ),
        "calling a request pending before its hospitals are synced": (
            "outcome .* became pending",
            replace_result(Generations, "find_outcome_error"),
        ),
        "returning no decided request": (
            "decided request was lost",
            replace_result(KeptRequests, "iterate_changes", ()),
        ),
        "showing an approval that an unsynced hospital may have revoked": (
            "omits an acknowledged rejection",
            Injection(Listings, "get_request_status", _trust_unsynced_decisions),
        ),
        "forgetting the removals of a lost history": (
            "change of membership was undone",
            Injection(Generations, "merge_network_records", _ignore_memberships),
        ),
    },
}
RECOVERY_BUGS = {name: bug for bugs in RULE_BUGS.values() for name, bug in bugs.items()}
