"""Replays the log of an earlier release up to a Migrate entry, and converts the tables there.

Since format 4, every leader's first entry is a Migrate with its release's version. So all
replicas convert at the same index, and no read or proposal of that release precedes it. It also
tells a new group from a replica with an empty disk that is sent an old log: in a new group, nothing
comes before it.

    table_version   entries apply to     at a Migrate with a higher version
    0               format 3, from now   create that version's tables
    1 to 3          format 3             convert up to that version, once OldFormat.is_ready
    4, 5            that format          convert
    6               the current state

The conversion is part of the replica's transaction, so a crash repeats it from the log.
"""

from collections.abc import Callable, Mapping
from typing import Any, Generic, NamedTuple, Protocol, TypeVar, cast

import apsw

from riverbend.consensus.state_machine import (
    EpochObserver,
    MembershipObserver,
    StateMachine,
    WriteBackState,
)
from riverbend.migrations.schema import SETTINGS_TABLE, create_memory_database
from riverbend.node.store import Command, Store
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError
from riverbend.transport.identity import RevocationList

STATE_FORMAT_VERSION = 6
# The state machines of this format also read the earlier ones. Its logs have no Migrate.
_OLDEST_MACHINE_VERSION = 3
_PENDING_MESSAGE = "the state of the earlier release has not been converted yet"


class Migrate(Command, frozen=True):
    """Convert the tables to version. All later entries are commands of that version."""

    version: int = STATE_FORMAT_VERSION


class ApplyOldCommand(Command, frozen=True):
    """Apply an encoded command to an old state that was not ready at a leader's first entry."""

    command: bytes


class State(StateMachine, EpochObserver, WriteBackState, Protocol):
    """The state machine of the hub or an owner, in any format."""


class CurrentState(State, Protocol):
    """A state machine of this release."""

    store: Store


OldState = TypeVar("OldState", bound=State)


class OldFormat(NamedTuple, Generic[OldState]):
    """An earlier state machine, and its conversion to the next format.

    Each int is the epoch of the Migrate entry.
    """

    create_state: Callable[[], OldState]
    convert_tables: Callable[[Any, apsw.Connection, int], None]
    # If this is False, the leader prepares the old state and then proposes another Migrate.
    is_ready: Callable[[Any, int], bool] = lambda *_: True


class Migration(NamedTuple, Generic[OldState]):
    """What differs between the hub and an owner, by format version."""

    tables: Mapping[int, str]
    old_formats: Mapping[int, OldFormat[OldState]]


