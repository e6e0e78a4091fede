"""Replica on real processes, sockets and files."""

import asyncio
import json
import random
import signal
import time

import msgspec
import pytest

from riverbend.consensus import messages, peers
from riverbend.consensus.replica import FATAL_EXIT_CODE
from riverbend.deploy.addresses import choose_addresses
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Member
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.transport import sockets
from riverbend.transport.identity import Credentials
from tests.consensus.process_group import ProcessExitedError, ProcessGroup, wait_until

# Long enough for several elections, if one were possible.
STALL_SECONDS = 2.5


@pytest.fixture
def group(request, tmp_path):
    group = ProcessGroup(tmp_path, getattr(request, "param", 3))
    try:
        group.start()
        yield group
    finally:
        group.stop()
        for replica in group.replicas:
            replica.replace_disk()


def check_agreement(group, expected_row_count):
    for replica in group.get_running_replicas():
        replica.wait_until_active()
    first_rows, *other_rows = group.call_all("get_rows")
    assert len(first_rows) == expected_row_count
    assert all(apply_count == 1 for _, _, apply_count in first_rows)
    assert all(rows == first_rows for rows in other_rows)


def flip_bit(path, offset):
    with path.open("r+b") as stream:
        stream.seek(offset)
        [byte] = stream.read(1)
        stream.seek(offset)
        stream.write(bytes([byte ^ 1]))


@pytest.mark.parametrize("group", [1, 3, 4, 5], indirect=True)
def test_every_replica_serves_before_and_after_a_reboot_of_all(group):
    for writer in group.replicas:
        writer.call("put_value", writer.name, 1)
        assert set(group.call_all("get_value", writer.name)) == {1}
    group.stop()
    for replica in group.replicas:
        replica.delete_witness()
    group.start()
    check_agreement(group, len(group.replicas))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_writes_continue_when_the_leader_fails(group, signal_number):
    leader, second, _ = group.sort_by_role()
    second.send_command("put_values", "key", 1000, 100, False)
    wait_until(lambda: leader.call("get_status")["applied_index"] > 20)
    leader.process.send_signal(signal_number)
    second.read_reply()
    second.call("put_value", "last", 1)
    if signal_number == signal.SIGSTOP:
        leader.process.send_signal(signal.SIGCONT)
    else:
        assert leader.stop() == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)
        leader.start()
    check_agreement(group, 1001)


def test_stopping_leader_hands_over_first(group):
    leader, _, _ = group.sort_by_role()
    assert leader.stop(signal.SIGTERM) == 0
    records = [json.loads(line) for line in leader.log_path.read_text().splitlines()]
    assert [item["leader"] for item in records if "leader" in item][-1] not in (leader.name, None)


def test_two_of_three_killed_and_one_restarted_resume(group):
    leader, second, third = group.sort_by_role()
    leader.call("put_value", "before", 1)
    leader.stop()
    second.stop()
    with pytest.raises(UnavailableError):
        third.call("get_value", "before", 1)
    second.start()
    third.call("put_value", "after", 2)
    assert group.call_all("get_value", "before") == [1, 1]


@pytest.mark.parametrize("has_witness", [True, False])
@pytest.mark.parametrize("fault", ["old", "empty", "flipped log bit", "flipped state bit"])
def test_lost_disk_while_the_other_holder_is_down_loses_nothing(group, fault, has_witness):
    leader, holder, laggard = group.sort_by_role()
    leader.call("put_value", "first", 0)
    holder.stop(signal.SIGTERM)
    backup_directory = holder.back_up_disk()
    holder.start()
    holder.call("get_value", "first")
    laggard.stop()
    leader.call("put_value", "debit", "only on two disks")
    leader.call("put_value", "later", 0)
    leader.process.send_signal(signal.SIGSTOP)
    holder.stop()
    leader.stop()
    if fault == "flipped log bit":
        [path] = holder.consensus_directory.glob("log-*")
        flip_bit(path, path.read_bytes().index(b"only on two disks"))
    elif fault == "flipped state bit":
        [path] = holder.consensus_directory.glob("state-*.sqlite")
        flip_bit(path, path.read_bytes().index(b"first"))
    else:
        holder.replace_disk(backup_directory if fault == "old" else None)
    if not has_witness:
        holder.delete_witness()
    holder.start()
    laggard.start()
    assert holder.get_role() == "recovering"
    with pytest.raises(UnavailableError, match="Too few replicas remain"):
        laggard.call("get_value", "debit", STALL_SECONDS)
    with pytest.raises(UnavailableError, match=f"Start or reconnect {leader.name}"):
        holder.call("put_value", "refused", 0)
    leader.start()
    check_agreement(group, 3)
    assert holder.call("get_value", "debit") == "only on two disks"


