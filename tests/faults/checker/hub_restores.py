"""What docs/guarantees.md allows in a history in which every disk of the hub was restored."""

import math

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import get_owner

# A hospital's ledger holds every other reason, or the revocation that causes it.
_EXCLUSIONS_BY_HUB = {"deadline", "removed"}
# These need the hub's log.
_SUSPENDED_RULES = {
    "acknowledged_writes_are_found",
    "admitted_runs_end",
    "hub_verdicts_are_final",
    "listings_are_current",
    "max_runs_is_enforced",
    "request_reads_are_monotonic",
    "request_state_follows_from_decisions",
    "results_match_hub_verdicts",
    "run_count_is_current",
    "run_reads_are_monotonic",
    "run_refusals_have_a_cause",
}


def _list_restore_times(events):
    return [
        event.injected_at
        for event in events
        if isinstance(event, history.Fault)
        and (event.action, event.targets) == ("restore_group", [HUB_GROUP])
    ]


def drop_unanswered_results(events):
    """A run that ended before a restore, without any hospital's answer, may be computed after."""
    restored_at = max(_list_restore_times(events), default=-math.inf)
    declines = {
        (event.run_id, event.owner, event.decline_reason)
        for event in events
        if isinstance(event, history.OwnerAnswer) and event.decline_reason
    }

    def is_repeatable(event):
        if not (isinstance(event, history.RunRead) and event.view):
            return False
        reasons = {
            reason
            for owner, reason in event.view.owners.items()
            if reason != "revoked" or (event.run_id, owner, reason) in declines
        }
        return reasons and reasons <= _EXCLUSIONS_BY_HUB and event.invoked_at < restored_at

    return [event for event in events if not is_repeatable(event)]


def is_excused(index, violation):
    """Tell whether a restore of the hub in index explains violation."""
    if HUB_GROUP not in index.restored_at:
        return False
    if violation.rule == "excluded_owners_are_not_charged":
        # The envelope may have left, and no hospital had committed the exclusion.
        verdicts = index.verdicts.get((get_owner(violation.evidence[0]), violation.subject), [])
        return any(verdict.outcome == "unknown_run" for verdict in verdicts)
    if violation.rule == "refused_runs_spend_nothing":
        # The lost history admitted the run, and its reply never reached the client.
        return any(
            item.invoked_at < time
            and (time < item.completed_at or item.error in history.INDEFINITE_ERRORS)
            for time in _list_restore_times(index.events)
            for item in violation.evidence[1]
        )
    if violation.rule == "reads_reflect_decisions":
        decision, read = violation.evidence
        return read.view.decisions.get(decision.dataset) == "unknown"
    return violation.rule in _SUSPENDED_RULES
