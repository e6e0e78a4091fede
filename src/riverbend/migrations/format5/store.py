"""What both state machines keep in SQLite: settings, cached tables and the revocation list."""

from collections.abc import Callable
from typing import Any, TypeVar

import apsw
import msgspec

from riverbend.migrations.format5.identity import RevocationList
from riverbend.protocol.encoding import decode, encode

_Value = TypeVar("_Value")


class Command(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The base of all log commands. Applying one twice has the effect of applying it once."""


class StoreRevocations(Command, frozen=True):
    """Add the revocations of a list that the proposer has verified."""

    revocations: RevocationList


class _CachedTable(dict[Any, Any]):
    """See Store.open_table."""

    def __init__(self, store: "Store", name: str, value_type: type, is_lazy: bool) -> None:
        self._execute = execute = store.execute
        self._encode_value = store.encode_value
        self._value_type = value_type
        self._is_lazy = is_lazy
        columns = execute(f"PRAGMA table_info({name})").fetchall()
        conditions = [f"{column} = ?" for _, column, *_, is_key in columns if is_key]
        self._key_count = len(conditions)
        self._row_clauses = f"FROM {name} WHERE {' AND '.join(conditions)}"
        names = ", ".join(column for _, column, *_ in columns)
        row = ", ".join(f"?{index + 1}" for index in range(len(columns)))
        # Unlike REPLACE, this keeps the order of rows, whenever each replica flushes.
        self._upsert = (
            f"INSERT INTO {name} VALUES ({row}) ON CONFLICT DO UPDATE SET ({names}) = ({row})"
        )
        # The values as the database has them.
        self._stored: dict[Any, Any] = {}
        for row in () if is_lazy else execute(f"SELECT * FROM {name}"):
            self._load_row(row)

    def __missing__(self, key: tuple[object, ...]) -> Any:
        if not self._is_lazy:
            raise KeyError(key)
        row = self._execute(f"SELECT * {self._row_clauses}", key).fetchone()
        return self._load_row(row) if row else self._value_type()

    def _load_row(self, row: tuple[Any, ...]) -> Any:
        key, value = row[: self._key_count] if self._key_count > 1 else row[0], row[-1]
        if issubclass(self._value_type, msgspec.Struct):
            value = decode(value, self._value_type)
        elif issubclass(self._value_type, tuple):
            value = self._value_type(*row[self._key_count :])
        self[key] = self._stored[key] = value
        return value

    def flush(self) -> None:
        for key in self._stored.keys() - self.keys():
            self._execute(f"DELETE {self._row_clauses}", self._list_columns(key))
        for key, value in self.items():
            if self._stored.get(key) is not value:
                self._execute(self._upsert, self._list_columns(key) + self._list_columns(value))
        if self._is_lazy:
            self.clear()
        self._stored = dict(self)

    def _list_columns(self, item: object) -> tuple[object, ...]:
        if isinstance(item, msgspec.Struct):
            return (self._encode_value(item),)
        return item if isinstance(item, tuple) else (item,)


class Store:
    """A state machine's database, whose tables riverbend.migrations has created."""

    def __init__(self, database: apsw.Connection) -> None:
        self._tables: list[_CachedTable] = []
        self.execute: Callable[..., Any] = database.execute
        self.execute_many: Callable[..., Any] = database.executemany
        encoded = self.fetch_value("SELECT value FROM settings WHERE name = 'revocations'")
        self.revocations = decode(encoded, RevocationList) if encoded else RevocationList()

    def encode_value(self, value: object) -> bytes:
        """Return the stored form of a struct. That of format 4 has fewer fields."""
        return encode(value)

    def open_table(
        self, name: str, value_type: type[_Value], is_lazy: bool = False
    ) -> dict[Any, _Value]:
        """Return a table as a dict by primary key. Its changes are stored only by flush_tables.

        Values are immutable: a column, a Struct that is encoded in one, or a NamedTuple of several.
        A lazy table has a key of several columns and can only be indexed. Its default is
        value_type().
        """
        self._tables.append(_CachedTable(self, name, value_type, is_lazy))
        return self._tables[-1]

    def flush_tables(self) -> None:
        """Write the changed rows of the open tables, before a checkpoint or a query of them."""
        for table in self._tables:
            table.flush()

    def fetch_value(self, query: str, *parameters: object) -> Any:
        """Return the first column of the first row, or None if there is no row."""
        row = self.execute(query, parameters).fetchone()
        return row and row[0]

    def get_setting(self, name: str) -> int:
        """Return an integer setting, or 0 if it was never set."""
        return self.fetch_value("SELECT value FROM settings WHERE name = ?", name) or 0

    def set_setting(self, name: str, value: int | bytes) -> None:
        """Store a setting."""
        self.execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", (name, value))

    def store_revocations(self, command: StoreRevocations) -> None:
        """Apply StoreRevocations."""
        revocations = self.revocations.merge(command.revocations)
        if revocations.number > self.revocations.number:
            self.revocations = revocations
            self.set_setting("revocations", encode(self.revocations))
