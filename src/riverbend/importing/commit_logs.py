"""Refuses a directory whose writer's log excludes some of its files."""

from pathlib import Path

import msgspec

from riverbend.importing.sources import UnreadableFileError
from riverbend.system.errors import InvalidRequestError

# Beside these, some files hold rows that were deleted, replaced or never committed.
_TRANSACTION_DIRECTORIES = ("_delta_log", ".hoodie", "_temporary", "_spark_metadata")
# Databricks writes one file of each kind for a job, in every directory that the job fills.
_START_PREFIX, _COMMIT_PREFIX = "_started_", "_committed_"


class _Commit(msgspec.Struct):
    added: list[str] = []
    removed: list[str] = []


def check_commit_logs(data_entries: list[Path], hidden_entries: list[Path]) -> None:
    """Raise InvalidRequestError unless a directory's logs, if any, commit all of its files."""
    for entry in hidden_entries:
        if entry.name in _TRANSACTION_DIRECTORIES:
            raise InvalidRequestError(
                f"{entry.parent} contains {entry.name}, so its files may hold deleted or "
                "uncommitted rows; export the table as plain Parquet"
            )
    if not any(entry.name.startswith((_START_PREFIX, _COMMIT_PREFIX)) for entry in hidden_entries):
        return
    commits = [
        _read_commit(item) for item in hidden_entries if item.name.startswith(_COMMIT_PREFIX)
    ]
    names = {name for commit in commits for name in commit.added}
    names -= {name for commit in commits for name in commit.removed}
    for entry in data_entries:
        if entry.is_file() and entry.name not in names:
            raise InvalidRequestError(
                f"by the {_COMMIT_PREFIX} files of its directory, {entry} was replaced or never "
                "committed; remove it, or name each file to import instead of the directory"
            )


def _read_commit(path: Path) -> _Commit:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Commit)
    except (OSError, msgspec.DecodeError) as error:
        raise UnreadableFileError(f"cannot read {path}: {error}") from None
