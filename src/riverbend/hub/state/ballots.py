"""The runs that wait, before their admission, until each hospital is known to have room for them.

Ballots are ordered by number, and each counts as an open run for all later ones. At each dataset:

    the run fits beside all earlier ones, by the reported budget   agreed, without a vote
    it does not fit alone, or its price or a cap is uncertain      the hospital votes
    it fits alone, but not beside the earlier ones                 it waits for their answers

So a run is refused only if it does not fit even alone. A refused run leaves no Run: it uses neither
its idempotency key nor max_runs. hub/ballot_timer.py ends every wait. A run that is admitted
without a silent hospital's vote keeps its ballot there, and is blocked at that hospital until the
decision. See journal/ballots.md.
"""

import collections
import copy
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from riverbend.hub.state.commands import Admission, EndWaits
from riverbend.hub.state.prices import PriceTable
from riverbend.hub.state.run import Phase, Run, decode_document
from riverbend.hub.state.runs import RunTable
from riverbend.node.counts import decrement_count
from riverbend.node.store import Store
from riverbend.privacy.limits import MAX_CHARGE, OpenCharges, PriceTerms
from riverbend.protocol.ballots import (
    AGREED,
    ALL_CONTRIBUTORS,
    CONTESTED,
    DEFAULT_CONTRIBUTORS,
    LIMIT_REASONS,
    SILENT,
    BallotStatus,
    Vote,
)
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import Signed, decode

# One review of a dataset covers this many of its undecided ballots, oldest first.
_MAX_REVIEWED_COUNT = 128
_NO_CHARGES = OpenCharges()


class Position(msgspec.Struct, array_like=True, gc=False):
    """The state of a ballot at one dataset."""

    # Those of the run and of its later rounds. A vote can lower the first.
    charges: list[int]
    # True if holds count the charges already, so that no other run precedes them.
    is_held: bool
    answer: str = PENDING
    # The number of the VoteRequest that awaits its Vote, or 0.
    request_number: int = 0
    has_voted: bool = False
    # The total of the earlier charges at the last request, and their part in each cap of the run.
    earlier_total: int = 0
    earlier_amounts: dict[str, int] = {}
    # As in Limits.find_exceeded_limit.
    usage_bounds: dict[str, int] = {}


class Ballot(msgspec.Struct, array_like=True, gc=False):
    """A run that awaits its admission. positions is by dataset, in the order of the run."""

    number: int
    admission: Admission
    positions: dict[str, Position]
    # The Run.sequence, once it is admitted. positions then has only those where it is blocked.
    sequence: int = 0

    @property
    def terms(self) -> PriceTerms:
        """Those of the run."""
        assert self.admission.terms
        return self.admission.terms

    def list_answers(self) -> list[str]:
        """Return the answer of each dataset."""
        return [position.answer for position in self.positions.values()]

    def get_charges(self) -> dict[str, list[int]]:
        """Return Position.charges for each dataset that may debit the run at once."""
        return {
            dataset: item.charges
            for dataset, item in self.positions.items()
            if item.answer == AGREED or (item.answer == SILENT and item.is_held)
        }

    def get_exclusions(self) -> dict[str, str]:
        """Return the reason of each owner that will not be offered the run."""
        limit_reasons = () if self.admission.is_counted else LIMIT_REASONS
        return {
            get_owner(dataset): "cannot_finish" if item.answer in limit_reasons else item.answer
            for dataset, item in self.positions.items()
            if item.answer not in (AGREED, SILENT)
        }

    def is_refused(self) -> bool:
        """Tell whether the answers so far rule out Admission.min_contributors."""
        if self.sequence:
            return False
        answers, min_count = self.list_answers(), self.admission.min_contributors
        declines = [answer for answer in answers if answer not in (PENDING, AGREED, SILENT)]
        if not self.admission.is_counted and min_count != 1:
            # The refusal of a later round wastes what the other hospitals have paid for the fit.
            has_limit = any(answer in (*LIMIT_REASONS, CONTESTED) for answer in declines)
            return CONTESTED in declines or (has_limit and len(declines) == len(answers))
        if min_count == ALL_CONTRIBUTORS:
            return bool(declines) or SILENT in answers
        if min_count == DEFAULT_CONTRIBUTORS:
            return any(answer in (*LIMIT_REASONS, CONTESTED) for answer in declines)
        # A run without any contributor costs nothing, so it is admitted, and fails.
        return min_count > 1 and len(answers) - len(declines) < min_count

    def is_decided(self) -> bool:
        """A refusal awaits the votes that were requested, so that it names all who cannot pay."""
        if self.is_refused():
            return not any(position.request_number for position in self.positions.values())
        return PENDING not in self.list_answers()

    def build_status(self) -> BallotStatus:
        """Return what the researcher sees."""
        is_refused = self.is_decided() and self.is_refused()
        return BallotStatus(self.number, is_refused, self.list_answers())


