"""The rows of a local cluster's hospitals: generated, imported or taken from snapshots."""

import contextlib
import errno
import functools
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from riverbend.deploy.provisioning import DEFAULT_ROWS_PER_HOSPITAL, ClusterSettings
from riverbend.system.errors import InvalidRequestError
from riverbend.system.toml_files import find_file

# Receives the description of a step, its completed count and its total (0 if unknown).
ProgressCallback = Callable[[str, int, int], None]

_DATA_SUFFIXES = {".csv", ".tsv", ".parquet", ".zip"}
# Only to size the worker pools before a file is imported.
_ESTIMATED_BYTES_PER_ROW = 50


def list_data_files(directory: Path, has_several_tables: bool = False) -> list[str]:
    """Return directory's CSV and Parquet files, and subdirectories of them, in name order."""
    from riverbend.importing.files import list_directory

    if not directory.is_dir():
        raise InvalidRequestError(f"{directory} is not a directory with one file per hospital")
    entries = [
        entry for entry in list_directory(directory) if entry.is_dir() or not has_several_tables
    ]
    paths = [entry for entry in entries if any(map(_is_data_file, _list_files(entry)))]
    if not paths:
        location = " in a subdirectory, and needs one per hospital" if has_several_tables else ""
        raise InvalidRequestError(f"{directory} contains no .csv, .tsv or .parquet file{location}")
    return [str(path.absolute()) for path in paths]


def _list_files(path: Path) -> list[Path]:
    return [entry for entry in (path, *path.rglob("*")) if entry.is_file()]


def _count_bytes(path: str) -> int:
    return sum(file.stat().st_size for file in _list_files(Path(path)))


def _is_data_file(path: Path) -> bool:
    return bool(_DATA_SUFFIXES.intersection(suffix.lower() for suffix in path.suffixes[-2:]))


def find_mapping_file(name: str) -> str:
    """Return the absolute path of a mapping file, or of the shipped mapping of that name."""
    from riverbend.importing.mapping import MAPPING_DIRECTORY

    return str(find_file(name, MAPPING_DIRECTORY).absolute())


def estimate_row_counts(settings: ClusterSettings) -> list[int]:
    """Return each hospital's row count, which is exact unless its rows come from a file."""
    if settings.row_counts:
        return settings.row_counts
    if settings.data_files:
        return [_count_bytes(path) // _ESTIMATED_BYTES_PER_ROW for path in settings.data_files]
    if settings.snapshot_paths:
        from riverbend.storage.snapshot import open_snapshot

        return [open_snapshot(path).row_count for path in settings.snapshot_paths]
    from riverbend.engine.synthetic import split_row_counts

    total_rows = settings.total_rows or DEFAULT_ROWS_PER_HOSPITAL * settings.hospital_count
    return split_row_counts(total_rows, settings.hospital_count, settings.seed)


def create_snapshots(
    settings: ClusterSettings,
    output_directories: dict[str, Path],
    threshold_secrets: dict[str, bytes],
    on_progress: ProgressCallback,
    on_note: Callable[[str], None] | None = None,
) -> dict[str, str]:
    """Put each given hospital's snapshot into its output directory, and return their ids.

    threshold_secrets is by hospital, and is read only for settings.data_files.
    """
    indexes = {name: index for index, name in enumerate(settings.get_hospital_names())}
    if settings.snapshot_paths:
        return {
            hospital: link_snapshot(Path(settings.snapshot_paths[indexes[hospital]]), directory)
            for hospital, directory in output_directories.items()
        }
    if settings.data_files:
        imports = {
            name: (settings.data_files[indexes[name]], directory, threshold_secrets[name])
            for name, directory in output_directories.items()
        }
        return _import_hospitals(settings, imports, on_progress, on_note)
    from riverbend.engine.synthetic import create_synthetic_snapshots

    row_counts = estimate_row_counts(settings)
    jobs = [
        (row_counts[indexes[hospital]], get_data_seed(settings, indexes[hospital]), directory)
        for hospital, directory in output_directories.items()
    ]
    snapshot_ids = create_synthetic_snapshots(
        settings.schema, jobs, on_progress=functools.partial(on_progress, "Generating rows")
    )
    return dict(zip(output_directories, snapshot_ids, strict=True))


def get_data_seed(settings: ClusterSettings, hospital_index: int) -> int:
    """Return the seed of one hospital's synthetic rows. No two clusters' seeds overlap."""
    return settings.seed * 1_000 + hospital_index


def link_snapshot(snapshot_path: Path, output_directory: Path) -> str:
    """Hard-link a snapshot into output_directory, or copy it between file systems."""
    snapshot_id = snapshot_path.resolve().name
    if not (output_directory / snapshot_id).exists():
        staging_path = output_directory / f".{snapshot_id}.linking"
        shutil.rmtree(staging_path, ignore_errors=True)
        shutil.copytree(snapshot_path, staging_path, copy_function=_link_file)
        staging_path.rename(output_directory / snapshot_id)
    return snapshot_id


def _link_file(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError as error:
        if error.errno not in (errno.EXDEV, errno.EPERM, errno.EMLINK):
            raise
        shutil.copy2(source, destination)


def _import_hospitals(
    settings: ClusterSettings,
    imports: dict[str, tuple[str, Path, bytes]],
    on_progress: ProgressCallback,
    on_note: Callable[[str], None] | None,
) -> dict[str, str]:
    from riverbend.importing.importer import import_datasets
    from riverbend.importing.mapping import load_mapping

    mapping = load_mapping(settings.mapping_path) if settings.mapping_path else None
    hospitals = sorted(imports, key=lambda hospital: -_count_bytes(imports[hospital][0]))
    datasets = [imports[hospital] for hospital in hospitals]
    snapshot_ids: dict[str, str] = {}
    on_progress("Importing hospitals", 0, len(hospitals))
    with contextlib.closing(import_datasets(datasets, settings.schema, mapping)) as reports:
        for hospital, report in zip(hospitals, reports, strict=True):
            assert report.snapshot_id is not None
            snapshot_ids[hospital] = report.snapshot_id
            if on_note:
                for note in report.notes:
                    on_note(f"{hospital}: {note}")
            on_progress("Importing hospitals", len(snapshot_ids), len(hospitals))
    return {hospital: snapshot_ids[hospital] for hospital in imports}
