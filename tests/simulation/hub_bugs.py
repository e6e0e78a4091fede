"""Deliberate bugs in the hub, in the form of release_mutations.RELEASE_BUGS."""

from riverbend.hub.blobs.maintenance import StoreMaintenance
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.reports import ReportApi
from riverbend.hub.gateway_api import GatewayApi
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state.blobs import BlobTable
from riverbend.hub.state.lost_results import LostResults
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.membership import MembershipTable
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.requests import RequestTable
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.owner.state.released_partials import ReleasedPartials

_NO_QUORUM = "not on a quorum"
_LOST_DEBIT = "precedes the recovery|has no debit|noised again|omits a released|was undone"
_REVERSAL = "outcome .* became"

# network_campaign must catch these.
HUB_BUGS = {
    "referencing a blob after one copy": (
        _NO_QUORUM,
        (BlobStore, "write_chunk", "self._map.voter_count // 2 + 1", "1"),
    ),
    "counting the copy of an earlier incarnation": (
        _NO_QUORUM,
        (BlobTable, "check_quorum", "current_count < blob.quorum_count", "False"),
    ),
    "collecting without a fence": (
        _NO_QUORUM,
        (
            StoreMaintenance,
            "_collect_garbage",
            "await self._link.call(messages.FenceStore())",
            "pass",
        ),
    ),
    "repairing no blob": (
        _NO_QUORUM,
        (StoreMaintenance, "_run_pass", "sorted(missing_ids)", "[]"),
    ),
    "keeping a refused envelope": (
        "erasure of refused envelopes",
        (HubState, "_apply_report_group", "len(adopted), erasures)", "len(adopted))"),
    ),
    "keeping an unreferenced blob": (
        "erasure of refused envelopes",
        (StoreMaintenance, "_collect_garbage", "count >= ORPHAN_PASS_COUNT", "False"),
    ),
    "keeping an unreferenced chunk": (
        "erasure of refused envelopes",
        (StoreMaintenance, "_collect_garbage", "sorted(orphan_ids - garbage_ids)", "()"),
    ),
    "applying a report that overtakes another": (
        "receipts have a gap",
        (HubState, "_count_report", "report.number > record.report_number + 1", "False"),
    ),
    "reading an unreachable receipt as none": (
        _LOST_DEBIT,
        (
            ReportApi,
            "open_session",
            "for sequence, receipt in await self._read_receipts(caller.group, 2**62, 1):",
            "read = self._read_receipts(caller.group, 2**62, 1)\n"
            "        [page] = await asyncio.gather(read, return_exceptions=True)\n"
            "        for sequence, receipt in page if isinstance(page, list) else ():",
        ),
    ),
    "forgetting the verdicts of an archived run": (
        "settled without the hub's acceptance",
        (
            VerdictRule,
            "_decide_answer",
            "_get_outcome(owner not in entry.refused_owners)",
            "Outcome.UNKNOWN_RUN",
        ),
    ),
    "admitting an archived run again": (
        "UNIQUE constraint failed: runs.id",
        (
            HubState,
            "_admit_run",
            "if entry := self.runs.find_entry(admission.run_id):",
            "if (entry := self.runs.find_entry(admission.run_id)) and entry.run:",
        ),
    ),
    "reading a run without a barrier": (
        "stale or invented|no run has the id",
        (GatewayApi, "_find_runs", "await self._pass_barrier()", "pass"),
    ),
    "answering from a stale feed": (
        "answered a revoked caller",
        (ReplicaLink, "check_caller", "await self._feed_checks.submit_input(None)", "pass"),
    ),
}

# hub_loss_campaign must catch these.
HUB_LOSS_BUGS = {
    "showing an outcome that no hospital has": (
        _REVERSAL,
        (
            RequestTable,
            "_announce_outcome",
            "self._replace_witnesses(request_id)",
            "self.set_outcome(request_id, entry.outcome)",
        ),
    ),
    "deciding before the hospitals are synced": (
        _REVERSAL,
        (RequestTable, "find_doubt", "self._owners.find_recovery_error()", "None"),
    ),
    "forgetting the outcome of a lost request": (
        _REVERSAL,
        (
            RequestTable,
            "apply_outcome",
            "self._defer_report(request_id, owner, None, outcome)",
            "0",
        ),
    ),
    "closing an inherited run before its hospitals are synced": (
        "complete run became|contributor was excluded",
        (VerdictRule, "can_announce_expiry", "not self._is_inherited(run)", "True"),
    ),
    "ignoring the verdicts that hospitals hold": (
        "complete run became|contributor was excluded",
        (HubState, "_apply_ledger_changes", "report.verdicts.items()", "()"),
    ),
    "refusing an envelope that may have been released": (
        "released partial has no debit",
        (VerdictRule, "_decide_lost_claim", "= _may_have_left(answer, partial)", "= False"),
    ),
    "charging before the witnesses are synced": (
        "refusal became a charge",
        (VerdictRule, "_decide_lost_claim", "and may_be_refuted", "and False"),
    ),
    "showing an approval that an unsynced hospital may have revoked": (
        "omits an acknowledged rejection",
        (OwnerTable, "list_uncertain_owners", "self.may_know_outcomes(name)", "False"),
    ),
    "ignoring the declines of a lost history": (
        "a decline became",
        (
            VerdictRule,
            "_decide_answer",
            "if run and owner not in run.owners:",
            "if run and owner not in run.owners or answer.decline_reason and not is_synced:",
        ),
    ),
    "forgetting the removals of a lost history": (
        "change of membership was undone",
        (MembershipTable, "_apply_entry", "key > (change.number, change.is_removed)", "False"),
    ),
    "excluding a removed hospital that may have contributed": (
        "released partial has no debit|contributor was excluded|complete run became",
        (VerdictRule, "_exclude_removed_owner", "(is_uncertain and", "(False and"),
    ),
    "ignoring the partials that hospitals return": (
        "result that its hospitals hold was lost",
        (LostResults, "_rebuild_run", "_UNKNOWN in answers", "True"),
    ),
    "keeping no partial that a restored hospital fetches": (
        "result that its hospitals hold was lost",
        (ReleasedPartials, "keep_partial", "and partial:", "and False:"),
    ),
    "ignoring a witness": (
        "refusal became a charge",
        (VerdictRule, "apply_expiry", "owner in entry.excluded_owners:", "owner in ():"),
    ),
}
