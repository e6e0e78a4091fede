"""Rules that tie what owners sent and what clients received to the debits."""

import bisect
import collections
import itertools
import math

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import Violation, get_owner


def check_debits(index):
    for log in index.ledgers.values():
        counts = collections.Counter(
            entry.run_id for entry in log.ledger.entries if isinstance(entry, history.Hold)
        )
        for run_id, count in counts.items():
            if count > 1:
                yield Violation("one_debit_per_run", log.dataset, (run_id, count))
        for hold in log.holds.values():
            if hold.request_id not in index.requests:
                continue
            run = index.runs.get(hold.run_id)
            if not run or (
                (hold.request_id, hold.run_epsilon or hold.epsilon)
                != (run.submission.request_id, run.submission.epsilon)
                or (hold.researcher, hold.parameters)
                != (run.submission.client, run.submission.parameters)
                or log.dataset not in run.submission.datasets
            ):
                yield Violation("debits_match_admitted_runs", log.dataset, hold)
            elif run.is_refused or not run.observations:
                yield Violation("refused_runs_spend_nothing", log.dataset, (hold, run.submissions))
            if hold.charge != hold.epsilon and not hold.rho:
                yield Violation("debits_cost_their_epsilon", log.dataset, hold)
            if log.get_state(hold.run_id) == "held":
                yield Violation("holds_are_resolved", log.dataset, hold)


def check_early_debits(index):
    for log in index.ledgers.values():
        awaited_ids, blocked_ids = set(), set()
        for entry in log.ledger.entries:
            match entry:
                case history.Hold(commitment=""):
                    awaited_ids.add(entry.run_id)
                case history.Settlement():
                    awaited_ids.difference_update(entry.refunded)
                case history.LoggedDecision() if entry.kind != "approve":
                    blocked_ids.add(entry.request_id)
                case history.Commitment() if entry.run_id in log.holds:
                    if entry.run_id not in awaited_ids:
                        yield Violation("early_debits_get_one_value", log.dataset, entry)
                    if log.holds[entry.run_id].request_id in blocked_ids and not entry.is_recovered:
                        yield Violation("no_value_follows_a_refusal", log.dataset, entry)
                    awaited_ids.discard(entry.run_id)


def check_charges(index):
    for run in index.runs.values():
        for dataset in run.submission.datasets:
            log = index.ledgers.get(dataset)
            if not log:
                yield Violation("ledgers_are_recorded", dataset, run.id)
            elif run.result and log.owner in run.result.partials:
                yield from _check_contribution(run, log)
            elif (
                run.result
                and log.get_state(run.id) == "settled"
                and not _is_in_other_closure(index, run, log.owner)
            ):
                yield Violation("excluded_owners_are_not_charged", run.id, (dataset, run.result))


def _is_in_other_closure(index, run, owner):
    return any(owner in item.result.partials for item in index.other_closures.get(run.id, ()))


def _check_contribution(run, log):
    hold, debit = log.holds.get(run.id), log.debits.get(run.id)
    if log.get_state(run.id) in (None, "voided"):
        yield Violation("released_partials_are_charged", run.id, (log.dataset, hold, debit))
    elif hold.commitment != run.result.commitments[log.owner] or (
        debit and debit.partial not in (None, run.result.partials[log.owner])
    ):
        yield Violation("released_partial_is_the_stored_one", run.id, (hold, debit, run.result))


def check_provisional_results(index):
    logs = {log.owner: log for log in index.ledgers.values()}
    for read in index.list_events(history.ProvisionalRead):
        shown, final = read.view and read.view.result, index.runs[read.run_id].result
        for owner in logs.keys() & (shown.partials if shown else ()):
            if "refunded" in logs[owner].states.get(read.run_id, ()):
                yield Violation("provisional_partials_are_never_refunded", read.run_id, read)
            # A later generation of the hub may exclude the owner, whose charge is then reserved.
            has_contributed = final and owner in final.partials and not logs[owner].losses
            is_kept = has_contributed or (final and final.generation == shown.generation)
            if is_kept and final.partials.get(owner) != shown.partials[owner]:
                yield Violation("provisional_partials_are_final", read.run_id, (read, final))


def _belongs_to_lost_debit(index, log, envelope):
    """A run that both copies have lost can be submitted again, and get a debit after the loss."""
    submitted_at, hold = index.runs[envelope.run_id].submitted_at, log.holds[envelope.run_id]
    return index.has_double_loss(log.owner, submitted_at, envelope.sent_at) and any(
        envelope.sent_at < loss.recorded_at and loss.position < hold.position
        for loss in log.losses
        if not hold.is_recovered
    )


def check_owner_answers(index):
    logs = {get_owner(dataset): log for dataset, log in index.ledgers.items()}
    for (owner, run_id), answers in index.answers.items():
        envelopes = [item for item in answers if item.commitment]
        if any(item.envelope_digest == history.UNKNOWN_UPLOAD for item in answers):
            yield Violation("keys_follow_their_upload", run_id, answers)
        # A restored hospital seals the same value again.
        period_count = len({index.count_restores(owner, item.sent_at) for item in envelopes})
        if (
            len({item.commitment for item in envelopes}) > 1
            or len({item.envelope_digest for item in envelopes}) > period_count
        ):
            yield Violation("one_envelope_per_run", run_id, envelopes)
        if run_id not in index.runs or owner not in logs:
            continue
        if "refunded" in logs[owner].states.get(run_id, ()) and any(
            not _belongs_to_lost_debit(index, logs[owner], item) for item in envelopes
        ):
            yield Violation("refunded_envelopes_never_left", run_id, answers)
        hold = logs[owner].holds.get(run_id)
        for answer in answers:
            is_claim = answer.commitment or not answer.decline_reason
            if is_claim and (not hold or answer.commitment not in ("", hold.commitment)):
                yield Violation("claims_have_a_saved_debit", run_id, (answer, hold))


