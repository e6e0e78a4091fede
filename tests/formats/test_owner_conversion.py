"""The conversion of an owner's tables frees no budget, and shows the hub nothing private."""

import itertools

import pytest
from msgspec.structs import astuple

from riverbend.migrations.format3.owner.commands import UpgradeRules
from riverbend.owner.state.commands import AdoptRecords
from riverbend.protocol.encoding import encode
from tests.formats.old_states import MemoryReplica, dump_rows, load_recording

LOGS = {
    "0.2.0": [list(enumerate(log, 1)) for log, _ in load_recording("owner-histories-0.2.0.xz")],
    "0.3.0": [log for log, _ in load_recording("fuzzed-logs-0.3.0.xz")["owner"]],
}
# The new states of a debit, by its old state and whether that was an escrow debit.
STATES = {
    ("held", True): {"held"},
    ("held", False): {"held"},
    ("settled", True): {"settled"},
    ("settled", False): {"settled", "held"},
    ("voided", True): {"reserved", "refunded"},
    ("voided", False): {"refunded"},
}


@pytest.fixture(scope="module", params=LOGS)
def conversions(request):
    """Pairs of an old state in charges and its converted replica, at two points of each log."""
    pairs = []
    for log, divisor in itertools.product(LOGS[request.param], (1, 2)):
        replica = MemoryReplica("owner").apply_log(log[: len(log) // divisor])
        old, restarted = replica.restart().machine.old_state, replica.restart().migrate()
        old.apply_command(UpgradeRules(0))
        old.flush()
        assert dump_rows(replica.migrate().database) == dump_rows(restarted.database)
        pairs.append((old, replica.restart()))
    return pairs


def test_budgets_and_spending_are_equal(conversions):
    for old, replica in conversions:
        budgets = replica.state.budgets
        assert budgets.year == old.budgets.year
        assert budgets.statuses.keys() == old.budgets.statuses.keys()
        for key, expected in old.budgets.statuses.items():
            budget = budgets.statuses[key]
            assert budget.spent == expected.spent
            # Each zcdp charge of release 0.2 is rounded up by itself, to a unit of 1e-9.
            assert 0 <= budget.reserved - expected.escrow_voided <= expected.debit_count
            assert encode(budget.policy) == encode(expected.policy)
            assert astuple(budget.privacy_loss)[:3] == astuple(expected.privacy_loss)[:3]
            # After a move to zcdp, release 0.2 counted its whole reserve as epsilon.
            assert budget.privacy_loss.voided_rho >= expected.privacy_loss.voided_rho
        query = "SELECT * FROM spending WHERE cost AND scope NOT LIKE 'reserved%'"
        assert list(replica.database.execute(query)) == list(old.store.execute(query))


def test_every_debit_keeps_its_state_and_an_open_one_its_partial(conversions):
    reached_keys = set()
    for old, replica in conversions:
        query = "SELECT position, run_id, state, is_escrow FROM debits"
        for position, run_id, *key in old.store.execute(query):
            debit = replica.state.debits.find_debit(run_id)
            assert debit.state in STATES[tuple(key)]
            assert debit.entry.commitment == old.debits.read_debit(position).entry.commitment
            if unanswered := old.debits.outbox.get(position):
                assert (
                    replica.state.debits.run_records.find_partial(debit.entry) == unanswered.partial
                )
            reached_keys.add(tuple(key))
    assert reached_keys == STATES.keys()


def test_no_block_is_lifted_and_no_run_of_a_request_is_returned(conversions):
    for old, replica in conversions:
        governance = replica.state.governance
        assert encode(dict(governance.data_owners)) == encode(dict(old.governance.data_owners))
        for key in old.store.execute("SELECT id, dataset FROM requests").fetchall():
            request, expected = governance.requests[key], old.governance.requests[key]
            assert bool(request.block_position) >= bool(expected.block_position)
            assert bool(request.approval_position) == bool(expected.approval_position)
            assert request.debit_count == expected.debit_count


def test_the_new_chain_alone_gives_the_tables_and_has_no_snapshot_id(conversions):
    for old, replica in conversions:
        records = replica.state.ledger.list_records(0, 10**6, 2**40)
        for name, entry in old.governance.datasets.items():
            assert encode(entry.snapshot_id) not in b"".join(records)
            if name not in old.governance.outdated_datasets:
                assert replica.state.governance.datasets[name].snapshot_id == entry.snapshot_id
        empty = MemoryReplica("owner").migrate()
        empty.state.apply_command(AdoptRecords(empty.state.ledger.record_hash, records))
        empty.machine.flush()
        adopted, expected = dump_rows(empty.database), dump_rows(replica.database)
        for table in ("budgets", "spending", "debits", "requests", "data_owners", "publications"):
            assert adopted[table] == expected[table]
