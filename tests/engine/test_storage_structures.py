"""Wavelet trees and packed arrays give what the plain array of codes gives."""

import contextlib
from decimal import Decimal

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.storage import get_storage
from riverbend.engine.vectors import from_numpy, to_numpy
from riverbend.storage.format import NARROW_SUFFIXES, SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.trees import build_tree
from riverbend.storage.validation import validate_arrays
from tests.engine.cases import write_synthetic_rows
from tests.engine.earlier_forms import write_earlier_forms
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_large_patients import compile_plan
from tests.privacy.test_stored_row_limits import write_patients

pytestmark = pytest.mark.usefixtures("instruction_set")


@pytest.fixture
def earlier_forms():
    with write_earlier_forms():
        yield


def draw_codes(generator, shape, length):
    return {
        "constant": np.full(length, 7),
        "two values": 300 * generator.integers(0, 2, length),
        "uniform": generator.integers(0, 600, length),
        "sorted": np.sort(generator.integers(0, 600, length)),
        "geometric": generator.geometric(0.5, length),
    }[shape].astype(np.uint16)


@pytest.mark.parametrize("shape", ["constant", "two values", "uniform", "sorted", "geometric"])
@pytest.mark.parametrize("length", [1, 64, 65, 1024, 40_001])
def test_tree_matches_any_range_of_any_rows(shape, length):
    generator = np.random.default_rng(length)
    codes = draw_codes(generator, shape, length)
    tree = list(map(from_numpy, build_tree(codes).values()))
    for _ in range(60):
        first, end = sorted(generator.choice([0, length, *generator.integers(0, length, 3)], 2))
        low, high = generator.choice([0, 65_535, *generator.integers(0, codes.max() + 2, 4)], 2)
        part, mask = codes[first:end], generator.random(end - first) < 0.7
        expected = (part >= low) & (part <= high) if low <= high else (part >= low) | (part <= high)
        for argument, selected in ((0, expected), (from_numpy(mask), expected & mask)):
            bits = kernels.match_tree(*tree, first, end - first, low, high, argument)
            np.testing.assert_array_equal(to_numpy(bits), selected)
            assert kernels.count_bits(bits) == selected.sum()


def test_tree_takes_about_the_entropy_of_its_codes():
    codes = draw_codes(np.random.default_rng(0), "geometric", 100_000)
    assert 2 * len(codes) * 0.95 < 64 * len(build_tree(codes)["#tree"]) < 2 * len(codes) * 1.05