def _find_widest_windows(log):
    """Return, by run id, the widest escrow window from a debit until its last transition."""
    windows, first_indexes, widest = [0], {}, {}
    for entry, transitions in log.steps:
        if isinstance(entry, history.PolicyChange):
            windows.append(entry.escrow_window)
        for run_id in (item.hold.run_id for item in transitions):
            widest[run_id] = max(windows[first_indexes.setdefault(run_id, len(windows) - 1) :])
    return widest


def _list_sender_changes(index, owner):
    """Return the times at which another process can have become the leader of owner."""
    answers = (item for item in index.list_events(history.OwnerAnswer) if item.owner == owner)
    pairs = itertools.pairwise(sorted(answers, key=lambda item: item.sent_at))
    times = [second.sent_at for first, second in pairs if first.node != second.node]
    starts = (item for item in index.list_events(history.Fault) if item.action == "start")
    return sorted(
        times + [item.injected_at for item in starts if item.targets[0].startswith(owner)]
    )


def _list_flights(index, log):
    """Yield each hold with the times of its envelope's first transmission and of its verdict.

    A new leader cannot tell which earlier envelopes have left, so none of those counts.
    """
    changes = _list_sender_changes(index, log.owner)
    for run_id in log.holds.keys() & index.runs.keys():
        answers = index.answers.get((log.owner, run_id), ())
        sent_at = min((item.sent_at for item in answers if item.commitment), default=math.inf)
        verdicts = index.verdicts.get((log.owner, run_id), ())
        answered_at = min((item.sent_at for item in verdicts), default=math.inf)
        submitted_at = index.runs[run_id].submitted_at
        is_same_sender = bisect.bisect(changes, submitted_at) == bisect.bisect(changes, sent_at)
        if sent_at < answered_at and is_same_sender:
            later_changes = changes[bisect.bisect(changes, sent_at) :]
            yield log.holds[run_id], sent_at, min([answered_at, *later_changes[:1]])


def _list_window_uses(index):
    """Yield, as each envelope leaves, its charge, those in flight before it, and its window."""
    for log in index.ledgers.values():
        windows, changes = _find_widest_windows(log), []
        for hold, sent_at, answered_at in _list_flights(index, log):
            changes += [(sent_at, hold.charge, hold.run_id), (answered_at, -hold.charge, "")]
        total = 0
        for time, charge, run_id in sorted(changes):
            if charge > 0:
                yield charge, total, windows[run_id], log.dataset, (run_id, time, total)
            total += charge


def count_filled_windows(index):
    """Return how many envelopes have left no room in the escrow window for an equal one."""
    return sum(total + 2 * charge > size for charge, total, size, *_ in _list_window_uses(index))


def check_escrow_windows(index):
    for charge, total, size, dataset, evidence in _list_window_uses(index):
        # A larger envelope goes alone.
        if total and total + charge > size:
            yield Violation("envelopes_stay_within_the_window", dataset, evidence)


def check_tapped_releases(index):
    """Also shows that the tap misses nothing, without which the rules on answers could not fail."""
    tapped_owners = {owner for owner, _ in index.answers}
    for run in index.runs.values():
        for owner in tapped_owners.intersection(run.result.commitments) if run.result else ():
            if not any(
                answer.commitment == run.result.commitments[owner]
                and answer.sent_at < run.results[0].completed_at
                for answer in index.answers.get((owner, run.id), [])
            ):
                yield Violation("released_partials_were_sent", run.id, owner)


def check_hub_verdicts(index):
    for (owner, run_id), verdicts in index.verdicts.items():
        run = index.runs.get(run_id)
        lost_at = index.find_run_loss(run) if run else math.inf
        outcomes = {item.outcome for item in verdicts if item.sent_at < lost_at}
        # A run that is resumed asks the owners again that it had excluded, and keeps the others.
        if not run or index.may_have_epoch(HUB_GROUP, *run.get_span()):
            is_resumed = not (run and run.result) or run.result.is_resumed or lost_at < run.ended_at
            outcomes -= {"interrupted", "refused"} if is_resumed else {"interrupted"}
        if len(outcomes) > 1 or "interrupted" in outcomes:
            yield Violation("hub_verdicts_are_final", run_id, verdicts)
        elif outcomes and run and run.ended_at < lost_at:
            is_accepted = "accepted" in outcomes
            if is_accepted != (owner in run.result.contributors):
                yield Violation("results_match_hub_verdicts", run_id, (verdicts, run.result))
    tapped_owners = {owner for owner, _ in index.answers}
    for log in index.ledgers.values():
        for run_id in log.holds.keys() & index.runs.keys() if log.owner in tapped_owners else ():
            outcomes = {item.outcome for item in index.verdicts.get((log.owner, run_id), ())}
            if log.states[run_id][1:2] == ["reserved"] and outcomes <= {"accepted"}:
                yield Violation("voids_follow_a_refusal", run_id, log.holds[run_id])
