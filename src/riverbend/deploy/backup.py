"""Backup and restore of one replica's log, state and blobs. Datasets are not included.

A backup is a tar file of `backup.json`, the consensus directory's files and the blobs. A restored
replica is just a replica with an old disk, so it takes no part in a majority until it catches up.

The hub's archives never change. So its backups can keep them in one shared directory instead.
"""

import contextlib
import datetime
import fcntl
import glob
import os
import shutil
import tarfile
import tempfile
import time
from collections.abc import Container, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from riverbend.consensus.raft_state import StoredState
from riverbend.consensus.state_machine import apply_entry
from riverbend.consensus.state_storage import defer_checkpoints
from riverbend.consensus.storage import RESTORE_MARKER_NAME, Storage
from riverbend.consensus.witness import Witness
from riverbend.deploy.files import check_file_is_new, link_new_file
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import Extent, measure_intact_prefix
from riverbend.hub.state.machine import HubState
from riverbend.migrations.hub_conversion import HUB_MIGRATION
from riverbend.migrations.machine import MigratingState
from riverbend.node.disk_space import check_free_space
from riverbend.system.configuration import HUB_GROUP, NodeConfig
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.files import hash_file, sync_path, try_lock_file

_DESCRIPTION_NAME = "backup.json"
# The state comes before the log, so that the copied log reaches at least as far as the state.
_FILE_PATTERNS = ("manifest", "state-[0-9]*.sqlite", "state-[0-9]*.sqlite-wal", "log-*.segment")
_BLOB_PATTERN = "*.blob"
_COPY_ATTEMPT_COUNT = 5
# The number of characters that tempfile appends to a prefix.
_RANDOM_NAME_LENGTH = 8
# A running voter fetches a chunk that it has missed within two maintenance passes.
_REPAIR_POLL_COUNT, _REPAIR_POLL_SECONDS = 30, 0.1


class BackupDescription(msgspec.Struct, frozen=True, kw_only=True):
    """The content of backup.json."""

    format_version: Literal[1, 2, 3] = 2
    name: str
    group: str
    created_at: datetime.datetime
    last_index: int
    # By file name. A replica would take a damaged last record for a torn write and drop it.
    sha256: dict[str, str]
    # From version 3: the byte count of each blob that is in the directory of archives, by id.
    archives: dict[int, int] = {}


class _ReferencedBlob(NamedTuple):
    id: int
    byte_count: int
    erasures: list[Extent]
    # False if an entry that may be uncommitted has released it.
    is_required: bool
    is_archive: bool = False

    def is_intact(self, content: bytes) -> bool:
        """Return whether content has every referenced item."""
        erased_offsets = {extent.offset for extent in self.erasures}
        return measure_intact_prefix(self.id, content, erased_offsets) >= self.byte_count


def is_node_running(config: NodeConfig) -> bool:
    """Return whether a process holds the node's data directory."""
    if not config.lock_path.exists():
        return False
    try:
        with _lock_data_directory(config):
            return False
    except ConflictError:
        return True


