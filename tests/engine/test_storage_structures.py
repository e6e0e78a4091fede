"""The packed arrays of earlier releases give their codes, and their other arrays are verified."""

from decimal import Decimal

import numpy as np
import pytest

from riverbend.storage.format import NARROW_SUFFIXES, SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.validation import validate_arrays
from tests.engine.cases import write_synthetic_rows
from tests.engine.earlier_forms import write_earlier_forms
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_large_patients import compile_plan
from tests.privacy.test_stored_row_limits import write_patients


@pytest.fixture
def earlier_forms():
    with write_earlier_forms():
        yield


@pytest.mark.parametrize("usual_cost", [0, 4_000_000, 9_999_900])
def test_narrow_array_with_outliers_is_read_like_a_plain_one(usual_cost, tmp_path, earlier_forms):
    costs = usual_cost + np.arange(6000) % 100
    costs[::150] = np.linspace(0, 10_000_000, 40)
    snapshot = write_patients(tmp_path, [3] * 2000, total_cost=list(map(Decimal, costs.tolist())))
    assert snapshot.manifest.segments[0].arrays["total_cost#outlier_codes"].length >= 39
    assert sorted(snapshot.segments[0].read_array("total_cost")) == sorted(costs * 100)
    snapshot.verify()
    for clause in ("", f"WHERE total_cost > {usual_cost + 50}", "WHERE visit_type = 'emergency'"):
        assert_same_values(
            compile_plan(f"SELECT sum(total_cost) FROM visits {clause}"), snapshot, {}
        )


@pytest.mark.parametrize(
    "name",
    [
        "admit_date.month",
        "length_of_stay#present",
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


@pytest.mark.parametrize("name", ["length_of_stay", "hba1c", "systolic_bp"])
def test_packed_array_has_the_codes_of_a_plain_one(name, tmp_path):
    codes = write_synthetic_rows(tmp_path, 6000, 10**6).segments[0].read_array(name)
    with write_earlier_forms():
        (segment,) = write_synthetic_rows(tmp_path, 6000, 10**6).segments
    assert name not in segment.description.arrays
    np.testing.assert_array_equal(segment.read_array(name), codes)
