"""Deliberate bugs in the hub, in the form of release_mutations.RELEASE_BUGS."""

from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.requests import RequestTable
from riverbend.hub.state.verdicts import VerdictRule

_NO_QUORUM = "not on a quorum"
_LOST_DEBIT = "precedes the recovery|has no debit|noised again|omits a released|was undone"
_REVERSAL = "outcome .* became"

# network_campaign must catch these.
HUB_BUGS = {
    "referencing a blob after one copy": (
        _NO_QUORUM,
        (BlobStore, "write_blob", "self._map.voter_count // 2 + 1", "1"),
    ),
}

# hub_loss_campaign must catch these.
HUB_LOSS_BUGS = {
    "showing an outcome that no hospital has": (
        _REVERSAL,
        (
            RequestTable,
            "_announce_outcome",
            "self._confirm_without_witness(request_id)",
            "self.set_outcome(request_id, entry.outcome)",
        ),
    ),
    "deciding before the hospitals are synced": (
        _REVERSAL,
        (RequestTable, "find_doubt", "not self._owners.is_synced(owner)", "False"),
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
}
