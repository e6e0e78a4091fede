"""Refuses a directory whose writer's log excludes some of its files."""

import re
from pathlib import Path

import msgspec

from riverbend.importing.sources import UnreadableFileError
from riverbend.system.errors import InvalidRequestError

# Beside these, some files hold rows that were deleted, replaced or never committed.
_TRANSACTION_DIRECTORIES = ("_delta_log", ".hoodie", "_temporary", "_spark_metadata")
# Databricks writes one file of each kind for a job, in every directory that the job fills.
# It later deletes those of a committed job, and keeps its data.
_START_PREFIX, _COMMIT_PREFIX = "_started_", "_committed_"
_JOB_ID_PATTERN = re.compile(r"-tid-(\d+)-")


class _Commit(msgspec.Struct):
    added: list[str] = []
    removed: list[str] = []


def check_commit_logs(data_entries: list[Path], hidden_entries: list[Path]) -> None:
    """Raise InvalidRequestError if a directory's logs may exclude one of its files."""
    for entry in hidden_entries:
        if entry.name in _TRANSACTION_DIRECTORIES:
            raise InvalidRequestError(
                f"{entry.parent} contains {entry.name}, so its files may hold deleted or "
                "uncommitted rows; export the table as plain Parquet"
            )
    markers = {entry.name: entry for entry in hidden_entries}
    commits = {
        name.removeprefix(_COMMIT_PREFIX): _read_commit(path)
        for name, path in markers.items()
        if name.startswith(_COMMIT_PREFIX)
    }
    added = {(job_id, name) for job_id, commit in commits.items() for name in commit.added}
    removed = {name for commit in commits.values() for name in commit.removed}
    for entry in data_entries:
        job_id = match[1] if (match := _JOB_ID_PATTERN.search(entry.name)) else None
        has_marker = job_id in commits or f"{_START_PREFIX}{job_id}" in markers
        if entry.name in removed or (has_marker and (job_id, entry.name) not in added):
            raise InvalidRequestError(
                f"by the {_COMMIT_PREFIX} files of its directory, {entry} was replaced or never "
                "committed; remove it, or name each file to import instead of the directory"
            )


def _read_commit(path: Path) -> _Commit:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Commit)
    except (OSError, msgspec.DecodeError) as error:
        raise UnreadableFileError(f"cannot read {path}: {error}") from None
