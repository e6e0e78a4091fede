"""The production hub node, gateway and blob store, on a log in memory and on virtual time."""

import asyncio
import contextlib
import selectors
import shutil
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from msgspec.structs import asdict

from riverbend.consensus.database import open_memory_database
from riverbend.hub.child import HubChild
from riverbend.hub.node import HubNode
from riverbend.hub.state.commands import DropBlob
from riverbend.migrations import hub_schema
from riverbend.migrations.schema import create_memory_database
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Member, NodeConfig
from riverbend.system.errors import UnavailableError
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of sleeping, and runs the work of threads inline."""

    def __init__(self, start_time):
        self.now = start_time
        selector = selectors.SelectSelector()
        selector.select = self._advance_clock
        super().__init__(selector)

    def _advance_clock(self, timeout_seconds):
        self.now += timeout_seconds + 1e-6
        return []

    def time(self):
        return self.now

    def run_in_executor(self, executor, function, *arguments):
        async def run_function():
            return function(*arguments)

        return self.create_task(run_function())


class Backup(NamedTuple):
    database: bytes
    blobs: dict[str, bytes]


class MemoryReplica:
    """A group of one. It fails the commands whose type is named in dropped_types."""

    is_leader = is_active = True
    subscribe_to_commits = contextlib.nullcontext

    def __init__(self, config, credentials, state):
        self.members, self.dropped_types, self.commands = config.members, set(), []
        self._state = state

    def get_file_quorum(self):
        return frozenset(member.name for member in self.members), 0

    async def read_barrier(self):
        await asyncio.sleep(0.001)

    async def propose(self, command):
        await asyncio.sleep(0.001)
        if any(name.encode() in command[:32] for name in self.dropped_types):
            raise UnavailableError("the proposal was dropped")
        self.commands.append(command)
        result = self._state.apply(len(self.commands), command)
        self.on_applied()
        return result


def _skip_migration(state, migration):
    return SimpleNamespace(apply=state.apply, get_revocations=lambda: state.store.revocations)


def _connect_pipe(sender, receiver):
    loop = asyncio.get_running_loop()
    transport = SimpleNamespace(
        get_extra_info=lambda name: None,
        is_closing=lambda: False,
        get_write_buffer_size=lambda: 0,
        write=lambda data: loop.call_soon(receiver.data_received, data),
    )
    sender.connection_made(transport)


class InProcessHub:
    """Each method returns once virtual time has reached the end of its effect."""

    def __init__(self, directory, identity_files, **options):
        self._config = NodeConfig(
            **asdict(identity_files),
            name="hub-1",
            group="hub",
            members=[Member("hub-1", "127.0.0.1:1", "127.0.0.1:2")],
            data_directory=str(directory),
            witness_directory=str(directory.with_name("witness")),
            worker_count=1,
            **options,
        )
        self.empty_backup = Backup(create_memory_database(hub_schema.TABLES).serialize("main"), {})
        self.blob_directory = self._config.blob_directory
        self.revocation_path = Path(identity_files.certificate).with_suffix(".crl")
        self.loop = None
        self.restore(self.empty_backup)

    def get_warnings(self):
        state = self._node.state
        return state.generations.list_warnings() + state.departures.list_warnings()

    def create_backup(self):
        self._node.state.flush()
        blobs = {path.name: path.read_bytes() for path in self.blob_directory.iterdir()}
        return Backup(self._database.serialize("main"), blobs)

    def restore(
        self,
        backup,
        is_history_lost=True,
        begins_epoch=True,
        replayed_commands=(),
        keeps_revocation_file=False,
    ):
        """Start a new process on the disks of backup. By default, NAME.crl is lost too."""
        start_time = self.loop.time() if self.loop else 1000.0
        self.close()
        if not keeps_revocation_file:
            self.revocation_path.unlink(missing_ok=True)
        shutil.rmtree(self._config.data_directory, ignore_errors=True)
        self.blob_directory.mkdir(parents=True)
        for name, content in backup.blobs.items():
            (self.blob_directory / name).write_bytes(content)
        self.loop, self._database = (
            VirtualTimeLoop(start_time),
            open_memory_database(backup.database),
        )
        with (
            mock.patch("riverbend.node.base.Replica", MemoryReplica),
            mock.patch("riverbend.hub.child.listen", self._listen),
            mock.patch.multiple(
                "riverbend.hub.node",
                MigratingState=_skip_migration,
                ChildTemplate=lambda _: SimpleNamespace(start_child=self._start_child),
                bind_socket=lambda *_: None,
                share_listener=lambda listener, count: [[listener]] * count,
            ),
        ):
            self.loop.run_until_complete(
                self._start_node(is_history_lost, begins_epoch, replayed_commands)
            )

    async def _start_node(self, is_history_lost, begins_epoch, replayed_commands):
        self._node = HubNode(None, self._config)
        self.replica = self._node.replica
        self._node.state.open(self._database)
        for index, command in replayed_commands:
            self._node.state.apply(index, command)
        if begins_epoch:
            self._node.state.begin_epoch(is_history_lost)
        await self._node.start_serving()
        await asyncio.sleep(0.01)

    async def _start_child(self, listeners, on_message):
        node_end, child_end = Connection(), Connection()
        node_end.on_message = on_message
        _connect_pipe(node_end, child_end)
        _connect_pipe(child_end, node_end)
        HubChild(self._config, Credentials(self._config), child_end, listeners)
        return node_end

    async def _listen(self, listener, credentials, accept_connection, queue_ends):
        self._accept_connection = accept_connection

    def start_call(self, credentials, call, connection_time=None, on_interim=None):
        """Return the future of the decoded reply. Its connection is by default a new one."""
        future = self.loop.create_future()
        connection = mock.Mock(
            creation_time=self.loop.time() if connection_time is None else connection_time,
            peer=credentials.identity,
            peer_certificate=credentials.certificate,
            reply=lambda _, body: future.set_result(call.decode_reply(body)),
            send_interim_reply=lambda _, body: on_interim(call.decode_reply(body)),
            reply_error=lambda _, error: future.set_exception(error),
            reserve_bytes=lambda _: contextlib.nullcontext(),
        )

        async def send_call():
            self._accept_connection(connection)
            connection.on_message(connection, 1, encode(call))

        self.loop.run_until_complete(send_call())
        return future

    def call(self, credentials, call):
        return self.loop.run_until_complete(self.start_call(credentials, call))

    def commit_command(self, encoded_command):
        self.loop.run_until_complete(self.replica.propose(encoded_command))

    def lose_blobs(self):
        """Delete every blob, and commit that. A store without peers never reports a loss."""
        for path in sorted(self.blob_directory.iterdir()):
            path.unlink(missing_ok=True)
            self.commit_command(encode(DropBlob(int(path.stem, 16))))

    def run_for(self, duration_seconds):
        self.loop.run_until_complete(asyncio.sleep(duration_seconds))

    def close(self):
        while self.loop and (tasks := asyncio.all_tasks(self.loop)):
            for task in tasks:
                task.cancel()
            self.loop.run_until_complete(asyncio.gather(*tasks, return_exceptions=True))
        if self.loop:
            self.loop.close()
