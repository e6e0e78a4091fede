"""Moves final runs and receipts from the state and from small blobs into one archive blob.

The archive is synced on a quorum first. One command then replaces the rows by their locations, so a
failure at any step leaves either the rows and an unreferenced blob, or the archive.
"""

import asyncio
import collections

import msgspec
from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs.archive_items import MAX_BUNDLE_BYTES, compress_value
from riverbend.hub.blobs.format import BlobBuilder, Extent, Item, get_item_length
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state import commands
from riverbend.hub.state.run import Run


def _add_run(builder: BlobBuilder, run: Run, partials: list[bytes | None]) -> commands.ArchivedRun:
    """Append the partials of run, and then its record."""
    is_bundled = 0 < sum(map(get_item_length, partials)) <= MAX_BUNDLE_BYTES
    bundle = builder.add_item(compress_value(partials)) if is_bundled else None
    extents = [bundle or builder.add_item(content) if content else None for content in partials]
    record = replace(run.replace_partials(extents), is_bundled=is_bundled)
    return commands.ArchivedRun(run.sequence, builder.add_item(compress_value(record)))


def _add_runs(
    builder: BlobBuilder, runs: list[Run], partials: list[bytes | None]
) -> list[commands.ArchivedRun]:
    contents = iter(partials)
    return [_add_run(builder, run, [next(contents) for _ in run.owners]) for run in runs]


def _add_receipts(
    builder: BlobBuilder, rows: list[tuple[int, str, Item]], contents: list[bytes]
) -> list[tuple[str, int, Extent]]:
    """Append one page for each owner, and return CommitArchive.receipt_pages."""
    pages: dict[str, list[tuple[int, msgspec.Raw]]] = collections.defaultdict(list)
    for (sequence, owner, _), content in zip(rows, contents, strict=True):
        pages[owner].append((sequence, msgspec.Raw(content)))
    return [
        (owner, page[0][0], builder.add_item(compress_value(page[::-1])))
        for owner, page in pages.items()
    ]


async def write_archive(link: ReplicaLink, store: BlobStore) -> bool:
    """Write and commit one archive, and return False if none is due."""
    plan = await link.call(messages.PlanArchive())
    if plan is None:
        return False
    builder = store.create_builder()
    partials = [partial for run in plan.runs for partial in run.partials]
    # The event loop must keep serving the probes of the stores during the compression.
    runs = await asyncio.to_thread(_add_runs, builder, plan.runs, await store.read_items(partials))
    receipts = [item for _, _, item in plan.receipts]
    contents = await store.read_contents(receipts)
    receipt_pages = await asyncio.to_thread(_add_receipts, builder, plan.receipts, contents)
    released_counts = collections.Counter(
        item.blob_id for item in (*partials, *receipts) if isinstance(item, Extent)
    )
    command = commands.CommitArchive(
        store=plan.store,
        generation=plan.generation,
        blob=await store.write_chunk(builder),
        runs=runs,
        last_receipt_sequence=plan.receipts[-1][0] if plan.receipts else 0,
        receipt_pages=receipt_pages,
        released_counts=list(released_counts.items()),
    )
    await link.call(messages.FinishArchive(command))
    return True
