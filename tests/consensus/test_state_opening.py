"""A state machine opens its database within one transaction."""

from unittest import mock

from riverbend.consensus.snapshots import SnapshotManager
from tests.consensus.test_consensus_storage import (
    count_rows,
    insert_rows,
    open_storage,
    write_checkpoint,
    write_entries,
)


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


def test_a_commit_without_its_checkpoint_leaves_the_previous_state_valid(tmp_path):
    with open_storage(tmp_path) as (storage, _):
        write_entries(storage, [1])
        insert_rows(storage.state, 2, 100)
        write_checkpoint(storage.state, 1)
        # As when a migration commits in open, and the following checkpoint fails.
        insert_rows(storage.state, 3, 100)
        storage.state.database.execute("COMMIT")
    with open_storage(tmp_path) as (storage, stored):
        assert not stored.is_damaged
        assert count_rows(storage.state) == 2
