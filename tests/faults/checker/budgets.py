"""Rules about ledgers and budgets: the limit, the debits' states and linearizable reads."""

import bisect
import collections
import heapq
import itertools
import math

from tests.faults import history
from tests.faults.checker.index import Violation
from tests.faults.checker.reserves import replay_budget_reads

_GENESIS_HASH = "00" * 32

# A hospital that has a session commits the hub's verdict within this time.
_MAX_VERDICT_SECONDS = 10


def check_ledger_integrity(index):
    for log in index.ledgers.values():
        ledger = log.ledger
        hashes = [_GENESIS_HASH, *(own_hash for _, own_hash in ledger.chain)]
        for position, (previous_hash, _) in enumerate(ledger.chain, start=1):
            if previous_hash != hashes[position - 1]:
                yield Violation("ledger_is_hash_chained", log.dataset, position)
        for address, (position, head_hash) in ledger.heads.items():
            if position <= len(ledger.chain) and head_hash != hashes[-1]:
                yield Violation("replicas_agree_on_the_ledger", log.dataset, (address, position))
        for run_id in (log.holds.keys() | log.debits.keys()) & index.runs.keys():
            debit, hold = log.debits.get(run_id), log.holds.get(run_id)
            has_value = index.find_loss(log.owner, *index.runs[run_id].get_span()) == math.inf
            if (
                not debit
                or debit.get_ledger_state() != log.get_state(run_id)
                or (debit.state == "settled" and has_value and not debit.partial)
            ):
                yield Violation("debit_list_matches_the_ledger", log.dataset, (hold, debit))
            elif "settled" not in log.states[run_id] and debit.partial is not None:
                yield Violation("unsettled_values_are_hidden", log.dataset, debit)


def check_transitions(index):
    for log in index.ledgers.values():
        for item in (item for _, transitions in log.steps for item in transitions):
            run = index.runs.get(item.hold.run_id)
            match item.previous_state, item.state:
                case (None, "held") | ("held", "settled" | "reserved") | ("reserved", "refunded"):
                    pass
                case "reserved", "transferred":
                    pass
                case _, "refunded":
                    yield Violation("refunds_follow_one_verdict", log.dataset, item)
                # An interrupted run was resumed, or a closure came back to a hub that had lost it.
                case "reserved", "settled" if not run or _was_interrupted(index, run):
                    pass
                # The hub lost the acceptance, and the run was resumed without this owner.
                case "settled", "reserved" if run and index.find_run_loss(run) < math.inf:
                    pass
                case _:
                    yield Violation("settlements_are_final", log.dataset, item)


def _was_interrupted(index, run):
    return (run.result and run.result.is_resumed) or index.find_run_loss(run) < math.inf


def check_limits(index):
    for log in index.ledgers.values():
        for year in {hold.year for hold in log.holds.values()}:
            for entry, budget, remaining in log.replay_budget(year):
                # After a double loss, a ledger takes over the debits of both copies unchecked.
                if entry.is_recovered and log.losses:
                    continue
                is_hold = isinstance(entry, history.Hold)
                if budget.spent > budget.limit or (is_hold and remaining < 0):
                    yield Violation(
                        "debits_stay_within_budget", log.dataset, (entry, budget, remaining)
                    )


def check_policies(index):
    for log in index.ledgers.values():
        for entry, scope, cap, spent in log.replay_caps():
            is_new_debit = isinstance(entry, history.Hold) and not entry.is_recovered
            if is_new_debit and (not cap or (entry.charge and spent > cap)):
                yield Violation("debits_stay_within_caps", log.dataset, (entry, scope, cap, spent))
    for change in index.list_events(history.BudgetChange):
        if change.view and change.view.limit != change.limit:
            yield Violation("budget_changes_take_effect", change.dataset, change)


def check_audit_views(index):
    for log in index.ledgers.values():
        totals = collections.Counter()
        for run_id, hold in log.holds.items():
            if hold.charge and log.get_state(run_id) != "voided":
                totals.update(dict.fromkeys((hold.researcher, hold.request_id), hold.charge))
        spending = log.ledger.spending
        if spending is not None and spending != totals:
            difference = spending.items() ^ totals.items()
            yield Violation("spending_matches_the_ledger", log.dataset, difference)
    for event in index.list_events(history.ExportCheck):
        if event.error:
            yield Violation("audit_exports_verify", event.dataset, event.error)


def _list_releases(index, log, year):
    """Return (time, charge) for each partial of year, at the time that a client first had it."""
    return sorted(
        (run.results[0].completed_at, hold.charge)
        for run_id, hold in log.holds.items()
        if (run := index.runs.get(run_id))
        and run.result
        and log.owner in run.result.partials
        and hold.year == year
        and not index.has_double_loss(log.owner, *run.get_span())
    )


def _find_unsettled_time(index, run):
    """Return from when a released partial of run can have a reserved debit, or infinity.

    The debit of an interrupted run, or one whose verdict a restored hub lacks, is reserved until
    its hospital gets the acceptance or the closure. A client can have the result before that.
    """
    is_resumed = run.result and run.result.is_resumed
    return run.ended_at if is_resumed else max(run.ended_at, index.find_run_loss(run))


def _may_await_verdict(index, log, start_time, read):
    """A sync that follows start_time, and every fault before read, by some time ends the wait."""
    faults = index.list_events(history.Fault)
    times = (item.injected_at for item in faults if item.injected_at < read.completed_at)
    quiet_at = max([start_time, *times]) + _MAX_VERDICT_SECONDS
    return not index.get_sync_log(log.owner).has_sync(quiet_at, read.invoked_at)


