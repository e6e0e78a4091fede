"""Keeps one machine's blob directory equal to what the state references.

Each pass fetches missing blobs, erases refused items, deletes unreferenced chunks and verifies a
few files. A voter keeps every blob, so that any voter's backup is complete. A learner keeps only
the blobs that release 0.2 wrote to it.
"""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Callable
from typing import TypeVar

from riverbend.consensus.election import count_copies_before_addition
from riverbend.hub import messages
from riverbend.hub.blobs import calls
from riverbend.hub.blobs.archives import write_archive
from riverbend.hub.blobs.format import (
    ITEM_HEADER,
    Extent,
    find_intact_item,
    measure_intact_prefix,
    restore_headers,
)
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.system.errors import RiverbendError, UnavailableError

_logger = logging.getLogger(__name__)
PASS_INTERVAL_SECONDS = 1.0
# An unreferenced blob may await its commit. Deleting it earlier is safe, but fails that commit.
ORPHAN_PASS_COUNT = 3
# A fence fails every chunk in flight, and so leaves further orphans. In a burst it waits this long.
BURST_ORPHAN_PASS_COUNT = 30
_INTERVAL_SECONDS_PER_ERASURE = 50e-6
_RETRY_SECONDS = 0.1
_CONCURRENT_FETCH_COUNT = 4
# A pass that has repaired a blob then ends, so that the next gets a current listing.
_MAX_REPAIR_SECONDS = 10.0
_CHECK_ATTEMPT_COUNT = 5
_ADDITION_LISTING_SECONDS = 30.0
_VERIFIED_BYTES_PER_PASS = 16 * 2**20
_VERIFICATION_INTERVAL_SECONDS = 86_400
_Argument = TypeVar("_Argument")


