"""Rules about zero debits, refinements, takeovers and pacing."""

from tests.faults.checker.index import Violation


def check_reusing_debits(index):
    for log in index.ledgers.values():
        if error := log.ledger.model_error:
            yield Violation("reuse_and_pacing_follow_the_model", log.dataset, error)
        for hold in log.holds.values():
            if (hold.reused_run_ids or hold.reserved_run_id) and hold.run_id in index.runs:
                reuse = index.runs[hold.run_id].submission.reuse
                request = index.requests[hold.request_id].submission
                if not (request.is_shared or request.reuse_days if reuse is None else reuse):
                    yield Violation("only_consenting_runs_reuse", log.dataset, hold)


def check_draws(index):
    """Every draw that any client has seen must be the only one of a debit that pays for it."""
    for log in index.ledgers.values():
        digests = {}
        for run_id in log.holds.keys() & index.runs.keys():
            hold, result = log.holds[run_id], index.runs[run_id].result
            if not result or hold.commitment != result.commitments.get(log.owner):
                continue
            if result.charges.get(log.owner, hold.charge) != hold.charge:
                yield Violation("results_state_their_charges", run_id, (hold, result))
            for draw_id, digest in result.draws.get(log.owner, {}).items():
                payer = log.holds.get(draw_id)
                is_paid = payer and payer.epsilon and "refunded" not in log.states[draw_id]
                is_listed = draw_id in (run_id, *hold.reused_run_ids)
                if not (is_paid and is_listed and digests.setdefault(draw_id, digest) == digest):
                    yield Violation("released_draws_are_paid_for", run_id, (hold, draw_id, payer))
