"""The log entries of each release apply as they first did, wherever a replica's checkpoint is."""

import pytest

from riverbend.migrations.format3.hub_calls import BudgetStatus
from riverbend.protocol.encoding import decode
from tests.formats.old_states import MemoryReplica, dump_rows, load_recording
from tests.formats.recorders.fuzzed_logs import hash_tables


def replay_hub_log(image, log):
    replica = MemoryReplica("hub", image).apply_log(log)
    tables, revocations = dump_rows(replica.database), replica.machine.old_state.store.revocations
    # Two structs have gained fields with defaults, so equal ones can differ in their bytes.
    tables["settings"] = dict(tables["settings"]) | {"revocations": revocations}
    tables["budgets"] = [decode(budget, BudgetStatus) for _, budget in tables["budgets"]]
    return tables


def test_a_hub_log_of_release_0_2_gives_the_tables_that_it_had():
    for log, checkpoints in load_recording("hub-logs-0.2.0.xz"):
        *replayed, expected = [replay_hub_log(image, log[count:]) for count, image in checkpoints]
        assert replayed == [expected, expected]


def test_an_owner_log_of_release_0_2_gives_the_ledger_and_the_totals_that_it_had():
    histories = load_recording("owner-histories-0.2.0.xz")
    assert histories
    names = ("spent", "held", "escrow_held", "escrow_voided", "debit_count")
    for log, expected in histories:
        state = MemoryReplica("owner").apply_log(enumerate(log, 1)).machine.old_state
        positions = [position for position, _ in state.ledger.list_reported_records(0, 2**62)]
        budgets = [budget for _, budget in sorted(state.budgets.statuses.items())]
        totals = [[getattr(budget, name) for name in names] for budget in budgets]
        assert [state.ledger.record_hash, positions, totals] == expected


@pytest.mark.parametrize("kind", ["hub", "owner"])
def test_a_log_of_release_0_3_gives_the_tables_that_it_had(kind):
    cases = load_recording("fuzzed-logs-0.3.0.xz")[kind]
    assert cases
    for log, expected in cases:
        replica = MemoryReplica(kind)
        for item in log:
            replica.apply_log([item])
        assert hash_tables(replica.database) == expected


@pytest.mark.parametrize("kind", ["hub", "owner"])
@pytest.mark.parametrize("has_checkpoints", [False, True])
@pytest.mark.parametrize("version", [4, 5])
def test_a_log_of_a_later_release_gives_the_tables_that_it_had(version, kind, has_checkpoints):
    cases = load_recording(f"fuzzed-logs-0.{version}.0.xz")[kind]
    assert cases
    for log, expected in cases:
        replica = MemoryReplica(kind).start_format(version)
        for index, item in enumerate(log):
            replica.apply_log([item])
            if has_checkpoints and index % 25 == 0:
                replica = replica.restart()
        assert hash_tables(replica.database) == expected
