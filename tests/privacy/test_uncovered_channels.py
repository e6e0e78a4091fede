"""Ways in which one patient could change a scan's time by more than padding covers."""

import itertools
import time
from decimal import Decimal

import pyarrow as pa
import pytest

from riverbend.engine.synthetic import generate_batches
from riverbend.owner.compute.arrays.load_padding import LoadPadding
from riverbend.query.limits import MAX_OWN_TEXT_COUNT
from riverbend.storage import own_texts
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.privacy.test_large_patients import SCHEMA
from tests.privacy.test_stored_row_limits import write_patients


def mark_uncovered(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("chunk_row_count", [50, 10**6])
def test_writer_refuses_a_patient_with_more_codes_of_her_own(
    tmp_path, monkeypatch, chunk_row_count
):
    def write_codes(own_count):
        """She has 1,000 codes. Each other patient has one of those, or one of its own."""
        codes = [*range(1000), *range(own_count, 2000)]
        table = pa.Table.from_batches(generate_batches(SCHEMA, len(codes), 0)).to_pydict()
        table["patient_id"] = [max(index - 999, 0) for index in range(len(codes))]
        table["diagnosis_code"] = [f"A{code:06}" for code in codes]
        batch = pa.record_batch(table, next(iter(generate_batches(SCHEMA, 1, 0))).schema)
        write_snapshot([batch], SCHEMA, tmp_path, limits_own_texts=True)

    monkeypatch.setattr(own_texts, "_CHUNK_ROW_COUNT", chunk_row_count)
    write_codes(MAX_OWN_TEXT_COUNT)
    with pytest.raises(InvalidRequestError, match=r"257 values of diagnosis_code .* 'A000000'"):
        write_codes(MAX_OWN_TEXT_COUNT + 1)


def test_one_patient_moves_no_other_between_segments(tmp_path):
    patient_counts = []
    for row_count in (1, 2000):
        table = pa.Table.from_batches(generate_batches(SCHEMA, 6000 + row_count, 0))
        patients = pa.array([*range(6000), *[6000] * row_count], pa.int64())
        table = table.set_column(table.column_names.index("patient_id"), "patient_id", patients)
        snapshot_id = write_snapshot(table.to_batches(), SCHEMA, tmp_path, segment_row_count=5000)
        patient_counts.append(
            open_snapshot(tmp_path / snapshot_id).manifest.segments[0].patient_count
        )
    assert 0 < patient_counts[0] == patient_counts[1] < 6000


@pytest.mark.parametrize(
    ("column_name", "patient_count"),
    [
        ("visit_id", 100),
        ("visit_id", 500),
        ("total_cost", 100),
        ("total_cost", 500),
    ],
)
def test_one_patient_does_not_change_how_a_segment_stores_a_column(
    tmp_path, column_name, patient_count
):
    array_names = []
    for own_values in ([], [70_000, 70_000]):
        values = list(
            map(int if column_name == "visit_id" else Decimal, [*range(patient_count), *own_values])
        )
        snapshot = write_patients(
            tmp_path, [1] * patient_count + [len(own_values)], **{column_name: values}
        )
        arrays = snapshot.manifest.segments[0].arrays
        array_names.append({name for name in arrays if name.startswith(column_name)})
    assert array_names[0] == array_names[1]


def test_load_padding_that_has_grown_survives_a_restart(tmp_path):
    padding = LoadPadding(0.02, 0, tmp_path)
    for _ in range(20):
        padding.pad_duration(1000, 0.1)
    durations = {LoadPadding(0.02, 0, tmp_path).pad_duration(1000, item) for item in (0.01, 0.05)}
    assert durations == {padding.pad_duration(1000, 0.05)}


def test_restarts_allow_no_more_late_loads_until_the_next_year(tmp_path, monkeypatch):
    def pad_after_restart(seconds):
        return LoadPadding(0.02, 0, tmp_path).pad_duration(1000, seconds)

    monkeypatch.setattr(time, "time", lambda: 1.9e9)
    durations = [pad_after_restart(2) for _ in range(200)]
    # 0.02 s times 1.5 ** 13 exceeds 2 s at any threshold.
    assert sum(first != second for first, second in itertools.pairwise(durations)) <= 2 * 13
    assert pad_after_restart(0) >= 2
    monkeypatch.setattr(time, "time", lambda: 1.9e9 + 366 * 86_400)
    assert pad_after_restart(0) == 0.02


@pytest.mark.parametrize("is_restarted", [False, True])
def test_load_padding_of_a_slow_period_expires(tmp_path, monkeypatch, is_restarted):
    padding = LoadPadding(0.02, 0, tmp_path)
    for second in range(0, 100, 2):
        monkeypatch.setattr(time, "time", lambda second=second: 1.9e9 + second)
        assert padding.pad_duration(1000, 2) >= 2
    monkeypatch.setattr(time, "time", lambda: 1.9e9 + 400)
    padding = LoadPadding(0.02, 0, tmp_path) if is_restarted else padding
    assert padding.pad_duration(1000, 0) == 0.02 * 1.5**3


def test_expiring_load_padding_bounds_the_late_loads_of_a_year(tmp_path, monkeypatch):
    late_count = 0
    # Every other day of 2030, after a restart. 0.02 s times 1.5 ** 5 exceeds 0.09 s at any share.
    for day in range(0, 365, 2):
        monkeypatch.setattr(time, "time", lambda day=day: 1_893_456_000 + day * 86_400)
        padding = LoadPadding(0.02, 0, tmp_path)
        for _ in range(6):
            seconds = padding.pad_duration(1000, 0)
            late_count += padding.pad_duration(1000, 0.09) != seconds
    assert 5 < late_count <= 3 + 2 * 11


@mark_uncovered("only a growing lifetime bounds the late loads of a year")
def test_daily_slow_minute_does_not_lengthen_other_loads(tmp_path, monkeypatch):
    padding = LoadPadding(0.02, 0, tmp_path)
    for day, second in itertools.product(range(14), range(0, 60, 2)):
        slow_time = 1_893_456_000 + day * 86_400 + second
        monkeypatch.setattr(time, "time", lambda now=slow_time: now)
        padding.pad_duration(1000, 2)
    monkeypatch.setattr(time, "time", lambda: slow_time + 43_200)
    assert padding.pad_duration(1000, 0) <= 0.02 * 1.5**3


def test_late_load_succeeds_if_its_count_cannot_be_stored(tmp_path):
    (tmp_path / "file").touch()
    padding = LoadPadding(0.02, 0, tmp_path / "file/loads")
    assert padding.pad_duration(1000, 1) >= 1
    assert padding.pad_duration(1000, 0) == 0.03
