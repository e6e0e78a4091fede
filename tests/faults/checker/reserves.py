"""Rules that separate reserved debits from unresolved ones, whose partial may have been read.

A data owner may raise her budget by what is reserved, so a readable partial must not count there.
"""

import collections

from tests.faults import history
from tests.faults.checker.index import Violation


def _replay_unresolved_holds(log):
    """Yield the holds that are unresolved after each entry, by run id, in one changing dict."""
    lost_ids, reserved_holds, unresolved_holds = set(), {}, {}
    for entry, transitions in log.steps:
        run_ids = entry.run_ids if isinstance(entry, history.LostVerdicts) else []
        lost_ids.update(run_ids)
        for hold, previous_state, state in transitions:
            reserved_holds.pop(hold.run_id, None)
            if state == "reserved":
                reserved_holds[hold.run_id] = hold
            if (previous_state, state) == ("settled", "reserved"):
                lost_ids.add(hold.run_id)
            elif state == "transferred" and hold.run_id in lost_ids:
                lost_ids.add(entry.run_id)
            elif state in ("settled", "refunded"):
                lost_ids.discard(hold.run_id)
        for run_id in [*run_ids, *(item.hold.run_id for item in transitions)]:
            unresolved_holds.pop(run_id, None)
            if run_id in lost_ids and run_id in reserved_holds:
                unresolved_holds[run_id] = reserved_holds[run_id]
        yield unresolved_holds


def replay_budget_reads(log, year):
    """Yield each entry, with the (view, reserved, unresolved) that a read shows after it."""
    confirmed_charge = previous_total = 0
    steps = zip(log.replay_budget(year), _replay_unresolved_holds(log), strict=True)
    for (entry, budget, remaining), holds in steps:
        total = budget.limit - budget.spent - remaining
        if isinstance(entry, history.BudgetConfirmation):
            confirmed_charge += total - previous_total
        unresolved = confirmed_charge + sum(h.charge for h in holds.values() if h.year == year)
        previous_total = total
        yield entry, (budget, total - unresolved, unresolved)


def _list_readable_keys(index):
    """Return the (owner, run id) of each partial that the hub has accepted or shown."""
    keys = {
        key for key, items in index.verdicts.items() if "accepted" in (v.outcome for v in items)
    }
    reads = index.list_events(history.ProvisionalRead)
    results = [(read.run_id, read.view.result) for read in reads if read.view and read.view.result]
    results += [(item.run_id, item.result) for item in index.list_events(history.OtherClosure)]
    return keys | {(owner, run_id) for run_id, result in results for owner in result.partials}


def check_unresolved_debits(index):
    readable_keys, tapped_owners = _list_readable_keys(index), {key[0] for key in index.answers}
    for log in index.ledgers.values():
        sync_log, final_ids = index.get_sync_log(log.owner), {}
        # By run id: whether the debit has been unresolved at any position.
        was_unresolved = collections.defaultdict(bool)
        for entry, final_ids in zip(log.ledger.entries, _replay_unresolved_holds(log), strict=True):
            for run_id in getattr(entry, "run_ids", getattr(entry, "reserved", ())):
                was_unresolved[run_id] |= run_id in final_ids
            is_checked = isinstance(entry, history.LostVerdicts) and index.has_faults
            if is_checked and not sync_log.may_lack_verdicts(entry.recorded_at):
                yield Violation("unresolved_debits_follow_an_epoch", log.dataset, entry)
        source_ids = {hold.reserved_run_id for hold in log.holds.values()}
        for run_id in log.holds.keys() & index.runs.keys() - source_ids:
            debit, key = log.debits.get(run_id), (log.owner, run_id)
            if debit and (debit.state == "unresolved") != (run_id in final_ids):
                yield Violation("debit_list_matches_the_ledger", log.dataset, debit)
            is_hidden = log.states[run_id][-1] == "reserved" and run_id not in final_ids
            outcomes = {item.outcome for item in index.verdicts.get(key, ())}
            lacks_refusal = (
                "reserved" in log.states[run_id]
                and "refunded" not in log.states[run_id]
                and not was_unresolved[run_id]
                and log.owner in tapped_owners
                and "refused" not in outcomes
            )
            if ((is_hidden and key in readable_keys) or lacks_refusal) and not (
                index.has_double_loss(log.owner, *index.runs[run_id].get_span())
            ):
                yield Violation("readable_debits_are_unresolved", run_id, log.holds[run_id])
