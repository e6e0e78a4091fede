"""Which of the choices of how rows are stored one patient can change."""

import pyarrow as pa
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.model.schema import Column, Index, Schema
from riverbend.protocol.schema import load_default_schema
from riverbend.storage import thresholds
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.earlier_forms import write_earlier_forms
from tests.privacy.test_uncovered_channels import mark_uncovered

SCHEMA = load_default_schema()


def write_column(directory, column, values, **options):
    """Return a snapshot in which each of values is one patient's only row."""
    schema = Schema("visits", "id", (Column("id", "identifier", nullable=False), column))
    value_type = pa.string() if column.type == "text" else pa.int64()
    batch = pa.record_batch({"id": range(len(values)), column.name: pa.array(values, value_type)})
    snapshot_id = write_snapshot([batch], schema, directory, **options)
    return open_snapshot(directory / snapshot_id)


def describe_form(directory, column, values):
    """Return the bit width of each array, by name."""
    [segment] = write_column(directory, column, values).manifest.segments
    return {name: array.bit_width for name, array in segment.arrays.items()}


def test_same_rows_and_secret_give_the_same_snapshot_id(tmp_path, monkeypatch):
    monkeypatch.setattr(thresholds, "_MAX_COVERED_ROW_COUNT", 0)
    batches, segment_counts = list(generate_batches(SCHEMA, 900, 0)), set()
    for secret in range(10):
        options = {"segment_row_count": 1000, "threshold_secret": bytes([secret])}
        [snapshot_id] = {write_snapshot(batches, SCHEMA, tmp_path, **options) for _ in range(3)}
        segment_counts.add(len(open_snapshot(tmp_path / snapshot_id).segments))
    assert segment_counts == {1, 2}


@pytest.mark.parametrize("is_nullable", [False, True])
@pytest.mark.parametrize("maximum", [200, 60_000, 10**9])
def test_no_values_change_the_arrays_of_a_number(tmp_path, maximum, is_nullable):
    column = Column("value", "integer", nullable=is_nullable, minimum=0, maximum=maximum)
    spread_values = [index * maximum // 400 for index in range(400)]
    periods = [spread_values, [7], [0, 0, 0, 7], [3, 5], [*range(200)], [maximum, *range(199)]]
    periods += [[None], [None, None, None, 7], [None, *range(199)]] * is_nullable
    first, *others = (describe_form(tmp_path, column, (item * 400)[:400]) for item in periods)
    assert others == [first] * len(others)


@pytest.mark.parametrize("is_nullable", [False, True])
@pytest.mark.parametrize(
    "text_count",
    [*range(1, 9), 255, pytest.param(65_535, marks=mark_uncovered("her text needs 32 bits"))],
)
def test_one_more_text_does_not_change_the_arrays_of_a_column(tmp_path, text_count, is_nullable):
    column = Column("value", "text", nullable=is_nullable)
    texts = [f"A{index % text_count}" for index in range(max(text_count, 600))]
    assert describe_form(tmp_path, column, texts) == describe_form(tmp_path, column, [*texts, "B"])


def test_text_that_equals_an_unused_dictionary_entry_is_stored_once(tmp_path):
    column, texts = Column("value", "text", nullable=True), ["A", "~0", "~254", "\u00e9", None]
    snapshot = write_column(tmp_path, column, texts)
    snapshot.verify()
    [batch] = snapshot.read_batches()
    assert sorted(batch["value"].to_pylist(), key=str) == sorted(texts, key=str)
    assert snapshot.columns["value"].value_count == 256


@mark_uncovered("the segment count has to rise at some row count")
def test_one_patient_never_adds_a_segment(tmp_path):
    column = Column("value", "integer", nullable=False, minimum=0, maximum=9)
    first, second = (
        write_column(tmp_path, column, [0] * count, segment_row_count=100) for count in (100, 101)
    )
    assert len(first.segments) == len(second.segments)


@pytest.mark.parametrize("is_nullable", [False, True])
def test_one_outlier_changes_the_length_of_no_array(tmp_path, is_nullable):
    column = Column("value", "integer", nullable=is_nullable, minimum=0, maximum=300)
    first, second = (
        write_column(tmp_path, column, [*range(80, 200), last]).manifest.segments[0].arrays
        for last in (100, 300)
    )
    assert all(array.length == second[name].length for name, array in first.items())


@pytest.mark.parametrize(
    "values",
    [[*range(32)] * 40 + [*range(32), 32] + [32] * 40, [0] * 1230 + [32] * 19],
    ids=["tie", "minimum size"],
)
def test_one_patient_does_not_change_the_arrays_of_an_index(tmp_path, values):
    column = Column("value", "integer", nullable=False, minimum=0, maximum=99)
    # Each patient has two rows, so that 33 partitions can all exceed the minimum size.
    columns = Column("id", "identifier", nullable=False), column
    schema = Schema("visits", "id", columns, indexes=(Index("value"),))

    def list_array_names(rows):
        batch = pa.record_batch({"id": [index // 2 for index in range(len(rows))], "value": rows})
        snapshot = open_snapshot(tmp_path / write_snapshot([batch], schema, tmp_path))
        return set(snapshot.manifest.segments[0].arrays)

    assert list_array_names(values) == list_array_names([*values, 32])


@mark_uncovered("an earlier snapshot keeps its forms until a new import")
def test_one_patient_does_not_change_the_arrays_of_an_earlier_snapshot(tmp_path):
    column = Column("value", "integer", nullable=False, minimum=0, maximum=200)
    values = [0] * 100 + [*range(1, 100)]
    with write_earlier_forms():
        assert describe_form(tmp_path, column, values) == describe_form(
            tmp_path, column, [*values, 7]
        )
