"""Which replicas must store a file, such as a blob or a dataset, before the log refers to it.

Invariant: a majority of the voters has every confirmed file. A removal keeps it in three steps:

1. It commits a membership in which the voter is leaving.
2. It counts the copies of every committed file on the other voters.
3. It removes the voter, unless the membership has changed since step 1.

Step 2 misses a file that commits later. So a file is confirmed only under the membership in which
its copies were counted, and after step 1 that count holds with and without the leaving voter.
"""

from typing import NamedTuple

from riverbend.consensus.election import get_majority
from riverbend.consensus.records import Membership

# Equals no membership's index. Another leader may replace an entry that is not yet committed.
UNAPPLIED_INDEX = -1


class FileQuorum(NamedTuple):
    """A majority of names suffices for a file that commits under the entry at membership_index."""

    names: frozenset[str]
    membership_index: int


def compute_file_quorum(
    voter_names: tuple[str, ...], membership: Membership, applied_index: int
) -> FileQuorum:
    """Return the quorum of a replica's latest membership, whose voters are voter_names."""
    names = frozenset(voter_names)
    remaining_names = names - {membership.leaving_name}
    # Otherwise the majority shrinks by one, so any majority of names includes one of the rest.
    if get_majority(len(remaining_names)) == get_majority(len(names)):
        names = remaining_names
    is_applied = membership.index <= applied_index
    return FileQuorum(names, membership.index if is_applied else UNAPPLIED_INDEX)
