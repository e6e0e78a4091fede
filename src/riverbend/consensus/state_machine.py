"""The interface between the replicated log and the application."""

import sqlite3
from typing import Protocol, runtime_checkable


class StateMachine(Protocol):
    """Deterministic application state in SQLite.

    The replica owns the transaction, which stays open across many commands. Applied state is
    therefore visible only through the connection passed to open, and only apply may write to it.
    COMMIT, ROLLBACK and ROLLBACK TO are not allowed. A replica passes an APSW connection, so use
    only execute and executemany, and of a cursor only iteration, fetchone, fetchall, close and,
    before the next statement, rowcount and lastrowid.
    """

    def open(self, database: sqlite3.Connection) -> None:
        """Create missing tables and rebuild in-memory caches.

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
        """Called, like apply, before the first entry after a unanimous election or a vouch.

        is_history_lost is True after a vouch, or if most disks were restored, empty or damaged.
        A rollback to machine images is not recognized.
        """
