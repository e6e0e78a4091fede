"""The promises of the hub's blob stores."""

import collections
import contextlib
import zlib

from riverbend.hub.blobs.format import HEADER, ITEM_HEADER, Extent, Item
from riverbend.hub.state import commands
from riverbend.hub.state.run import Run
from riverbend.protocol.encoding import decode, decode_union
from riverbend.system.errors import RiverbendError


def list_report_results(command, result):
    """Return each report and return of an applied command, with its outcomes or its refusal."""
    if not isinstance(command, commands.ApplyBatch):
        return []
    pairs = []
    for index, encoded_group in enumerate(command.report_groups):
        reports = decode(encoded_group, commands.ReportGroup).reports
        results = result if isinstance(result, RiverbendError) else result.report_groups[index]
        if isinstance(results, RiverbendError):
            results = [results] * len(reports)
        pairs += zip(reports, results, strict=True)
    return pairs


def is_archived(entry):
    return any(isinstance(attempt.record, Extent) for attempt in entry.final)


def check_blob_copies(group, state):
    """A quorum of voters has every referenced blob, or has yet to repair a lost disk."""
    voters = [group.replicas[item.name] for item in group.checker.members if not item.is_learner]
    quorum_count = len(voters) // 2 + 1
    for blob_id, byte_count, _ in state.blobs.list_blobs(""):
        copy_count = sum(
            replica.has_lost_blobs or len(replica.disk.blobs.get(blob_id, b"")) >= byte_count
            for replica in voters
        )
        assert copy_count >= quorum_count, "a referenced blob is not on a quorum of disks"


def list_refused_blobs(command, result):
    """Return the StoredBlob of each group of reports that an applied batch has refused."""
    if not isinstance(command, commands.ApplyBatch) or isinstance(result, RiverbendError):
        return []
    return [
        decode(encoded_group, commands.ReportGroup).blob
        for encoded_group, results in zip(command.report_groups, result.report_groups, strict=True)
        if isinstance(results, RiverbendError)
    ]


def check_references(state):
    """Each blob's reference count is the number of its items that the state needs."""
    execute, runs = state.store.execute, state.runs
    runs.save_rows()
    state.receipts.save_changes()
    rows = execute("SELECT record FROM run_records JOIN closures USING (attempt)")
    unarchived_runs = (*runs.unfinished.values(), *(decode(record, Run) for (record,) in rows))
    items = [item for run in unarchived_runs for item in run.partials]
    rows = execute("SELECT item FROM receipts UNION ALL SELECT item FROM receipt_pages")
    items += [decode_union(item, Item) for (item,) in rows]
    counts = collections.Counter(item.blob_id for item in items if isinstance(item, Extent))
    counts.update(row[0] for row in execute("SELECT blob_id FROM closures WHERE blob_id"))
    registered_counts = dict(execute("SELECT id, reference_count FROM blobs"))
    assert counts == registered_counts, "a blob's reference count is wrong"


def expand_blob(content):
    """Return content, followed by what each of its compressed items holds."""
    parts, offset = [content], len(HEADER)
    while offset + ITEM_HEADER.size <= len(content):
        start = offset + ITEM_HEADER.size
        offset = start + ITEM_HEADER.unpack_from(content, offset)[0]
        with contextlib.suppress(RiverbendError):
            parts.append(zlib.decompress(decode(content[start:offset], bytes)))
    return b"".join(parts)


def has_envelope(group, plaintexts):
    """Return whether the blobs, the log or the state of any hub replica has one of plaintexts."""
    for replica in group.replicas.values():
        entries = (entry for batch in replica.disk.batches for entry in batch.entries)
        parts = [
            *map(expand_blob, replica.disk.blobs.values()),
            *(entry.command or b"" for entry in entries),
        ]
        content = b"".join([*parts, replica.database.serialize("main")])
        if any(plaintext in content for plaintext in plaintexts):
            return True
    return False
