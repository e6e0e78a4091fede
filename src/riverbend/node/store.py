"""What both state machines keep in SQLite: a format version, settings and the revocation list."""

import sqlite3

import msgspec

from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import RevocationList

STATE_FORMAT_VERSION = 2


class Command(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The base of all log commands. Applying one twice has the effect of applying it once."""


class StoreRevocations(Command, frozen=True):
    """Store a revocation list that the proposer has verified, if it is newer."""

    revocations: RevocationList


class Store:
    """A state machine's database.

    table_definitions creates the tables of version 1, and migration brings them to version 2. A
    new database runs both scripts.
    """

    def __init__(
        self, database: sqlite3.Connection, table_definitions: str, migration: str = ""
    ) -> None:
        self.execute = database.execute
        self.execute_many = database.executemany
        self.execute("CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value)")
        version = self.get_setting("format_version")
        if version in (0, 1):
            script = migration if version else f"{table_definitions};{migration}"
            # executescript would commit the driver's transaction.
            for statement in script.split(";"):
                self.execute(statement)
            self.set_setting("format_version", STATE_FORMAT_VERSION)
        elif version != STATE_FORMAT_VERSION:
            raise RiverbendError(
                f"the state has format version {version}, and this release reads version "
                f"{STATE_FORMAT_VERSION}; upgrade Riverbend"
            )
        row = self.execute("SELECT value FROM settings WHERE name = 'revocations'").fetchone()
        self.revocations = decode(row[0], RevocationList) if row else RevocationList()

    def get_setting(self, name: str) -> int:
        """Return an integer setting, or 0 if it was never set."""
        row = self.execute("SELECT value FROM settings WHERE name = ?", (name,)).fetchone()
        return int(row[0]) if row else 0

    def set_setting(self, name: str, value: int | bytes) -> None:
        """Store a setting."""
        self.execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", (name, value))

    def store_revocations(self, command: StoreRevocations) -> None:
        """Apply StoreRevocations."""
        if command.revocations.number > self.revocations.number:
            self.revocations = command.revocations
            self.set_setting("revocations", encode(self.revocations))
