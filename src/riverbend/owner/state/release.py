"""The release rule. No value leaves a hospital except through build_claim and build_run_record.

    hold_debit        one log entry checks the run, debits it and stores its only partial
    resume_debit      a run that is offered again gets that partial, under the same debit
    build_claim       the stored bytes go to the hub, once it has the debit's receipt
    settle_debits     the hub's committed verdict settles the debit, or reserves or refunds it
    build_run_record  a partial that the hub has accepted goes back to a hub that lost it

A run may call hold_debit twice: without a partial when its scan starts, so that the receipt of this
early debit overlaps the scan, and then with it. An early debit pins all that fixes its value.

Everything here reads or changes committed state alone. debits.py has the table of transitions,
and reuse.py decides which stored values a partial may repeat.
"""

import functools
import hashlib
import hmac
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from fractions import Fraction

from msgspec.structs import replace

from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.commands import Candidate, Hold, Resume, RunTerms, Settle
from riverbend.owner.state.debits import ANY_SENDER, NO_SENDER, TRANSITIONS, Debit, Debits, Event
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.reuse import ReuseRule
from riverbend.privacy import accountant, charges, pacing
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.closures import (
    DELIVERED,
    ClosureDocument,
    RunRecord,
    decode_closure,
    matches_commitment,
)
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import HUB_RESTORED_REASON, RESTORED_REASON, Answer
from riverbend.protocol.ledger import CommitmentEntry, DebitEntry, DebitOptions, VerdictEntry
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import RevocationList

# Results of hold_debit and resume_debit. Any other result is the reason for declining the run.
HELD = "held"
NOT_READY = "not_ready"
NOT_INTEGRATED = "not_integrated"
ANSWERED = "already_answered"
_NO_CHARGE = charges.Charge(0)


def is_debited_run(debit: DebitEntry, run: Signed) -> bool:
    """After a loss at the hub, a researcher can sign another question with the same run id."""
    return debit.run_digest == hashlib.sha256(run.payload).digest()


def find_closure_event(debit: DebitEntry, run: Signed, closure: Signed) -> Event | None:
    """Return what closure says about the partial of debit, or None if it is malformed."""
    try:
        document = decode_closure(closure, run)
        index = decode(run.payload, RunDocument).datasets.index(debit.dataset)
    except (RiverbendError, ValueError):
        return None
    is_own = matches_commitment(document.commitments[index], debit.commitment)
    return "accepted" if is_own and document.answers[index] == DELIVERED else "excluded"


def _lists_commitment(closure: Signed, commitment: bytes) -> bool:
    try:
        document = decode(closure.payload, ClosureDocument)
    except RiverbendError:
        return False
    return (commitment, DELIVERED) in zip(document.commitments, document.answers, strict=False)


