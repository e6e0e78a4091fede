"""One table, written in generated physical forms, gives one snapshot or a refusal."""

import csv
import datetime
import gzip
import random
import uuid
import zoneinfo
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from riverbend.importing import csv_source, parquet_source
from riverbend.importing.importer import import_files
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import format_csv, write_schema

COLUMNS = r"""
visit = { type = "identifier", nullable = true }
day = { type = "date", min = 1900-01-01, max = 9999-12-31 }
count = { type = "integer", min = -5, max = 1_000_000, nullable = true }
cost = { type = "decimal(10,2)", min = 0, max = 10_000_000 }
dose = { type = "decimal(9,3)", min = 0, max = 100_000, nullable = true }
diagnosis = { type = "text", pattern = '[A-Z][0-9]{2}(\.[0-9]{1,2})?' }
procedure = { type = "text", nullable = true }
analyte = { type = "text", nullable = true }
is_urgent = { type = "boolean" }
"""
FORM_COUNT = 40


def draw_table(source):
    first = source.choice([1, 995, 2**24, 10**10, 2**53])
    patients = [first + index for index in range(6)]
    if source.random() < 0.3:
        patients = [uuid.UUID(int=source.getrandbits(128)).hex for _ in patients]
    days = [
        datetime.date(1960, 1, 1) + datetime.timedelta(source.randrange(25_000)) for _ in range(9)
    ]
    choices = {
        "person": patients,
        "visit": [None, *range(990, 1010)],
        "day": days + [datetime.date(9999, 12, 31)] * source.randrange(2),
        "count": [None, -5, 0, 12, 1000, 12_000, 1_000_000],
        "cost": [Decimal(cents).scaleb(-2) for cents in (0, 7, 1250, 1_200_000, 123_456_789)],
        "dose": [None, *(Decimal(units).scaleb(-3) for units in (125, 1234, 2_000_000, 1_234_500))],
        "diagnosis": ["E11.9", "I10", "J45.20"],
        "procedure": [None, "470", "871", "99213"],
        "analyte": [None, "Na", "K", 'a "b", c', "µg"],
        "is_urgent": [False, True],
    }
    row_count = source.choice([1, 2, 5, 60])
    return pa.table({name: source.choices(values, k=row_count) for name, values in choices.items()})


def choose_rarely(source, usual, *others):
    return source.choice(others) if source.random() < 0.35 else usual


def convert_to_utc_midnight(day, zone):
    return datetime.datetime.combine(day, datetime.time(), zoneinfo.ZoneInfo(zone)).astimezone(
        datetime.UTC
    )


def retype_column(source, name, column):
    """Return column in another Arrow type, which may lose digits as a careless export does."""
    values = column.to_pylist()
    if name == "day":
        zone = source.choice(["Europe/Berlin", "America/New_York", "Asia/Kolkata"])
        instants = [convert_to_utc_midnight(day, zone) for day in values]
        return choose_rarely(
            source,
            column,
            column.cast(pa.timestamp("ms")),
            column.cast(pa.string()),
            pa.array(instants, pa.timestamp("us", "UTC")),
        )
    if name == "procedure" or pa.types.is_integer(column.type) or pa.types.is_decimal(column.type):
        doubles = pa.array(
            [value if value is None else float(value) for value in values], pa.float64()
        )
        decimals = [value if value is None else Decimal(value) for value in values]
        return choose_rarely(
            source,
            column,
            doubles,
            doubles.cast(pa.float32(), safe=False),
            pa.array(decimals, pa.decimal128(38, 10)),
            column.cast(pa.large_string()),
        )
    return choose_rarely(source, column, column.cast(pa.string()).dictionary_encode())


