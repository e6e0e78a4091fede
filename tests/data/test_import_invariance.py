"""The same fields give one snapshot in any order, format and division into files or chunks."""

import gzip
import random

import pyarrow as pa
import pytest

from riverbend.importing import csv_source, parquet_source
from riverbend.system.errors import InvalidRequestError
from tests.data.exports import create_value_schema, import_export
from tests.data.samples import format_csv
from tests.data.test_import_kinds import DAY, DOSE, TEXT

LOCAL_TIMES = ["2024-01-31 23:00:00", "2024-06-30 22:00:00", "2024-01-31 09:13:00", "2024-01-31"]
NUMBERS = ["", "7", "5,125", "1.234", "0.5", "2,5", "1.234,5", "1,234.5"]
# The declaration, the mapping, and the fields from which rows are drawn.
COLUMNS = {
    "numbers": (f"{DOSE}, nullable = true", "", NUMBERS),
    "markers": (f"{DOSE}, nullable = true", 'null_values = ["5125", "0.50"]', NUMBERS),
    "codes": (TEXT, "", ["47.0", "38.93", "99213.0", "1,000", "470"]),
    "dates": (DAY, "", ["01/02/2024", "13/02/2024", "02/13/2024", "02/30/2024", "03/03/2024"]),
    "local times": (DAY, "", LOCAL_TIMES),
    "local times in a zone": (DAY, 'time_zone = "Europe/Berlin"', LOCAL_TIMES),
    "UTC times": (DAY, 'time_zone = "Europe/Berlin"', [f"{time}Z" for time in LOCAL_TIMES[:3]]),
    "identifiers": ('"identifier"', "", ["7", "7.0", "P1", "Jumlah", "a1b"]),
}
TABLE_COUNT = 25


def import_parts(directory, schema, mapping, parts, source=None):
    """Return the snapshot id, or None for a refusal. source chooses the format of each part."""
    files = {}
    for index, rows in enumerate(filter(None, parts)):
        suffix = source.choice(["csv", "csv.gz", "parquet"]) if source else "csv"
        content = format_csv(rows).encode()
        contents = {"csv.gz": gzip.compress(content), "parquet": pa.Table.from_pylist(rows)}
        files[f"{index}.{suffix}"] = contents.get(suffix, content)
    try:
        report = import_export(directory, schema, files, mapping)
    except InvalidRequestError:
        return None
    assert report.row_count + report.skipped_row_count == sum(map(len, parts))
    return report.snapshot_id


@pytest.mark.parametrize("name", COLUMNS)
def test_snapshot_depends_only_on_the_rows(tmp_path, monkeypatch, name):
    declaration, mapping, fields = COLUMNS[name]
    source, schema = random.Random(name), create_value_schema(tmp_path, declaration)
    monkeypatch.setattr(parquet_source, "CHUNK_ROW_COUNT", 2)
    accepted_count = 0
    for _ in range(TABLE_COUNT):
        values = source.choices(source.sample(fields, source.choice([2, 3])), k=8)
        rows = [{"person": index, "value": value} for index, value in enumerate(values)]
        monkeypatch.setattr(csv_source, "BLOCK_BYTES", 1 << 16)
        expected_id = import_parts(tmp_path, schema, mapping, [rows])
        snapshot_ids = {expected_id}
        sorted_rows = sorted(rows, key=lambda row: row["value"])
        for order in (sorted_rows, sorted_rows[::-1], source.sample(rows, len(rows))):
            block_bytes = source.choice([1, 2]) * (max(map(len, values)) + 8)
            monkeypatch.setattr(csv_source, "BLOCK_BYTES", block_bytes)
            # Within one file, even a refusal does not depend on the order or the chunks.
            assert import_parts(tmp_path, schema, mapping, [order]) == expected_id, order
            start, end = sorted(source.sample(range(len(rows)), 2))
            parts = [order[:start], order[start:end], order[end:]]
            snapshot_id = import_parts(tmp_path, schema, mapping, parts, source)
            snapshot_ids.add(snapshot_id)
            accepted_count += snapshot_id is not None
            assert len(snapshot_ids - {None}) <= 1, parts
    assert accepted_count >= 5
