"""Counting the votes of one election."""

from dataclasses import dataclass, field

from riverbend.consensus.records import DiskStatus


def get_majority(member_count: int) -> int:
    """Return the size of a majority of member_count."""
    return member_count // 2 + 1


def count_copies_before_addition(voter_count: int, answering_count: int) -> int:
    """Return how many of voter_count voters must hold the group's files before one is added.

    That is a majority of the larger group, or fewer so that a dead voter can be replaced.
    """
    return max(get_majority(voter_count), min(get_majority(voter_count + 1), answering_count))


@dataclass(slots=True)
class Election:
    """A pre-vote or a vote among voter_names, including the candidate."""

    election_id: int
    is_pre_vote: bool
    candidate_name: str
    voter_names: tuple[str, ...]
    # The nonce and disk status of each member that has granted its vote.
    grants: dict[str, tuple[int, DiskStatus]] = field(default_factory=dict)
    # The nonces from the pre-vote, which all predate this election.
    prior_nonces: dict[str, int] = field(default_factory=dict)

    def get_nonces(self) -> dict[str, int]:
        """Return the nonce of each member that has granted its vote."""
        return {name: nonce for name, (nonce, _) in self.grants.items()}

    def _count_grants(self, disk_status: DiskStatus) -> int:
        return sum(grant[1] is disk_status for grant in self.grants.values())

    def has_active_majority(self) -> bool:
        """Return whether an active candidate has the votes of a majority of active members."""
        own_grant = self.grants.get(self.candidate_name)
        if own_grant is None or own_grant[1] is not DiskStatus.ACTIVE:
            return False
        return not self.may_lack_entries()

    def may_lack_entries(self) -> bool:
        """Return whether too few voters are active to prove that no committed entry is lost."""
        return self._count_grants(DiskStatus.ACTIVE) < get_majority(len(self.voter_names))

    def has_lost_majority(self) -> bool:
        """Return whether the disks that are known to be old could have held a commit alone."""
        lost_count = sum(map(self._count_grants, (DiskStatus.STALE, DiskStatus.RESTORED)))
        return lost_count >= get_majority(len(self.voter_names))

    def is_unanimous(self) -> bool:
        """Return whether the candidate may lead although no majority is active.

        Every member must have voted, so that the candidate's log is at least as complete as every
        intact log. A voter that restarted during the election does not count: it may have
        forgotten a later term, which the earlier voters entered after they had voted.
        """
        if len(self.grants) < len(self.voter_names):
            return False
        if not self.is_pre_vote and self.get_nonces() != self.prior_nonces:
            return False
        return self._count_grants(DiskStatus.STALE) < get_majority(len(self.voter_names))
