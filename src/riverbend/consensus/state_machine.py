"""The interface between the replicated log and the application."""

from typing import Protocol, runtime_checkable

import apsw

from riverbend.consensus.epochs import get_epoch, is_history_lost
from riverbend.consensus.records import Entry


class StateMachine(Protocol):
    """Deterministic application state in SQLite.

    The replica owns the transaction, which stays open across many commands. Applied state is
    therefore visible only through the connection passed to open, and only apply may write to it.
    COMMIT, ROLLBACK and ROLLBACK TO are not allowed. A cursor's rowcount and lastrowid are valid
    only until the next statement.
    """

    def open(self, database: apsw.Connection) -> None:
        """Attach to database and rebuild in-memory caches, within one transaction.

        Called at start, and again with a new connection after a snapshot has been installed.
        """

    def apply(self, index: int, command: bytes) -> object:
        """Apply one committed command and return the result for its proposer.

        A command can appear in the log more than once, so it must be idempotent. Indexes increase
        but have gaps. An exception ends the process: report a refusal through the result.
        """


@runtime_checkable
class WriteBackState(Protocol):
    """A state machine that keeps some changes only in memory until a checkpoint."""

    def flush(self) -> None:
        """Write those changes. Called inside the transaction, just before it is committed."""


@runtime_checkable
class MembershipObserver(Protocol):
    """A state machine whose commands refer to files. See file_quorum.py."""

    def observe_membership(self, index: int) -> None:
        """Called before each apply, with the index of the last membership entry before it."""


@runtime_checkable
class EpochObserver(Protocol):
    """A state machine that must know where its log may have lost committed entries."""

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Called, like apply, before the first entry of an epoch; see epochs.py.

        is_history_lost is True after a vouch, or if most disks were restored, empty or damaged.
        A rollback to machine images is not recognized.
        """


@runtime_checkable
class VersionedState(Protocol):
    """A state machine whose format changes at a log entry."""

    # The command of this replica's first entry in each term that it leads.
    first_command: bytes

    def apply_first_command(self, command: bytes, epoch: int) -> None:
        """Called instead of apply for a term's first entry, and before its begin_epoch."""

    def get_migration_problem(self) -> str:
        """Return why the replica must neither serve reads nor act as leader, or ""."""


def apply_entry(state_machine: StateMachine, entry: Entry, previous_term: int) -> object:
    """Apply entry, which follows one of previous_term, and return the result for its proposer."""
    command, epoch = entry.command, get_epoch(entry.term)
    if entry.term != previous_term:
        if command is not None and isinstance(state_machine, VersionedState):
            state_machine.apply_first_command(command, epoch)
            command = None
        if epoch != get_epoch(previous_term) and isinstance(state_machine, EpochObserver):
            state_machine.begin_epoch(is_history_lost(entry.term))
    return None if command is None else state_machine.apply(entry.index, command)