def draw_formatter(source, name, column):
    """Return a function that spells each value of column in one style."""
    if name == "day":
        formats = ("%d.%m.%Y", "%m/%d/%Y", "%d/%m/%Y 13:05", "%Y%m%d", "%d%b%Y", "%Y-%m-%dT00:00Z")
        return choose_rarely(
            source,
            str,
            lambda day: convert_to_utc_midnight(day, "Europe/Berlin").isoformat(),
            *(f"{{:{date_format}}}".format for date_format in formats),
        )
    if name in ("count", "cost", "dose"):
        group, point = choose_rarely(source, ("", "."), ",.", ".,", " ,", ("", ","))
        separators, style = str.maketrans({",": group, ".": point}), source.choice(["f", ".3f"])
        return lambda value: format(Decimal(value).normalize(), "," + style).translate(separators)
    if name == "person" and column.type == pa.string():
        return choose_rarely(source, str, str.upper, lambda text: f"{{{uuid.UUID(text)}}}")
    if name in ("person", "visit", "procedure"):
        return choose_rarely(source, str, lambda value: repr(float(value)), "{}.00".format)
    if name == "diagnosis":
        return choose_rarely(source, str, str.lower, lambda code: code.replace(".", ""))
    return choose_rarely(source, str, int if name == "is_urgent" else " {} ".format)


def write_text(source, table, path):
    formatters = {name: draw_formatter(source, name, table[name]) for name in table.column_names}
    marker = choose_rarely(source, "", "NULL", "NA", ".", "\\N", "None", "<NA>")
    records = [
        {name: marker if value is None else formatters[name](value) for name, value in row.items()}
        for row in table.to_pylist()
    ]
    if source.random() < 0.2:
        records.insert(0, dict.fromkeys(table.column_names, "---"))
    delimiter = source.choice(",;\t|")
    text = format_csv(
        records,
        list(map(source.choice([str, str.upper]), table.column_names)),
        delimiter=delimiter,
        lineterminator=source.choice(["\n", "\r\n", "\r"]),
        quoting=source.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
    )
    content = (text + choose_rarely(source, "", f"\n({len(table)} rows affected)\n")).encode()
    if source.random() < 0.2:
        path.with_suffix(".gz").write_bytes(gzip.compress(content))
    else:
        path.write_bytes(content)


def write_part(source, table, path):
    table = table.select(source.sample(table.column_names, table.num_columns))
    writer = source.choice(["text", "text", "arrow", "arrow", "hive", "duckdb", "pandas", "csv"])
    if writer in ("arrow", "hive"):
        table = pa.table(
            {name: retype_column(source, name, table[name]) for name in table.column_names}
        )
    if writer == "text":
        write_text(source, table, path)
    elif writer == "arrow":
        pq.write_table(
            table,
            path,
            row_group_size=source.choice([1, 7, 1000]),
            use_dictionary=source.random() < 0.5,
            use_deprecated_int96_timestamps=source.random() < 0.5,
        )
    elif writer == "hive":
        pq.write_to_dataset(table, path, [source.choice(["diagnosis", "is_urgent"])])
    elif writer == "duckdb":
        with duckdb.connect(config={"threads": 1}) as connection:
            relation = connection.from_arrow(table)
            source.choice([relation.write_csv, relation.write_parquet])(str(path))
    elif writer == "pandas":
        frame = table.to_pandas()
        source.choice([frame.to_csv, frame.to_parquet])(path)
    else:
        pyarrow.csv.write_csv(table, path)


@pytest.mark.parametrize("seed", range(16))
def test_every_form_gives_the_same_snapshot_or_a_refusal(tmp_path, monkeypatch, seed):
    source = random.Random(seed)
    schema, table = write_schema(tmp_path, COLUMNS), draw_table(source)
    expected_id = write_snapshot(table.to_batches(), schema, tmp_path)
    monkeypatch.setattr(csv_source, "BLOCK_BYTES", source.choice([400, 1 << 16]))
    monkeypatch.setattr(parquet_source, "CHUNK_ROW_COUNT", source.choice([4, 1000]))
    refusals = []
    for form in range(FORM_COUNT):
        directory = tmp_path / f"form-{form}"
        directory.mkdir()
        rows = source.sample(range(len(table)), len(table))
        part_count = min(source.choice([1, 1, 2, 3]), len(table))
        for part in range(part_count):
            write_part(source, table.take(rows[part::part_count]), directory / f"part-{part}")
        try:
            snapshot_id = import_files([directory], schema, tmp_path).snapshot_id
        except InvalidRequestError as error:
            refusals.append(str(error))
        else:
            assert snapshot_id == expected_id, directory
    assert len(refusals) <= FORM_COUNT * 0.6, refusals
    for message in refusals:
        assert any(remedy in message for remedy in ("; set ", "; export ", "; in a mapping")), (
            message
        )
