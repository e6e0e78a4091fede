"""Applies every rule to a history, and summarizes what the history contained."""

import collections

from tests.faults import history
from tests.faults.checker import (
    budgets,
    bursts,
    governance,
    privacy_loss,
    releases,
    reserves,
    restores,
    reuse,
    runs,
)
from tests.faults.checker.index import HistoryIndex

_CHECKS = (
    governance.check_request_reads,
    governance.check_unknown_decisions,
    governance.check_run_admission,
    governance.check_ledger_governance,
    governance.check_logged_decisions,
    governance.check_revocations,
    runs.check_errors,
    runs.check_run_reads,
    runs.check_generations,
    runs.check_closures,
    runs.check_recovery,
    runs.check_results,
    runs.check_exclusions,
    runs.check_values,
    runs.check_noise,
    runs.check_listings,
    releases.check_debits,
    releases.check_early_debits,
    releases.check_escrow_windows,
    releases.check_charges,
    releases.check_provisional_results,
    releases.check_owner_answers,
    releases.check_tapped_releases,
    releases.check_hub_verdicts,
    budgets.check_ledger_integrity,
    budgets.check_transitions,
    budgets.check_limits,
    budgets.check_policies,
    budgets.check_audit_views,
    budgets.check_budget_bounds,
    budgets.check_budget_reads,
    reserves.check_unresolved_debits,
    privacy_loss.check_zcdp_holds,
    privacy_loss.check_years,
    restores.check_losses,
    reuse.check_reusing_debits,
    reuse.check_draws,
)
_EXAMPLES_PER_RULE = 3
_MAX_EXAMPLE_LENGTH = 2000


def format_counts(counts):
    return [f"{count:>9,}  {name}" for name, count in sorted(counts.items()) if count]


class Report:
    """The violations in events.

    deadline_slack_seconds also holds each run to its deadline, which is promised only while the
    hub is available.
    """

    @history.suspend_garbage_collection()
    def __init__(self, events, deadline_slack_seconds=None):
        self.index = HistoryIndex(events)
        self.violations = [
            violation
            for check in _CHECKS
            for violation in check(self.index)
            if not restores.is_excused(self.index, violation)
        ]
        if deadline_slack_seconds is not None:
            self.violations += runs.check_deadlines(self.index, deadline_slack_seconds)
        self.counts = self._count_events() + bursts.count_bursts(self.index)

    def _count_events(self):
        counts = collections.Counter()
        for event in self.index.events:
            if isinstance(event, history.Operation):
                counts[f"{type(event).__name__} {event.error or 'ok'}"] += 1
                if isinstance(event, history.ProvisionalRead) and event.view:
                    counts["Provisional result"] += event.view.state == "running"
            elif isinstance(event, history.Fault):
                counts[f"Fault {event.action}"] += 1
            elif isinstance(event, history.ValueCheck):
                counts["Partial compared with its exact values"] += event.partial_count
            elif isinstance(event, history.ExportCheck):
                counts["Audit export"] += 1
                counts["Audit export's release"] += event.release_count
            elif isinstance(event, history.HubVerdict):
                counts[f"HubVerdict {event.outcome}"] += 1
        for request in self.index.requests.values():
            counts[f"Request {min(request.outcomes, default='pending')}"] += 1
            counts["Request read with an unknown decision"] += sum(
                "unknown" in item.view.decisions.values() for item in request.observations
            )
        for run in self.index.runs.values():
            if run.result:
                counts[f"Run {run.results[0].view.state}"] += 1
                counts["Run with the default min_contributors"] += (
                    run.submission.min_contributors is None
                )
                counts["Run resumed"] += run.result.is_resumed
                counts["Run with another closure"] += run.id in self.index.other_closures
                counts.update(f"Exclusion {reason}" for reason in run.result.excluded.values())
        for log in self.index.ledgers.values():
            counts["Double loss"] += len(log.losses)
            holds = (entry for entry in log.ledger.entries if isinstance(entry, history.Hold))
            counts["Debit early"] += sum(not hold.commitment for hold in holds)
            for run_id, hold in log.holds.items():
                counts[f"Debit {log.get_state(run_id)}"] += 1
                counts["Debit voided and refunded"] += "refunded" in log.states[run_id]
                counts["Debit zcdp"] += bool(hold.rho)
                debit = log.debits.get(run_id)
                counts["Debit voided and unresolved"] += bool(debit and debit.state == "unresolved")
                counts["Debit recovered"] += bool(
                    debit and debit.state == "settled" and not debit.partial
                )
        for answers in self.index.answers.values():
            claims = [answer.commitment for answer in answers if not answer.decline_reason]
            counts["Claim sent"] += len(claims)
            counts["Claim repeated"] += len(claims) - len(set(claims))
            # An owner repeats the claim of an envelope that may have arrived as a query.
            counts["Claim repeated"] += bool(claims and claims[0] and "" in claims)
        counts["Envelope that filled the escrow window"] = releases.count_filled_windows(self.index)
        counts["RunRead 1 s after the deadline, hub undisturbed"] = len(
            list(runs.list_late_reads(self.index))
        )
        return counts

    def __str__(self):
        lines = format_counts(self.counts) + bursts.describe_bursts(self.index)
        by_rule = collections.defaultdict(list)
        for violation in self.violations:
            by_rule[violation.rule].append(violation)
        for rule, violations in by_rule.items():
            lines.append(f"{len(violations):>9,}  VIOLATION {rule}")
            lines += [str(item)[:_MAX_EXAMPLE_LENGTH] for item in violations[:_EXAMPLES_PER_RULE]]
        return "\n".join([*lines, f"{len(self.violations):>9,}  violations in total"])
