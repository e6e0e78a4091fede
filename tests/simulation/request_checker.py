"""Checks the outcomes of requests against the hospitals' votes and the users' reads."""

import hashlib
import math
from typing import NamedTuple

from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP


class RequestRead(NamedTuple):
    """What was known of one request when a read of it started."""

    request_id: str
    state: str | None
    outcome: str | None
    blocking_owners: set
    # The owners whose ledger the hub had lost, and that had yet to sync.
    stale_owners: set
    hub_loss_count: int
    start_time: float


class RequestChecker:
    """An outcome counts as final from its confirmation, whether or not a user has read it."""

    def __init__(self, deployment, checker):
        # What users have signed: the drafts by request id, and (request id, dataset) approvals.
        self.drafts, self.signed_approvals = {}, set()
        # The (request id, outcome) of each rejection, revocation and withdrawal that was sent.
        self.cancellations = set()
        # By owner: the requests with an acknowledged rejection or revocation.
        self.blocked_ids = {owner: set() for owner in deployment.owners}
        # By request id, in the hub's present history.
        self.states = {}
        # The pending requests whose undecided hospitals were all removed at some time.
        self.reopenable_ids = set()
        self._checker, self._losses = checker, checker.losses
        self._simulation = deployment.simulation
        self._submission_times, self._outcomes, self._tentative_outcomes = {}, {}, {}
        self._lost_outcome_ids = set()
        # The (request id, owner) of each block that was acknowledged before the hub's last loss.
        self._earlier_blocks = set()
        # The requests of a hospital that was removed while the hub lacked its votes.
        self._abandoned_ids = set()
        # By request id: the time of the last sync that found one of its votes lost.
        self._vote_loss_times = {}
        # By request id: an outcome from before a lost vote. No ledger has to imply it.
        self._inherited_outcomes = {}

    def observe_draft(self, request_id, draft):
        self.drafts[request_id], self._submission_times[request_id] = draft, self._simulation.now

    def observe_block(self, request_id, owner, start_time):
        if not self._losses.has_double_loss([owner], start_time):
            self.blocked_ids[owner].add(request_id)

    def list_owners(self, request_id):
        return list(map(get_owner, self.drafts[request_id].datasets))

    def has_lost_votes(self, request_id, start_time=math.inf):
        """Tell whether a double loss awaits its sync, or a sync since start_time lacked a vote."""
        return self._vote_loss_times.get(request_id, -1) >= start_time or any(
            self._losses.has_unsynced_double_loss(name)
            for name in self.list_owners(request_id)
            if self._losses.has_double_loss([name], self._submission_times[request_id])
        )

    def observe_lost_votes(self, request_ids):
        """At the sync after a double loss, the hub's outcome, or else its next one, is final."""
        for request_id in request_ids:
            self._vote_loss_times[request_id] = self._simulation.now
            # Another hospital or a client can still return the earlier outcome.
            if outcome := self._outcomes.pop(request_id, None):
                self._inherited_outcomes[request_id] = outcome
            if (state := self.states.get(request_id, "pending")) != "pending":
                self._outcomes[request_id] = self._inherited_outcomes[request_id] = state

    def _has_inherited_integration(self, request_id):
        return self._inherited_outcomes.get(request_id) == "integrated"

    # The hub's log

    def observe_hub_loss(self):
        self.states = {}
        self.observe_lost_votes(list(self._inherited_outcomes))
        self._earlier_blocks = {
            (key, name) for name, ids in self.blocked_ids.items() for key in ids
        }

    def observe_hub_state(self, state):
        for owner in filter(self._losses.is_hub_copy_stale, state.owners.removed_names):
            self._abandoned_ids.update(key for key in self.drafts if owner in self.list_owners(key))
        tentative_outcomes = dict(state.votes.tentative_outcomes)
        for request_id, outcome in tentative_outcomes.items() - self._tentative_outcomes.items():
            self._check_votes(request_id, outcome)
            self._inherited_outcomes.pop(request_id, None)
        self._tentative_outcomes, previous_states = tentative_outcomes, self.states
        self.states = dict(state.store.execute("SELECT id, state FROM requests"))
        for request_id, new_state in self.states.items() - previous_states.items():
            previous_state = previous_states.get(request_id, "pending")
            assert previous_state == "pending", f"outcome {previous_state} became {new_state}"
            if new_state != "pending":
                self.observe_outcome(request_id, new_state)
        if state.owners.removed_names:
            self._observe_undecided_owners(state)
        self._lost_outcome_ids.update(
            key for key in self._outcomes if self.states.get(key, "pending") == "pending"
        )

    def _observe_undecided_owners(self, state):
        """An approver is one that some history has an approval of, whatever the hub counts."""
        has_vote, removed_names = self._checker.ledgers.has_vote, state.owners.removed_names
        for request_id in self.states.keys() & self.drafts.keys():
            owners = set(self.list_owners(request_id))
            has_members_approvals = all(
                has_vote(name, request_id, True) for name in owners - removed_names
            )
            is_pending = self.states[request_id] == "pending"
            if is_pending and has_members_approvals and owners & removed_names:
                self.reopenable_ids.add(request_id)

    def _check_votes(self, request_id, outcome):
        """Check an outcome at the moment that the hub derives it."""
        is_approval, ledgers = outcome == "integrated", self._checker.ledgers
        owners = self.list_owners(request_id)
        voters = {name for name in owners if ledgers.has_vote(name, request_id, is_approval)}
        required_count = len(owners) if is_approval else 1
        assert len(voters) >= required_count, f"a request was {outcome} without the votes"
        synced_count = len(voters & self._checker.hub.synced_owners)
        assert synced_count >= required_count, "the vote of an unsynced hospital was counted"

    def observe_outcome(self, request_id, outcome):
        self._simulation.path_counts[f"request {outcome}"] += 1
        if outcome == "integrated":
            approvals = {(request_id, dataset) for dataset in self.drafts[request_id].datasets}
            assert approvals <= self.signed_approvals, "integrated without an approval"
        else:
            assert (request_id, outcome) in self.cancellations, f"{outcome} without a cause"
        first_outcome = self._outcomes.setdefault(request_id, outcome)
        assert outcome == first_outcome or self.has_lost_votes(request_id), (
            f"outcome {first_outcome} became {outcome}"
        )
        if self._inherited_outcomes.get(request_id) != outcome:
            self._inherited_outcomes.pop(request_id, None)

    def check_ledger(self, model):
        """Check the votes in a ledger that its hospital continues."""
        for request_id, is_approval in model.votes.items():
            is_overruled = not is_approval and self._outcomes.get(request_id) == "integrated"
            is_overruled = is_overruled and not self._has_inherited_integration(request_id)
            assert not is_overruled or self.has_lost_votes(request_id), "integrated against a vote"

    def observe_execution(self, request, run, dataset):
        request_id = hashlib.sha256(request).hexdigest()
        assert request_id == run.request_id, "a run executed another request's code"
        is_integrated = self._outcomes.get(request_id) == "integrated"
        assert is_integrated or self.has_lost_votes(request_id), "unapproved code was executed"
        datasets = self.drafts[request_id].datasets
        assert dataset in datasets, "code ran on an unapproved dataset"
        for name in datasets:
            assert (request_id, name) in self.signed_approvals, "unapproved code was executed"

    # What users see

    def start_read(self, request_id):
        owners = self.list_owners(request_id)
        return RequestRead(
            request_id,
            self.states.get(request_id),
            self._outcomes.get(request_id),
            {owner for owner in owners if request_id in self.blocked_ids[owner]},
            set(filter(self._losses.is_hub_copy_stale, owners)),
            self._losses.counts[HUB_GROUP],
            self._simulation.now,
        )

    def check_missing_request(self, read):
        """Only its author has a request that no synced hospital has decided."""
        if read.hub_loss_count == self._losses.counts[HUB_GROUP]:
            assert read.hub_loss_count and not read.state, "a status omits an acknowledged request"
            holders = read.blocking_owners - read.stale_owners
            is_returned = any((read.request_id, name) in self._earlier_blocks for name in holders)
            is_returned = is_returned or (read.outcome and not read.stale_owners)
            has_restore = any(map(self._losses.counts.get, self.list_owners(read.request_id)))
            assert has_restore or not is_returned, "a decided request was lost"

    def check_status(self, read, status):
        request_id, path_counts = read.request_id, self._simulation.path_counts
        if read.hub_loss_count == self._losses.counts[HUB_GROUP]:
            allowed_states = (read.state or "pending", self.states.get(request_id))
            assert status.state in allowed_states, "a status omits a committed outcome"
        if self.has_lost_votes(request_id, read.start_time):
            return
        if read.outcome and request_id not in self._abandoned_ids:
            assert status.state == read.outcome, f"outcome {read.outcome} became {status.state}"
        if request_id in self._lost_outcome_ids:
            path_counts[f"{status.state} shown after its loss"] += 1
        for dataset, decision in status.decisions.items():
            path_counts["decision shown as unknown"] += decision.state == "unknown"
            if get_owner(dataset) in read.blocking_owners:
                is_lost = decision.state == "unknown" and self._losses.counts[HUB_GROUP]
                is_reflected = decision.state in ("rejected", "revoked")
                assert is_reflected or is_lost, "a status omits an acknowledged rejection"

    def check_decision(self, request_id, status, dataset, kind, start_time):
        """status is from a read after the acknowledgment of a call that began at start_time."""
        state = status.decisions[dataset].state
        is_reflected = state != "pending" or status.state in ("rejected", "withdrawn")
        is_lost = self.has_lost_votes(request_id, start_time)
        assert is_reflected or is_lost, "a status omits an acknowledged decision"
        if (kind, state) == ("reject", "revoked"):
            self._simulation.path_counts["rejection after integration"] += 1
