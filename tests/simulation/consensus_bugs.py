"""Deliberate bugs in consensus."""

import dataclasses
import functools
from unittest import mock

from riverbend.consensus import messages, raft_state
from riverbend.consensus.core import RaftCore
from riverbend.consensus.election import Election, get_majority
from riverbend.consensus.leadership import Leadership
from riverbend.consensus.node import ConsensusNode
from riverbend.consensus.records import Position
from riverbend.consensus.requests import RequestTracker
from tests.simulation.injection import Injection, limit_to_caller, replace_result


def _read_locally(send_queries, tracker, leader):
    for request_id, query in list(tracker._queries.items()):
        if not (query.change or query.is_answered):
            tracker._answer_query(request_id, tracker._core.commit_index)
    send_queries(tracker, leader)


def _trust_any_disk(choose_hard_state, stored, new_nonce):
    is_trusted = stored.hard_state.nonce and not stored.is_damaged
    return stored.hard_state if is_trusted else choose_hard_state(stored, new_nonce)


def _trust_unwitnessed_disk(choose_hard_state, stored, new_nonce):
    if stored.matches_witness is False:
        return choose_hard_state(stored, new_nonce)
    return _trust_any_disk(choose_hard_state, stored, new_nonce)


def _send_before_sync(message_type, send_after_sync, core, receiver, message):
    send = RaftCore.send if isinstance(message, message_type) else send_after_sync
    send(core, receiver, message)


def _count_unsynced_entries(find_majority_value, leadership, _, match_indexes):
    return find_majority_value(leadership, leadership._core.log.last_index, match_indexes)


def _omit_one_voter(is_unanimous, election):
    return is_unanimous(dataclasses.replace(election, voter_names=election.voter_names[1:]))


def _ignore_restarts(is_unanimous, election):
    return is_unanimous(dataclasses.replace(election, prior_nonces=election.get_nonces()))


def _let_learners_vote(update_members, core):
    update_members(core)
    core.voter_names = tuple(member.name for member in core.members)


def _vote_again(handle_vote_request, core, *arguments):
    vote, core._vote = core._vote, ""
    handle_vote_request(core, *arguments)
    core._vote = core._vote or vote


def _count_recovering_voters(_, leadership):
    voter_names = leadership._core.voter_names
    return {name: item for name, item in leadership.followers.items() if name in voter_names}


def _ignore_match_index(has_recovered, leadership, name, progress):
    progress = dataclasses.replace(progress, match_index=progress.rejoin_index)
    return has_recovered(leadership, name, progress)


def _keep_match_index(observe_follower, leadership, name, progress, message):
    match_index = progress.match_index
    observe_follower(leadership, name, progress, message)
    progress.match_index = match_index


def _commit_any_term(advance_commit_index, leadership):
    with mock.patch.object(leadership, "first_index", 0):
        advance_commit_index(leadership)


def _commit_unverified_entries(advance_commit, core, verified_index, leader_commit_index):
    advance_commit(core, verified_index, leader_commit_index)
    core.commit_index = max(core.commit_index, min(leader_commit_index, core.log.last_index))


def _count_hint(handle_rejection, leadership, name, progress, message):
    epoch = progress.epoch
    handle_rejection(leadership, name, progress, message)
    if progress.epoch != epoch:
        progress.match_index = min(message.last_position.index, leadership._core.log.last_index)


_ASSUME_FIRST_COMMIT = replace_result(Leadership, "has_committed", True)

CONSENSUS_BUGS = {
    "local read": Injection(RequestTracker, "_send_queries", _read_locally),
    "read without confirming leadership": Injection(
        Leadership, "_find_confirmed_round", lambda _, leadership: leadership._read_round
    ),
    "read before the first commit": limit_to_caller(
        Leadership, "_release_reads", _ASSUME_FIRST_COMMIT
    ),
    "trusting an old disk": Injection(raft_state, "choose_hard_state", _trust_any_disk),
    "trusting a disk without a witness": Injection(
        raft_state, "choose_hard_state", _trust_unwitnessed_disk
    ),
    "acknowledging before sync": Injection(
        RaftCore, "_send_after_sync", functools.partial(_send_before_sync, messages.AppendAccepted)
    ),
    "voting before sync": Injection(
        RaftCore, "_send_after_sync", functools.partial(_send_before_sync, messages.VoteResponse)
    ),
    "leader counting its unsynced entries": limit_to_caller(
        Leadership,
        "_advance_commit_index",
        Injection(Leadership, "_find_majority_value", _count_unsynced_entries),
    ),
    "n - 1 votes without an active majority": Injection(Election, "is_unanimous", _omit_one_voter),
    "counting a voter that restarted": Injection(Election, "is_unanimous", _ignore_restarts),
    "recovering voters forming a majority": Injection(
        Election,
        "may_lack_entries",
        lambda _, election: len(election.grants) < get_majority(len(election.voter_names)),
    ),
    "learners voting": Injection(RaftCore, "_update_members", _let_learners_vote),
    "voting twice in a term": Injection(RaftCore, "_handle_vote_request", _vote_again),
    "voting for a less complete log": Injection(
        Position, "compare_to", lambda compare_to, *positions: max(compare_to(*positions), 0)
    ),
    "recovering replicas committing": Injection(
        Leadership, "_get_active_voters", _count_recovering_voters
    ),
    "activating before the rejoin commits": Injection(
        Leadership,
        "_has_recovered",
        lambda _, leadership, name, progress: 0 < progress.rejoin_index <= progress.match_index,
    ),
    "activating before catching up": Injection(Leadership, "_has_recovered", _ignore_match_index),
    "keeping the match index of a lost disk": Injection(
        Leadership, "_observe_follower", _keep_match_index
    ),
    "committing an earlier term by count": Injection(
        Leadership, "_advance_commit_index", _commit_any_term
    ),
    "committing unverified entries": Injection(
        RaftCore, "_advance_commit", _commit_unverified_entries
    ),
    "counting a rejection's hint": Injection(Leadership, "_handle_rejection", _count_hint),
    "compacting the witnessed record": replace_result(ConsensusNode, "can_compact_log", True),
    "changing membership before the first commit": limit_to_caller(
        Leadership, "_can_change_membership", _ASSUME_FIRST_COMMIT
    ),
}
