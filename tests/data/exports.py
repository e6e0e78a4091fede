"""Imports small exports that a test gives as file contents."""

import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from riverbend.importing.importer import import_files
from riverbend.importing.mapping import load_mapping
from tests.data.samples import read_snapshot, write_schema


def import_export(directory, schema, files, mapping="", on_invalid="skip"):
    """Return the report. files is one content, or contents by name. mapping is TOML."""
    export_directory = Path(tempfile.mkdtemp(dir=directory))
    for name, content in (files if isinstance(files, dict) else {"part": files}).items():
        path = export_directory / name
        path.parent.mkdir(exist_ok=True)
        if isinstance(content, pa.Table):
            pq.write_table(content, path, row_group_size=2)
        else:
            path.write_bytes(content.encode() if isinstance(content, str) else content)
    (directory / "mapping.toml").write_text(mapping)
    options = {"mapping": load_mapping(directory / "mapping.toml"), "on_invalid": on_invalid}
    return import_files([export_directory], schema, directory, **options)


def create_value_schema(directory, declaration):
    return write_schema(directory, f"value = {{ type = {declaration} }}")


def import_values(directory, declaration, files, mapping=""):
    """Return the sorted texts of the stored column `value`, which has the type declaration."""
    report = import_export(directory, create_value_schema(directory, declaration), files, mapping)
    return sorted(map(str, read_snapshot(directory, report.snapshot_id)["value"].to_pylist()))