@dataclass
class ReleaseRule:
    """Decides which runs are debited, which envelopes leave, and what becomes of each debit."""

    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _debits: Debits

    def __post_init__(self) -> None:
        self._get_squared_shares = functools.lru_cache(8192)(self._sum_squared_shares)
        self.reuse = ReuseRule(self._governance, self._budgets, self._debits)

    def compute_charge(self, budget: BudgetStatus, run: RunTerms) -> charges.Charge:
        """Return what a debit of a run of an integrated request would take from budget now."""
        if not (epsilon := run.get_new_epsilon()):
            source = self._find_reserved_debit(run)
            return charges.Charge(source.entry.charge, source.entry.rho) if source else _NO_CHARGE
        is_zcdp = budget.policy.accountant == "zcdp"
        squared_shares = self._get_squared_shares(run.request_id, run.dataset) if is_zcdp else 1
        cost = accountant.compute_cost(budget.policy, epsilon, squared_shares)
        return charges.compute_charge(budget, cost)

    def _find_reserved_debit(self, run: RunTerms) -> Debit | None:
        run_id = run.plan and run.plan.reserved_run_id
        return self._debits.find_debit(run_id) if run_id else None

    def plan_reuse(self, run: RunTerms, question: bytes, max_draw_count: int) -> RunTerms:
        """Return run with its cheapest plan. question is from ReuseRule.compute_question."""
        budget = self._budgets.get_budget(run.dataset)
        fields = (question, budget.year, self.is_paced(budget, run))
        run = replace(run, plan=self.reuse.plan_run(run, *fields, max_draw_count))
        if run.get_new_epsilon() and (plan := self.reuse.plan_larger_takeover(run, *fields)):
            # On a later day, a daily cap may admit only the smaller charge.
            takeover = replace(run, plan=plan)
            return run if self.find_exceeded_limit(takeover) else takeover
        return run

    def _sum_squared_shares(self, request_id: str, dataset: str) -> Fraction:
        payload = self._governance.read_integrated_request(request_id, dataset)
        return accountant.sum_squared_shares(decode(payload, RequestDocument).release)

    def find_prohibition(self, subject: RunTerms | Debit, day: int = 0) -> str | None:
        """Return why nothing may leave for a run without a debit, or for a debit.

        Every new debit, value of an early debit, resumption and envelope passes this one check.
        day is the latest that the leader cannot rule out, as in RunTerms.day.
        """
        run = subject.entry if isinstance(subject, Debit) else subject
        request = self._governance.requests[run.request_id, run.dataset]
        if request.block_position:
            return "revoked"
        # Lost records may have spent the budget, also that of a debit which this ledger has.
        if self._budgets.needs_confirmation(run.dataset):
            return "budget_unconfirmed"
        if self._governance.needs_approval(request):
            return "needs_approval"
        if not request.integration_position:
            return None
        if isinstance(subject, Debit):
            # Its values have left and are paid for, so sending them again releases nothing.
            if subject.state == "settled":
                return None
            # A run without a debit gets another plan instead; see ReuseRule.is_plan_valid.
            if reason := self.reuse.find_source_prohibition(subject):
                return reason
        if request.expiry_day is not None and max(self._budgets.day, day) >= request.expiry_day:
            return "expired"
        # A limit of 0 is how a data owner stops all runs, so it stops the free ones too.
        if not (policy := self._budgets.get_budget(run.dataset).policy).budget:
            return "budget_exhausted"
        for scope, _, cap in self._list_caps(policy, run):
            if not cap:
                return f"{scope}_cap"
        return None

    def find_obstacle(self, run: RunTerms) -> str | None:
        """Return why run cannot be debited now, or None if it can."""
        # An unconfirmed ledger may lack debits and revocations.
        if not self._ledger.is_confirmed or self._budgets.year == 0:
            return NOT_READY
        # Two values of one run could be averaged. resume_debit serves the run instead.
        if self.has_debit(run):
            return NOT_READY
        if prohibition := self.find_prohibition(run, run.day):
            return prohibition
        request = self._governance.requests[run.request_id, run.dataset]
        # A lost debit may have had other rows or noise, so a new one could be a second partial.
        if self._governance.needs_import(run.dataset) or self._debits.may_have_lost_debit(
            run.run_id
        ):
            return RESTORED_REASON
        # A lost closure excludes this hospital, or else lists a debit that it has lost too.
        if run.follows_loss:
            return HUB_RESTORED_REASON
        if not request.integration_position:
            return NOT_INTEGRATED
        if not 0 < run.epsilon <= request.epsilon:
            return "invalid_run"
        debit_count = self._governance.get_debit_count(run.request_id, run.dataset, run.researcher)
        if run.previous_run_id and (obstacle := self._find_round_obstacle(run)):
            return obstacle
        if debit_count >= request.max_runs and not run.previous_run_id:
            return "max_runs"
        if (
            request.is_gaussian
            and self._budgets.get_budget(run.dataset).policy.accountant != "zcdp"
        ):
            return "needs_zcdp"
        return self.find_exceeded_limit(run)

    def _find_round_obstacle(self, run: RunTerms) -> str | None:
        """A later round follows the previous one, and at most one of its two runs has a value."""
        debits = self._debits
        if not any(map(debits.find_debit, (run.previous_run_id, run.previous_retry_id))):
            return "invalid_run"
        if not run.alternate_run_id:
            return None
        if not (alternate := debits.find_debit(run.alternate_run_id)):
            return RESTORED_REASON if debits.may_have_lost_debit(run.alternate_run_id) else None
        # The verdict on a held debit may yet refund it.
        return {"held": NOT_READY, "refunded": None}.get(alternate.state, ANSWERED)

    def has_debit(self, run: RunTerms) -> bool:
        """Tell whether run was ever debited, even if that was refunded."""
        return self._debits.find_debit(run.run_id) is not None

    def find_exceeded_limit(self, run: RunTerms) -> str | None:
        """The reserve counts too, since a colluding hub may have opened its envelopes."""
        budget = self._budgets.get_budget(run.dataset)
        policy, charge = budget.policy, self.compute_charge(budget, run)
        # A takeover adds nothing to the totals that already count its reserved debit.
        source = self._find_reserved_debit(run)
        is_added = bool(charge.epsilon and not source)
        total = charges.add_reserve(charges.add_charge(budget, charge, spent=1))
        if is_added and not charges.is_within_budget(total):
            return "budget_exhausted"
        counted_caps = self._list_caps(policy, source.entry) if source else []
        for scope, key, cap in self._list_caps(policy, run):
            if not charge.epsilon or (scope, key, cap) in counted_caps:
                continue
            keys = ((run.dataset, budget.year, name, key) for name in (scope, f"reserved_{scope}"))
            amounts = (self._budgets.spending[item] for item in keys)
            if sum(amounts) + charge.epsilon > cap:
                return f"{scope}_cap"
        is_limited = charge.epsilon and policy.paced_share
        return self.find_exceeded_pace(budget, run, charge.epsilon) if is_limited else None

    def _list_caps(self, policy: Policy, run: RunTerms | DebitEntry) -> list[tuple[str, str, int]]:
        """Return the scope, key and amount of each cap that applies to run."""
        caps = []
        if policy.request_cap is not None:
            caps.append(("request", run.request_id, policy.request_cap))
        if (cap := policy.get_researcher_cap(run.researcher)) is not None:
            caps.append(("researcher", run.researcher, cap))
        if self._governance.requests[run.request_id, run.dataset].is_library:
            caps.append(("library", run.researcher, policy.get_library_cap()))
        return caps

    def is_paced(self, budget: BudgetStatus, run: RunTerms) -> bool:
        """Tell whether run is charged to the paced share of budget."""
        requests = self._governance.requests
        return bool(budget.policy.paced_share and requests[run.request_id, run.dataset].is_paced)

    def find_exceeded_pace(self, budget: BudgetStatus, run: RunTerms, charge: int) -> str | None:
        """Paced runs and the others each have their own part of a budget with a paced share."""
        # A takeover changes neither part, but its charge moves to the totals of its researcher.
        source = self._find_reserved_debit(run)
        if not self.is_paced(budget, run):
            remaining = charges.compute_remaining(budget) - pacing.compute_paced_remaining(budget)
            return "budget_exhausted" if charge > remaining and not source else None
        is_own = source is not None and source.entry.researcher == run.researcher
        if (cap := budget.policy.get_researcher_cap(run.researcher)) is not None and not is_own:
            key = (run.dataset, budget.year, "paced_researcher", run.researcher)
            if self._budgets.spending[key] + charge > pacing.compute_unlocked_cap(budget, cap):
                return "pace_limit"
        key = (run.dataset, budget.year, pacing.get_daily_scope(budget), run.researcher)
        daily_total = self._budgets.spending[key]
        if source:
            is_today = source.held_at // pacing.MILLISECONDS_PER_DAY == self._budgets.day
            is_counted = is_own and is_today
            is_within = is_counted or daily_total + charge <= pacing.compute_daily_cap(budget)
        else:
            is_within = pacing.is_within_pace(budget, charge, daily_total)
        return None if is_within else "pace_limit"

    def hold_debit(self, hold: Hold, revocations: RevocationList) -> str:
        """Debit a run and store its partial. A refused candidate is dropped unseen."""
        run, candidate = hold.terms, hold.candidate
        early_debit = self._debits.find_early_debit(run.run_id) if candidate.commitment else None
        if not early_debit and (obstacle := self.find_obstacle(run)):
            return obstacle
        if run.get_new_epsilon() and hold.publication_id in self._governance.abandoned_ids:
            return NOT_READY
        if candidate.signer_serial_number in revocations.serial_numbers:
            return "invalid_run"
        if candidate.signer and revocations.is_revoked(candidate.signer):
            return "invalid_run"
        return self._attach_partial(early_debit, hold) if early_debit else self._append_debit(hold)

    def _append_debit(self, hold: Hold) -> str:
        run, candidate = hold.terms, hold.candidate
        budget = self._budgets.get_budget(run.dataset)
        charge = self.compute_charge(budget, run)
        options = DebitOptions(is_paced=self.is_paced(budget, run))
        sender = hold.sender
        if not candidate.commitment:
            options, sender = replace(options, inputs_id=self.compute_inputs_id(hold)), NO_SENDER
        if plan := run.plan:
            # An early debit reuses nothing, since a source could be revoked during its scan.
            if not (candidate.commitment and self.may_reuse(hold, budget)):
                return NOT_READY
            full_charge = self.compute_charge(budget, replace(run, plan=None)).epsilon
            saved_charge = full_charge - (0 if plan.reserved_run_id else charge.epsilon)
            options = replace(
                options,
                reused_run_ids=plan.reused_run_ids,
                reserved_run_id=plan.reserved_run_id,
                run_epsilon=run.epsilon,
                saved_charge=min(max(saved_charge, 0), budget.policy.budget),
            )
        entry = DebitEntry(
            run_id=run.run_id,
            request_id=run.request_id,
            dataset=run.dataset,
            researcher=run.researcher,
            parameters=hold.parameters,
            year=self._budgets.year,
            epsilon=plan.epsilon if plan else run.epsilon,
            charge=charge.epsilon,
            rho=charge.rho,
            publication_id=hold.publication_id,
            run_digest=hashlib.sha256(hold.run.payload).digest(),
            commitment=candidate.commitment,
            options=options,
        )
        debit = self._debits.outbox[self._ledger.append_entry(entry)]
        # The value of a reserved debit may have left, so no sender can have its takeover refunded.
        debit.sender = ANY_SENDER if options.reserved_run_id else sender
        self._store_candidate(debit, hold.run, candidate)
        return HELD

    def may_reuse(self, hold: Hold, budget: BudgetStatus) -> bool:
        """An import, a revocation or a verdict may have come between the plan and its commit."""
        run, publication = hold.terms, self._governance.publications[hold.terms.dataset]
        fields = (hold.parameters, hold.publication_id, hold.candidate.engine_version)
        question = self.reuse.compute_question(run, *fields)
        assert run.plan
        if hold.publication_id != publication.publication_id and not self.reuse.may_outlast_import(
            run, hold.publication_id, question, self.get_day(run)
        ):
            return False
        return self.reuse.is_plan_valid(run.plan, question, budget.year, self.is_paced(budget, run))

    def get_day(self, run: RunTerms) -> int:
        """Return the latest day that neither the log nor the leader can rule out."""
        return max(self._budgets.day, run.day)

    def _store_candidate(self, debit: Debit, run: Signed, candidate: Candidate) -> None:
        entry = debit.entry
        # The question of an early debit stays, since that has pinned all of its inputs.
        if entry.epsilon and not (debit.question and entry.options.inputs_id):
            fields = (entry.parameters, entry.publication_id, candidate.engine_version)
            debit.question = self.reuse.compute_question(entry, *fields)
        debit.partial = candidate.partial
        # Equal runs wait for the question of an early debit, but must not find a draw under it.
        question = debit.question if candidate.commitment else b""
        values = (candidate.partial, candidate.plaintext, question, candidate.envelope_key)
        self._debits.run_records.store_partial(entry, run, *values)

    def find_resumption_obstacle(self, debit: Debit, run: Signed, terms: RunTerms) -> str | None:
        """Return why run cannot get the partial of debit, even if that is computed again."""
        if not self._ledger.is_confirmed:
            return NOT_READY
        if prohibition := self.find_prohibition(debit, terms.day):
            return prohibition
        # The budget of a refunded debit is free again, so its value must never leave.
        is_other_run = debit.entry.run_digest and not is_debited_run(debit.entry, run)
        if debit.state == "refunded" or is_other_run:
            return ANSWERED
        if terms.follows_loss and not self._debits.may_be_in_closure(debit):
            return HUB_RESTORED_REASON
        lacks_rows = self.needs_recomputation(debit) and self.has_lost_rows(debit)
        return RESTORED_REASON if lacks_rows else None

    def has_lost_rows(self, debit: Debit) -> bool:
        """Tell whether an import has replaced the rows of debit, even with equal ones.

        Whether a later import gives the debited value would show whether it has changed a patient.
        An early debit may still read the rows that it pins, unless a restore may have lost them.
        """
        if debit.entry.publication_id in self._governance.abandoned_ids:
            return True
        publication = self._governance.publications.get(debit.entry.dataset)
        if publication and publication.publication_id == debit.entry.publication_id:
            return False
        return bool(debit.entry.commitment) or self._ledger.precedes_restore(debit.position)

    def needs_recomputation(self, debit: Debit) -> bool:
        """Without a run_digest, only the commitment shows that the run is the debited one."""
        entry, stored = debit.entry, self._debits.run_records
        return not (entry.run_digest and entry.commitment and stored.has_partial(entry))

    def resume_debit(self, resume: Resume, revocations: RevocationList) -> str:
        """Put the debit of a run in the outbox again. It costs nothing, since it has one value."""
        if not (debit := self._debits.find_debit(resume.terms.run_id)):
            return NOT_READY
        if revocations.is_revoked(resume.signer):
            return "invalid_run"
        return self._attach_partial(debit, resume)

    def _attach_partial(self, debit: Debit, command: Hold | Resume) -> str:
        if obstacle := self.find_resumption_obstacle(debit, command.run, command.terms):
            return obstacle
        if self.needs_recomputation(debit):
            entry, candidate = debit.entry, command.candidate
            if not (candidate and candidate.commitment and self.is_debited_value(debit, command)):
                return self._explain_other_value(debit, command)
            if not entry.commitment:
                fields = (entry.run_id, entry.options.inputs_id, candidate.commitment)
                self._ledger.append_entry(CommitmentEntry(*fields))
                debit = self._debits.read_debit(debit.position)
            self._store_candidate(debit, command.run, candidate)
        # If two processes could have sent the envelope, neither can have it refunded.
        debit.sender = command.sender if debit.sender in (NO_SENDER, command.sender) else ANY_SENDER
        if not (debit.partial and debit.position in self._debits.outbox):
            self._debits.add_to_outbox(debit)
        return HELD

    def _explain_other_value(self, debit: Debit, command: Hold | Resume) -> str:
        """A hold was prepared without knowing debit, so its run tries again."""
        if isinstance(command, Hold):
            return NOT_READY
        return RESTORED_REASON if debit.entry.commitment or not debit.entry.run_digest else "failed"

    def is_debited_value(self, debit: Debit, command: Hold | Resume) -> bool:
        """Other rows or software give another value, which would be a second partial.

        The value of an early debit may have left in a history whose CommitmentEntry is lost.
        """
        assert command.candidate
        if debit.entry.commitment:
            return command.candidate.commitment == debit.entry.commitment
        return self.compute_inputs_id(command) == debit.entry.options.inputs_id

    def compute_inputs_id(self, command: Hold | Resume) -> str:
        """Hash what fixes a value. The random publication_id stands for the rows."""
        assert command.candidate
        inputs = (command.publication_id, command.candidate.engine_version, command.terms.plan)
        message = encode(("riverbend/4/inputs", command.run.payload, *inputs))
        return hmac.digest(self._governance.read_noise_secret(), message, "sha256")[:16].hex()

    def is_receipted(self, debit: Debit, receipted_position: int) -> bool:
        """Tell whether every history that the hospital can continue has debit, unrefunded.

        A disk can have an uncommitted refund that a later leader discarded. The receipt of that
        leader's record shows any restore of the disk that it has another history.
        """
        position = max(debit.position, self._ledger.values.get("leader_position", 0))
        return self._ledger.is_confirmed and position <= receipted_position

    def build_claim(
        self, debit: Debit, receipted_position: int, sender: bytes, day: int = 0
    ) -> Answer:
        """Return the most that sender may send for debit: its envelope, a decline or a query."""
        entry = debit.entry
        if prohibition := self.find_prohibition(debit, day):
            return Answer(entry.run_id, prohibition)
        is_sender = debit.sender in (sender, ANY_SENDER)
        if not (debit.partial and is_sender and self.is_receipted(debit, receipted_position)):
            return Answer(entry.run_id)
        fields = (debit.partial, entry.commitment, entry.publication_id, entry.charge)
        return Answer(entry.run_id, "", *fields)

    def build_run_record(self, debit: Debit) -> RunRecord | None:
        """Return what a hub may get back. Only a settled partial is known to have left before."""
        return self._debits.run_records.find_record(debit.entry, debit.state == "settled")

    def settle_debits(self, settle: Settle) -> None:
        """Apply the hub's verdicts and closures, and then the refunds."""
        debits, verdicts = self._debits, dict(settle.verdicts)
        answered = [debits.outbox[key] for key in sorted(verdicts) if key in debits.outbox]
        self._record_events(
            (debit, "accepted" if verdicts[debit.position] else "not_accepted")
            for debit in answered
        )
        for debit in answered:
            debits.remove_from_outbox(debit)
            if not verdicts[debit.position] and debit.sender != ANY_SENDER:
                debits.refused_senders[debit.position] = debit.sender
        # No process has to answer for an early debit that never had an envelope.
        unsent = {debit.position: NO_SENDER for debit in answered if debit.sender == NO_SENDER}
        self._record_events(
            (debits.read_debit(position), "never_sent")
            for position, sender in (dict(settle.unsent_envelopes) | unsent).items()
            if self.is_only_sender(position, sender)
        )
        if records := settle.run_records | self._store_listing_closures(settle.closures):
            self._record_events(self._store_run_records(records))
            debits.run_records.mark_complete([key for key in records if records[key].closure])

    def is_only_sender(self, position: int, sender: bytes) -> bool:
        """Tell whether no process but sender could ever send a refused envelope."""
        return self._debits.refused_senders.get(position) == sender

    def _store_listing_closures(self, closures: dict[str, Signed]) -> dict[str, RunRecord]:
        """Store each first closure that lists a settled partial, and so changes no debit.

        Return the records of the other runs.
        """
        if not closures:
            return {}
        stored = self._debits.run_records
        listing = {
            run_id: closures[run_id]
            for run_id, commitment in stored.find_unclosed_commitments(list(closures)).items()
            if _lists_commitment(closures[run_id], commitment)
        }
        stored.store_closures(listing, self._ledger.position)
        stored.mark_complete(list(listing))
        other_ids = [run_id for run_id in closures if run_id not in listing]
        return {
            debit.entry.run_id: RunRecord(record.run, closures[debit.entry.run_id])
            for debit in (self._debits.find_debits(other_ids) if other_ids else ())
            if (record := stored.find_record(debit.entry, with_partial=False))
        }

    def _store_run_records(self, records: dict[str, RunRecord]) -> Iterator[tuple[Debit, Event]]:
        """Store what the hospital lacks, and yield what each run's closure says."""
        stored = self._debits.run_records
        summaries, new_closures = stored.summarize_runs(list(records)), {}
        for debit in self._debits.find_debits(list(records)):
            entry, record = debit.entry, records[debit.entry.run_id]
            is_stored, stored_closure = summaries[entry.run_id]
            # The closure of another question says nothing about the debited one.
            if entry.run_digest and not is_debited_run(entry, record.run):
                continue
            if not is_stored:
                partials = record.partials if debit.state != "refunded" else []
                partial = stored.find_partial(entry) or next(iter(partials), b"")
                stored.store_partial(entry, record.run, partial, stored.find_plaintext(entry))
            # Of two closures, one that lists the partial decides, since a result has used it.
            closures = filter(None, (stored_closure, record.closure))
            events = {item: find_closure_event(entry, record.run, item) for item in closures}
            closure = min(events, key=lambda item: events[item] != "accepted", default=None)
            if closure and (event := events[closure]):
                new_closures[entry.run_id] = closure
                yield debit, event
        stored.store_closures(new_closures, self._ledger.position)

    def _record_events(self, events: Iterable[tuple[Debit, Event]]) -> None:
        entry = VerdictEntry([], [], [])
        for debit, event in events:
            if state := TRANSITIONS.get((debit.state, event)):
                getattr(entry, state).append(debit.entry.run_id)
        if entry != VerdictEntry():
            self._ledger.append_entry(entry)
