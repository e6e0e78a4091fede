"""Deliberate bugs in the release protocol. mutations.py has those of consensus."""

from riverbend.hub.deadlines import Deadlines
from riverbend.hub.request_api import RequestApi
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.requests import RequestTable
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.owner import api
from riverbend.owner.leader import reports, session
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.recovery import Recovery
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.state import release
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.changes import Changes
from riverbend.owner.state.debits import Debits
from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.restoration import Restoration
from tests.simulation.fake_workers import FakeWorker

_OBSTACLE_CHECK = "if obstacle := self.find_obstacle(run):"
# A recovery also refuses the changes of earlier epochs, which hides two of these bugs.
_SKIP_EPOCH_CHECK = (Restoration, "_list_abandoned_changes", "return {", "return set() and {")


def _skip_obstacle(reason):
    """Leave an obstacle to the scheduler's check, which precedes the proposal."""
    check = f"if (obstacle := self.find_obstacle(run)) and obstacle != {reason!r}:"
    return (ReleaseRule, "hold_debit", _OBSTACLE_CHECK, check)


# For each bug: a pattern of the violation that it must cause, then mutate_function's arguments
# for each function that it changes.
RELEASE_BUGS = {
    "sending before commit": (
        "without a committed debit",
        (
            RunServer,
            "_try_run",
            "hold = Hold(",
            "from riverbend.protocol.hub_calls import Answer, Report; "
            "report = Report(0, answers=[Answer(terms.run_id, partial=candidate.partial)]); "
            "self._link.tasks.create_task(self._link.call_hub(report)); "
            "hold = Hold(",
        ),
    ),
    "checking the budget at proposal": ("exceed the budget", _skip_obstacle("budget_exhausted")),
    "checking revocation at proposal": ("committed revocation", _skip_obstacle("revoked")),
    "voiding on a timeout": (
        "voided without the hub's refusal",
        (
            ReportStream,
            "_send_report",
            "outcomes = await self._link.client.call(call, timeout_seconds)",
            "task = self._link.tasks.create_task(self._link.call_hub(call)); "
            "done, _ = await __import__('asyncio').wait([task], timeout=1); "
            "outcomes = task.result() if done else [2] * len(call.answers)",
        ),
    ),
    "noising again on retry": (
        "a second value was sent|two values of one run",
        (FakeWorker, "_create_candidate", "task.noise_secret", "self._simulation.now"),
        (RunServer, "_try_run", "if result is None:", "if result in (None, release.HELD):"),
        (
            ReleaseRule,
            "hold_debit",
            "return obstacle",
            "[setattr(debit, 'partial', hold.candidate.partial) for debit in "
            "self._debits.outbox.values() if debit.entry.run_id == run.run_id]; "
            "return obstacle",
        ),
    ),
    "local read at the hub": (
        "a status omits",
        (RequestApi, "_get_request_status", "await self._read_barrier()", "pass"),
    ),
    "local read at an owner": (
        "a read omits|not a listed data owner",
        (api.OwnerApi, "_begin_read", "await self._replica.read_barrier()", "pass"),
    ),
    "skipping recovery": (
        "precedes the recovery",
        (Recovery, "confirm_ledger", "await self._recover_records(session, epoch)", "0"),
    ),
    "recovering no revocation": (
        "acknowledged revocation",
        (Restoration, "_recover_entry", "self._governance.record_decision", ""),
    ),
    "ignoring the session fence": (
        "precedes the recovery|has no debit|noised again",
        (OwnerTable, "get_session", "record.session != session or", ""),
        (HubState, "_count_report", "report.number > record.report_number + 1", "False"),
    ),
    "sending a strict partial with its claim": (
        "before its settlement",
        (reports, "build_claim", "debit.entry.is_escrow or debit.is_settled", "True"),
        (ReportStream, "_is_receipted", "not debit.entry.is_escrow", "False"),
    ),
    "forgetting voided escrow": (
        "exceed the allowance",
        (release, "choose_mode", " - budget.escrow_voided", ""),
    ),
    "charging a late owner": (
        "settled without the hub's acceptance",
        (ReleaseRule, "settle_debits", "outcome == Outcome.REFUSED", "False"),
    ),
    "keeping a voided value": (
        "still stored",
        (Debits, "void_debit", "DELETE FROM plaintexts", "SELECT 1 FROM plaintexts"),
    ),
    "refunding in the new year": (
        "totals contradict|exceed the budget|malformed",
        (Debits, "adjust_budget", "entry.dataset, entry.year", "entry.dataset"),
    ),
    "lowering a budget below what is spent": (
        "set below what is spent",
        (Budgets, "change_policy", "if not charges.is_within_budget(", "if not bool("),
    ),
    "opening a year on one clock": (
        "without a majority of clocks",
        (session, "choose_next_year", "vote_count > replica_count // 2", "True"),
    ),
    "acknowledging a decision before the hub": (
        "omits an acknowledged|after an acknowledged",
        (api.OwnerApi, "_decide_request", "self._state.reported_position >= position", "True"),
    ),
    "acknowledging a change before the hub": (
        "acknowledged change of .* was undone",
        (api.OwnerApi, "wait_for_receipt", "self._state.reported_position >=", "2**62 >="),
    ),
    "applying a delayed change over a recovered one": (
        "acknowledged change of .* was undone",
        (Restoration, "_mark_recovered", "self._changes.mark_changed(subject)", "pass"),
    ),
    "repeating a delayed change after a recovery": (
        "acknowledged change of .* was undone",
        (Restoration, "_is_stale", "return not started_after_receipts and", "return False and"),
        _SKIP_EPOCH_CHECK,
    ),
    "applying a change that started in a lost history": (
        "acknowledged change of .* was undone",
        (Changes, "_is_stale", "not has_start or", ""),
        _SKIP_EPOCH_CHECK,
    ),
    "sending an envelope before its receipt": (
        "before the receipt of its debit",
        (ReportStream, "_is_receipted", "return ", "return True or "),
    ),
    "spending the charge of a refused envelope again": (
        "sent envelopes exceed the budget",
        (ReleaseRule, "_find_exceeded_limit", "charges.add_reserve(total)", "total"),
    ),
    "refunding a sent envelope": (
        "refunded envelope was sent",
        (Sender, "_is_unsent", "position not in self._sent_positions", "True"),
    ),
    "refunding the envelope of another process": (
        "refunded envelope was sent",
        (Sender, "_is_unsent", "math.inf", "0"),
    ),
    "keeping no witness of sent envelopes": (
        "refunded envelope was sent",
        (Sender, "record_sent", "self._write_witness()", "pass"),
    ),
    "answering for no envelope as a follower": (
        "refund of every unsent envelope",
        (DebitQueue, "_take_verdicts", "debits.refused_senders | ", ""),
    ),
    "reading a budget before the recovery": (
        "budget omits a released partial",
        (Restoration, "are_budgets_current", "self.confirmed_epoch < epoch or", ""),
    ),
    "rejecting an integrated request": (
        "outcome .* became rejected",
        (
            RequestTable,
            "record_decision",
            "self._on_change(decision.request_id)",
            "state == 'revoked' and self.set_outcome(decision.request_id, 'rejected')",
        ),
    ),
    "integrating without the last approval": (
        "integrated without an approval|omits an acknowledged decision",
        (
            RequestTable,
            "derive_outcome",
            "approval_count = dataset",
            "approval_count + 1 >= dataset",
        ),
    ),
    "accepting a late claim": (
        "settled without the hub's acceptance",
        (VerdictRule, "record_answer", "previous in CHARGED_ANSWERS", "True"),
    ),
    "closing runs late": (
        "outlasted its deadline",
        (Deadlines, "track_run", "+ _get_duration_seconds", "+ 2 * _get_duration_seconds"),
    ),
}
