"""When each running run expires by each machine's wall clock, for a restart of every replica."""

from collections.abc import Container

from riverbend.migrations.format3.hub.commands import ShareDeadlines
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import decode_union, encode

_TABLE = "CREATE TABLE IF NOT EXISTS expiry_stamps (machine TEXT PRIMARY KEY, stamps BLOB)"


class ExpiryStamps:
    """A machine's stamps are Unix milliseconds, by run sequence."""

    def __init__(self, store: Store) -> None:
        self._store = store
        store.execute(_TABLE)

    def load_stamps(self, machine: str) -> dict[int, int]:
        """Return the latest stamp of each run whose timer machine has shared."""
        query = "SELECT stamps FROM expiry_stamps WHERE machine = ?"
        encoded = self._store.fetch_value(query, machine)
        return dict(decode_union(encoded, list[tuple[int, int]])) if encoded else {}

    def save_stamps(self, command: ShareDeadlines, running_sequences: Container[int]) -> None:
        """Add the timers of command, and drop its machine's stamps of runs that have closed."""
        stamps = self.load_stamps(command.store.name) | {
            sequence: command.sent_at + milliseconds
            for sequence, milliseconds in command.remaining_milliseconds
        }
        pairs = [pair for pair in sorted(stamps.items()) if pair[0] in running_sequences]
        row = (command.store.name, encode(pairs))
        self._store.execute("INSERT OR REPLACE INTO expiry_stamps VALUES (?, ?)", row)
