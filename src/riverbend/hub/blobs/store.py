"""Writes each blob to a quorum of the hub's machines, and reads items from whichever has them.

A blob is sent to the hub's voters. It may be referenced once a majority of them have synced it, so
it survives the loss of the same disks as the log does.

A new file costs several times as much as an append, so a writer extends its blob by further chunks.
A store acknowledges them all with the incarnation in which it got the first, so one fence voids
every chunk that is not referenced yet. After any failure, the writer starts another blob.
"""

import asyncio
import collections
import contextlib
import errno
import functools
import math
import operator
import os
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from riverbend.hub.batching import Batcher
from riverbend.hub.blobs import calls
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import BlobBuilder, Extent, Item, measure_intact_prefix
from riverbend.hub.messages import StoreMap
from riverbend.hub.state.commands import StoredBlob
from riverbend.node.service import Service
from riverbend.protocol.calls import Call, Reply
from riverbend.system.configuration import HUB_GROUP, NodeConfig
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.futures import discard_outcome
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials, Identity

_CALL_TIMEOUT_SECONDS = 15.0
# A machine that has left its calls unanswered for this long is used only if no other will do.
_SUSPICION_SECONDS = 0.3
# After this long it counts as unreachable. A loaded machine answers a probe sooner.
_UNREACHABLE_SECONDS = 1.0
_PROBE_INTERVAL_SECONDS = 0.1
_MIN_HEDGE_SECONDS = 0.1
# The low bits of a blob's id are a hash of its writer's name, which tells readers where to start.
_ORIGIN_MASK = 0xFF
# A larger blob gets no further chunk. A repair copies a whole blob, and one open run keeps it. A
# new file takes two syncs in series, so a busy gateway must start one in under 1% of its chunks.
MAX_EXTENDED_BYTES = 2**22
# Nor does one with this many unfinished writes. A slow store syncs a blob's chunks in series, and a
# write waits for all of those if another store fails.
MAX_PENDING_WRITE_COUNT = 16
_MAX_OPEN_COPY_COUNT = 256
# A verification can outlast its call, so its result is valid for this multiple of its duration.
_VERIFICATION_LIFETIME_FACTOR = 10


def _hash_name(name: str) -> int:
    return zlib.crc32(name.encode()) & _ORIGIN_MASK


class _OpenBlob(NamedTuple):
    """The blob that this process may extend, and the stores that were sent its chunks."""

    id: int
    byte_count: int
    target_names: list[str]


@dataclass(slots=True)
class _OpenCopy:
    """A blob whose first chunk this process has stored. lock keeps its chunks in order."""

    incarnation: int
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    # After a failed sync, a later one can succeed without making the earlier chunks durable.
    has_failed: bool = False