def test_group_restored_from_backups_waits_for_vouching(group):
    first, second, third = group.sort_by_role()
    first.call("put_value", "backed up", 1)
    with pytest.raises(ConflictError, match="already recovered"):
        first.call("vouch", "operator")
    group.call_all("get_value", "backed up")
    group.stop()
    backups = [replica.back_up_disk() for replica in group.replicas]
    group.start()
    first.call("put_value", "lost", 1)
    group.stop()
    for replica, backup_directory in zip(group.replicas, backups, strict=True):
        replica.replace_disk(backup_directory)
        replica.start()
    group.call_all("get_status")
    time.sleep(STALL_SECONDS)
    for status in group.call_all("get_status"):
        assert (status["role"], status["leader"]) == ("recovering", None)
        assert "old, empty or damaged" in status["detail"]
    first.call("vouch", "hub-operator")
    second.call("vouch", "hub-operator")
    check_agreement(group, 1)
    assert third.call("get_value", "backed up") == 1
    record = json.loads((first.consensus_directory / "vouch.log").read_text())
    assert record["operator"] == "hub-operator"


@pytest.mark.parametrize("fault", [("fail_next_sync",), ("limit_file_size", 100_000)])
def test_failed_write_ends_the_process_without_acknowledging(group, fault):
    leader, second, third = group.sort_by_role()
    second.call("get_value", "key")
    third.stop()
    second.call(*fault)
    with pytest.raises(UnavailableError):
        leader.call("put_value", "key", "x" * 200_000, 1)
    assert second.process.wait(10) == FATAL_EXIT_CODE
    assert list(second.witness_directory.iterdir()) == []
    second.stop()
    second.start()
    third.start()
    third.call("put_value", "key", "x" * 200_000)
    check_agreement(group, 1)


@pytest.mark.parametrize("group", [1], indirect=True)
def test_single_replica_does_not_reply_after_a_failed_sync(group):
    [replica] = group.replicas
    replica.call("fail_next_sync")
    with pytest.raises(ProcessExitedError, match="Input/output error"):
        replica.call("put_value", "key", 1)


def test_returning_follower_installs_a_snapshot_under_load(group):
    leader, second, third = group.sort_by_role()
    group.call_all("shrink_limits")
    third.stop()
    leader.call("put_values", "early", 600, 20_000, False)
    wait_until(
        lambda: (
            leader.call("get_status")["members"][group.replicas.index(third)]["state"]
            == "unreachable"
        )
    )
    leader.call("put_values", "compacting", 50, 20_000, False)
    assert len(list(leader.consensus_directory.glob("log-*"))) < 50
    second.send_command("put_values", "late", 1500, 5000, False)
    third.start()
    second.read_reply()
    check_agreement(group, 2150)
    assert third.call("get_restore_count") == 1
    third.stop()
    third.start()
    assert third.get_role() != "recovering"
    check_agreement(group, 2150)


def test_leader_that_serves_a_damaged_snapshot_stops(group):
    leader, _, third = group.sort_by_role()
    group.call_all("shrink_limits")
    leader.call("put_value", "first", "flip this" + "x" * 10_000)
    leader.call("put_values", "key", 100, 20_000, False)
    [path] = leader.consensus_directory.glob("state-*.sqlite")
    flip_bit(path, wait_until(lambda: path.read_bytes().find(b"flip this") + 1))
    third.stop()
    third.replace_disk()
    third.start()
    assert leader.process.wait(30) == FATAL_EXIT_CODE
    assert third.call("get_restore_count") == 0


