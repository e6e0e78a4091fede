"""The safety properties of one group, checked after every step of every replica."""

from riverbend.consensus import messages
from riverbend.consensus.records import DiskStatus, Position

_COUNTED_MESSAGES = {
    messages.AppendRejected: "append rejected",
    messages.Activate: "activation",
    messages.TimeoutNow: "leadership transfer",
    messages.Propose: "proposal forwarded",
}


class SafetyChecker:
    """Observes replicas from outside, and raises AssertionError at the first violation."""

    def __init__(self, group):
        # Called with a replica that has just become leader, voted or recovered.
        self.on_transition = lambda replica: None
        # Entry i + 1 of the one true log, with the term in which it was first seen committed.
        self.committed = []
        self.max_applied_index = 0
        self.members = ()
        self._group = group
        self._path_counts = group.simulation.path_counts
        # The last committed entry, and the members that committed it.
        self._last_commit = None
        self._leaderships = {}
        self._election_ids = set()
        self._commit_indexes = {}
        self._last_indexes = {}
        # As of the previous flush, since a leader commits before it appends a membership change.
        self._voter_names = {}

    def observe_start(self, replica):
        is_stale = replica.node.core.disk_status is DiskStatus.STALE
        assert replica.has_lost_disk or not is_stale, f"the intact disk of {replica.name} is stale"
        self._commit_indexes[replica.name] = 0
        self._last_indexes[replica.name] = replica.node.core.log.last_index

    def observe_flush(self, replica, effects):
        core = replica.node.core
        if core.leadership and self._leaderships.get(core.term) is not core.leadership:
            self._check_new_leader(core)
            self.on_transition(replica)
        if core.commit_index != self._commit_indexes[replica.name]:
            self._check_commits(core)
        self._voter_names[replica.name] = [m.name for m in core.members if not m.is_learner]
        for _, message in effects.outgoing:
            if description := _COUNTED_MESSAGES.get(type(message)):
                self._path_counts[description] += 1
            elif isinstance(message, messages.VoteRequest) and not message.is_pre_vote:
                self._election_ids.add(message.election_id)
            elif isinstance(message, messages.VoteResponse) and message.is_granted:
                self._check_vote(replica, message)
        batch = effects.write_batch
        if batch:
            if batch.entries and batch.entries[0].index <= self._last_indexes[replica.name]:
                self._path_counts["log truncation"] += 1
            self._last_indexes[replica.name] = core.log.last_index

    def _check_vote(self, replica, vote):
        if vote.election_id in self._election_ids:
            states = [batch.hard_state for batch in replica.disk.batches[-1:]]
            is_durable = any((item.term, bool(item.vote)) >= (vote.term, True) for item in states)
            assert is_durable, f"the vote of {replica.name} in term {vote.term} is not durable"
            self.on_transition(replica)

    def _check_new_leader(self, core):
        assert core.term not in self._leaderships, f"two leaders in term {core.term}"
        assert not any(m.is_learner and m.name == core.name for m in core.members), (
            "a learner leads"
        )
        self._leaderships[core.term] = core.leadership
        is_active = core.disk_status is DiskStatus.ACTIVE
        self._path_counts["election" if is_active else "election of a recovering replica"] += 1
        entry = next((entry for entry, term in reversed(self.committed) if term < core.term), None)
        if entry and entry.index >= core.log.base.index:
            has_entry = core.log.has_position(Position(entry.index, entry.term))
            assert has_entry, f"leader {core.name} lacks committed entry {entry.index}"

    def _check_commits(self, core):
        previous_index = self._commit_indexes[core.name]
        assert core.commit_index > previous_index, f"the commit index of {core.name} decreased"
        self._commit_indexes[core.name] = core.commit_index
        base = core.log.base
        if base.index:
            assert self.committed[base.index - 1][0].term == base.term, "a snapshot diverges"
        for index in range(max(previous_index, base.index) + 1, core.commit_index + 1):
            entry = core.log.get_entry(index)
            if index > len(self.committed):
                self._last_commit = (entry, self._voter_names[core.name])
                self._check_durability()
                self.committed.append((entry, core.term))
                if entry.members:
                    self.members = entry.members
                    self._path_counts["membership change"] += 1
                    self._path_counts["learner"] += any(item.is_learner for item in entry.members)
            assert self.committed[index - 1][0] == entry, f"two entries committed at {index}"

    def _check_durability(self):
        """A majority has synced the last committed entry, or has yet to recover a lost disk."""
        if self._last_commit:
            entry, names = self._last_commit
            replicas = [self._group.replicas[name] for name in names]
            holder_count = sum(
                item.has_lost_disk or item.disk.has_entry(entry) for item in replicas
            )
            assert 2 * holder_count > len(names), f"committed entry {entry.index} is not durable"

    def observe_recovery(self, replica):
        self._check_durability()
        self.on_transition(replica)

    def observe_apply(self, replica):
        self.max_applied_index = max(self.max_applied_index, replica.node.applied_index)

    def track_read(self, replica, complete):
        """Return a completion that checks that the read sees all that was applied before it."""
        expected_index = self.max_applied_index

        def check_read(result, error):
            if not error:
                index = replica.node.applied_index
                assert index >= expected_index, f"stale read at {index}, expected {expected_index}"
                self._path_counts["read"] += 1
            complete(result, error)

        return check_read