def create_backup(
    config: NodeConfig, backup_path: Path, archive_directory: Path | None = None
) -> BackupDescription:
    """Write a verified backup of a replica, which may be running.

    With archive_directory, the hub's archives are kept there, and copied only if it lacks them.
    """
    source = config.consensus_directory
    if not (source / "manifest").exists():
        raise NotFoundError(f"{config.name} has no state in {source}; has it ever run?")
    check_file_is_new(backup_path)
    backup_path.parent.mkdir(parents=True, exist_ok=True)
    shared_names = set[str]()
    if archive_directory:
        archive_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_path(archive_directory.absolute().parent)
        shared_names.update(path.name for path in archive_directory.glob(_BLOB_PATTERN))
    staging_prefix = f".backup-{config.name}.staging-"
    for _ in range(_COPY_ATTEMPT_COUNT):
        with _create_staging_directory(config, backup_path.parent, staging_prefix) as staging:
            copy = Path(staging, "consensus")
            copy.mkdir(mode=0o700)
            # The log may reference blobs that are archived and deleted, or extended, meanwhile.
            _copy_blobs(config.blob_directory, copy, shared_names)
            with defer_checkpoints(source):
                is_copied = _copy_files(source, copy)
            _copy_blobs(config.blob_directory, copy, shared_names)
            # A checkpoint that could not be deferred makes the copy fail here, and it is repeated.
            if not is_copied or (verified := _verify_copy(config, copy)) is None:
                problem = f"{_COPY_ATTEMPT_COUNT} copies of {source} failed verification"
                continue
            last_index, blobs, is_learner = verified
            required_blobs = [blob for blob in blobs if blob.is_required and not is_learner]
            missing_count, archives = 0, {}
            if archive_directory:
                shared_blobs = [b for b in required_blobs if b.is_archive and not b.erasures]
                archives = {blob.id: blob.byte_count for blob in shared_blobs}
                BlobFiles(copy).delete_blobs(archives)
                missing_count = _complete_blobs(
                    config.blob_directory, archive_directory, shared_blobs
                )
            own_blobs = [blob for blob in required_blobs if blob.id not in archives]
            if missing_count := missing_count + _complete_blobs(
                config.blob_directory, copy, own_blobs
            ):
                problem = (
                    f"{config.name} lacks {missing_count} blobs that its log references, "
                    "and fetches missing or damaged ones after a start"
                )
                continue
            _remove_unreferenced_items(copy, blobs)
            description = BackupDescription(
                format_version=3 if archives else 2,
                archives=archives,
                name=config.name,
                group=config.group,
                created_at=datetime.datetime.now(datetime.UTC).replace(microsecond=0),
                last_index=last_index,
                sha256=_hash_files(copy),
            )
            (copy / _DESCRIPTION_NAME).write_bytes(msgspec.json.encode(description))
            _write_archive(copy, backup_path)
            return description
    raise UnavailableError(f"{problem}; back up another replica")


def restore_backup(
    config: NodeConfig, backup_path: Path, archive_directory: Path | None = None
) -> tuple[BackupDescription, Path | None]:
    """Restore a stopped replica. Return the backup's description, and where the old state went."""
    _check_node_user(config)
    data_directory = Path(config.data_directory)
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (
        _lock_data_directory(config),
        _create_staging_directory(config, data_directory, ".restore-") as staging,
    ):
        copy = Path(staging, "consensus")
        description = _extract_archive(backup_path, copy)
        if (description.name, description.group) != (config.name, config.group):
            raise InvalidRequestError(
                f"{backup_path} is a backup of {description.name!r}, not of {config.name!r}"
            )
        if _hash_files(copy) != description.sha256:
            raise InvalidRequestError(f"{backup_path} is damaged")
        _add_archives(description, config.blob_directory, archive_directory, copy)
        (copy / RESTORE_MARKER_NAME).touch()
        for path in (*copy.iterdir(), copy):
            sync_path(path)
        target, replaced_path = config.consensus_directory, None
        if target.exists():
            replaced_path = Path(tempfile.mkdtemp(prefix="replaced-", dir=data_directory))
            target.rename(replaced_path)
        _install_blobs(copy, config.blob_directory, replaced_path)
        copy.rename(target)
        sync_path(data_directory)
    return description, replaced_path


def _check_node_user(config: NodeConfig) -> None:
    """Refuse any other user, such as root, since the node could not open the restored files."""
    # The node creates its lock. Root also owns a new mount point, or a key that a group can read.
    paths = filter(Path.exists, (Path(config.data_directory), Path(config.private_key)))
    path = min(paths, key=lambda item: item.stat().st_uid == 0, default=None)
    if config.lock_path.exists():
        path = config.lock_path
    if path and (user_id := path.stat().st_uid) != os.geteuid():
        raise PermissionDeniedError(
            f"{path} belongs to user {user_id}, and this command runs as user {os.geteuid()}; "
            f"run it as the node's user, for example with sudo -u '#{user_id}'"
        )


