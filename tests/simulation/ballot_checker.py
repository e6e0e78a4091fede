"""Checks that no hospital declines for a limit what the hub has admitted, and no refusal is false.

Some events let a hospital's limits differ from what the hub can know. Each excuses the runs that
were submitted before the hub had the hospital's true budget again, and no others.
"""

import collections
import math

from riverbend.hub.state.run import decode_document
from riverbend.model.design import FIT_ID
from riverbend.owner.state.commands import RunTerms
from riverbend.protocol.ballots import (
    ALL_CONTRIBUTORS,
    DEFAULT_CONTRIBUTORS,
    HOLD_SECONDS,
    LIMIT_REASONS,
    SILENT,
)
from riverbend.protocol.closures import PENDING
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP


def _describe_budget(budget):
    return budget and (budget.year, budget.policy, budget.spent, budget.reserved, budget.pace)


class BallotChecker:
    """It observes each entry after PromiseChecker, at the first replica that applies it."""

    def __init__(self, deployment):
        # By run id, set by the workload.
        self.min_contributors = {}
        self._deployment, self._simulation = deployment, deployment.simulation
        self._path_counts = deployment.simulation.path_counts
        self._checker = checker = deployment.checker
        # By owner: its most advanced state, that state's budget, and what fixes its limits.
        self._states, self._budgets, self._settings = {}, {}, {}
        # By owner: the latest submission that is excused, and when its budget last got more room.
        self._excused_until, self._raise_times = (collections.defaultdict(float) for _ in range(2))
        # The (run id, owner) of each run that was admitted without that owner's vote.
        self._silent_keys = set()
        # By owner: the resumed runs, which may have a debit that its report lacks.
        self._unchecked_ids = collections.defaultdict(set)
        self._fit_start_times, self._answers, self._generation = {}, {}, None
        observe_apply = checker.observe_apply

        def observe_entry(group, index, command, result, state):
            is_first = index > checker._applied_indexes[group]
            observe_apply(group, index, command, result, state)
            if is_first and group == HUB_GROUP:
                self._observe_hub(state)
            elif is_first:
                self._observe_owner(group, state)

        checker.observe_apply = observe_entry

    def _excuse_owner(self, owner):
        self._excused_until[owner], self._raise_times[owner] = math.inf, self._simulation.now

    def _observe_owner(self, owner, state):
        dataset = f"{owner}/visits"
        if not (state.budgets.year and dataset in state.governance.datasets):
            return
        budget, previous = state.budgets.get_budget(dataset), self._budgets.get(owner)
        settings = (
            *(budget.year, budget.policy, budget.pace and budget.pace.day),
            *(state.budgets.needs_confirmation(dataset), self._checker.losses.counts[owner]),
            # An import ends the reuse of a value that a vote has quoted as free.
            state.governance.datasets[dataset].publication_id,
        )
        if settings != self._settings.get(owner):
            self._excuse_owner(owner)
        elif budget.spent < previous.spent:
            self._raise_times[owner] = self._simulation.now
        self._states[owner], self._budgets[owner], self._settings[owner] = state, budget, settings

    def _observe_hub(self, state):
        self._check_totals(state)
        if state.generations.current != self._generation:
            self._generation = state.generations.current
            for owner in self._deployment.owners:
                self._excuse_owner(owner)
        for run in (*state.runs.running.values(), *state.runs.closed.values()):
            self._observe_run(run)
        for owner, budget in self._budgets.items():
            self._unchecked_ids[owner].intersection_update(state.runs.inboxes[owner])
            is_known = _describe_budget(state.owners.find_budget(budget.dataset)) == (
                _describe_budget(budget)
            )
            is_quiet = state.owners.is_synced(owner) and not self._unchecked_ids[owner]
            has_interruptions = len(state.runs.unfinished) > len(
                [*state.runs.running, *state.runs.closed]
            )
            if is_known and is_quiet and not has_interruptions:
                self._excused_until[owner] = min(self._excused_until[owner], self._simulation.now)

    def _check_totals(self, state):
        expected = collections.Counter()
        for run_id, price in state.prices.prices.items():
            expected.update(price.charges)
            if run := state.runs.running.get(run_id):
                ballot = state.ballots.ballots.get(run_id)
                owners = sorted(
                    map(get_owner, [*price.charges, *(ballot.positions if ballot else ())])
                )
                assert owners == sorted(run.list_owners(PENDING)), "an open run is not counted"
                for owner in map(get_owner, ballot.positions if ballot else ()):
                    self._check_blocked_run(run, owner)
        for ballot in state.ballots.ballots.values():
            for dataset, position in ballot.positions.items():
                expected[dataset] += sum(position.charges) * (not position.is_held)
        for dataset, account in state.prices.accounts.items():
            assert account.total == expected[dataset], "the total of a dataset is wrong"
            assert not account.counted or account.counted.total == account.total

    def _check_blocked_run(self, run, owner):
        self._path_counts["blocked run"] += 1
        # An earlier attempt, or a history that the hub has lost, may have offered the run.
        if not (self._checker.losses.counts[HUB_GROUP] or run.is_resumed):
            assert run.id not in self._checker.ledgers.models[owner].debits, (
                "a blocked run was debited"
            )

    def observe_ballot_end(self, ballot):
        """Called by every replica, before the checks of the entry that ends ballot."""
        for dataset, position in ballot.positions.items():
            if position.answer == SILENT and not ballot.is_refused():
                self._path_counts["silent voter"] += 1
                self._silent_keys.add((ballot.admission.run_id, get_owner(dataset)))
            self._path_counts["vote on a cap"] += "request" in position.usage_bounds
            self._path_counts["free quote"] += position.has_voted and not any(position.charges)

    def _observe_run(self, run):
        key, document = (run.id, run.generation), decode_document(run.signed)
        submission_time = self._checker.results.submission_times[run.id]
        previous_answers, self._answers[key] = self._answers.get(key), list(run.answers)
        start_time = submission_time
        if fit_id := document.parameters.get(FIT_ID):
            start_time, last_time = self._fit_start_times.get(fit_id, (submission_time,) * 2)
            if previous_answers is None and self._simulation.now > last_time + HOLD_SECONDS:
                start_time = submission_time
            self._fit_start_times[fit_id] = start_time, self._simulation.now
        if previous_answers is None and not run.is_resumed:
            self._check_contributors(run)
        for index, (owner, answer) in enumerate(zip(run.owners, run.answers, strict=True)):
            if run.is_resumed and previous_answers is None:
                self._unchecked_ids[owner].add(run.id)
                self._excused_until[owner] = math.inf
            was_offered = previous_answers and previous_answers[index] == PENDING
            if was_offered and answer in ("deadline", "removed"):
                # The hospital may have a debit that it has not reported.
                self._excused_until[owner] = math.inf
            is_waste = answer in LIMIT_REASONS if was_offered else answer == "cannot_finish"
            is_waste &= (run.id, owner) not in self._silent_keys
            if is_waste and (was_offered or not previous_answers):
                self._path_counts["excused decline"] += 1
                assert start_time <= self._excused_until[owner], (
                    f"an admitted run was declined as {answer}"
                )
            elif was_offered and answer != PENDING and start_time > self._excused_until[owner]:
                self._path_counts["answer without an excuse"] += 1

    def _check_contributors(self, run):
        min_count, open_count = self.min_contributors.get(run.id, 1), run.answers.count(PENDING)
        if min_count == DEFAULT_CONTRIBUTORS:
            has_enough = set(run.answers).isdisjoint(LIMIT_REASONS)
        elif min_count == ALL_CONTRIBUTORS:
            has_enough = open_count == len(run.owners) and not any(
                (run.id, owner) in self._silent_keys for owner in run.owners
            )
        else:
            has_enough = min_count == 1 or open_count >= min_count
        assert has_enough, (
            f"a run was admitted with too few contributors: {min_count}, {run.answers}"
        )

    def check_refusal(self, refusal, total_epsilon):
        """total_epsilon is that of the run and its later rounds."""
        run, run_id = refusal.run, refusal.run.compute_id()
        submission_time = self._checker.results.submission_times[run_id]
        for dataset, reason in refusal.reasons.items():
            owner = get_owner(dataset)
            self._path_counts[f"refusal as {reason}"] += 1
            is_exact = total_epsilon == run.epsilon and reason in LIMIT_REASONS
            has_excuse = (
                max(self._excused_until[owner], self._raise_times[owner]) >= submission_time
            )
            if is_exact and not has_excuse and self._deployment.groups[owner].find_leader():
                rule = self._deployment.get_leader_state(owner).release
                if self._deployment.get_leader_state(owner) is self._states[owner]:
                    self._path_counts["refusal without an excuse"] += 1
                    terms = RunTerms.from_document(run, dataset)
                    assert rule.find_obstacle(terms), "a run that can be paid was refused"

    def check_refused_ids(self, run_ids):
        """After the faults: no refused run has been admitted or debited."""
        for run_id in run_ids:
            assert run_id not in self._checker.hub.answers, "a refused run was admitted"
            models = self._checker.ledgers.models.values()
            assert not any(run_id in item.debits for item in models), "a refused run was debited"