class PeerStore:
    """Another machine's store."""

    def __init__(self, credentials: Credentials, create_endpoint: Callable[[], Endpoint]) -> None:
        self.endpoint = create_endpoint()
        self._create_endpoint = create_endpoint
        self._credentials = credentials
        self._certificate = credentials.certificate
        self._loop = asyncio.get_running_loop()
        # The start of the first call since the last reply.
        self._unanswered_time: float | None = None
        # The same, but a failure does not move it.
        self._silence_start_time = math.inf
        self.last_call_seconds = 0.0
        self._probe: asyncio.Task[None] | None = None

    async def call(self, call: Call[Reply]) -> Reply:
        """Make one attempt at call. Every failure raises UnavailableError."""
        if self._certificate != self._credentials.certificate:
            # The peer judges each call by the certificate of its connection's handshake.
            self._loop.call_later(_CALL_TIMEOUT_SECONDS, self.endpoint.close)
            self.endpoint, self._certificate = (
                self._create_endpoint(),
                self._credentials.certificate,
            )
        started_at = self._loop.time()
        if self._unanswered_time is None:
            self._unanswered_time = self._silence_start_time = started_at
        try:
            reply = await self.endpoint.call(call, _CALL_TIMEOUT_SECONDS)
        except RiverbendError as error:
            self._unanswered_time = self._loop.time() - _SUSPICION_SECONDS
            self._silence_start_time = min(self._silence_start_time, self._loop.time())
            raise UnavailableError(str(error)) from None
        self._unanswered_time, self.last_call_seconds = None, self._loop.time() - started_at
        self._silence_start_time = math.inf
        return reply

    def is_unreachable(self, extra_seconds: float = 0.0) -> bool:
        """Return whether neither a call nor a probe has succeeded for _UNREACHABLE_SECONDS."""
        silence_seconds = self._loop.time() - self._silence_start_time - extra_seconds
        return self.check_suspicion() and silence_seconds >= _UNREACHABLE_SECONDS

    def check_suspicion(self) -> bool:
        """Return whether the store has failed or is silent, and if so probe it."""
        if self._unanswered_time is None:
            return False
        if self._loop.time() - self._unanswered_time < _SUSPICION_SECONDS:
            return False
        self.start_probe()
        return True

    def start_probe(self) -> None:
        """Send an empty read, unless one is in flight."""
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._send_probe())

    async def _send_probe(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self.call(calls.ReadItems([]))
        await asyncio.sleep(_PROBE_INTERVAL_SECONDS)


class BlobStore:
    """One process's access to this machine's store and to its peers."""

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        files: BlobFiles,
        on_disk_failure: Callable[[OSError], None],
    ) -> None:
        self.files = files
        # Reads from one peer are combined over this long.
        self.read_period_seconds = 0.0
        self.peers: dict[str, PeerStore] = {}
        self._on_disk_failure = on_disk_failure
        self._config = config
        self._credentials = credentials
        self._map = StoreMap({}, 1, 0, 0)
        self._open_blob: _OpenBlob | None = None
        self._open_copies: dict[int, _OpenCopy] = {}
        self._readers: dict[int, Batcher[list[Extent], list[bytes]]] = {}
        # The blob id of each unfinished write.
        self._writes: dict[asyncio.Task[int], int] = {}
        self._verification_lock = asyncio.Lock()
        self._verified_sizes: dict[int, int] = {}
        self._verification_expiry_time = 0.0

    def set_map(self, store_map: StoreMap) -> None:
        """Adopt the hub's current machines, and this store's incarnation."""
        self._map, self._open_blob = store_map, None
        for name, peer in list(self.peers.items()):
            if store_map.addresses.get(name) != peer.endpoint.address:
                self.peers.pop(name).endpoint.close()
        for name, address in store_map.addresses.items():
            if name != self._config.name and name not in self.peers:
                arguments = (address, self._credentials, HUB_GROUP, self._config.peer_proxy, name)
                peer = PeerStore(self._credentials, functools.partial(Endpoint, *arguments))
                # The first write would otherwise wait for a handshake.
                peer.endpoint.start_dial()
                self.peers[name] = peer

    def register_calls(self, service: Service) -> None:
        """Serve this machine's store to its peers."""

        async def write_blob(_caller: Identity, call: calls.WriteBlob) -> int:
            return await self._write_copy(self._config.name, call)

        async def read_blob(_caller: Identity, call: calls.ReadBlob) -> bytes | None:
            return await asyncio.to_thread(self.files.read_blob, call.blob_id)

        async def read_items(_caller: Identity, call: calls.ReadItems) -> list[bytes | None]:
            return list(map(self.files.read_item, call.extents))

        async def check_space(_caller: Identity, call: calls.HasSpace) -> bool:
            sizes = await asyncio.to_thread(self.files.list_sizes)
            return self.files.has_space(call.byte_count - sum(sizes.values()))

        service.register(calls.HasSpace, ["hub"], check_space)
        service.register(calls.WriteBlob, ["hub"], write_blob)
        service.register(calls.ReadBlob, ["hub"], read_blob)
        service.register(calls.ReadItems, ["hub"], read_items)
        service.register(
            calls.ListMissingBlobs, ["hub"], lambda _, call: self.list_missing_blobs(call)
        )

    async def list_missing_blobs(self, call: calls.ListMissingBlobs) -> list[int]:
        """Read this machine's copies of call.sizes, and return the ids of those not intact."""
        erased_offsets: dict[int, set[int]] = collections.defaultdict(set)
        for extent in call.erasures:
            erased_offsets[extent.blob_id].add(extent.offset)

        def measure_copy(blob_id: int) -> int:
            content = self.files.read_blob(blob_id) or b""
            return measure_intact_prefix(blob_id, content, erased_offsets[blob_id])

        loop, sizes = asyncio.get_running_loop(), self._verified_sizes
        async with self._verification_lock:
            start_time = loop.time()
            if start_time >= self._verification_expiry_time:
                sizes.clear()
                self._verification_expiry_time = start_time
            for blob_id, size in call.sizes:
                if sizes.get(blob_id, 0) < size:
                    sizes[blob_id] = await asyncio.to_thread(measure_copy, blob_id)
            duration_seconds = loop.time() - start_time
            self._verification_expiry_time += _VERIFICATION_LIFETIME_FACTOR * duration_seconds
        return [blob_id for blob_id, size in call.sizes if sizes.get(blob_id, 0) < size]

    def list_peer_names(self, blob_id: int) -> list[str]:
        """Return the peers, starting with the responsive ones that most likely have blob_id."""
        names = sorted(self._map.addresses)
        origin = blob_id & _ORIGIN_MASK
        start = next((index for index, name in enumerate(names) if _hash_name(name) == origin), 0)
        ring = [name for name in names[start:] + names[:start] if name in self.peers]
        return sorted(
            ring,
            key=lambda name: (self.peers[name].check_suspicion(), name in self._map.learner_names),
        )

    def _compute_hedge_seconds(self) -> float:
        """When every peer is slow, the hub is overloaded, and a hedge would only add to that."""
        durations = [peer.last_call_seconds for peer in self.peers.values()]
        return _MIN_HEDGE_SECONDS + 3 * min(filter(None, durations), default=0.0)

    def _list_candidates(self) -> list[str]:
        """Return the voters, in the order in which this machine's blobs are sent to them."""
        names = [self._config.name, *self.list_peer_names(_hash_name(self._config.name))]
        voter_names = self._map.addresses.keys() - self._map.learner_names
        return [name for name in names if name in voter_names]

    def _list_targets(self, candidates: list[str]) -> list[str]:
        return [
            name
            for name in candidates
            if name not in self.peers or not self.peers[name].check_suspicion()
        ]

    def can_reach_quorum(self, extra_seconds: float = 0.0) -> bool:
        """Return False if a write would have to wait for an unreachable voter."""
        unreachable_count = sum(
            peer.is_unreachable(extra_seconds)
            for name, peer in self.peers.items()
            if name not in self._map.learner_names
        )
        return 2 * unreachable_count < self._map.voter_count

    def create_builder(self, *, may_extend: bool = False) -> BlobBuilder:
        """Return the builder of a new blob or, if allowed and possible, of the last one's chunk."""
        blob = self._open_blob
        if (
            may_extend
            and blob
            and blob.target_names == self._list_targets(self._list_candidates())
            and operator.countOf(self._writes.values(), blob.id) < MAX_PENDING_WRITE_COUNT
        ):
            return BlobBuilder(blob.id, blob.byte_count)
        random_bits = int.from_bytes(os.urandom(8)) >> 2
        return BlobBuilder(random_bits & ~_ORIGIN_MASK | _hash_name(self._config.name))

    def close_blob(self, blob_id: int) -> None:
        """Extend a blob no further."""
        if self._open_blob and self._open_blob.id == blob_id:
            self._open_blob = None

    async def write_chunk(self, builder: BlobBuilder) -> StoredBlob:
        """Return once a quorum has synced the latest builder's chunk. The other writes continue."""
        call = calls.WriteBlob(builder.blob_id, builder.start_offset, builder.build_content())
        candidates = self._list_candidates()
        blob = _OpenBlob(
            call.blob_id, call.offset + len(call.content), self._list_targets(candidates)
        )
        self._open_blob = blob if blob.byte_count < MAX_EXTENDED_BYTES else None
        quorum_count = self._map.voter_count // 2 + 1
        store_names, membership_index = sorted(candidates), self._map.membership_index
        writes: dict[asyncio.Task[int], str] = {}

        def start_copy(name: str) -> None:
            candidates.remove(name)
            write = asyncio.create_task(self._write_copy(name, call))
            write.add_done_callback(functools.partial(self._finish_copy, blob.id))
            self._writes[write] = blob.id
            writes[write] = name

        for name in blob.target_names:
            start_copy(name)
        incarnations: dict[str, int] = {}
        cause: object = "too few stores are known"
        while len(incarnations) < quorum_count:
            while len(incarnations) + len(writes) < quorum_count:
                if not candidates:
                    raise UnavailableError(f"no {quorum_count} blob stores accept a write: {cause}")
                start_copy(candidates[0])
            timeout_seconds = 2 * self._compute_hedge_seconds() if candidates else None
            done, _ = await asyncio.wait(
                writes, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                start_copy(candidates[0])
            for write in done:
                name = writes.pop(write)
                if write.exception():
                    cause = write.exception()
                elif incarnation := write.result():
                    incarnations[name] = incarnation
                else:
                    raise UnavailableError(f"{name} cannot extend blob {blob.id:016x}")
        return StoredBlob(
            blob.id,
            blob.byte_count,
            store_names,
            incarnations,
            quorum_count,
            call.offset,
            membership_index,
        )

    def _finish_copy(self, blob_id: int, write: "asyncio.Task[int]") -> None:
        del self._writes[write]
        if write.cancelled() or write.exception() or not write.result():
            self.close_blob(blob_id)

    async def _write_copy(self, name: str, call: calls.WriteBlob) -> int:
        if name != self._config.name:
            if name not in self.peers:
                raise UnavailableError(f"{name} has left the hub")
            return await self.peers[name].call(call)
        # A collection that lists this file commits a later incarnation before it deletes it.
        incarnation = self._map.incarnation
        if not incarnation:
            raise UnavailableError(f"the blob store of {name} is not open yet")
        copies = self._open_copies
        if not call.offset:
            copies.setdefault(call.blob_id, _OpenCopy(incarnation))
        copy = copies.get(call.blob_id)
        if len(copies) > _MAX_OPEN_COPY_COUNT:
            del copies[next(iter(copies))]
        if copy is None or copy.incarnation != incarnation:
            return 0
        try:
            async with copy.lock:
                if copy.has_failed:
                    raise UnavailableError(f"{name} has failed to write blob {call.blob_id:016x}")
                arguments = (call.blob_id, call.offset, call.content)
                is_written = await asyncio.to_thread(self.files.write_chunk, *arguments)
        except OSError as error:
            copy.has_failed = True
            if error.errno not in (errno.EMFILE, errno.ENFILE):
                self._on_disk_failure(error)
            raise UnavailableError(f"{name} cannot write a blob: {error}") from None
        return incarnation if is_written else 0

    async def read_items(self, items: Sequence[Item | None]) -> list[bytes | None]:
        """Return the content of each item that is not None, or raise UnavailableError."""
        contents: list[bytes | None] = []
        remote_extents: dict[int, dict[int, Extent]] = {}
        for index, item in enumerate(items):
            if not isinstance(item, Extent):
                contents.append(item)
                continue
            contents.append(content := self.files.read_item(item))
            if content is None:
                remote_extents.setdefault(item.blob_id & _ORIGIN_MASK, {})[index] = item
        reads = [
            (extents, self._get_reader(origin).submit_input(list(extents.values())))
            for origin, extents in remote_extents.items()
        ]
        for extents, read in reads:
            for index, content in zip(extents, await read, strict=True):
                contents[index] = content
        return contents

    async def read_contents(self, items: Sequence[Item]) -> list[bytes]:
        """Return the content of each item, or raise UnavailableError."""
        return [content or b"" for content in await self.read_items(items)]

    def _get_reader(self, origin: int) -> Batcher[list[Extent], list[bytes]]:
        if origin not in self._readers:
            read_batch = functools.partial(self._read_batch, origin)
            self._readers[origin] = Batcher(read_batch, 0)
        self._readers[origin].period_seconds = self.read_period_seconds
        return self._readers[origin]

    async def _read_batch(
        self, origin: int, batch: list[list[Extent]]
    ) -> list[list[bytes] | RiverbendError]:
        contents = await self._fetch_items(origin, [item for extents in batch for item in extents])
        return [
            [contents[extent] for extent in extents]
            if all(extent in contents for extent in extents)
            else UnavailableError("no reachable hub machine has a blob that the reply needs")
            for extents in batch
        ]

    async def _fetch_items(self, origin: int, missing: list[Extent]) -> dict[Extent, bytes]:
        """Ask one peer after another, without waiting long for any."""
        names = self.list_peer_names(origin)
        contents: dict[Extent, bytes] = {}
        attempts: dict[asyncio.Task[list[bytes | None]], list[Extent]] = {}
        try:
            while missing and (names or attempts):
                if names and (peer := self.peers.get(names.pop(0))):
                    attempts[asyncio.create_task(peer.call(calls.ReadItems(missing)))] = missing
                if not attempts:
                    continue
                hedge_seconds = self._compute_hedge_seconds() * 4 ** (len(attempts) - 1)
                done, _ = await asyncio.wait(
                    attempts,
                    timeout=hedge_seconds if names else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for attempt in done:
                    extents = attempts.pop(attempt)
                    replies = [] if attempt.exception() else attempt.result()
                    for extent, content in zip(extents, replies, strict=False):
                        if content is not None:
                            contents[extent] = content
                missing = [extent for extent in missing if extent not in contents]
        finally:
            for attempt in attempts:
                attempt.cancel()
                attempt.add_done_callback(discard_outcome)
        return contents