def test_damaged_tree_gives_a_result_or_an_error():
    generator, result_count = np.random.default_rng(0), 0
    arrays = list(build_tree(draw_codes(generator, "uniform", 20_000) // 8).values())
    for _ in range(1500):
        damaged = [array.copy() for array in arrays]
        array = damaged[generator.integers(len(damaged))]
        indexes = generator.integers(0, len(array), 20)
        array[indexes] ^= array.dtype.type(1 << generator.choice([0, 3, 6, 9, 31]))
        if generator.random() < 0.1:
            damaged = [item[: generator.integers(2 * len(item))] for item in damaged]
        first, low, high = generator.integers(0, (20_000, 80, 80))
        with contextlib.suppress(ValueError):
            kernels.match_tree(*map(from_numpy, damaged), first, 20_000 - first, low, high, 0)
            result_count += 1
    assert 500 < result_count < 1500


@pytest.mark.parametrize("name", ["length_of_stay", "hba1c", "diagnosis_code/hba1c", "systolic_bp"])
def test_packed_array_is_read_like_a_plain_one(name, tmp_path, earlier_forms):
    assert_is_read_like_plain_array(write_synthetic_rows(tmp_path, 6000, 10**6), name)


@pytest.mark.parametrize("name", ["hba1c", "diagnosis_code/systolic_bp", "systolic_bp"])
def test_nullable_column_is_read_like_a_plain_one(name, tmp_path):
    assert_is_read_like_plain_array(write_synthetic_rows(tmp_path, 6000, 10**6), name)


@pytest.mark.parametrize("usual_cost", [0, 4_000_000, 9_999_900])
def test_narrow_array_with_outliers_is_read_like_a_plain_one(usual_cost, tmp_path, earlier_forms):
    costs = usual_cost + np.arange(6000) % 100
    costs[::150] = np.linspace(0, 10_000_000, 40)
    snapshot = write_patients(tmp_path, [3] * 2000, total_cost=list(map(Decimal, costs.tolist())))
    assert snapshot.manifest.segments[0].arrays["total_cost#outlier_codes"].length >= 39
    assert sorted(snapshot.segments[0].read_array("total_cost")) == sorted(costs * 100)
    snapshot.verify()
    assert_is_read_like_plain_array(snapshot, "total_cost")
    for clause in ("", f"WHERE total_cost > {usual_cost + 50}", "WHERE visit_type = 'emergency'"):
        assert_same_values(
            compile_plan(f"SELECT sum(total_cost) FROM visits {clause}"), snapshot, {}
        )


def assert_is_read_like_plain_array(snapshot, name):
    generator = np.random.default_rng(0)
    (segment,), codes = get_storage(snapshot).segments, snapshot.segments[0].read_array(name)
    assert name not in segment.vectors
    ends = np.sort([0, 0, *generator.integers(0, 6000, 96), 6000, 6000]).astype(np.uint32)
    lows, highs = ends[:-1], ends[1:]
    for low, high in zip(lows.tolist(), highs.tolist(), strict=True):
        assert list(to_numpy(segment.read_range(name, low, high - low))) == list(codes[low:high])
        for mask in (generator.random(high - low) < 0.3, codes[low:high] != np.median(codes)):
            selected = segment.packed_arrays[name].read_range(low, high - low, from_numpy(mask))
            assert list(to_numpy(selected)) == list(codes[low:high][mask])
        limits = generator.choice([0, 1, np.iinfo(codes.dtype).max, *generator.choice(codes, 3)], 2)
        plain, mask = from_numpy(codes[low:high]), from_numpy(generator.random(high - low) < 0.7)
        expected = kernels.match_range(plain.bit_width, plain, 0, *limits, mask)
        bits = segment.packed_arrays[name].match_range(low, high - low, *limits.tolist(), mask)
        np.testing.assert_array_equal(to_numpy(bits), to_numpy(expected))
    copied = segment.copy_ranges(name, from_numpy(lows), from_numpy(highs))
    np.testing.assert_array_equal(to_numpy(copied), codes)
    indexes = generator.permutation(6000).astype(np.uint32)
    gathered = segment.gather_values(name, from_numpy(indexes))
    np.testing.assert_array_equal(to_numpy(gathered), codes[indexes])


@pytest.mark.parametrize(
    "name",
    [
        "admit_date#tree",
        "admit_date#tree_ranks",
        "admit_date#nodes",
        "admit_date#leaves",
        "admit_date.month",
        "admit_date.month#leaves",
        "systolic_bp#base",
        "systolic_bp#differences",
        "length_of_stay#present",
        "length_of_stay#ranks",
        "diagnosis_code/hba1c#ranks",
        "diagnosis_code/hba1c#values",
        "diagnosis_code/starts",
        "visit_type/starts",
        "visit_type/patients#0",
    ],
)
def test_inconsistent_array_is_found_without_its_hash(name, tmp_path, earlier_forms):
    original = write_synthetic_rows(tmp_path, 3000, 10**6)
    (segment,) = original.segments
    validate_arrays(original.manifest, segment)
    content = bytearray(segment.path.read_bytes())
    content[segment.description.arrays[name].byte_offset] ^= 1
    segment.path.unlink()
    segment.path.write_bytes(content)
    with pytest.raises(SnapshotError):
        validate_arrays(original.manifest, open_snapshot(original.directory).segments[0])


def test_a_narrow_array_whose_sums_wrap_into_its_range_is_refused(tmp_path, earlier_forms):
    original = write_synthetic_rows(tmp_path, 6000, 10**6)
    (segment,) = original.segments
    content, arrays = bytearray(segment.path.read_bytes()), segment.description.arrays
    base, differences = (arrays["systolic_bp" + suffix] for suffix in NARROW_SUFFIXES)
    content[base.byte_offset : base.byte_offset + 2] = b"\xff\xff"
    content[differences.byte_offset : differences.byte_offset + 6000] = b"\x03" * 6000
    segment.path.unlink()
    segment.path.write_bytes(content)
    with pytest.raises(SnapshotError, match="overflows its width"):
        open_snapshot(original.directory).segments[0].read_array("systolic_bp")
