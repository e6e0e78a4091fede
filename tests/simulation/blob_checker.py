"""The promises of the hub's blob stores."""

from riverbend.hub.state import commands
from riverbend.protocol.encoding import decode
from riverbend.system.errors import RiverbendError


def list_report_results(command, result):
    """Return each LoggedReport of an applied command, with its outcomes or its refusal."""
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


def check_blob_copies(group, state):
    """A quorum has every referenced blob, or has yet to repair a lost disk."""
    quorum_count = sum(not member.is_learner for member in group.checker.members) // 2 + 1
    for blob_id, _, _ in state.blobs.list_blobs(""):
        copy_count = sum(
            replica.has_lost_blobs or blob_id in replica.disk.blobs
            for replica in group.replicas.values()
        )
        assert copy_count >= quorum_count, "a referenced blob is not on a quorum of disks"


def has_envelope(group, plaintexts):
    """Return whether the blobs, the log or the state of any hub replica has one of plaintexts."""
    for replica in group.replicas.values():
        entries = (entry for batch in replica.disk.batches for entry in batch.entries)
        parts = [*replica.disk.blobs.values(), *(entry.command or b"" for entry in entries)]
        content = b"".join([*parts, replica.database.serialize()])
        if any(plaintext in content for plaintext in plaintexts):
            return True
    return False
