"""Keeps one machine's blob directory equal to what the state references.

Each pass fetches missing blobs, erases refused items, deletes unreferenced blobs and verifies a few
files. A voter keeps every blob, so that any voter's backup is complete. A learner keeps the blobs
that were written to it.
"""

import asyncio
import collections
import logging

from riverbend.hub import messages
from riverbend.hub.blobs import calls
from riverbend.hub.blobs.archives import write_archive
from riverbend.hub.blobs.format import Extent, is_blob_intact
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.system.errors import RiverbendError, UnavailableError

_logger = logging.getLogger(__name__)
PASS_INTERVAL_SECONDS = 1.0
# An unreferenced blob may await its commit. Deleting it earlier is safe, but fails that commit.
ORPHAN_PASS_COUNT = 3
_RETRY_SECONDS = 0.1
_CONCURRENT_FETCH_COUNT = 4
_VERIFIED_BYTES_PER_PASS = 16 * 2**20
_VERIFICATION_INTERVAL_SECONDS = 86_400


class StoreMaintenance:
    """The passes of one process. It keeps no durable state of its own."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        self._files = store.files
        self._listing = messages.BlobListing([], set(), [], False)
        self._sizes: dict[int, int] = {}
        self._erasures: dict[int, list[Extent]] = {}
        self._erased_ids: set[int] = set()
        # The blobs that the state has referenced. It never references one again.
        self._registered_ids: set[int] = set()
        # The number of consecutive passes in which a blob was unreferenced, or on no machine.
        self._orphan_pass_counts: dict[int, int] = {}
        self._absence_counts: collections.Counter[int] = collections.Counter()
        self._damaged_ids: set[int] = set()
        self._unverified_ids: list[int] = []
        self._verification_time = 0.0
        self._is_repaired = False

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
            await asyncio.sleep(PASS_INTERVAL_SECONDS)

    async def _run_pass(self) -> None:
        stored_ids = await asyncio.to_thread(self._files.list_blob_ids)
        previous_listing = self._listing
        await self._load_listing()
        missing_ids = self._listing.expected_ids - stored_ids
        if self._is_repaired:
            # A new blob's write is probably still on its way here.
            missing_ids &= previous_listing.expected_ids
        await self._collect_garbage(stored_ids)
        await self._erase_items(stored_ids)
        await self._verify_blobs(stored_ids)
        missing_ids = (missing_ids | self._damaged_ids) & self._sizes.keys()
        missing_count = await self._repair_blobs(sorted(missing_ids))
        self._is_repaired |= not missing_count
        await self._link.call(messages.ReportStoreHealth(missing_count))
        end_time = asyncio.get_running_loop().time() + PASS_INTERVAL_SECONDS
        while self._listing.is_archive_due and asyncio.get_running_loop().time() < end_time:
            if not await write_archive(self._link, self._store):
                break

    async def _load_listing(self) -> None:
        self._listing = await self._link.call(messages.ListBlobs())
        self._sizes, self._erasures = dict(self._listing.sizes), {}
        for extent in self._listing.erasures:
            self._erasures.setdefault(extent.blob_id, []).append(extent)
        self._erased_ids &= self._erasures.keys()

    async def _erase_items(self, stored_ids: set[int]) -> None:
        for blob_id in sorted(self._erasures.keys() & stored_ids - self._erased_ids):
            await asyncio.to_thread(self._files.erase_items, blob_id, self._erasures[blob_id])
            self._erased_ids.add(blob_id)

    async def _collect_garbage(self, stored_ids: set[int]) -> None:
        unreferenced_ids = stored_ids - self._sizes.keys()
        garbage_ids = unreferenced_ids & self._registered_ids
        self._registered_ids = set(self._sizes)
        self._orphan_pass_counts = counts = {
            blob_id: self._orphan_pass_counts.get(blob_id, 0) + 1
            for blob_id in unreferenced_ids - garbage_ids
        }
        if orphan_ids := {key for key, count in counts.items() if count >= ORPHAN_PASS_COUNT}:
            await self._link.call(messages.FenceStore())
            await self._load_listing()
            garbage_ids |= orphan_ids - self._sizes.keys()
        if garbage_ids:
            await asyncio.to_thread(self._files.delete_blobs, garbage_ids)

    def _is_intact(self, blob_id: int, content: bytes) -> bool:
        erased_offsets = {extent.offset for extent in self._erasures.get(blob_id, ())}
        has_size = len(content) == self._sizes[blob_id]
        return has_size and is_blob_intact(blob_id, content, erased_offsets)

    async def _verify_blobs(self, stored_ids: set[int]) -> None:
        now = asyncio.get_running_loop().time()
        if not self._unverified_ids and now >= self._verification_time:
            self._verification_time = now + _VERIFICATION_INTERVAL_SECONDS
            self._unverified_ids = sorted(stored_ids)
        byte_count = 0
        while self._unverified_ids and byte_count < _VERIFIED_BYTES_PER_PASS:
            blob_id = self._unverified_ids.pop()
            if blob_id in self._sizes:
                byte_count += self._sizes[blob_id]
                self._damaged_ids.add(blob_id)
                content = await asyncio.to_thread(self._files.read_blob, blob_id)
                if content and self._is_intact(blob_id, content):
                    self._damaged_ids.remove(blob_id)
                else:
                    _logger.error("a blob is damaged", extra={"blob": f"{blob_id:016x}"})

    async def _repair_blobs(self, blob_ids: list[int]) -> int:
        """Return the number of blobs that are still missing."""
        missing_count = 0
        for start in range(0, len(blob_ids), _CONCURRENT_FETCH_COUNT):
            fetches = map(self._fetch_blob, blob_ids[start : start + _CONCURRENT_FETCH_COUNT])
            for result in await asyncio.gather(*fetches, return_exceptions=True):
                if isinstance(result, BaseException):
                    raise result
                missing_count += not result
        return missing_count

    async def _fetch_blob(self, blob_id: int) -> bool:
        """Copy a blob from a peer, and return whether that succeeded."""
        is_absent = blob_id not in self._damaged_ids and bool(self._store.peers)
        for peer in [self._store.peers[name] for name in self._store.list_peer_names(blob_id)]:
            try:
                content = await peer.call(calls.ReadBlob(blob_id))
            except UnavailableError:
                content = b""
            is_absent &= content is None
            if content and self._is_intact(blob_id, content):
                await asyncio.to_thread(self._files.write_blob, blob_id, content, replaces=True)
                self._erased_ids.discard(blob_id)
                self._damaged_ids.discard(blob_id)
                self._absence_counts.pop(blob_id, None)
                await self._erase_items({blob_id})
                return True
        # A copy can move between two peers during one round, so the loss takes two.
        self._absence_counts[blob_id] = self._absence_counts[blob_id] + 1 if is_absent else 0
        if self._absence_counts[blob_id] > 1:
            await self._link.call(messages.ReportLostBlob(blob_id))
            del self._absence_counts[blob_id]
        return False


async def check_removal(link: ReplicaLink, store: BlobStore, call: messages.CheckRemoval) -> None:
    """Raise UnavailableError unless every blob has call.copy_count copies on call.store_names."""
    blob_ids = [blob_id for blob_id, _ in (await link.call(messages.ListBlobs())).sizes]
    copy_counts = collections.Counter(dict.fromkeys(blob_ids, 0))

    async def count_copies(name: str) -> None:
        if peer := store.peers.get(name):
            copy_counts.update(set(blob_ids) - {*await peer.call(calls.ListMissingBlobs(blob_ids))})
        else:
            copy_counts.update(set(blob_ids) & await asyncio.to_thread(store.files.list_blob_ids))

    checks = (asyncio.wait_for(count_copies(name), 2.0) for name in call.store_names)
    await asyncio.gather(*checks, return_exceptions=True)
    if count := sum(copy_count < call.copy_count for copy_count in copy_counts.values()):
        raise UnavailableError(
            f"{count} blobs have fewer than {call.copy_count} copies on the remaining hub machines "
            "that answer; repeat the removal when `group status` shows those as healthy"
        )