class MigratingState(Generic[OldState]):
    """A replica's state machine. It passes entries to old_state until Migrate, and then to state.

    Until then state is open on empty tables in memory, like that of a replica which lags.
    """

    def __init__(self, state: CurrentState, migration: Migration[OldState]) -> None:
        # Called when state has been opened on the converted tables.
        self.on_migrated: Callable[[], None] = lambda: None
        self.first_command = encode(Migrate())
        if isinstance(state, MembershipObserver):
            self.observe_membership = self._observe_membership
        self.old_state: OldState | None = None
        self._state = state
        self._migration = migration
        self._is_migrated = False
        self._machine_version = _OLDEST_MACHINE_VERSION

    def open(self, database: apsw.Connection) -> None:
        """Attach to a database of any format."""
        database.execute(SETTINGS_TABLE)
        self._database, self._settings = database, Store(database)
        version = self._settings.get_setting("format_version")
        _check_version(version)
        if version < STATE_FORMAT_VERSION:
            # An earlier release now refuses the database, since it would misread the next entries.
            self._settings.set_setting("format_version", STATE_FORMAT_VERSION)
        if version <= _OLDEST_MACHINE_VERSION:
            self._settings.set_setting("table_version", version)
        table_version = self._settings.get_setting("table_version")
        self._machine_version = max(table_version, _OLDEST_MACHINE_VERSION)
        self._is_migrated, self.old_state = table_version == STATE_FORMAT_VERSION, None
        self._state.open(database if self._is_migrated else self._create_empty_database())
        if 0 < table_version < STATE_FORMAT_VERSION:
            self._open_old_state()

    def _create_empty_database(self) -> apsw.Connection:
        database = create_memory_database(self._migration.tables[STATE_FORMAT_VERSION])
        # The node already answers its operators, and must refuse those who are revoked.
        Store(database).set_setting("revocations", encode(self._settings.revocations))
        return database

    def _open_old_state(self) -> OldState:
        if self.old_state is None:
            self.old_state = self._get_old_format().create_state()
            self.old_state.open(self._database)
        return self.old_state

    def _get_old_format(self) -> OldFormat[OldState]:
        return self._migration.old_formats[self._machine_version]

    def _observe_membership(self, index: int) -> None:
        # No command of format 3 names a membership.
        if self._machine_version > _OLDEST_MACHINE_VERSION:
            cast(MembershipObserver, self.old_state or self._state).observe_membership(index)

    def get_revocations(self) -> RevocationList:
        """Return the committed revocation list."""
        return self._state.store.revocations

    def get_migration_problem(self) -> str:
        """Return why the state cannot be read, or "" if it can."""
        return "" if self._is_migrated else _PENDING_MESSAGE

    def find_unready_state(self) -> OldState | None:
        """Return old_state if a Migrate has found that it needs preparation."""
        return None if self._find_migration_epoch() is None else self.old_state

    def _find_migration_epoch(self) -> int | None:
        query = "SELECT value FROM settings WHERE name = 'migration_epoch'"
        epoch: int | None = self._settings.fetch_value(query)
        return epoch

    def apply_first_command(self, command: bytes, epoch: int) -> None:
        """Apply the Migrate that starts a term."""
        version = decode(command, Migrate).version
        _check_version(version)
        if version <= self._machine_version:
            return
        self._settings.set_setting("migration_epoch", epoch)
        if self.old_state is None or self._get_old_format().is_ready(self.old_state, epoch):
            self._convert_tables(version, epoch)

    def begin_epoch(self, is_history_lost: bool) -> None:
        """Begin an epoch in the state that applies the next entry."""
        (self._state if self._is_migrated else self._open_old_state()).begin_epoch(is_history_lost)

    def apply(self, index: int, command: bytes) -> object:
        """Apply one command by the rules of the release that proposed it."""
        if self._is_migrated:
            return self._state.apply(index, command)
        if (epoch := self._find_migration_epoch()) is None:
            return self._open_old_state().apply(index, command)
        try:
            step = decode_union(command, ApplyOldCommand | Migrate)
        except InvalidRequestError:
            return UnavailableError(_PENDING_MESSAGE)
        if isinstance(step, ApplyOldCommand):
            return self._open_old_state().apply(index, step.command)
        self._convert_tables(step.version, epoch)
        return None

    def flush(self) -> None:
        """Write the changes that are only in memory."""
        (self.old_state or self._state).flush()

    def _convert_tables(self, version: int, epoch: int) -> None:
        if self.old_state is None:
            self._database.execute(self._migration.tables[version])
            self._open_converted_tables(version)
        while self.old_state and self._machine_version < version:
            self._get_old_format().convert_tables(self.old_state, self._database, epoch)
            # Each release encoded an equal list differently.
            self._settings.set_setting("revocations", encode(Store(self._database).revocations))
            self._open_converted_tables(self._machine_version + 1)
        if self._is_migrated:
            self.on_migrated()

    def _open_converted_tables(self, table_version: int) -> None:
        self._settings.execute("DELETE FROM settings WHERE name = 'migration_epoch'")
        self._settings.set_setting("format_version", STATE_FORMAT_VERSION)
        self._settings.set_setting("table_version", table_version)
        self.open(self._database)


def _check_version(version: int) -> None:
    if version > STATE_FORMAT_VERSION:
        raise RiverbendError(
            f"the state has format version {version}, and this release reads version "
            f"{STATE_FORMAT_VERSION}; upgrade Riverbend"
        )
