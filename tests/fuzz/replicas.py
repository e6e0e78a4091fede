"""Two replicas of a state machine, of which one restarts before every command."""

from riverbend.consensus.database import open_memory_database
from riverbend.consensus.state_machine import WriteBackState
from riverbend.migrations.schema import create_memory_database
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError

COMMAND_COUNT = 60


def dump_tables(database):
    """Return every row, except the record of a refused call."""
    query = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name != 'attempts'"
    names = [name for (name,) in database.execute(query)]
    return {name: database.execute(f"SELECT * FROM {name}").fetchall() for name in names}


class ReplicaPair:
    """The restarts expose any cache that differs from what the database holds."""

    def __init__(self, state_type, tables):
        self.databases = [create_memory_database(tables) for _ in range(2)]
        self.state, self._restarted_state = state_type(), state_type()
        self.state.open(self.databases[0])
        self.index = 0
        self.outcomes = []

    def apply_command(self, command):
        self.index += 1
        tables_before = dump_tables(self.databases[0])
        self._restarted_state.open(self.databases[1])
        result = self.state.apply(self.index, encode(command))
        other_result = self._restarted_state.apply(self.index, encode(command))
        if isinstance(self.state, WriteBackState):
            self.state.flush()
            self._restarted_state.flush()
        name = type(command).__name__
        assert repr(result) == repr(other_result), f"{name}: the results differ"
        tables, other_tables = map(dump_tables, self.databases)
        assert tables == other_tables, f"{name}: the replicas diverge"
        is_refused = isinstance(result, RiverbendError)
        assert not is_refused or tables == tables_before, f"{name}: {result!r} had an effect"
        self.outcomes += ["refused"] if is_refused else ["accepted", name]
        return result

    def begin_epoch(self, is_history_lost):
        self._restarted_state.open(self.databases[1])
        for state in (self.state, self._restarted_state):
            state.begin_epoch(is_history_lost)
            state.flush()

    def restore_backup(self, backup):
        self.databases = [open_memory_database(backup) for _ in range(2)]
        self.state.open(self.databases[0])

    def create_backup(self):
        return self.databases[0].serialize("main")
