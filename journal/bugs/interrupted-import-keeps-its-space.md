# An interrupted import blocked its own repetition

An independent model tester of storage pressed Ctrl-C during an upload to disks of the documented size, and the repetition was refused for lack of space. After a loss of the rows, two interrupted attempts filled the disks for good.

**Cause.** Since [each import has a new id](missed-import-shows-changed-rows.md), a repetition no longer overwrites the earlier upload. A replica deletes no unpublished snapshot while rows are lost, since it may be their last copy.

**Fix.** `dataset import` deletes its upload if it fails before it asks for the publication. Only that process knows the id, so nothing can have published it, and a replica checks its log too.
An upload that lacks space also deletes the other incomplete ones that have been idle for a second, which covers a killed client or a dropped connection.

**Rejected.** A salt that follows from the current publication passed both of the tester's scripts. But a replica that misses the repetition would show whether the rows had changed since the first attempt, and privacy precedes availability.

**Limit.** A complete upload stays if its client is killed, cannot reach the replica, or fails in the publication itself, whose outcome can be unknown. It is deleted after 70 minutes, or while rows are lost by the operator's `discard_snapshot`. A second Ctrl-C during the deletion has the same effect, as a later tester showed, so the refusal for space names that call.
An upload that cannot fit still deletes an idle one that would. The message of the deleted one says to repeat its import.

**Tests.** `test_an_interrupted_import_deletes_its_upload` in `tests/cli/test_snapshot_commands.py`, and `test_an_upload_without_space_replaces_only_an_idle_one` in `tests/owner/test_snapshot_retention.py`. The test after it is the limit's expected failure.
