"""The interface between the replicated log and the application."""

from collections.abc import Iterable, Iterator
from typing import Any, Protocol, runtime_checkable


class Cursor(Protocol):
    """The part of a DB-API cursor that a state machine may use."""

    @property
    def rowcount(self) -> int:
        """The number of changed rows. It is valid until the connection's next statement."""

    @property
    def lastrowid(self) -> int | None:
        """The id of the inserted row. It is valid until the connection's next statement."""

    def __iter__(self) -> Iterator[Any]: ...

    def fetchone(self) -> Any:
        """Return the next row, or None."""

    def fetchall(self) -> list[Any]:
        """Return the remaining rows."""

    def close(self) -> None:
        """End the statement."""


class Database(Protocol):
    """The part of an SQLite connection that a state machine may use."""

    def execute(self, statement: str, parameters: Any = ..., /) -> Cursor:
        """Execute one statement."""

    def executemany(self, statement: str, parameter_rows: Iterable[Any], /) -> Cursor:
        """Execute one statement for each of parameter_rows."""


class StateMachine(Protocol):
    """Deterministic application state in SQLite.

    The replica owns the transaction, which stays open across many commands. Applied state is
    therefore visible only through the connection passed to open, and only apply may write to it.
    COMMIT, ROLLBACK and ROLLBACK TO are not allowed.
    """

    def open(self, database: Any) -> None:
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

    def begin_epoch(self) -> None:
        """Called, like apply, before the first entry after a unanimous election or a vouch."""