def test_leader_is_replaced_by_a_new_member(group):
    leader, second, _ = group.sort_by_role()
    group.call_all("shrink_limits")
    leader.call("put_values", "key", 100, 20_000, False)
    joiner, member = group.start_joining_replica()
    assert joiner.get_role() == "joining"
    second.call("add_member", member)
    second.call("add_member", member)
    with pytest.raises(ConflictError, match="other addresses"):
        second.call("add_member", member | {"address": "127.0.0.1:1"})
    leader.call("remove_member", leader.name)
    assert leader.get_role() == "removed"
    leader.stop()
    second.stop()
    joiner.call("put_value", "last", 1)
    assert joiner.call("get_restore_count") == 1
    joiner.stop()
    joiner.start()
    check_agreement(group, 101)


@pytest.mark.timed
def test_large_commands_keep_the_leader(group):
    leader, second, _ = group.sort_by_role()
    terms = group.get_terms()
    leader.send_command("put_values", "leader", 13, 8 * 2**20)
    second.call("put_values", "follower", 12, 8 * 2**20)
    leader.read_reply()
    with pytest.raises(InvalidRequestError, match="the limit is"):
        leader.call("put_values", "oversized", 1, 33 * 2**20)
    check_agreement(group, 25)
    assert group.get_terms() == terms


@pytest.mark.parametrize(
    ("fault", "count"),
    [(("delay_syncs", 0.5), 6), (("delay_syncs", 2), 1), (("delay_applies", 0.01), 400)],
)
def test_slow_syncs_and_applies_keep_the_leader(group, fault, count):
    _, second, _ = group.sort_by_role()
    terms = group.get_terms()
    group.call_all(*fault)
    second.call("put_values", "key", count, 100, count > 10)
    check_agreement(group, count)
    assert group.get_terms() == terms


def test_leader_answers_during_a_sync_that_never_ends(group):
    leader, second, _ = group.sort_by_role()
    terms = group.get_terms()
    leader.call("delay_syncs", 3600)
    second.call("put_value", "key", 1)
    assert {second.call("get_status")["term"]} == terms
    assert leader.call("get_value", "key") == 1


def test_mistyped_addition_is_refused_with_its_cause_and_blocks_no_other(group):
    leader, second, third = group.sort_by_role()
    joiner, member = group.start_joining_replica()
    assert joiner.get_role() == "joining"
    leader.send_command("add_member", member | {"peer_address": choose_addresses(1)[0]})
    third.send_command("add_member", member | {"name": "hub-44"})
    with pytest.raises(InvalidRequestError, match="cannot connect to"):
        leader.read_reply()
    second.call("add_member", member)
    with pytest.raises(InvalidRequestError, match="is hub-4, expected hub-44"):
        third.read_reply()
    check_agreement(group, 0)


def test_learner_serves_and_counts_toward_no_majority(group):
    leader, second, third = group.sort_by_role()
    learner, member = group.start_joining_replica()
    assert learner.get_role() == "joining"
    second.call("add_member", member | {"is_learner": True})
    wait_until(lambda: learner.get_role() == "learner")
    third.stop()
    learner.call("put_value", "key", 1)
    assert learner.call("get_value", "key") == 1
    second.stop()
    with pytest.raises(UnavailableError):
        leader.call("put_value", "refused", 1, 1)


def test_all_replicas_move_to_new_addresses_after_a_membership_change(group):
    leader, second, third = group.sort_by_role()
    joiner, member = group.start_joining_replica()
    assert joiner.get_role() == "joining"
    leader.call("add_member", member)
    leader.call("remove_member", third.name)
    leader.call("put_value", "before", 1)
    replicas = [leader, second, joiner]
    addresses = dict(zip((item.name for item in replicas), choose_addresses(3), strict=True))
    moved = {name: Member(name, address, address) for name, address in addresses.items()}
    group.stop()
    for replica in replicas:
        members = [moved.get(item.name, item) for item in replica.config.members]
        replica.config = msgspec.structs.replace(replica.config, members=members)
        replica.start()
    joiner.call("put_value", "after", 2)
    check_agreement(group, 2)
    for replica in replicas:
        wait_until(lambda replica=replica: replica.get_addresses() == addresses)


