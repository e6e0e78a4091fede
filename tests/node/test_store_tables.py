"""Tables that a state machine keeps as dicts between checkpoints."""

from riverbend.migrations.schema import create_memory_database
from riverbend.node.store import Store

TABLES = """
CREATE TABLE senders (name TEXT PRIMARY KEY, sender BLOB);
CREATE TABLE costs (scope TEXT, key TEXT, cost INTEGER, PRIMARY KEY (scope, key))
"""


def open_tables(database):
    store = Store(database)
    return store, store.open_table("senders", bytes), store.open_table("costs", int, is_lazy=True)


def test_flush_stores_insertions_updates_and_deletions_in_order():
    database = create_memory_database(TABLES)
    store, senders, costs = open_tables(database)
    senders.update(c=b"1", b=b"2", a=b"3")
    costs["day", "monday"] += 5
    store.flush_tables()
    senders["c"] = b"4"
    del senders["b"]
    costs["day", "monday"] += 2
    assert open_tables(database)[2]["day", "monday"] == 5
    store.flush_tables()
    _, senders, costs = open_tables(database)
    assert list(senders.items()) == [("c", b"4"), ("a", b"3")]
    assert costs["day", "monday"] == 7


def test_reads_cause_no_write():
    """A query flushes outside the replica's transaction, where a write would be uncheckpointed."""
    database = create_memory_database(TABLES)
    store, senders, costs = open_tables(database)
    senders["a"], costs["day", "monday"] = b"sender", 10**9
    store.flush_tables()
    change_count = database.total_changes()
    assert (senders["a"], costs["day", "monday"], costs["day", "friday"]) == (b"sender", 10**9, 0)
    store.flush_tables()
    assert database.total_changes() == change_count