class BallotTable:
    """ballots is by run id. on_owner_change is called with an owner whose requests have changed."""

    def __init__(
        self,
        store: Store,
        prices: PriceTable,
        runs: RunTable,
        on_owner_change: Callable[[str], None],
    ) -> None:
        self._runs = runs
        self._store = store
        self._prices = prices
        self._on_owner_change = on_owner_change
        self.ballots: dict[str, Ballot] = store.open_table("ballots", Ballot)
        # The last number of a ballot or of a VoteRequest.
        self.last_number = self._saved_number = store.get_setting("last_ballot_number")
        # By owner and VoteRequest.number: the run id and the dataset.
        self.requests = collections.defaultdict[str, dict[int, tuple[str, str]]](dict)
        # By owner: the Run.sequence of each run that it must not debit yet.
        self.blocked_sequences = collections.defaultdict[str, set[int]](set)
        # The ballots whose run is not admitted.
        self.researcher_counts = collections.Counter[str]()
        self._changed_ids: set[str] = set()
        for ballot in sorted(self.ballots.values(), key=lambda ballot: ballot.number):
            self._index_ballot(ballot)
            for dataset, position in ballot.positions.items():
                if number := position.request_number:
                    self.requests[get_owner(dataset)][number] = ballot.admission.run_id, dataset

    def flush(self) -> None:
        """Prepare Store.flush_tables, which writes only the values that have been replaced."""
        self.ballots.update({key: copy.copy(ballot) for key, ballot in self.ballots.items()})

    def save_changes(self) -> None:
        """End a command."""
        if self.last_number != self._saved_number:
            self._store.set_setting("last_ballot_number", self.last_number)
            self._saved_number = self.last_number

    def _index_ballot(self, ballot: Ballot) -> None:
        self.ballots[ballot.admission.run_id] = ballot
        if not ballot.sequence:
            self.researcher_counts[ballot.admission.researcher] += 1
        for dataset in ballot.positions:
            self._prices.get_open_charges(dataset)
            self._count_position(ballot, dataset, 1)
            self._prices.accounts[dataset].ballot_ids.add(ballot.admission.run_id)
            if ballot.sequence:
                self.blocked_sequences[get_owner(dataset)].add(ballot.sequence)
                self._on_owner_change(get_owner(dataset))

    def _unindex_position(self, ballot: Ballot, dataset: str) -> None:
        self._count_position(ballot, dataset, -1)
        self._prices.accounts[dataset].ballot_ids.remove(ballot.admission.run_id)
        self._end_request(ballot.positions[dataset], dataset)
        if ballot.sequence:
            self.blocked_sequences[get_owner(dataset)].remove(ballot.sequence)
            self._on_owner_change(get_owner(dataset))

    def _count_position(self, ballot: Ballot, dataset: str, sign: int) -> None:
        position, account = ballot.positions[dataset], self._prices.accounts[dataset]
        assert account.counted
        for charge in () if position.is_held else position.charges:
            account.total += sign * charge
            account.counted.add_charge(ballot.terms, charge, sign)
        if sign < 0:
            self._prices.changed_datasets.add(dataset)

    def build_ballot(self, admission: Admission, exclusions: dict[str, str]) -> Ballot:
        """Return a ballot with the answers that need no vote. exclusions has reasons by owner."""
        ballot, prices = Ballot(0, admission, {}), self._prices
        for dataset in ballot.terms.datasets:
            charges = prices.list_charges(ballot.terms, dataset)
            position = Position(charges, prices.is_held(admission.run_id, dataset))
            ballot.positions[dataset] = position
            if reason := exclusions.get(get_owner(dataset)):
                position.answer, position.charges = reason, [0] * len(charges)
            elif self._is_affordable(ballot, dataset, prices.get_open_charges(dataset)[1]):
                position.answer = AGREED
        return ballot

    def add_ballot(self, ballot: Ballot) -> None:
        """Store the result of build_ballot, and request the votes that it needs now."""
        ballot.number = self.last_number = self.last_number + 1
        for dataset, position in ballot.positions.items():
            if position.answer == PENDING:
                self._review_position(ballot, dataset, self._prices.get_open_charges(dataset)[1])
        self._index_ballot(ballot)
        self._changed_ids.add(ballot.admission.run_id)

    def block_run(self, ballot: Ballot, run: Run) -> None:
        """Continue the ballot that has just admitted run, at its silent hospitals."""
        positions = {
            dataset: Position(item.charges, is_held=False)
            for dataset, item in ballot.positions.items()
            if item.answer == SILENT and not item.is_held
            if run.id in self._runs.inboxes[get_owner(dataset)]
        }
        if positions:
            self._index_ballot(Ballot(ballot.number, ballot.admission, positions, run.sequence))
            self._prices.changed_datasets.update(positions)

    def record_run_change(self, run: Run) -> None:
        """Note that an attempt has entered a phase."""
        if run.phase == Phase.RUNNING and run.is_resumed:
            self._check_resumed_run(run)
        elif run.id in self.ballots:
            self._changed_ids.add(run.id)

    def _check_resumed_run(self, run: Run) -> None:
        """Block a resumed run wherever no hold has counted it, and it may not fit."""
        if ballot := self.ballots.get(run.id):
            self._delete_ballot(ballot)
        if not (price := self._prices.prices.get(run.id)):
            return
        signed = decode(run.signed, Signed)
        admission = Admission.from_document(signed, decode_document(run.signed), 0, 0)
        # Only a hospital knows whether it has paid for the run already.
        admission = replace(admission, terms=replace(price.terms, allows_reuse=True))
        ballot = self.build_ballot(admission, {})
        for (dataset, position), answer in zip(ballot.positions.items(), run.answers, strict=True):
            if answer != PENDING or dataset in price.charges:
                position.answer = answer
            elif position.answer == AGREED:
                self._prices.add_charges(run.id, dataset, position.charges)
            else:
                position.answer = SILENT
        ballot.number = self.last_number = self.last_number + 1
        self.block_run(ballot, run)

    def _is_affordable(self, ballot: Ballot, dataset: str, earlier: OpenCharges) -> bool:
        position, admission = ballot.positions[dataset], ballot.admission
        needs_vote = admission.min_contributors == ALL_CONTRIBUTORS and admission.is_counted
        if needs_vote and not position.has_voted:
            return False
        earlier = _NO_CHARGES if position.is_held else earlier
        arguments = ballot.terms, position.charges, earlier, position.usage_bounds
        return not self._prices.get_limits(dataset).find_exceeded_limit(*arguments)

    def _review_position(self, ballot: Ballot, dataset: str, earlier: OpenCharges) -> None:
        """Decide a pending position if the report suffices, or request a vote if that can help."""
        position, terms = ballot.positions[dataset], ballot.terms
        if self._is_affordable(ballot, dataset, earlier):
            self._set_answer(ballot, dataset, AGREED)
            return
        earlier = _NO_CHARGES if position.is_held else earlier
        has_no_news = position.has_voted and earlier.total >= position.earlier_total
        if position.request_number or has_no_news or ballot.is_refused():
            return
        find_limit = self._prices.get_limits(dataset).find_exceeded_limit
        fits_alone = not find_limit(terms, position.charges, _NO_CHARGES, is_best_case=True)
        is_contested = fits_alone and find_limit(
            terms, position.charges, earlier, is_best_case=True
        )
        if terms.allows_reuse or not is_contested:
            position.request_number = self.last_number = self.last_number + 1
            position.earlier_total = min(earlier.total, MAX_CHARGE)
            position.earlier_amounts = earlier.get_amounts(terms)
            self.requests[get_owner(dataset)][self.last_number] = ballot.admission.run_id, dataset
            self._on_owner_change(get_owner(dataset))

    def _end_request(self, position: Position, dataset: str) -> None:
        if position.request_number:
            del self.requests[get_owner(dataset)][position.request_number]
            position.request_number = 0
            self._on_owner_change(get_owner(dataset))

    def _set_answer(self, ballot: Ballot, dataset: str, answer: str) -> None:
        position = ballot.positions[dataset]
        position.answer = answer
        self._end_request(position, dataset)
        self._changed_ids.add(ballot.admission.run_id)
        if answer not in (AGREED, SILENT):
            self._set_charges(ballot, dataset, [0] * len(position.charges))

    def _set_charges(self, ballot: Ballot, dataset: str, charges: list[int]) -> None:
        self._count_position(ballot, dataset, -1)
        ballot.positions[dataset].charges = charges
        self._count_position(ballot, dataset, 1)

    def apply_votes(self, owner: str, votes: Iterable[Vote]) -> None:
        """Apply the votes of a report, after its budgets. A repeated or late one has no effect."""
        for vote in votes:
            if request := self.requests[owner].get(vote.number):
                self._apply_vote(self.ballots[request[0]], request[1], vote)

    def _apply_vote(self, ballot: Ballot, dataset: str, vote: Vote) -> None:
        position, terms, reason = ballot.positions[dataset], ballot.terms, vote.decline_reason
        if reason in (PENDING, DELIVERED, AGREED, SILENT):
            reason = "declined"
        if not reason and terms.later_rounds and vote.charge:
            # The hospital has checked only this round.
            arguments = terms, position.charges, _NO_CHARGES, vote.cap_usage
            reason = self._prices.get_limits(dataset).find_exceeded_limit(*arguments)
        if reason:
            self._set_answer(ballot, dataset, reason)
            return
        charge, *later_charges = position.charges
        self._set_charges(ballot, dataset, [min(charge, vote.charge), *later_charges])
        self._end_request(position, dataset)
        self._changed_ids.add(ballot.admission.run_id)
        position.has_voted = True
        position.usage_bounds = {
            scope: amount + vote.cap_usage[scope]
            for scope, amount in position.earlier_amounts.items()
            if scope in vote.cap_usage
        }
        if not (position.earlier_total and vote.charge):
            self._set_answer(ballot, dataset, AGREED)

    def end_waits(self, command: EndWaits) -> None:
        """Stop awaiting silent owners, and decide the ballots that have expired."""
        silent_owners, expired_numbers = set(command.silent_owners), set(command.expired_numbers)
        for ballot in self.list_waiting_ballots():
            is_expired = ballot.number in expired_numbers
            for dataset, position in ballot.positions.items():
                if position.answer != PENDING or ballot.number > command.last_number:
                    continue
                if get_owner(dataset) in silent_owners:
                    self._set_answer(ballot, dataset, SILENT)
                elif is_expired:
                    self._set_answer(ballot, dataset, CONTESTED)

    def list_waiting_ballots(self) -> list[Ballot]:
        """Return the ballots whose run is not admitted."""
        return [ballot for ballot in self.ballots.values() if not ballot.sequence]

    def list_awaited_owners(self) -> set[str]:
        """Return the owners that delay the admission of a run."""
        return {
            get_owner(dataset)
            for ballot in self.list_waiting_ballots()
            for dataset, position in ballot.positions.items()
            if position.answer == PENDING
        }

    def list_requests(self, owner: str, max_byte_count: int) -> list[tuple[int, bytes]]:
        """Return the number and the encoded, signed run of owner's oldest VoteRequests."""
        requests = []
        for number, (run_id, _) in sorted(self.requests[owner].items()):
            requests.append((number, signed := self.ballots[run_id].admission.signed))
            if (max_byte_count := max_byte_count - len(signed)) <= 0:
                break
        return requests

    def _review_dataset(self, dataset: str) -> None:
        ballots = [self.ballots[run_id] for run_id in self._prices.accounts[dataset].ballot_ids]
        ballots.sort(key=lambda ballot: ballot.number)
        inbox = self._runs.inboxes[get_owner(dataset)]
        run_ids = (item.admission.run_id for item in ballots if item.sequence)
        self._changed_ids.update(run_id for run_id in run_ids if run_id not in inbox)
        pending = (item for item in ballots if item.positions[dataset].answer == PENDING)
        if not (reviewed := list(itertools.islice(pending, _MAX_REVIEWED_COUNT))):
            return
        earlier = self._prices.get_open_charges(dataset)[0].copy()
        for ballot in ballots:
            position = ballot.positions[dataset]
            if position.answer == PENDING:
                self._review_position(ballot, dataset, earlier)
            if ballot is reviewed[-1]:
                return
            for charge in () if position.is_held else position.charges:
                earlier.add_charge(ballot.terms, charge)

    def take_decided_ballots(self) -> Iterator[Ballot]:
        """Delete and yield each decided ballot. The caller admits its run before the next."""
        changed_datasets = self._prices.changed_datasets
        while changed_datasets or self._changed_ids:
            datasets = sorted(changed_datasets)
            changed_datasets.clear()
            for dataset in datasets:
                self._review_dataset(dataset)
            ballots = [self.ballots[key] for key in self._changed_ids if key in self.ballots]
            self._changed_ids.clear()
            for ballot in sorted(ballots, key=lambda ballot: ballot.number):
                if ballot.sequence:
                    self._unblock_run(ballot)
                elif ballot.is_decided():
                    self._delete_ballot(ballot)
                    yield ballot

    def _unblock_run(self, ballot: Ballot) -> None:
        """Apply the decided positions to an admitted run, and delete those that have ended."""
        run_id, exclusions = ballot.admission.run_id, ballot.get_exclusions()
        for dataset, position in list(ballot.positions.items()):
            run = self._runs.inboxes[owner := get_owner(dataset)].get(run_id)
            if run and position.answer == PENDING:
                continue
            self._unindex_position(ballot, dataset)
            del ballot.positions[dataset]
            if run and position.answer == AGREED:
                self._prices.add_charges(run_id, dataset, position.charges)
            elif run:
                self._runs.record_answer(run, owner, exclusions[owner])
        if not ballot.positions:
            del self.ballots[run_id]

    def _delete_ballot(self, ballot: Ballot) -> None:
        for dataset in ballot.positions:
            self._unindex_position(ballot, dataset)
        if not ballot.sequence:
            decrement_count(self.researcher_counts, ballot.admission.researcher)
        del self.ballots[ballot.admission.run_id]

    def delete_ballots(self) -> Sequence[Ballot]:
        """Delete and return all ballots. Their generation has ended, and with it their attempts."""
        ballots = sorted(self.ballots.values(), key=lambda ballot: ballot.number)
        for ballot in ballots:
            self._delete_ballot(ballot)
        return ballots
