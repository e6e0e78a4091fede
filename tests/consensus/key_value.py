"""A small state machine for the consensus tests."""

import msgspec


def encode_put(key, value):
    return msgspec.msgpack.encode((key, value))


class KeyValueStore:
    """Stores each key's first value. apply_count shows whether an entry was applied twice."""

    def open(self, database):
        self.database = database
        database.execute(
            "CREATE TABLE IF NOT EXISTS items"
            " (key TEXT PRIMARY KEY, log_index INTEGER, apply_count INTEGER, value)"
        )

    def apply(self, index, command):
        """Return the index of the entry that stored the key."""
        key, value = msgspec.msgpack.decode(command)
        [(log_index,)] = self.database.execute(
            "INSERT INTO items VALUES (?, ?, 1, ?) ON CONFLICT DO UPDATE"
            " SET apply_count = apply_count + (log_index = excluded.log_index) RETURNING log_index",
            (key, index, value),
        ).fetchall()
        return log_index

    def get_value(self, key):
        row = self.database.execute("SELECT value FROM items WHERE key = ?", (key,)).fetchone()
        return row and row[0]

    def get_rows(self):
        """Return every key with its log index and apply count."""
        query = "SELECT key, log_index, apply_count FROM items ORDER BY key"
        return self.database.execute(query).fetchall()
