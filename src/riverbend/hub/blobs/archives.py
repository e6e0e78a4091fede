"""Moves final runs and receipts from the state and from small blobs into one archive blob.

The archive is synced on a quorum first. One command then replaces the rows by their locations, so a
failure at any step leaves either the rows and an unreferenced blob, or the archive.
"""

import collections

import msgspec

from riverbend.hub import messages
from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state import commands
from riverbend.protocol.encoding import encode


async def write_archive(link: ReplicaLink, store: BlobStore) -> bool:
    """Write and commit one archive, and return False if none is due."""
    plan = await link.call(messages.PlanArchive())
    if plan is None:
        return False
    builder = store.create_builder()
    partials = [partial for run in plan.runs for partial in run.partials]
    contents = iter(await store.read_items(partials))
    runs = []
    for run in plan.runs:
        extents: list[Item | None] = [
            builder.add_item(content) if (content := next(contents)) else None for _ in run.owners
        ]
        record = builder.add_item(encode(run.replace_partials(extents)))
        runs.append(commands.ArchivedRun(run.sequence, record))
    receipts = [item for _, _, item in plan.receipts]
    pages: dict[str, list[tuple[int, msgspec.Raw]]] = collections.defaultdict(list)
    for (sequence, owner, _), content in zip(
        plan.receipts, await store.read_contents(receipts), strict=True
    ):
        pages[owner].append((sequence, msgspec.Raw(content)))
    receipt_pages = [
        (owner, page[0][0], builder.add_item(encode(page[::-1]))) for owner, page in pages.items()
    ]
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
