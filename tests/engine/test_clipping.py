"""With max_row_norm, the engine equals DuckDB bit for bit. --engine-seeds N runs more cases."""

from decimal import Decimal

from msgspec.structs import replace

from riverbend.engine import executor
from riverbend.engine.operators import blocks
from riverbend.query.compiler import compile_statistic
from riverbend.query.refusals import RefusalError
from tests.engine.test_engine_differential import assert_same_batch_values, assert_same_values
from tests.query.generator import generate_case, generate_rows, write_rows

SEEDS_PER_DATASET = 40


def pytest_generate_tests(metafunc):
    seed_count = metafunc.config.getoption("--engine-seeds", 400) // 3
    metafunc.parametrize("first_seed", range(0, seed_count, SEEDS_PER_DATASET))


def test_generated_statistics(first_seed, tmp_path, monkeypatch):
    if first_seed // SEEDS_PER_DATASET % 2:
        monkeypatch.setattr(blocks, "MIN_ROWS_PER_RANGE", 1)
        monkeypatch.setattr(blocks, "MAX_RANGE_SHARE", 1)
        monkeypatch.setattr(executor, "TARGET_BLOCK_BYTES", 20_000)
    snapshot, clipped_count = write_rows(generate_rows(first_seed, 100), tmp_path), 0
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        statistic, _, parameters = generate_case(seed)
        fields = {"max_row_norm": 1 + Decimal(seed % 7) / 4, "max_rows_per_patient": 3 + seed % 9}
        try:
            plan = compile_statistic(
                replace(statistic, noise="gaussian", **fields), snapshot.schema
            )
        except RefusalError:
            continue
        if any(aggregation.max_norm for aggregation in plan.aggregations):
            plan = replace(plan, duckdb_reason=None)
            values = assert_same_values(
                plan, snapshot, parameters, f"seed {seed}:\n{statistic.sql}"
            )
            assert_same_batch_values(plan, snapshot, parameters, seed)
            clipped_count += values.any()
    assert clipped_count >= 4
