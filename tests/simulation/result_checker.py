"""Checks the statuses and closures that researchers and hospitals get."""

import collections
import itertools
from typing import NamedTuple

from riverbend.aggregator.verification import verify_partial
from riverbend.protocol.closures import DELIVERED, PENDING, decode_closure
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.configuration import HUB_GROUP
from tests.simulation.fakes import FakeVerifier


class RunRead(NamedTuple):
    """What the hub had committed of one run when a call about it started."""

    run_id: str
    hub_loss_count: int
    generation: int
    # Those of its open attempt, if it had one.
    answers: dict
    closure_generations: set


def list_owners(signed_run):
    return list(map(get_owner, decode(signed_run.payload, RunDocument).datasets))


class ResultChecker:
    """A run has one closure, unless the hub loses it and the run is resumed before its return."""

    def __init__(self, deployment, checker):
        # By run id: the time of its first submission.
        self.submission_times = {}
        # By (run id, owner): the commitments that some closure lists.
        self.released_commitments = collections.defaultdict(set)
        # By run id and generation: the answers by owner of each closure that anyone has got.
        self.closure_answers = collections.defaultdict(dict)
        # By (run id, owner): the commitment of each envelope from before the upgrade.
        self.earlier_commitments = {}
        self._hub, self._losses, self._envelopes = checker.hub, checker.losses, checker.envelopes
        self._path_counts = deployment.simulation.path_counts
        self._closures = {}
        # By (run id, the hub's loss count): the generation of the closure that reads show.
        self._shown_generations = {}

    def observe_closure(self, signed_run, signed_closure):
        """Check a closure that a researcher or a hospital has got, and return its document."""
        closure = decode_closure(signed_closure, signed_run)
        key = run_id, _ = closure.run_id, closure.generation
        assert self._closures.setdefault(key, closure) == closure, "a generation has two results"
        assert key in self._hub.signed_keys, "a closure was shown before its commit"
        answers = dict(zip(list_owners(signed_run), closure.answers, strict=True))
        assert answers == self._hub.attempts[key].answers, "a closure has uncommitted answers"
        self.closure_answers[run_id][closure.generation] = answers
        self._path_counts["closure of generation 0"] += not closure.generation
        commitments = self._list_commitments(closure, answers)
        for (owner, answer), commitment in zip(answers.items(), commitments, strict=True):
            assert bool(commitment) == (answer == DELIVERED), "a closure has a wrong commitment"
            if commitment:
                assert self._envelopes.has_left(commitment), "a closure lists an unsent partial"
                self.released_commitments[run_id, owner].add(commitment)
                is_unique = len(self.released_commitments[run_id, owner]) == 1
                is_excused = self.may_have_lost_debit(run_id, owner)
                assert is_unique or is_excused, "two values were released for one run"
        return closure

    def _list_commitments(self, closure, owners):
        """A closure has no commitment of a partial that the hub accepted before the upgrade."""
        return [
            commitment
            or self.earlier_commitments.get((closure.run_id, owner), b"") * (answer == DELIVERED)
            for owner, answer, commitment in zip(
                owners, closure.answers, closure.commitments, strict=True
            )
        ]

    def may_have_lost_debit(self, run_id, owner):
        return self._losses.has_double_loss([owner], self.submission_times[run_id])

    def start_read(self, run_id):
        attempt = self._hub.open_attempts.get(run_id)
        answers, generations = dict(attempt.answers if attempt else {}), self._hub.closures[run_id]
        loss_count = self._losses.counts[HUB_GROUP]
        return RunRead(run_id, loss_count, self._hub.generation, answers, set(generations))

    def _is_same_history(self, read):
        return read.hub_loss_count == self._losses.counts[HUB_GROUP]

    def is_known(self, read):
        """Tell whether the hub had the run as open or final, and has lost nothing since."""
        return self._is_same_history(read) and bool(read.answers or read.closure_generations)

    def check_status(self, read, status, generation=None):
        """generation is that of the call, if it selects a closure."""
        if status.state in FINAL_RUN_STATES:
            self._check_result(read.run_id, status)
        else:
            assert not (status.partials or status.closure), "an open run shows partials"
        if self._is_same_history(read):
            self._check_recency(read, status, generation)

    def _check_recency(self, read, status, generation):
        if status.state in FINAL_RUN_STATES:
            key = (read.run_id, read.hub_loss_count)
            if generation is None:
                generation = self._shown_generations.setdefault(key, status.generation)
            assert status.generation == generation, "a final result has changed"
            generations = {status.generation, *status.other_generations}
            assert generations >= read.closure_generations, "a result hides another closure"
            self._path_counts["run with two closures"] += len(generations) > 1
            return
        assert not read.closure_generations, "a run's status is stale or invented"
        if status.state == "interrupted":
            is_open = read.answers and read.run_id in self._hub.open_attempts
            is_open = is_open and read.generation == self._hub.generation
            assert not is_open, "a run's status is stale or invented"
            return
        answers = self._hub.attempts[read.run_id, status.generation].answers
        assert list_owners(status.run) == list(answers), "a result does not list every owner"
        earlier_answers = read.answers if status.generation == read.generation else {}
        for (owner, committed), shown in zip(answers.items(), status.answers, strict=True):
            # An exclusion at the deadline shows only with the closure.
            is_late = shown == PENDING and earlier_answers.get(owner) in (None, PENDING, "deadline")
            assert shown == committed or is_late, "a run's status is stale or invented"

    def _check_result(self, run_id, status):
        self._path_counts[f"{status.state} result"] += 1
        assert status.closure, "a result was shown without its closure"
        closure = self.observe_closure(status.run, status.closure)
        shown = (run_id, status.generation, status.answers)
        assert (closure.run_id, closure.generation, closure.answers) == shown, "a wrong closure"
        states = {frozenset([True]): "complete", frozenset([False]): "failed"}
        deliveries = frozenset(answer == DELIVERED for answer in status.answers)
        assert status.state == states.get(deliveries, "incomplete"), "a result hides an exclusion"
        commitments = [
            verify_partial(FakeVerifier(), decode(encoded, Signed), owner, status.run).commitment
            if encoded
            else b""
            for owner, encoded in zip(list_owners(status.run), status.partials, strict=True)
        ]
        expected = self._list_commitments(closure, list_owners(status.run))
        assert commitments == expected, "the partials are not the listed ones"

    def observe_return(self, read, record):
        """The hub has acknowledged a researcher's record, in a call that started with read."""
        if self._is_same_history(read):
            generation = decode_closure(record.closure, record.run).generation
            assert generation in self._hub.closures[read.run_id], "a returned closure was ignored"
            self._path_counts["lost result returned"] += generation not in read.closure_generations
            for owner in self._hub.closures[read.run_id][generation]:
                self._losses.add_partial_holder(read.run_id, owner, HUB_GROUP)

    def has_partial_holders(self, run_id):
        """Tell whether the hub or its hospital must have each partial of the run's closures."""
        return all(
            self._losses.has_partial_holder(run_id, owner)
            and not self.may_have_lost_debit(run_id, owner)
            for contributors in self._hub.closures[run_id].values()
            for owner in contributors
        )

    def check_lost_result(self, read):
        self._path_counts["result lost"] += 1
        assert self._losses.counts[HUB_GROUP], "a result was lost without a loss at the hub"
        is_held = self._is_same_history(read) and self.has_partial_holders(read.run_id)
        # No hospital needs to have the closure of a failed run, whose archive can be lost.
        is_held = is_held and all(self._hub.closures[read.run_id].values())
        assert not is_held, "a result that its hospitals hold was lost"
        # The hub still knows the contributors of a closure whose archive it has lost.
        for owner in itertools.chain(*self._hub.closures[read.run_id].values()):
            key = (read.run_id, owner)
            self.released_commitments[key].add(self._hub.accepted_commitments[key])