def test_election_completes_with_slow_syncs(group):
    leader, second, _ = group.sort_by_role()
    group.call_all("delay_syncs", 0.5)
    leader.stop()
    second.call("put_value", "key", 1)
    check_agreement(group, 1)


@pytest.mark.parametrize(
    ("name", "role", "group_name"),
    [
        ("hospital-01-1", "owner", "hospital-01"),
        ("operator", "operator", "hub"),
        ("hub-9", "hub", "hub"),
    ],
)
def test_only_the_named_node_of_the_group_is_accepted(group, name, role, group_name):
    leader, second, _ = group.sort_by_role()
    terms = group.get_terms()
    identity = group.authority.issue_identity(name, role, group_name, group.directory / "keys")

    async def act_as_second():
        address = leader.config.get_own_member().peer_address
        connection = await sockets.dial(address, Credentials(identity), "hub")
        try:
            if role != "hub":
                connection.send(encode(messages.TimeoutNow(term=100)))
            await connection.call(
                encode(peers._Greeting(second.config.get_own_member(), "control"))
            )
        finally:
            connection.close()

    with pytest.raises(PermissionDeniedError):
        asyncio.run(act_as_second())
    assert group.get_terms() == terms


def test_peers_are_dialed_through_the_proxy(group):
    tunnel_targets = set()

    async def copy_stream(reader, writer):
        try:
            while data := await reader.read(2**16):
                writer.write(data)
        finally:
            writer.close()

    async def open_tunnel(reader, writer):
        target = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        tunnel_targets.add(target)
        upstream_reader, upstream_writer = await asyncio.open_connection(*target.split(":"))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        streams = copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer)
        await asyncio.gather(*streams, return_exceptions=True)

    async def write_through_proxy(replica):
        async with await asyncio.start_server(open_tunnel, "127.0.0.1", 0) as server:
            proxy = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            replica.config = msgspec.structs.replace(replica.config, peer_proxy=proxy)
            replica.stop()
            replica.start()
            await asyncio.to_thread(replica.call, "put_value", "key", 1)

    leader, second, _ = group.sort_by_role()
    asyncio.run(write_through_proxy(second))
    assert leader.config.get_own_member().peer_address in tunnel_targets


def test_kills_during_checkpoints_leave_every_disk_current(group):
    generator = random.Random(0)
    group.call_all("shrink_limits")
    for round_number in range(8):
        writer, restarted = generator.sample(group.replicas, 2)
        writer.send_command("put_values", f"round-{round_number}", 100, 20_000, False)
        time.sleep(generator.uniform(0, 0.15))
        restarted.stop()
        restarted.start()
        assert restarted.get_role() in ("candidate", "follower", "leader")
        restarted.call("shrink_limits")
        writer.read_reply()
    check_agreement(group, 800)


def check_wait_for_joiner(founders, joiner):
    """The third founder must see the other two as stale, learn of joiner, and have no leader."""

    def get_final_status():
        status = founders[2].call("get_status")
        states = {member["name"]: member["state"] for member in status["members"]}
        is_informed = [states[item.name] for item in founders[:2]] == ["stale"] * 2
        is_waiting = is_informed and f"reconnect {joiner.name}." in status["detail"]
        return status if status["leader"] or is_waiting else None

    assert wait_until(get_final_status)["leader"] is None


def test_rebooted_disks_from_before_a_growth_do_not_refound_the_group(group):
    first, second, third = group.sort_by_role()
    group.stop()
    backup_directory = first.back_up_disk()
    for replica in (first, second):
        replica.start()
    joiner, member = group.start_joining_replica()
    assert joiner.get_role() == "joining"
    first.call("add_member", member)
    first.call("put_value", "key", 1)
    wait_until(lambda: len(list(group.directory.glob("keys/*.membership"))) == 3)
    group.stop()
    first.replace_disk(backup_directory)
    second.replace_disk()
    for replica in (first, second, third):
        replica.delete_witness()
        replica.start()
    check_wait_for_joiner([first, second, third], joiner)
    joiner.start()
    check_agreement(group, 1)