@contextlib.contextmanager
def _create_staging_directory(config: NodeConfig, parent: Path, prefix: str) -> Iterator[str]:
    """Yield a temporary directory. Delete those that killed commands left, which hold secrets.

    A command holds a shared lock on config.data_directory while its staging directory exists.
    """
    earlier_paths = list(parent.glob(glob.escape(prefix) + "?" * _RANDOM_NAME_LENGTH))
    descriptor = os.open(config.data_directory, os.O_RDONLY)
    try:
        abandoned_paths = earlier_paths if try_lock_file(descriptor) else []
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        with tempfile.TemporaryDirectory(prefix=prefix, dir=parent) as staging:
            for path in abandoned_paths:
                # After the rename, a command that still uses path fails instead of omitting files.
                with contextlib.suppress(OSError):
                    shutil.rmtree(path.rename(Path(staging, path.name)))
            yield staging
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _lock_data_directory(config: NodeConfig) -> Iterator[None]:
    with config.lock_path.open("a") as lock_file:
        if not try_lock_file(lock_file.fileno()):
            raise ConflictError(f"{config.name} is running; stop it first")
        yield


def _copy_file(source: Path, destination: Path) -> None:
    """The destination may share its disk with a node, which exits at a failed write."""
    check_free_space(destination.parent, source.stat().st_size)
    shutil.copyfile(source, destination)


def _copy_blobs(source: Path, destination: Path, omitted_names: Container[str]) -> None:
    for path in source.glob(_BLOB_PATTERN):
        if path.name in omitted_names:
            continue
        copy = destination / path.name
        with contextlib.suppress(FileNotFoundError):
            if not copy.exists() or copy.stat().st_size < path.stat().st_size:
                _copy_file(path, copy)


def _complete_blobs(source: Path, destination: Path, blobs: list[_ReferencedBlob]) -> int:
    """Recopy the incomplete blobs as the node repairs them. Return how many stay incomplete."""
    originals, copies = BlobFiles(source), BlobFiles(destination)
    missing = {
        blob.id: blob for blob in blobs if not blob.is_intact(copies.read_blob(blob.id) or b"")
    }
    for _ in range(_REPAIR_POLL_COUNT):
        for blob in list(missing.values()):
            if not blob.is_intact(content := originals.read_blob(blob.id) or b""):
                break
            check_free_space(destination, len(content))
            copies.repair_blob(blob.id, content)
            del missing[blob.id]
        if not missing:
            break
        time.sleep(_REPAIR_POLL_SECONDS)
    return len(missing)


def _remove_unreferenced_items(directory: Path, blobs: list[_ReferencedBlob]) -> None:
    """Remove the envelopes that the hub has refused or may yet refuse. No debit covers them."""
    files = BlobFiles(directory)
    sizes = files.list_sizes()
    files.delete_blobs(sizes.keys() - {blob.id for blob in blobs})
    for blob in blobs:
        if blob.id in sizes and (blob.erasures or sizes[blob.id] > blob.byte_count):
            files.erase_items(blob.id, blob.erasures)
            files.truncate_blob(blob.id, min(blob.byte_count, sizes[blob.id]))


def _add_archives(
    description: BackupDescription, blob_directory: Path, source: Path | None, destination: Path
) -> None:
    """Copy to destination each archive of description that blob_directory does not have intact."""
    for blob_id, byte_count in description.archives.items():
        blob = _ReferencedBlob(blob_id, byte_count, [], is_required=True)
        with contextlib.suppress(OSError):
            if blob.is_intact(BlobFiles(blob_directory).read_blob(blob_id) or b""):
                continue
        if source is None:
            raise InvalidRequestError(
                f"this backup has {len(description.archives)} archives in a separate directory; "
                "give the --archives with which it was made"
            )
        if not blob.is_intact(content := BlobFiles(source).read_blob(blob_id) or b""):
            raise InvalidRequestError(f"{source} has no intact archive {blob_id:016x}.blob")
        check_free_space(destination, len(content))
        BlobFiles(destination).write_chunk(blob_id, 0, content)


def _install_blobs(source: Path, blob_directory: Path, replaced_path: Path | None) -> None:
    """Add the blobs of source. The replaced state keeps links to the blobs that it references."""
    for path in blob_directory.glob(_BLOB_PATTERN):
        if replaced_path:
            (replaced_path / path.name).hardlink_to(path)
    if paths := list(source.glob(_BLOB_PATTERN)):
        blob_directory.mkdir(mode=0o700, exist_ok=True)
        for path in paths:
            target = blob_directory / path.name
            if target.exists() and target.stat().st_size > path.stat().st_size:
                # The chunks that were appended after the backup stay, as later blobs do.
                with path.open("ab") as file:
                    file.write(target.read_bytes()[file.tell() :])
                sync_path(path)
            path.replace(target)
        sync_path(blob_directory)


