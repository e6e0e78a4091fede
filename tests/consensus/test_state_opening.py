"""A state machine opens its database within one transaction."""

from unittest import mock

from riverbend.consensus.snapshots import SnapshotManager
from tests.consensus.test_consensus_storage import open_storage


class RepeatedSchemaChange:
    """SQLite prepares the cached last statement again, and outside a transaction rolls back."""

    def open(self, database):
        repeated = "CREATE TABLE IF NOT EXISTS kept (value)"
        for statement in ("CREATE TABLE dropped (value)", repeated, "DROP TABLE dropped", repeated):
            database.execute(statement)


def test_a_statement_that_is_prepared_again_does_not_end_the_replica(tmp_path):
    on_failure = mock.Mock()
    with open_storage(tmp_path) as (storage, _):
        SnapshotManager(storage, None, RepeatedSchemaChange(), None, on_failure).open_state()
        on_failure.assert_not_called()
        assert not storage.state.database.in_transaction
        assert storage.state.database.table_exists("main", "kept")
