"""Deliberate bugs, injected by recompiling one production function with changed source text."""

import inspect
import sys
import textwrap
from unittest import mock

from riverbend.consensus import raft_state
from riverbend.consensus.core import RaftCore
from riverbend.consensus.election import Election
from riverbend.consensus.leadership import Leadership
from riverbend.consensus.node import ConsensusNode
from riverbend.consensus.records import Position
from riverbend.consensus.requests import RequestTracker


def mutate_function(owner, name, old_text, new_text):
    """Return a patch that replaces old_text in the function owner.name."""
    function = getattr(owner, name)
    source = inspect.getsource(function)
    assert source.count(old_text) == 1, f"{name} has {source.count(old_text)} of {old_text!r}"
    namespace = {}
    module_globals = vars(sys.modules[function.__module__])
    exec(textwrap.dedent(source.replace(old_text, new_text)), module_globals, namespace)
    return mock.patch.object(owner, name, namespace[name])


# The arguments of mutate_function for each bug.
CONSENSUS_BUGS = {
    "local read": (
        RequestTracker,
        "_send_queries",
        "core.send(leader, messages.ReadRequest(request_id))",
        "self._answer_query(request_id, core.commit_index)",
    ),
    "read without confirming leadership": (
        Leadership,
        "_release_reads",
        "self._find_confirmed_round()",
        "self._read_round",
    ),
    "read before the first commit": (Leadership, "_release_reads", "not self.has_committed()", "0"),
    "trusting an old disk": (
        raft_state,
        "choose_hard_state",
        "stored.matches_witness and",
        "state.nonce and",
    ),
    "trusting a disk without a witness": (
        raft_state,
        "choose_hard_state",
        "stored.matches_witness and",
        "stored.matches_witness is not False and state.nonce and",
    ),
    "acknowledging before sync": (RaftCore, "_handle_append", "_send_after_sync", "send"),
    "voting before sync": (RaftCore, "_handle_vote_request", "_send_after_sync", "send"),
    "leader counting its unsynced entries": (
        Leadership,
        "_advance_commit_index",
        "core.synced_index",
        "core.log.last_index",
    ),
    "n - 1 votes without an active majority": (
        Election,
        "is_unanimous",
        "< len(self.voter_names):",
        "< len(self.voter_names) - 1:",
    ),
    "counting a voter that restarted": (
        Election,
        "is_unanimous",
        "not self.is_pre_vote and",
        "0 and",
    ),
    "recovering voters forming a majority": (
        Election,
        "may_lack_entries",
        "self._count_grants(DiskStatus.ACTIVE)",
        "len(self.grants)",
    ),
    "learners voting": (RaftCore, "_update_members", " if not item.is_learner", ""),
    "voting twice in a term": (RaftCore, "_handle_vote_request", "not self._vote and", ""),
    "voting for a less complete log": (Position, "compare_to", "(own_key < other_key)", "0"),
    "recovering replicas committing": (
        Leadership,
        "_get_active_voters",
        "progress.is_active and",
        "",
    ),
    "activating before the rejoin commits": (
        Leadership,
        "_has_recovered",
        "return is_voter or",
        "return 1 or",
    ),
    "activating before catching up": (Leadership, "_has_recovered", " <= progress.match_index", ""),
    "keeping the match index of a lost disk": (
        Leadership,
        "_observe_follower",
        "progress.match_index = ",
        "",
    ),
    "committing an earlier term by count": (
        Leadership,
        "_advance_commit_index",
        " and index >= self.first_index",
        "",
    ),
    "committing unverified entries": (
        RaftCore,
        "_advance_commit",
        "self._verified_index))",
        "self.log.last_index))",
    ),
    "counting a rejection's hint": (
        Leadership,
        "_handle_rejection",
        "progress.epoch += 1",
        "progress.epoch += 1; "
        "progress.match_index = min(message.last_position.index, log.last_index)",
    ),
    "compacting the witnessed record": (ConsensusNode, "can_compact_log", "> 0", ">= 0"),
    "changing membership before the first commit": (
        Leadership,
        "_can_change_membership",
        "self.has_committed() and",
        "",
    ),
}
