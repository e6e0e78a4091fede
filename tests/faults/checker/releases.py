"""Rules that tie what owners sent and what clients received to the debits."""

import collections
import itertools
import math

from tests.faults import history
from tests.faults.checker.index import Violation, get_owner


def _get_first_verdict_time(index, owner, run_id, outcome):
    verdicts = index.verdicts.get((owner, run_id), [])
    return min((item.sent_at for item in verdicts if item.outcome == outcome), default=math.inf)


def check_debits(index):
    for log in index.ledgers.values():
        counts = collections.Counter(
            entry.run_id for entry in log.ledger.entries if isinstance(entry, history.Hold)
        )
        counts.subtract(
            entry.run_id for entry in log.ledger.entries if isinstance(entry, history.Supersession)
        )
        for run_id, count in counts.items():
            if count > 1:
                yield Violation("one_debit_per_run", log.dataset, (run_id, count))
        for hold in log.holds.values():
            if hold.request_id not in index.requests:
                continue
            run = index.runs.get(hold.run_id)
            if not run or (
                (hold.request_id, hold.epsilon)
                != (run.submission.request_id, run.submission.epsilon)
                or (hold.researcher, hold.parameters)
                != (run.submission.client, run.submission.parameters)
                or log.dataset not in run.submission.datasets
            ):
                yield Violation("debits_match_admitted_runs", log.dataset, hold)
            elif run.is_refused or not run.observations:
                yield Violation("refused_runs_spend_nothing", log.dataset, (hold, run.submissions))
            if hold.cost != hold.epsilon and not hold.rho:
                yield Violation("debits_cost_their_epsilon", log.dataset, hold)
            if log.get_state(hold.run_id) == "held":
                yield Violation("holds_are_resolved", log.dataset, hold)


def check_supersessions(index):
    """After a restore, a recovered debit with another value or charge may replace a held one."""
    for log in index.ledgers.values():
        entries = [
            item for item in log.ledger.entries if not isinstance(item, history.PolicyChange)
        ]
        open_holds = {}
        for entry, successor in itertools.zip_longest(entries, entries[1:]):
            if isinstance(entry, history.Hold):
                open_holds[entry.run_id] = entry
            elif isinstance(entry, history.Settlement):
                for run_id in entry.settled + entry.voided:
                    open_holds.pop(run_id, None)
            elif isinstance(entry, history.Supersession):
                hold = open_holds.pop(entry.run_id, None)
                if not (
                    hold
                    and log.owner in index.restored_at
                    and isinstance(successor, history.Hold)
                    and successor.is_recovered
                    and successor.run_id == hold.run_id
                    and (successor.commitment, successor.cost, successor.year)
                    != (hold.commitment, hold.cost, hold.year)
                ):
                    yield Violation("superseded_debits_are_replaced", log.dataset, (hold, entry))


def check_charges(index):
    for run in index.runs.values():
        for dataset in run.submission.datasets:
            log = index.ledgers.get(dataset)
            if not log:
                yield Violation("ledgers_are_recorded", dataset, run.id)
            elif run.result and log.owner in run.result.partials:
                yield from _check_contribution(run, log)
            elif run.result and log.get_state(run.id) == "settled" and not _is_value_lost(run, log):
                yield Violation("excluded_owners_are_not_charged", run.id, (dataset, run.result))


def _is_value_lost(run, log):
    """An accepted strict debit stays charged when a restore of every disk has erased its value."""
    hold = log.holds[run.id]
    return run.result.excluded.get(log.owner) == "lost" and hold.is_recovered and not hold.is_escrow


def _check_contribution(run, log):
    hold, debit = log.holds.get(run.id), log.debits.get(run.id)
    if log.get_state(run.id) in (None, "voided"):
        yield Violation("released_partials_are_charged", run.id, (log.dataset, hold, debit))
    elif hold.commitment != run.result.commitments[log.owner] or (
        debit and debit.partial not in (None, run.result.partials[log.owner])
    ):
        yield Violation("released_partial_is_the_stored_one", run.id, (hold, debit, run.result))


def check_owner_answers(index):
    commitments = {}
    # Unlike index.answers, this includes the answers that a restore has erased.
    for answer in index.list_events(history.OwnerAnswer):
        key, commitment = (answer.owner, answer.run_id), answer.commitment
        if commitment and commitments.setdefault(key, commitment) != commitment:
            yield Violation("one_envelope_per_run", answer.run_id, answer)
    logs = {get_owner(dataset): log for dataset, log in index.ledgers.items()}
    for (owner, run_id), answers in index.answers.items():
        envelopes = {(item.commitment, item.envelope_digest) for item in answers if item.commitment}
        # A restored hospital seals the same value again.
        restored_at = index.restored_at.get(owner, -math.inf)
        period_count = len({item.sent_at > restored_at for item in answers if item.commitment})
        if len(envelopes) > period_count:
            yield Violation("one_envelope_per_run", run_id, answers)
        if run_id not in index.runs or owner not in logs:
            continue
        if envelopes and run_id in logs[owner].unsent_ids:
            yield Violation("refunded_envelopes_never_left", run_id, answers)
        hold = logs[owner].holds.get(run_id)
        accepted_at = _get_first_verdict_time(index, owner, run_id, "accepted")
        for answer in answers:
            if answer.decline_reason and not answer.commitment:
                continue
            if not hold or answer.commitment not in ("", hold.commitment):
                yield Violation("claims_have_a_saved_debit", run_id, (answer, hold))
            elif (
                answer.commitment
                and not hold.is_escrow
                and (answer.sent_at < accepted_at or logs[owner].get_state(run_id) != "settled")
            ):
                yield Violation("strict_envelopes_follow_acceptance", run_id, (answer, hold))


def check_tapped_releases(index):
    """Also shows that the tap misses nothing, without which the rules on answers could not fail."""
    tapped_owners = {owner for owner, _ in index.answers}
    for run in index.runs.values():
        for owner in tapped_owners.intersection(run.result.commitments) if run.result else ():
            if owner not in index.restored_at and not any(
                answer.commitment == run.result.commitments[owner]
                and answer.sent_at < run.results[0].completed_at
                for answer in index.answers.get((owner, run.id), [])
            ):
                yield Violation("released_partials_were_sent", run.id, owner)


def check_hub_verdicts(index):
    for (owner, run_id), verdicts in index.verdicts.items():
        run = index.runs.get(run_id)
        if run and run.result and run.result.excluded.get(owner) == "removed":
            # A removal refuses the delivery of an accepted strict claim.
            refused_at = _get_first_verdict_time(index, owner, run_id, "refused")
            verdicts = [item for item in verdicts if item.sent_at >= refused_at] or verdicts
        if len({verdict.outcome for verdict in verdicts}) > 1:
            yield Violation("hub_verdicts_are_final", run_id, verdicts)
        answers = index.answers.get((owner, run_id), [])
        if run and run.result and not any(answer.decline_reason for answer in answers):
            is_accepted = verdicts[0].outcome == "accepted"
            if is_accepted != (owner in run.result.contributors):
                yield Violation("results_match_hub_verdicts", run_id, (verdicts[0], run.result))
    tapped_owners = {owner for owner, _ in index.answers}
    for log in index.ledgers.values():
        for run_id in log.holds.keys() & index.runs.keys() if log.owner in tapped_owners else ():
            refused_at = _get_first_verdict_time(index, log.owner, run_id, "refused")
            if log.get_state(run_id) == "voided" and refused_at == math.inf:
                yield Violation("voids_follow_a_refusal", run_id, log.holds[run_id])