class StoreMaintenance:
    """The passes of one process. It keeps no durable state of its own."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        self._files = store.files
        self._listing = messages.BlobListing([], set(), [], False)
        self._sizes: dict[int, int] = {}
        self._erasures: dict[int, list[Extent]] = {}
        self._erased_extents: set[Extent] = set()
        # The blobs that the state has referenced. It never references one again.
        self._registered_ids: set[int] = set()
        # By blob id and referenced size: the consecutive passes in which the file was longer.
        self._orphan_pass_counts: dict[tuple[int, int], int] = {}
        # By blob id: the first range that no machine had at the last attempt.
        self._losses: dict[int, messages.ReportLostBlob] = {}
        self._damaged_ids: set[int] = set()
        self._unverified_ids: list[int] = []
        self._verification_time = 0.0
        self._is_repaired = False
        # False from a fetch that did not fit until no blob is missing, so that it is logged once.
        self._has_space = True

    async def run_passes(self) -> None:
        """Maintain the store until the process ends."""
        while True:
            try:
                await self._run_pass()
            except RiverbendError:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            except OSError as error:
                self._link.report_disk_failure(error)
            # The replica lists every erasure in each pass, and an overload leaves many.
            listing_seconds = len(self._erased_extents) * _INTERVAL_SECONDS_PER_ERASURE
            await asyncio.sleep(PASS_INTERVAL_SECONDS + listing_seconds)

    async def _run_pass(self) -> None:
        stored_sizes = await asyncio.to_thread(self._list_stored_sizes)
        previous_sizes = self._sizes
        await self._load_listing()
        # A new chunk's write is probably still on its way here.
        due_sizes = previous_sizes if self._is_repaired else self._sizes
        missing_ids = {
            blob_id
            for blob_id in self._listing.expected_ids
            if stored_sizes.get(blob_id, 0) < min(due_sizes.get(blob_id, 0), self._sizes[blob_id])
        }
        await self._collect_garbage(stored_sizes)
        await self._erase_items(stored_sizes)
        await self._verify_blobs(stored_sizes)
        missing_ids = (missing_ids | self._damaged_ids) & self._sizes.keys()
        if missing_ids:
            await self._link.call(messages.ReportStoreHealth(len(missing_ids), self._has_space))
        # Small blobs are the recent ones, which a lost disk may have left with a single copy.
        missing_count = await self._repair_blobs(
            sorted(missing_ids, key=lambda blob_id: (self._sizes[blob_id], blob_id))
        )
        self._is_repaired |= not missing_count
        self._has_space |= not missing_count
        await self._link.call(messages.ReportStoreHealth(missing_count, self._has_space))
        end_time = asyncio.get_running_loop().time() + PASS_INTERVAL_SECONDS
        while self._listing.is_archive_due and asyncio.get_running_loop().time() < end_time:
            if not await write_archive(self._link, self._store):
                break

    def _list_stored_sizes(self) -> dict[int, int]:
        self._files.finish_interrupted_writes()
        return self._files.list_sizes()

    async def _load_listing(self) -> None:
        self._listing = await self._link.call(messages.ListBlobs())
        self._sizes, self._erasures = dict(self._listing.sizes), {}
        for extent in self._listing.erasures:
            self._erasures.setdefault(extent.blob_id, []).append(extent)
        self._erased_extents.intersection_update(self._listing.erasures)

    async def _erase_items(self, stored_sizes: dict[int, int]) -> None:
        for blob_id in sorted(self._erasures.keys() & stored_sizes.keys()):
            extents = [
                extent
                for extent in self._erasures[blob_id]
                if extent not in self._erased_extents and extent.end_offset <= stored_sizes[blob_id]
            ]
            if extents and await self._change_copy(self._files.erase_items, blob_id, extents):
                self._erased_extents.update(extents)

    async def _change_copy(
        self, change_blob: Callable[[int, _Argument], None], blob_id: int, argument: _Argument
    ) -> bool:
        """Return False if the copy is unreadable. The kernel reads a partly overwritten block."""
        try:
            await asyncio.to_thread(change_blob, blob_id, argument)
        except OSError:
            if await self._read_own_copy(blob_id) is not None:
                raise
            self._damaged_ids.add(blob_id)
            return False
        return True

    async def _collect_garbage(self, stored_sizes: dict[int, int]) -> None:
        garbage_ids = (stored_sizes.keys() - self._sizes.keys()) & self._registered_ids
        self._registered_ids = set(self._sizes)
        self._orphan_pass_counts = counts = {
            (blob_id, size): self._orphan_pass_counts.get((blob_id, size), 0) + 1
            for blob_id, stored_size in stored_sizes.items()
            if blob_id not in garbage_ids
            and (stored_size > (size := self._sizes.get(blob_id, 0)) or not size)
        }
        min_count = BURST_ORPHAN_PASS_COUNT if self._listing.is_in_burst else ORPHAN_PASS_COUNT
        if orphan_ids := {key[0] for key, count in counts.items() if count >= min_count}:
            await self._link.call(messages.FenceStore())
            await self._load_listing()
            garbage_ids |= orphan_ids - self._sizes.keys()
            for blob_id in sorted(orphan_ids - garbage_ids):
                await self._change_copy(self._files.truncate_blob, blob_id, self._sizes[blob_id])
        if garbage_ids:
            await asyncio.to_thread(self._files.delete_blobs, garbage_ids)

    def _measure_intact_prefix(self, blob_id: int, content: bytes) -> int:
        erased_offsets = {extent.offset for extent in self._erasures.get(blob_id, ())}
        return measure_intact_prefix(blob_id, content, erased_offsets)

    async def _read_own_copy(self, blob_id: int) -> bytes | None:
        """Return this machine's copy, which is empty if it is missing, or None if unreadable."""
        try:
            return await asyncio.to_thread(self._files.read_blob, blob_id) or b""
        except OSError:
            return None

    async def _verify_blobs(self, stored_sizes: dict[int, int]) -> None:
        now = asyncio.get_running_loop().time()
        if not self._unverified_ids and now >= self._verification_time:
            self._verification_time = now + _VERIFICATION_INTERVAL_SECONDS
            # The small blobs come first, since a power loss can have torn their last chunk.
            self._unverified_ids = sorted(stored_sizes, key=lambda key: (-stored_sizes[key], key))
        byte_count = 0
        while self._unverified_ids and byte_count < _VERIFIED_BYTES_PER_PASS:
            blob_id = self._unverified_ids.pop()
            # A shorter copy is rewritten anyway.
            if 0 < (size := self._sizes.get(blob_id, 0)) <= stored_sizes.get(blob_id, 0):
                byte_count += size
                self._damaged_ids.add(blob_id)
                content = await self._read_own_copy(blob_id)
                if self._measure_intact_prefix(blob_id, content or b"") >= size:
                    self._damaged_ids.remove(blob_id)
                else:
                    _logger.error("a blob is damaged", extra={"blob": f"{blob_id:016x}"})

    async def _repair_blobs(self, blob_ids: list[int]) -> int:
        """Return the number of blobs that are still missing."""
        missing_count, loop = 0, asyncio.get_running_loop()
        end_time = loop.time() + _MAX_REPAIR_SECONDS
        for start in range(0, len(blob_ids), _CONCURRENT_FETCH_COUNT):
            if loop.time() > end_time and missing_count < start:
                return missing_count + len(blob_ids) - start
            fetches = map(self._fetch_blob, blob_ids[start : start + _CONCURRENT_FETCH_COUNT])
            for result in await asyncio.gather(*fetches, return_exceptions=True):
                if isinstance(result, BaseException):
                    raise result
                missing_count += not result
        return missing_count

    def _merge_copies(self, blob_id: int, copies: list[bytes]) -> bytes:
        """Return the longest prefix of a blob of which each item is intact in one of copies."""
        copies = [restore_headers(copy, self._erasures.get(blob_id, ())) for copy in copies]
        prefix, previous_size = b"", -1
        while len(prefix) > previous_size:
            previous_size = len(prefix)
            for copy in copies:
                if len(copy) > len(prefix):
                    content = prefix + copy[len(prefix) :]
                    prefix = content[: self._measure_intact_prefix(blob_id, content)]
        return prefix

    async def _fetch_blob(self, blob_id: int) -> bool:
        """Rebuild a blob from the machines' copies, and return whether that succeeded."""
        size, last_loss = self._sizes[blob_id], self._losses.pop(blob_id, None)
        if not self._files.can_repair(size):
            if self._has_space:
                _logger.error("the disk has too little free space to fetch the missing blobs")
            self._has_space = False
            return False
        is_lost = bool(self._store.peers)
        copies, content = [], b""
        for peer in [self._store.peers[name] for name in self._store.list_peer_names(blob_id)]:
            if peer.is_unreachable():
                # The call would take its whole timeout, for each blob that an archive has deleted.
                is_lost = False
                continue
            try:
                copies.append((await peer.call(calls.ReadBlob(blob_id)) or b"")[:size])
            except UnavailableError:
                is_lost = False
                continue
            if len(content := self._merge_copies(blob_id, copies)) == size:
                break
        else:
            own_copy = await self._read_own_copy(blob_id)
            is_lost &= own_copy is not None
            copies.append((own_copy or b"")[:size])
            content = self._merge_copies(blob_id, copies)
        if len(content) == size:
            await self._store_copy(blob_id, content)
            self._damaged_ids.discard(blob_id)
            return True
        if is_lost:
            next_offset = len(content) + ITEM_HEADER.size
            end_offset = min(find_intact_item(blob_id, copy, next_offset) for copy in copies)
            loss = self._losses[blob_id] = messages.ReportLostBlob(
                blob_id, len(content), end_offset
            )
            # A copy can move between two peers during one round, so the loss takes two.
            if loss == last_loss:
                await self._link.call(loss)
        return False

    async def _store_copy(self, blob_id: int, content: bytes) -> None:
        self._erased_extents.difference_update(self._erasures.get(blob_id, ()))
        await asyncio.to_thread(self._files.repair_blob, blob_id, content)
        await self._erase_items({blob_id: len(content)})


