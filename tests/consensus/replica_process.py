"""Runs one Replica, and executes the JSON commands that a test writes to its standard input."""

import asyncio
import contextlib
import errno
import json
import math
import os
import resource
import signal
import sys
import time

import msgspec
import uvloop

from riverbend.consensus import log_storage, snapshots, speed_meter
from riverbend.consensus.records import Entry
from riverbend.consensus.replica import Replica
from riverbend.system.configuration import Member, NodeConfig
from riverbend.system.errors import RiverbendError
from riverbend.system.logs import configure_logging
from riverbend.transport.identity import Credentials
from tests.consensus.key_value import KeyValueStore, encode_put


class Commands:
    """Each method is one command."""

    def __init__(self, config):
        self.store = KeyValueStore()
        self.replica = Replica(config, Credentials(config), self.store)
        self.restore_count = 0
        self.replica.on_restored = self._count_restore

    def _count_restore(self):
        self.restore_count += 1

    async def get_status(self):
        return msgspec.to_builtins(self.replica.get_status())

    async def get_membership_problem(self):
        return self.replica.get_membership_problem()

    async def append_unsent_entries(self, count):
        """Stop sending messages, and sync count entries that therefore cannot commit."""
        self.replica._network.send_messages = lambda _: None
        core = self.replica._node.core
        for _ in range(count):
            core.append_entry(Entry(core.log.last_index + 1, core.log.get_last_position().term))
        while core.synced_index < core.log.last_index:
            await asyncio.sleep(0.01)

    async def get_restore_count(self):
        return self.restore_count

    async def put_value(self, key, value, timeout_seconds=10):
        return await self.replica.propose(encode_put(key, value), timeout_seconds)

    async def put_values(self, prefix, count, byte_count, is_concurrent=True):
        """Store count values, and return each one's latency in seconds."""
        value = os.urandom(byte_count)

        async def measure_put(number):
            start_time = time.perf_counter()
            await self.put_value(f"{prefix}-{number}", value, 120)
            return time.perf_counter() - start_time

        if is_concurrent:
            return await asyncio.gather(*map(measure_put, range(count)))
        return [await measure_put(number) for number in range(count)]

    async def get_value(self, key, timeout_seconds=10):
        await self.replica.read_barrier(timeout_seconds)
        return self.store.get_value(key)

    async def get_rows(self):
        await self.replica.read_barrier(60)
        return self.store.get_rows()

    async def scan_values(self):
        """Read every value, and survive any exception as a node's call handler does."""
        try:
            return sum(
                len(row[0]) for row in self.store.database.execute("SELECT value FROM items")
            )
        except Exception as error:
            return repr(error)

    async def execute_statement(self, statement):
        with contextlib.suppress(Exception):
            self.store.database.execute(statement)

    async def check_progress(self, timeout_seconds):
        await self.replica.check_progress(timeout_seconds)

    async def disable_checkpoints(self):
        snapshots.CHECKPOINT_APPLY_SECONDS = snapshots.CHECKPOINT_IDLE_SECONDS = math.inf

    async def transfer_leadership(self, name):
        await self.replica.transfer_leadership(name)

    async def get_backoff_seconds(self):
        return self.replica._node.core.speeds._backoff_seconds

    async def add_member(self, member):
        await self.replica.add_member(Member(**member))

    async def remove_member(self, name):
        await self.replica.remove_member(name)

    async def vouch(self, operator_name, requires_loss=False):
        await self.replica.vouch(operator_name, (), requires_loss)

    async def shrink_limits(self):
        """Make a few hundred kilobytes cause checkpoints and compaction."""
        log_storage.SEGMENT_BYTES = snapshots.CHECKPOINT_BYTES = 2**16
        snapshots.MAX_RETAINED_LOG_BYTES = 0

    async def delay_syncs(self, delay_seconds):
        def add_delay(sync):
            return lambda descriptor: (time.sleep(delay_seconds), sync(descriptor))

        os.fsync, os.fdatasync = add_delay(os.fsync), add_delay(os.fdatasync)

    async def slow_processor(self, factor):
        speed_meter._ITERATION_COUNT *= factor

    async def delay_applies(self, delay_seconds):
        apply = self.store.apply
        self.store.apply = lambda *arguments: time.sleep(delay_seconds) or apply(*arguments)

    async def fail_next_sync(self):
        fdatasync = os.fdatasync

        def fail_once(descriptor):
            os.fdatasync = fdatasync
            raise OSError(errno.EIO, os.strerror(errno.EIO))

        os.fdatasync = fail_once

    async def limit_file_size(self, byte_count):
        """Make writes past byte_count fall short and then fail, as on a full disk."""
        resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))


async def serve_commands(config):
    configure_logging(config.name)
    commands = Commands(config)
    loop = asyncio.get_running_loop()
    reader = asyncio.StreamReader(limit=2**24)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    loop.add_signal_handler(signal.SIGTERM, reader.feed_eof)
    await commands.replica.start()
    with commands.replica.subscribe_to_commits():
        while line := await reader.readline():
            name, arguments = json.loads(line)
            try:
                reply = {"result": await getattr(commands, name)(*arguments)}
            except RiverbendError as error:
                reply = {"error": type(error).__name__, "message": str(error)}
            print(json.dumps(reply), flush=True)
    await commands.replica.stop()


if __name__ == "__main__":
    uvloop.run(serve_commands(msgspec.json.decode(sys.argv[1], type=NodeConfig)))
