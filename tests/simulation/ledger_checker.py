"""Checks each hospital's committed ledger against what no loss of history may undo."""

import collections
import datetime
import math

from riverbend.owner.state import commands
from riverbend.owner.state.release import HELD
from riverbend.privacy.pacing import compute_balance
from riverbend.protocol import ledger
from riverbend.protocol.closures import PENDING
from riverbend.protocol.envelope import read_draws
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import RiverbendError
from tests.simulation.ledger_model import SPENT_STATES, LedgerModel, are_covered, sum_charges
from tests.simulation.loss_excuses import FaultCounts, LossExcuses

_WEEK_SECONDS = 7 * 86_400


def _get_value_id(entry):
    """Return what fixes the value of a debit. It does not change when the value is stored."""
    is_early = isinstance(entry, ledger.DebitEntry) and entry.options.inputs_id
    return entry.options.inputs_id.encode() if is_early else entry.commitment


def _get_terms(entry):
    return _get_value_id(entry), entry.year, entry.charge, entry.rho


class LedgerChecker:
    """A hospital continues its ledger when it commits a debit or sends an envelope."""

    def __init__(self, deployment, checker):
        self.models = {owner: LedgerModel() for owner in deployment.owners}
        self.excuses = {owner: LossExcuses() for owner in deployment.owners}
        self.receipted_session_ids = set()
        # The owners whose ledger has had a LossEntry in any history.
        self.stopped_owners = set()
        # The (owner, run id) pairs that a LostRunsEntry of any history has listed.
        self.lost_runs = set()
        self._deployment, self._checker, self._losses = deployment, checker, checker.losses
        self._simulation = deployment.simulation
        self._path_counts = deployment.simulation.path_counts
        # By hash, over all histories: each record, and the time at which it first appeared.
        self._records, self._record_times = {}, {}
        self._receipted_hashes = set()
        # By owner: the hashes that its ledger must have, since a hospital or a user relies on them.
        self._durable_hashes = collections.defaultdict(set)
        # By owner: the DebitEntry of each envelope that left before a known double loss.
        self._doubtful_entries = collections.defaultdict(list)
        # By owner: _count_faults at its silent double loss, and the envelopes that left before it.
        self._silent_losses, self._proven_losses = {}, {}
        self._first_debit_times = {}
        # By owner and run id: the only process that may have sent the envelope of a debit.
        self._senders = collections.defaultdict(dict)
        # By owner: the run ids of the early debits that have had no value in any history.
        self._valueless_ids = collections.defaultdict(set)
        # By inputs_id, over all histories.
        self._early_commitments = {}
        self._epoch_counts = collections.Counter()
        self._max_clock_times = collections.defaultdict(float)
        self._plaintexts = {}
        # By session id, for each copy of its OpenSession: the runs that awaited the owner's answer.
        self._awaited_run_ids = collections.defaultdict(list)
        # By owner: when it last lost its disks, and until when it lacked the rows of an import.
        self._loss_times, self._missing_import_times = {}, {}

    def observe_candidate(self, commitment, plaintext):
        self._plaintexts[commitment] = plaintext

    def get_plaintext(self, commitment):
        return self._plaintexts[commitment]

    def has_vote(self, owner, request_id, is_approval):
        """Tell whether any history of owner's ledger has had the given vote."""
        return (request_id, is_approval) in self.excuses[owner].votes

    def has_one_sender(self, owner, run_id):
        return run_id in self._senders[owner]

    def is_receipted(self, record_hash):
        return record_hash in self._receipted_hashes

    def observe_receipt(self, owner, receipt, session_start_time):
        """The hub's reply to receipt has told owner that it has the chain up to that record."""
        # A reply can arrive after the double loss that has taken its receipt.
        if not self._losses.has_double_loss([owner], session_start_time):
            self._durable_hashes[owner].add(receipt.record_hash)
        self.mark_receipted(receipt.record_hash)

    def mark_receipted(self, record_hash):
        while record_hash in self._records and not self.is_receipted(record_hash):
            self._receipted_hashes.add(record_hash)
            record = self._records[record_hash]
            if isinstance(record.entry, ledger.LeaderEntry):
                self.receipted_session_ids.add(record.entry.session_id)
            record_hash = record.previous_hash

    # Faults

    def observe_epoch(self, group):
        self._epoch_counts[group] += 1
        self._senders[group].clear()
        self._valueless_ids[group].clear()

    def observe_loss(self, owner):
        self._loss_times[owner] = self._simulation.now
        self.models[owner] = LedgerModel()
        self._senders[owner].clear()
        self._valueless_ids[owner].clear()

    def observe_double_loss(self, owner, is_detectable):
        sent_entries = self._checker.envelopes.sent_entries[owner]
        self._doubtful_entries[owner] += sent_entries.values()
        if not is_detectable:
            self._silent_losses[owner] = (
                self._count_faults(owner),
                self._doubtful_entries.pop(owner),
            )
        sent_entries.clear()
        self._durable_hashes[owner].clear()

    def _count_faults(self, owner):
        return self._losses.count_losses(owner), self._epoch_counts[HUB_GROUP]

    def get_fault_counts(self, owner):
        own_count = self._losses.counts[owner]
        epoch_counts = (self._epoch_counts[owner], self._epoch_counts[HUB_GROUP])
        return FaultCounts(own_count, self._losses.count_losses(owner) - own_count, *epoch_counts)

    def observe_sync(self, owner, fault_counts):
        model, excuses = self.models[owner], self.excuses[owner]
        excuses.observe_sync(model, fault_counts, self.is_receipted)
        if self._losses.has_unsynced_double_loss(owner):
            self._checker.requests.observe_lost_votes(excuses.find_lost_vote_ids(model))
        if self._checker.hub.synced_owners.issuperset(self.models):
            for other_excuses in self.excuses.values():
                other_excuses.observe_network_sync()

    def observe_roster(self, roster, generation):
        """An origin that is the id of the hub's generation stands for a proven rollback."""
        origin = generation.to_bytes(8)
        for owner, excuses in self.excuses.items():
            if origin in roster.get(owner, ()):
                excuses.observe_proof(origin, self.get_fault_counts(owner))

    def observe_proof_of_rollback(self):
        """A hospital has shown the hub that its last epoch was no mere power loss."""
        for owner, ((loss_count, epoch_count), entries) in self._silent_losses.items():
            is_same_rollback = self._count_faults(owner) == (loss_count, epoch_count + 1)
            if is_same_rollback and owner not in self._losses.erased_groups:
                self._proven_losses[owner, loss_count] = entries

    def observe_clocks(self):
        """Note the current clocks. Called before any of them jumps."""
        for group in self._deployment.groups.values():
            for name in group.replicas:
                time = self._deployment.get_unix_time(name)
                self._max_clock_times[name] = max(self._max_clock_times[name], time)

    def observe_session(self, command, hub_state):
        owner, runs = command.leader.group, hub_state.runs.unfinished.values()
        run_ids = {
            run.id for run in runs if (owner, PENDING) in zip(run.owners, run.answers, strict=True)
        }
        self._awaited_run_ids[command.nonce].append(run_ids)

    def observe_imports(self, owner, governance):
        ids = {entry.publication_id for entry in governance.datasets.values()}
        if ids.intersection(governance.abandoned_ids) or governance.needs_import(f"{owner}/visits"):
            self._missing_import_times[owner] = math.inf
        elif self._missing_import_times.get(owner) == math.inf:
            self._missing_import_times[owner] = self._simulation.now

    def may_decline_as_restored(self, owner, run_id):
        """A run that is submitted after a loss is declined only at that sync, or without rows."""
        submission_time = self._checker.results.submission_times[run_id]
        times = (self._loss_times.get(owner, -1), self._missing_import_times.get(owner, -1))
        is_restored = self._losses.counts[owner] and max(times) >= submission_time
        return is_restored or (owner, run_id) in self.lost_runs

    # A hospital's log

    def observe_command(self, owner, command, result):
        if isinstance(command, commands.ConfirmLedger) and not isinstance(result, RiverbendError):
            self.excuses[owner].observe_confirmation()
        if not isinstance(command, commands.DebitBatch) or isinstance(result, RiverbendError):
            return
        senders, valueless_ids = self._senders[owner], self._valueless_ids[owner]
        for hold, outcome in zip(command.holds, result, strict=True):
            run_id = hold.terms.run_id
            if outcome != HELD:
                self._path_counts[f"candidate dropped: {outcome}"] += 1
            elif hold.candidate and not hold.candidate.commitment:
                self._path_counts["early debit"] += 1
                valueless_ids.add(run_id)
            elif run_id in valueless_ids:
                is_resumed = isinstance(hold, commands.Resume)
                self._path_counts["early debit computed in another session"] += is_resumed
                valueless_ids.remove(run_id)
                senders[run_id] = hold.sender
            elif isinstance(hold, commands.Hold):
                # The value that a debit takes over may have left before.
                if not (hold.terms.plan and hold.terms.plan.reserved_run_id):
                    senders[run_id] = hold.sender
            else:
                self._path_counts["partial computed again"] += bool(hold.candidate)
                is_reused = hold.candidate and read_draws(hold.candidate.plaintext)[0].id
                self._path_counts["reused partial sealed again"] += bool(is_reused)
                if senders.get(run_id, hold.sender) != hold.sender:
                    self._path_counts["debit taken over by another leader"] += 1
                    del senders[run_id]

    def observe_ledger(self, owner, chain, is_replayed):
        """is_replayed is True for the state of a backup, which may never have been committed."""
        model = self.models[owner]
        if chain.record_hash == model.record_hash:
            return
        known_hashes = model.record_hashes
        if model.position and not chain.has_record(model.position, model.record_hash):
            self._path_counts["ledger cut at a fork"] += not is_replayed
            model = self.models[owner] = LedgerModel()
        for encoded in chain.list_records(model.position, 2**31, 2**62):
            record_hash = ledger.compute_record_hash(encoded)
            is_new, is_known = record_hash not in self._records, record_hash in known_hashes
            record = self._records[record_hash] = model.append_record(encoded, is_checked=is_new)
            self.excuses[owner].observe_record(record_hash, record)
            if is_new:
                self._record_times[record_hash] = self._simulation.now
                if isinstance(record.entry, ledger.DebitEntry):
                    self._first_debit_times.setdefault(
                        _get_value_id(record.entry), self._simulation.now
                    )
            if is_replayed or is_known:
                continue
            if is_new and not record.is_recovered:
                self._check_new_record(owner, record)
            else:
                verb = "repeated" if is_new else "recovered"
                self._path_counts[f"{verb} {type(record.get_content()).__name__}"] += 1
                self._checker.on_transition(owner)
        self.lost_runs.update((owner, run_id) for run_id in model.lost_run_ids)
        if model.loss_hash:
            self.stopped_owners.add(owner)
        self.excuses[owner].votes.update(model.votes.items())

    def _has_had_epoch(self, group):
        """The first epoch founds the group, and does not count."""
        return bool(self._epoch_counts[group] > 1 or self._losses.counts[group])

    def _check_new_record(self, owner, record):
        if isinstance(record.entry, ledger.ChangeEntry):
            self._checker.changes.observe_application(record.entry.change_id)
        match entry := record.get_content():
            case ledger.DebitEntry():
                self._check_debit(owner, entry)
            case ledger.CommitmentEntry():
                first = self._early_commitments.setdefault(entry.inputs_id, entry.commitment)
                assert first == entry.commitment, "an early debit has a second value"
                self._check_draws(owner, self.models[owner].debits[entry.run_id].entry)
                self._checker.on_transition(owner)
            case ledger.VerdictEntry():
                self._check_verdicts(owner, entry)
            case ledger.LossEntry():
                self._path_counts["LossEntry"] += 1
                assert self._losses.count_losses(owner), "a power loss has stopped a hospital"
                for group in (owner, HUB_GROUP):
                    assert self._has_had_epoch(group), "the loss of one copy has stopped a hospital"
                self._check_loss_entry(owner, entry)
            case ledger.LostRunsEntry():
                copies = self._awaited_run_ids[self.models[owner].loss_session_ids[-1]]
                is_awaited = set().union(*copies).issuperset(entry.run_ids)
                assert is_awaited, "a run is given up that awaited no answer at the double loss"
            case ledger.LostVerdictsEntry():
                is_behind = owner not in self._checker.hub.synced_owners
                is_behind = is_behind or self._losses.has_double_loss([owner])
                is_behind = is_behind or owner in self.stopped_owners
                assert is_behind and self._has_had_epoch(HUB_GROUP), "a current hub lost a verdict"
            case ledger.VetoEntry():
                self._path_counts["VetoEntry"] += 1
                if self.models[owner].has_approved(entry.request_id):
                    is_reopened = entry.request_id in self._checker.requests.reopenable_ids
                    assert is_reopened, "a veto replaces an approval that the hub may not reopen"
            case ledger.BudgetConfirmationEntry() | ledger.ManualYearEntry():
                self._path_counts[type(entry).__name__] += 1
            case ledger.YearEntry():
                self._check_year(owner, entry.year)

    def _check_loss_entry(self, owner, entry):
        model, known_origins = self.models[owner], set()
        for record_hash in model.record_hashes - {model.record_hash}:
            known_origins.add(record_hash)
            if isinstance(earlier := self._records[record_hash].entry, ledger.LossEntry):
                known_origins.update(earlier.origins)
        self.excuses[owner].check_loss_entry(entry, self.get_fault_counts(owner), known_origins)

    def _check_debit(self, owner, entry):
        policy = self.models[owner].find_policy()
        self._path_counts[f"{policy.accountant} debit"] += 1
        self._path_counts["debit after a LossEntry"] += bool(self.models[owner].loss_hash)
        sent_entries = self._checker.envelopes.sent_entries[owner]
        assert entry.run_id not in sent_entries, "a run was noised again"
        for copies in map(self._awaited_run_ids.get, self.models[owner].loss_session_ids):
            is_lost = copies and all(entry.run_id in run_ids for run_ids in copies)
            assert not is_lost, "a run that was open at a double loss gets a new debit"
        entries = [item for item in sent_entries.values() if item.year == entry.year]
        if entry.commitment:
            self._check_draws(owner, entry)
        # Whatever the ledger says of reuse, each distinct value counts once.
        entries = {self._get_own_value(item): item for item in [*entries, entry] if item.charge}
        is_covered = not entry.epsilon or are_covered(entries.values(), policy.budget)
        assert is_covered, "the sent envelopes exceed the budget"
        self.check_continuation(owner)
        is_refused = not sent_entries.keys().isdisjoint(self.models[owner].list_run_ids("reserved"))
        self._path_counts["debit after a refused envelope"] += is_refused
        self._checker.on_transition(owner)

    def _get_own_value(self, entry):
        """A debit of an earlier release has a plaintext of random bytes."""
        plaintext = self._plaintexts.get(entry.commitment, _get_value_id(entry))
        return plaintext[-16:]

    def _check_draws(self, owner, entry):
        """Require that some debit has paid for each value of a partial, at its true epsilon."""
        model, options = self.models[owner], entry.options
        draws = read_draws(self._plaintexts[entry.commitment], entry.run_id, entry.epsilon)
        expected_ids = [*options.reused_run_ids, *[entry.run_id] * bool(entry.epsilon)]
        assert [draw.id for draw in draws] == expected_ids, "a partial has unlisted draws"
        assert len({draw.values[0] for draw in draws}) == len(draws), "a draw counts twice"
        for draw in draws:
            payer = model.debits[draw.id].entry
            if payer is entry and options.reserved_run_id:
                payer = model.debits[options.reserved_run_id].entry
            paid_values = read_draws(self._plaintexts[payer.commitment])[-1].values
            assert draw.values == paid_values, "a partial has a value that no debit paid for"
            assert draw.epsilon == draw.omitted_count == payer.epsilon, "a draw has a wrong epsilon"
        sources = [model.debits[run_id].entry for run_id in options.reused_run_ids]
        self._path_counts.update(
            {
                "zero debit": not entry.epsilon,
                "refinement": bool(entry.epsilon and sources),
                "takeover": bool(options.reserved_run_id),
                "paced debit": bool(options.is_paced and entry.charge),
                "reuse across requests": any(s.request_id != entry.request_id for s in sources),
                "reuse across years": any(source.year != entry.year for source in sources),
                "reuse after a restore": bool(sources and self._losses.counts[owner]),
            }
        )

    def check_continuation(self, owner):
        checker, model = self._checker, self.models[owner]

        def is_debited(entry):
            debit = model.debits.get(entry.run_id)
            return (
                debit and _get_terms(debit.entry) == _get_terms(entry) and debit.state != "refunded"
            )

        for entry in checker.envelopes.sent_entries[owner].values():
            assert is_debited(entry), "a hospital continues without the debit of a sent envelope"
        loss_time = self._record_times.get(model.loss_hash, -1)
        for entry in self._doubtful_entries[owner]:
            is_declared = loss_time > self._first_debit_times.get(_get_value_id(entry), 0)
            assert is_declared or is_debited(entry), "a hospital continues after a double loss"
        blocked_ids = checker.requests.blocked_ids[owner]
        assert blocked_ids <= model.blocked_ids, "a restore undid an acknowledged revocation"
        checker.changes.check_ledger(owner, model)
        checker.requests.check_ledger(model)
        is_whole = self._durable_hashes[owner] <= model.record_hashes
        assert is_whole, "a hospital continues without a receipted record"

    def _check_verdicts(self, owner, entry):
        checker, model = self._checker, self.models[owner]
        for run_id in entry.settled:
            is_accepted = (run_id, owner) in checker.hub.accepted_commitments
            assert is_accepted, "a debit was settled without the hub's acceptance"
            is_late = (run_id, owner) in checker.envelopes.unaccepted_keys
            self._path_counts["debit settled after an interruption"] += is_late
        for run_id in entry.reserved:
            has_reply = (run_id, owner) in checker.envelopes.unaccepted_keys
            assert has_reply, "a debit was voided without the hub's refusal"
            self._path_counts["debit reserved"] += 1
            self._check_reserve(owner, run_id)
        for run_id in entry.refunded:
            assert run_id not in checker.envelopes.sent_entries[owner], (
                "a sent envelope is refunded"
            )
            self._path_counts["debit refunded"] += 1
            self._path_counts["early debit refunded"] += not model.debits[run_id].entry.commitment
        for run_id in (*entry.settled, *entry.reserved):
            is_late = model.debits[run_id].entry.year < model.year
            self._path_counts["verdict after the new year"] += is_late

    def _check_reserve(self, owner, run_id):
        """A data owner may raise her budget by what is reserved, unless it is unresolved."""
        is_readable = (run_id, owner) in self._checker.hub.accepted_commitments
        if is_readable and not self._checker.results.may_have_lost_debit(run_id, owner):
            is_unresolved = self.models[owner].is_unresolved(run_id)
            assert is_unresolved, "an accepted partial counts as reserved"

    def _check_year(self, owner, year):
        self.observe_clocks()
        start_time = datetime.datetime(year, 1, 1, tzinfo=datetime.UTC).timestamp()
        hub_votes, owner_votes = (
            [self._max_clock_times[name] >= start_time for name in group.replicas]
            for group in (self._deployment.groups[HUB_GROUP], self._deployment.groups[owner])
        )
        is_agreed = any(hub_votes) and 2 * sum(owner_votes) > len(owner_votes)
        assert is_agreed, f"{year} opened without a majority of clocks and the hub's"
        is_due = self._deployment.get_true_time() + _WEEK_SECONDS >= start_time
        assert is_due or not self.models[owner].find_policy(), f"wall clocks alone opened {year}"

    # What data owners see

    def list_accepted_ids(self, owner):
        sent_ids = self._checker.envelopes.sent_entries[owner]
        return [key for key in sent_ids if (key, owner) in self._checker.hub.accepted_commitments]

    def check_budget(self, owner, budget, accepted_ids):
        """accepted_ids is what list_accepted_ids returned at the start of the read."""
        entries = map(self._checker.envelopes.sent_entries[owner].get, accepted_ids)
        entries = [entry for entry in entries if entry and entry.year == budget.year]
        released = sum_charges({self._get_own_value(e): e for e in entries if e.charge}.values())
        # The debit of an interrupted run is in the reserve until its hospital has the acceptance.
        keys = self._checker.envelopes.unaccepted_keys if self._has_had_epoch(HUB_GROUP) else ()
        interrupted_charge = sum_charges(e for e in entries if (e.run_id, owner) in keys)
        total = budget.spent + min(budget.reserved, interrupted_charge)
        assert total >= released, "a budget omits a released partial"
        # A double loss adds the debits of two histories.
        is_merged = budget.needs_confirmation and self._losses.has_double_loss([owner])
        assert budget.spent <= budget.policy.budget or is_merged, "a read exceeds the budget"
        self._path_counts["unconfirmed budget read"] += not budget.is_confirmed
        entries = (self._records[key].get_content() for key in self._receipted_hashes)
        assert not budget.is_confirmed or any(
            (entry.dataset, entry.policy.clear_move())
            == (budget.dataset, budget.policy.clear_move())
            for entry in entries
            if isinstance(entry, ledger.PolicyEntry)
        ), "a read shows a policy as confirmed that a restore can undo"

    def check_debit_rows(self, rows):
        entries = [self._records[key].entry for key in self._receipted_hashes]
        value_ids = {_get_value_id(item) for item in entries if isinstance(item, ledger.DebitEntry)}
        verdicts = (item for item in entries if isinstance(item, ledger.VerdictEntry))
        settled_ids = {run_id for verdict in verdicts for run_id in verdict.settled}
        for row in rows:
            if row.state == "settled" and row.is_confirmed:
                assert row.hold.run_id in settled_ids, "a confirmed verdict has no receipt"
            is_durable = _get_value_id(row.hold) in value_ids
            assert is_durable or not row.is_confirmed, "a confirmed debit has no receipt"
            key = (row.hold.run_id, row.hold.dataset.partition("/")[0])
            is_released = row.state != "held" and key in self._checker.hub.accepted_commitments
            assert is_released or row.plaintext is None, "an unsettled value was shown"

    # After the faults

    def has_no_held_debit(self):
        return not any(model.list_run_ids("held") for model in self.models.values())

    def has_no_unpaid_refund(self):
        """Tell whether each running process has answered for the envelopes that it never sent."""
        for owner, model in self.models.items():
            if self._valueless_ids[owner].intersection(model.list_run_ids("reserved")):
                return False
        return not any(
            self._senders[owner].get(run_id) == node.debit_queue.sender.id
            and not self._checker.envelopes.has_left(model.debits[run_id].entry.commitment)
            for owner, model in self.models.items()
            # A takeover can precede the sender's answer, and leaves nothing to refund.
            for run_id in set(model.list_run_ids("reserved")) - model.transferred_ids
            for node in self._deployment.list_nodes(owner)
        )

    def find_wrong_charge(self):
        """Compare what was released with what was charged. Every closure has been read."""
        results = self._checker.results
        for owner, model in self.models.items():
            for run_id in model.list_run_ids("settled"):
                commitments = results.released_commitments.get((run_id, owner), ())
                # A double loss can leave an accepted run without any closure, so none excludes it.
                is_accepted = (run_id, owner) in self._checker.hub.accepted_commitments
                is_unclosed = is_accepted and not self._checker.hub.closures.get(run_id)
                if is_unclosed and results.may_have_lost_debit(run_id, owner):
                    continue
                # The restores have taken both copies of a partial that may have been read.
                is_lost = not self._losses.has_partial_holder(run_id, owner)
                if is_accepted and is_lost and self._losses.counts[owner] and not commitments:
                    continue
                if model.debits[run_id].entry.commitment not in commitments:
                    return f"an excluded owner was charged: {owner} in run {run_id}"
        for (run_id, owner), commitments in results.released_commitments.items():
            debit = self.models[owner].debits.get(run_id)
            # A hospital that holds a closure without its partial does not ask for a second one.
            is_excluded = (
                len({item[owner] for item in results.closure_answers[run_id].values()}) > 1
            )
            states = ("settled", "reserved") if is_excluded else ("settled",)
            is_charged = debit and debit.state in states and {debit.entry.commitment} == commitments
            if not (is_charged or results.may_have_lost_debit(run_id, owner)):
                return f"a released partial has no debit: {owner} in run {run_id}"
        return None

    def check_final_ledger(self, owner, budgets):
        """budgets has the hospital's reply to GetBudget for each year with a debit."""
        key = (owner, self._losses.count_losses(owner))
        self._doubtful_entries[owner] += self._proven_losses.pop(key, [])
        self.check_continuation(owner)
        model = self.models[owner]
        for budget in budgets:
            spent, reserved = (
                model.list_entries(budget.year, states) for states in (SPENT_STATES, ["reserved"])
            )
            assert budget.policy == model.find_policy(budget.year), "a policy is not the ledger's"
            assert are_covered(spent, budget.policy.budget), "the budget is overspent"
            expected = (sum_charges(spent), 0, sum_charges(reserved))
            totals = (budget.spent, budget.held, budget.reserved)
            assert totals == expected, "the totals contradict the ledger"
            unresolved = sum_charges(model.list_unresolved_entries(budget.year))
            assert budget.unresolved == unresolved, "the unresolved total contradicts the ledger"
            if budget.year == model.year:
                balance = model.pace.compute_balance(sum_charges(model.list_paced_entries()))
                assert compute_balance(budget) == balance, "the balance contradicts the ledger"
        for run_id in set(model.list_run_ids("reserved")) - model.transferred_ids:
            self._check_reserve(owner, run_id)
        leader = self._deployment.groups[owner].find_leader()
        leader.flush_state()
        dump = leader.dump_database()
        for run_id in model.list_run_ids("refunded"):
            if commitment := model.debits[run_id].entry.commitment:
                plaintext = self._plaintexts[commitment]
                assert plaintext.hex().upper() not in dump, "a refunded value is still stored"
        commitments = {debit.entry.commitment for debit in model.debits.values()}
        for commitment in self._plaintexts.keys() - commitments:
            plaintext = self._plaintexts[commitment]
            assert plaintext.hex().upper() not in dump, "a value without a debit is still stored"
