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
class EpochObserver(Protocol):
    """A state machine that must know where its log may have lost committed entries."""

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Called, like apply, before the first entry of an epoch; see epochs.py.

        is_history_lost is True after a vouch, or if most disks were restored, empty or damaged.
        A rollback to machine images is not recognized.
        """


@runtime_checkable
class ExternallyCopiedState(Protocol):
    """A state machine that may have a second copy outside its group.

    With has_external_copy, the application acknowledges only what that copy has, and compares the
    two after each epoch. Its group can therefore resume after a power loss without every voter.
    """

    has_external_copy: bool