async def probe_peers(link: ReplicaLink, store: BlobStore) -> None:
    """Report in every interval whether a write could reach its quorum, until the process ends."""
    while True:
        await asyncio.sleep(PASS_INTERVAL_SECONDS)
        for peer in store.peers.values():
            peer.start_probe()
        with contextlib.suppress(RiverbendError):
            await link.call(messages.ReportProbes(store.can_reach_quorum()))


async def check_store(link: ReplicaLink, store: BlobStore) -> None:
    """Raise UnavailableError if the store lacks a blob. A pass notices that only seconds later."""
    listing = await link.call(messages.ListBlobs())
    sizes = {blob_id: size for blob_id, size in listing.sizes if blob_id in listing.expected_ids}
    # A new chunk's write may still be on its way here.
    for _ in range(_CHECK_ATTEMPT_COUNT):
        stored_sizes = await asyncio.to_thread(store.files.list_sizes)
        sizes = {key: size for key, size in sizes.items() if stored_sizes.get(key, 0) < size}
        if not sizes:
            return
        await asyncio.sleep(_RETRY_SECONDS)
    raise UnavailableError(f"the blob store lacks {len(sizes)} blobs")


class AdditionListing:
    """The blobs at the first attempt to add a voter. A slow store always lacks the newest."""

    def __init__(self) -> None:
        self._sizes: dict[int, int] = {}
        self._expiry_time = 0.0

    def limit_sizes(self, sizes: list[tuple[int, int]]) -> list[tuple[int, int]]:
        """Return the part of sizes that the first recent call had too."""
        now = asyncio.get_running_loop().time()
        if now >= self._expiry_time:
            self._sizes, self._expiry_time = dict(sizes), now + _ADDITION_LISTING_SECONDS
        return [(key, min(size, self._sizes[key])) for key, size in sizes if key in self._sizes]