def check_budget_bounds(index):
    """Unlike check_budget_reads, this also covers the reads before and during a recovery."""
    for dataset in index.budget_operations.keys() & index.ledgers.keys():
        log, operations = index.ledgers[dataset], index.budget_operations[dataset]
        # Only a later double loss can undo what a read has shown as confirmed.
        losses = index.get_sync_log(log.owner).double_losses if log.losses else ()
        last_lost_at = max((loss.ended_at for loss in losses), default=-math.inf)
        late_charges = [
            (_find_unsettled_time(index, index.runs[run_id]), log.holds[run_id].charge)
            for run_id in log.holds.keys() & index.runs.keys()
            if log.states[run_id][-2:] == ["reserved", "settled"]
        ]
        for year in {item.view.year for item in operations if item.view}:
            releases = _list_releases(index, log, year)
            amounts = {(item.limit, item.spent) for _, item, _ in log.replay_budget(year)}
            totals = list(itertools.accumulate((charge for _, charge in releases), initial=0))
            for read in (item for item in operations if item.view and item.view.year == year):
                released = totals[bisect.bisect_left(releases, (read.invoked_at,))]
                late_items = [item for item in late_charges if item[0] < read.completed_at]
                unsettled = sum(charge for _, charge in late_items)
                if late_items and not _may_await_verdict(index, log, max(late_items)[0], read):
                    unsettled = 0
                if read.view.spent + min(read.reserved + read.unresolved, unsettled) < released:
                    yield Violation("budget_reads_cover_releases", dataset, (read, released))
                if read.view.spent > read.view.limit:
                    yield Violation("budget_reads_stay_within_budget", dataset, read)
                is_undone = (read.view.limit, read.view.spent) not in amounts
                if read.is_confirmed and is_undone and last_lost_at < read.invoked_at:
                    yield Violation("confirmed_budgets_are_never_undone", dataset, read)


def list_known_positions(index, log):
    """Return (time, position) for each entry that is known to have been committed by time."""
    known = []
    for run_id, hold in log.holds.items():
        run = index.runs.get(run_id)
        for operation in run.observations if run else ():
            is_repeatable = log.losses and index.has_double_loss(log.owner, *run.get_span())
            if operation.view.owners.get(log.owner) == "delivered" and not is_repeatable:
                known.append((operation.completed_at, hold.position))
        for answer in index.answers.get((log.owner, run_id), []):
            if not answer.decline_reason:
                known.append((answer.sent_at, hold.position))
    # A debit that follows a double loss may repeat a lost one, to which the earlier times belong.
    return sorted(
        (time, position)
        for time, position in known
        if all(position < loss.position or loss.recorded_at < time for loss in log.losses)
    )


def list_earliest_times(index, log):
    """Return, by position, a time before which the entry cannot have been committed."""
    change_times = collections.defaultdict(list)
    for item in index.budget_operations.get(log.dataset, ()):
        if isinstance(item, history.BudgetChange):
            change_times[item.limit].append(item.invoked_at)
    # The setup's policy has no BudgetChange, and follows the setup's data owners.
    entries = (
        item for item in log.ledger.entries if not isinstance(item, history.DataOwnerListing)
    )
    first_entry = next(entries, None)

    def get_earliest_time(entry):
        if isinstance(entry, history.Hold) and entry.run_id in index.runs:
            return index.runs[entry.run_id].submitted_at
        if isinstance(entry, history.PolicyChange) and entry is not first_entry:
            return min(change_times[entry.limit], default=-math.inf)
        return -math.inf

    times = itertools.accumulate(map(get_earliest_time, log.ledger.entries), max)
    return {entry.position: time for entry, time in zip(log.ledger.entries, times, strict=True)}


def _get_recovery_time(index, owner):
    """A restored owner's ledger replaces the earlier one, and is current from its next claim."""
    if not index.restores[owner]:
        return -math.inf
    times = (
        answer.sent_at
        for answers in index.answers.values()
        for answer in answers
        if answer.owner == owner and answer.sent_at > index.restores[owner][-1].injected_at
    )
    return min(times, default=math.inf)


def check_budget_reads(index):
    """The ledger is the order of all writes, so each read must equal the state at one position.

    Reads take, in order of invocation, the least position that real time allows. No other choice
    leaves more positions to later reads, so the history is linearizable exactly if this succeeds.
    """
    for dataset in index.budget_operations.keys() & index.ledgers.keys():
        log = index.ledgers[dataset]
        recovered_at = _get_recovery_time(index, log.owner)
        reads = [item for item in index.budget_operations[dataset] if item.view]
        positions_by_state = collections.defaultdict(list)
        for year in {read.view.year for read in reads}:
            for entry, state in replay_budget_reads(log, year):
                positions_by_state[state].append(entry.position)
        known = list_known_positions(index, log)
        earliest_times = list_earliest_times(index, log)
        minimum_position = 0
        for read in sorted(reads, key=lambda item: item.invoked_at):
            if read.invoked_at < recovered_at:
                continue
            while known and known[0][0] < read.invoked_at:
                minimum_position = max(minimum_position, heapq.heappop(known)[1])
            positions = positions_by_state[read.view, read.reserved, read.unresolved]
            offset = bisect.bisect_left(positions, minimum_position)
            if offset == len(positions) or earliest_times[positions[offset]] > read.completed_at:
                evidence = (read, f"matches positions {positions}, minimum {minimum_position}")
                yield Violation("budget_reads_are_linearizable", dataset, evidence)
            else:
                heapq.heappush(known, (read.completed_at, positions[offset]))
