"""Memory that does not grow with a block's rows does not shrink the blocks."""

from unittest.mock import Mock

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
from riverbend.engine.vectors import from_numpy, to_numpy
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_large_patients import compile_plan
from tests.privacy.test_stored_row_limits import write_patients

POLYNOMIAL = " + ".join(
    f"({' + '.join(f'total_cost / {40 * i + j + 3}e0' for j in range(40))})" for i in range(20)
)


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    codes = [f"A{index % 20_000:05}" for index in range(40_000)]
    return write_patients(tmp_path_factory.mktemp("codes"), [2] * 20_000, diagnosis_code=codes)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT age // 10, visit_type, count(DISTINCT (patient_id, diagnosis_code)) FROM visits "
        "GROUP BY ALL",
        "SELECT count(*) FROM (SELECT sum(length_of_stay) AS days FROM visits "
        "GROUP BY patient_id, diagnosis_code, age // 10, sex) "
        "WHERE days > 1",
        f"SELECT count(*) FROM visits WHERE {POLYNOMIAL} > 1000",
    ],
    ids=["distinct", "groups", "doubles"],
)
def test_blocks_stay_large_beside_a_large_scratch_table(sql, snapshot, monkeypatch):
    plan = compile_plan(sql)
    monkeypatch.setattr(executor, "TARGET_BLOCK_BYTES", 1 << 20)
    monkeypatch.setattr(executor, "_add_block", add_block := Mock(wraps=executor._add_block))
    prepared = executor.prepare_statistic(plan, snapshot)
    for _ in range(8):
        add_block.reset_mock()
        prepared.execute({})
        assert add_block.call_count < 20
    assert_same_values(plan, snapshot, {})


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16, np.uint32, np.uint64])
def test_stamps_of_one_call_do_not_affect_the_next(dtype):
    generator = np.random.default_rng(0)
    for _ in range(300):
        length, key_count = (int(2 ** generator.uniform(0, bits)) for bits in (9, 18))
        keys = generator.integers(0, min(2 * key_count, np.iinfo(dtype).max), length + 64, dtype)
        # The kernels read past the end of a slice.
        vector = kernels.slice_vector(from_numpy(keys), 0, length, 0)
        starts = from_numpy(np.arange(length) == 0)
        clamped = np.minimum(keys[:length].astype(np.int64), key_count - 1)
        expected = np.isin(np.arange(length), np.unique(clamped, return_index=True)[1])
        assert (to_numpy(kernels.mark_distinct(vector, starts, key_count)) == expected).all()
        assert (to_numpy(kernels.number_groups(vector, starts, key_count)[1]) == expected).all()
