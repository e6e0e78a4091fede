"""Small tables, and access to snapshots, for the tests of import and synthetic data."""

import csv
import io

import pyarrow as pa
from msgspec.structs import replace

from riverbend.engine.synthetic import generate_batches
from riverbend.model.schema import load_schema
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot

SCHEMA = load_default_schema()
# As a dataset without patient_row_limit has it: a patient may have 100,000 rows.
UNLIMITED_SCHEMA = replace(SCHEMA, patient_row_limit=None)
HEADER = [column.name for column in SCHEMA.columns]


def generate_table(row_count, seed=0, schema=SCHEMA, variant=0):
    return pa.Table.from_batches(generate_batches(schema, row_count, seed, variant))


def generate_records(row_count=120):
    """Return rows of the default schema as dictionaries of clean CSV fields."""
    return [
        {name: "" if value is None else str(value) for name, value in row.items()}
        for row in generate_table(row_count).to_pylist()
    ]


def format_csv(records, header=None, **dialect):
    output = io.StringIO()
    writer = csv.writer(output, **{"lineterminator": "\n", **dialect})
    writer.writerow(header or list(records[0]))
    writer.writerows(record.values() for record in records)
    return output.getvalue()


def read_snapshot(directory, snapshot_id):
    return pa.Table.from_batches(open_snapshot(directory / snapshot_id).read_batches())


def list_histories(table, schema=SCHEMA):
    """Return each patient's rows without identifiers, in an order that depends only on values."""
    names = [column.name for column in schema.columns if column.type != "identifier"]
    histories = {}
    for row in table.to_pylist():
        histories.setdefault(row[schema.privacy_unit], []).append([str(row[n]) for n in names])
    return sorted(sorted(history) for history in histories.values())


def write_schema(directory, columns, options=""):
    """Load a schema with the privacy unit `person` and the given further column declarations."""
    path = directory / "schema.toml"
    path.write_text(
        f'table = "events"\nprivacy_unit = "person"\n{options}\n'
        f'[columns]\nperson = {{ type = "identifier" }}\n{columns}\n'
    )
    return load_schema(path)