async def check_removal(
    link: ReplicaLink,
    store: BlobStore,
    call: messages.CheckRemoval,
    addition_listing: AdditionListing | None = None,
) -> None:
    """Raise UnavailableError unless each of call.blob_ids is intact on enough of store_names."""
    listing = await link.call(messages.ListBlobs())
    sizes = [item for item in listing.sizes if call.blob_ids is None or item[0] in call.blob_ids]
    if addition_listing and call.copy_count is None:
        sizes = addition_listing.limit_sizes(sizes)
    query = calls.ListMissingBlobs(sizes, listing.erasures)
    blob_ids = {blob_id for blob_id, _ in sizes}
    copy_counts = collections.Counter(dict.fromkeys(blob_ids, 0))
    answering_names = []

    async def count_copies(name: str) -> None:
        if peer := store.peers.get(name):
            missing_ids = await peer.call(query)
        else:
            missing_ids = await store.list_missing_blobs(query)
        copy_counts.update(blob_ids.difference(missing_ids))
        answering_names.append(name)

    # The verifications continue after the timeout, for a repetition of the call.
    checks = asyncio.gather(*map(count_copies, call.store_names), return_exceptions=True)
    await asyncio.wait([checks], timeout=2.0)
    required_count = call.copy_count or count_copies_before_addition(
        len(call.store_names), len(answering_names)
    )
    if count := sum(copy_count < required_count for copy_count in copy_counts.values()):
        raise UnavailableError(
            f"{count} blobs have fewer than {required_count} verified copies on "
            f"{', '.join(call.store_names)}; repeat the command when `group status` shows those as "
            "healthy, and they have had time to read their blobs"
        )
