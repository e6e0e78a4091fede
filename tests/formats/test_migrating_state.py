"""Which state machine applies an entry, and when the tables are converted."""

import re
from pathlib import Path

import pytest

import riverbend
from riverbend.migrations.format3.owner import commands as old_commands
from riverbend.migrations.format4.hub.machine import HubState as Format4HubState
from riverbend.migrations.format4.owner.machine import OwnerState as Format4OwnerState
from riverbend.migrations.format5.hub.machine import HubState as Format5HubState
from riverbend.migrations.machine import STATE_FORMAT_VERSION, ApplyOldCommand, Migrate
from riverbend.node.store import Store, StoreRevocations
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.identity import RevocationList
from tests.formats.old_states import MemoryReplica, dump_rows, load_recording

LOGS = load_recording("fuzzed-logs-0.3.0.xz")
LATER_LOGS = {version: load_recording(f"fuzzed-logs-0.{version}.0.xz") for version in (4, 5)}
each_kind = pytest.mark.parametrize("kind", ["hub", "owner"])


def open_old_replica(kind):
    return MemoryReplica(kind).apply_log(LOGS[kind][0][0])


def open_later_replica(kind, version):
    return MemoryReplica(kind).start_format(version).apply_log(LATER_LOGS[version][kind][0][0])


def open_each_earlier_replica(kind):
    return [open_old_replica(kind), *(open_later_replica(kind, version) for version in LATER_LOGS)]


def list_definitions(replica):
    rows = replica.database.execute("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")
    return sorted(re.sub(r"\s", "", statement) for (statement,) in rows)


def test_only_migrations_create_or_alter_the_tables_of_a_state():
    root = Path(riverbend.__file__).parent
    paths = [path for name in ("hub", "owner", "node") for path in (root / name).rglob("*.py")]
    pattern = re.compile(r"(CREATE|ALTER|DROP) (UNIQUE )?(TABLE|INDEX)")
    assert paths and [path for path in paths if pattern.search(path.read_text())] == []


@each_kind
def test_a_converted_database_has_the_tables_of_a_new_one(kind):
    replicas = open_each_earlier_replica(kind)
    if kind == "hub":
        for name in ("releases/hub-histories-0.1.0.xz", "hub-logs-0.2.0.xz"):
            replicas.append(MemoryReplica(kind, load_recording(name)[0][1][-1][1]))
    for replica in replicas:
        assert list_definitions(replica.migrate()) == list_definitions(
            MemoryReplica(kind).migrate()
        )


@each_kind
def test_a_new_group_starts_in_the_current_format_with_its_first_entry(kind):
    replica = MemoryReplica(kind).restart()
    assert replica.machine.get_migration_problem()
    replica.machine.apply_first_command(replica.machine.first_command, 1)
    assert not replica.machine.get_migration_problem()
    assert [name for name, rows in dump_rows(replica.database).items() if rows] == ["settings"]


@each_kind
def test_later_and_delayed_migration_commands_change_nothing(kind):
    replica = open_old_replica(kind).migrate()
    rows = dump_rows(replica.database)
    replica = replica.restart().migrate()
    for command in (Migrate(), ApplyOldCommand(encode(old_commands.OpenYear(1, 2028)))):
        assert isinstance(replica.machine.apply(1, encode(command)), RiverbendError)
    replica.machine.flush()
    assert dump_rows(replica.database) == rows


@each_kind
def test_an_earlier_release_refuses_a_database_as_soon_as_it_was_opened(kind):
    """Its log can then get entries of this release, before the conversion is checkpointed."""
    for replica in (MemoryReplica(kind), *open_each_earlier_replica(kind)):
        assert Store(replica.database).get_setting("format_version") == STATE_FORMAT_VERSION


@each_kind
def test_a_later_format_is_refused_in_the_database_and_in_the_log(kind):
    replica, version = MemoryReplica(kind).migrate(), STATE_FORMAT_VERSION + 1
    with pytest.raises(RiverbendError, match="upgrade Riverbend"):
        replica.machine.apply_first_command(encode(Migrate(version)), 1)
    Store(replica.database).set_setting("format_version", version)
    with pytest.raises(RiverbendError, match="upgrade Riverbend"):
        replica.restart()


@each_kind
def test_revoked_certificates_stay_revoked_before_and_after_the_conversion(kind):
    replica = open_old_replica(kind)
    Store(replica.database).set_setting("revocations", encode(RevocationList(1, frozenset("a"))))
    replica = replica.restart()
    assert replica.machine.get_revocations().serial_numbers == {"a"}
    assert replica.migrate().machine.get_revocations().serial_numbers == {"a"}


def test_an_unconfirmed_ledger_takes_only_wrapped_commands_until_a_second_migrate():
    replica = open_old_replica("owner")
    replica.machine.apply_first_command(replica.machine.first_command, 2**62 + 1)
    replica = replica.restart()
    year = replica.machine.old_state.budgets.year
    command = encode(old_commands.OpenYear(1, year + 1))
    assert isinstance(replica.machine.apply(1, command), UnavailableError)
    assert replica.machine.old_state.budgets.year == year
    replica.machine.apply(2, encode(ApplyOldCommand(command)))
    assert replica.machine.get_migration_problem()
    replica.machine.apply(3, encode(Migrate()))
    assert not replica.machine.get_migration_problem()
    assert replica.state.budgets.year == year + 1


@each_kind
@pytest.mark.parametrize("version", LATER_LOGS)
def test_replicas_convert_equally_wherever_their_checkpoint_is(version, kind):
    for log, _ in LATER_LOGS[version][kind]:
        dumps = []
        for entry_count in (0, len(log) // 2, len(log)):
            replica = MemoryReplica(kind).start_format(version)
            replica = replica.apply_log(log[:entry_count]).restart()
            assert replica.apply_log(log[entry_count:]).machine.get_migration_problem()
            assert not replica.migrate().restart().machine.get_migration_problem()
            dumps.append(dump_rows(replica.database))
        assert dumps == dumps[:1] * 3


def test_a_log_of_four_releases_applies_each_entry_by_the_rules_of_its_own():
    replica = open_old_replica("hub").start_format(4).restart()
    assert isinstance(replica.machine.old_state, Format4HubState)
    revocations = RevocationList(1, frozenset("a"))
    replica.apply_log([(1, encode(StoreRevocations(revocations)))]).start_format(4)
    assert isinstance(replica.start_format(5).restart().machine.old_state, Format5HubState)
    assert replica.machine.get_migration_problem()
    assert "a" in replica.migrate().start_format(4).machine.get_revocations().serial_numbers
    assert not replica.machine.get_migration_problem()


@pytest.mark.parametrize("version", LATER_LOGS)
def test_an_earlier_format_checks_a_blob_against_the_membership_of_its_entry(version):
    replica = open_later_replica("hub", version)
    replica.machine.observe_membership(7)
    assert replica.machine.old_state.blobs.membership_index == 7


def test_a_conversion_that_release_0_4_left_unfinished_stays_in_format_3():
    replica = open_old_replica("owner")
    replica.machine.apply_first_command(encode(Migrate(4)), 2**62 + 1)
    Store(replica.database).set_setting("format_version", 4)
    replica = replica.restart()
    year = replica.machine.find_unready_state().budgets.year
    replica.machine.apply(1, encode(Migrate(4)))
    assert isinstance(replica.machine.old_state, Format4OwnerState)
    assert replica.migrate().state.budgets.year == year