def _copy_files(source: Path, destination: Path) -> bool:
    try:
        for pattern in _FILE_PATTERNS:
            for path in sorted(source.glob(pattern)):
                _copy_file(path, destination / path.name)
    except FileNotFoundError:
        return False
    return True


def _verify_copy(
    config: NodeConfig, directory: Path
) -> tuple[int, list[_ReferencedBlob], bool] | None:
    """Return the last log index, the blobs and is_learner, or None if the files are damaged."""
    if not (directory / "manifest").exists():
        return None
    storage = Storage(directory, Witness(directory.parent, "backup", "backup"))
    with contextlib.closing(storage):
        stored = storage.load()
        if stored.is_damaged:
            return None
        stored.log.adopt_snapshot(stored.snapshot)
        members = stored.log.memberships[-1].members
        is_learner = any(member.name == config.name and member.is_learner for member in members)
        blobs = _list_referenced_blobs(storage, stored) if config.group == HUB_GROUP else []
        return stored.log.last_index, blobs, is_learner


def _list_referenced_blobs(storage: Storage, stored: StoredState) -> list[_ReferencedBlob]:
    """Apply the hub's whole log, in a transaction that closing storage discards."""
    storage.state.open_database()
    storage.state.begin_transaction()
    state = HubState()
    machine = MigratingState(state, HUB_MIGRATION)
    machine.open(storage.state.database)
    blobs: dict[int, _ReferencedBlob] = {}

    def collect_blobs(is_required: bool) -> None:
        table = machine.old_state.blobs if machine.old_state else state.blobs
        for blob_id, byte_count, _ in table.list_blobs(""):
            blobs[blob_id] = _ReferencedBlob(blob_id, byte_count, [], is_required)
        for extent in table.list_erasures():
            blobs[extent.blob_id].erasures.append(Extent(*msgspec.structs.astuple(extent)))

    log = stored.log
    for index in range(stored.snapshot.position.index + 1, log.last_index + 1):
        if index > stored.hard_state.commit_position.index:
            collect_blobs(is_required=False)
        machine.observe_membership(log.get_membership(index).index)
        apply_entry(machine, log.get_entry(index), log.get_position(index - 1).term)
    collect_blobs(is_required=True)
    archive_ids = set() if machine.old_state else state.runs.list_archive_ids()
    return [blob._replace(is_archive=blob.id in archive_ids) for blob in blobs.values()]


def _hash_files(directory: Path) -> dict[str, str]:
    return {path.name: hash_file(path) for path in directory.iterdir()}


def _write_archive(directory: Path, backup_path: Path) -> None:
    archive_path = directory.with_suffix(".tar")
    with tarfile.open(archive_path, "w") as archive:
        for path in sorted(directory.iterdir()):
            check_free_space(directory, path.stat().st_size)
            archive.add(path, path.name)
            path.unlink()
    os.chmod(archive_path, 0o600)
    sync_path(archive_path)
    link_new_file(archive_path, backup_path)
    sync_path(backup_path.absolute().parent)


def _extract_archive(backup_path: Path, directory: Path) -> BackupDescription:
    directory.mkdir(mode=0o700)
    description_path = directory / _DESCRIPTION_NAME
    try:
        with tarfile.open(backup_path) as archive:
            for member in archive:
                source = archive.extractfile(member) if member.isfile() else None
                if source is None or Path(member.name).name != member.name:
                    raise tarfile.TarError(f"unexpected member {member.name!r}")
                with (directory / member.name).open("wb") as destination:
                    shutil.copyfileobj(source, destination)
        description = msgspec.json.decode(description_path.read_bytes(), type=BackupDescription)
    except (OSError, EOFError, tarfile.TarError, msgspec.DecodeError) as error:
        cause = str(error).splitlines()[0].rstrip(":")
        raise InvalidRequestError(f"cannot read the backup {backup_path}: {cause}") from None
    description_path.unlink()
    return description
