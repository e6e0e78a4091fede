"""Properties of generated statistics. --query-seeds N runs a longer campaign."""

import collections
import random

import numpy as np
import pytest

from benchmarks.duckdb_cache import create_cache_file
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.model.release import MAX_SENSITIVITY
from riverbend.system.errors import InvalidRequestError
from tests.query.generated_expressions import PARAMETER_DOMAINS
from tests.query.generator import QueryGenerator, generate_case, generate_rows, write_rows
from tests.query.harness import (
    allow_overflow,
    assert_same_rows,
    compile_sql,
    load_plain_database,
    remove_bound,
    run_noiseless,
    run_plain,
)

SEEDS_PER_DATASET = 25


def pytest_generate_tests(metafunc):
    if "first_seed" in metafunc.fixturenames:
        seed_count = metafunc.config.getoption("--query-seeds")
        metafunc.parametrize("first_seed", range(0, seed_count, SEEDS_PER_DATASET))


def measure_changes(release, first_values, second_values):
    """Yield each component with the L1 distance between its values in the two partials."""
    start = 0
    for table in release.tables:
        for component in table.components:
            end = start + table.cell_count * component.bin_count
            yield component, int(np.abs(first_values[start:end] - second_values[start:end]).sum())
            start = end
    assert start == len(first_values) == len(second_values)


def write_neighbours(rows, directory, seed):
    """Return snapshots that each lack one patient: the two with the most rows, and two others."""
    patients = [
        patient for patient, _ in collections.Counter(r["patient_id"] for r in rows).most_common()
    ]
    removed = [*patients[:2], *random.Random(seed).sample(patients[2:], 2)]
    return [write_rows([r for r in rows if r["patient_id"] != item], directory) for item in removed]


def test_removing_one_patient_stays_within_the_sensitivity(first_seed, tmp_path):
    rows = generate_rows(first_seed)
    snapshot, neighbours = write_rows(rows, tmp_path), write_neighbours(rows, tmp_path, first_seed)
    tight_count = 0
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        statistic, plan, parameters = generate_case(seed)
        context = f"seed {seed}:\n{statistic.sql}"
        # No execution may raise an error, and the cells are fixed before any data is opened.
        values = prepare_statistic(plan, snapshot).execute(parameters)
        for neighbour in neighbours:
            other_values = prepare_statistic(plan, neighbour).execute(parameters)
            for component, distance in measure_changes(plan.release, values, other_values):
                sensitivity = component.max_contributions * component.max_magnitude
                assert 0 < sensitivity <= MAX_SENSITIVITY, context
                assert component.max_contributions <= statistic.max_rows_per_patient, context
                assert distance <= sensitivity, context
                tight_count += distance == sensitivity
    assert tight_count > 0


def test_the_sensitivity_check_fails_without_the_bound(tmp_path):
    rows = generate_rows(0)
    snapshots = [write_rows(rows, tmp_path), write_neighbours(rows, tmp_path, 0)[0]]
    violation_count = 0
    for seed in range(SEEDS_PER_DATASET):
        _, plan, parameters = generate_case(seed)
        values = [
            prepare_statistic(remove_bound(plan), item).execute(parameters) for item in snapshots
        ]
        for component, distance in measure_changes(plan.release, *values):
            violation_count += distance > component.max_contributions * component.max_magnitude
    assert violation_count > 0


def test_components_are_sums_over_any_split_of_the_patients(first_seed, tmp_path):
    """So no patient's contribution depends on another's rows, or on dictionaries and segments."""
    rows = generate_rows(first_seed)
    whole = write_rows(rows, tmp_path)
    halves = [
        write_rows([r for r in rows if r["patient_id"] % 2 == side], tmp_path, segment_row_count=99)
        for side in (0, 1)
    ]
    create_cache_file(halves[1])
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        statistic, plan, parameters = generate_case(seed)
        first, second = (prepare_statistic(plan, half) for half in halves)
        total = first.execute(parameters) + sum(second.execute(parameters, i, 2) for i in (0, 1))
        expected = prepare_statistic(plan, whole).execute(parameters)
        assert total.tolist() == expected.tolist(), f"seed {seed}:\n{statistic.sql}"


@allow_overflow()
def test_inferred_domains_drop_no_row(first_seed, tmp_path):
    """Also for expressions that overflow or fail, which plain DuckDB cannot evaluate."""
    snapshot = write_rows(generate_rows(first_seed), tmp_path)
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        generator = QueryGenerator(seed, is_portable=False)
        generator.add_group()
        table = generator.choose(*generator.tables)
        value = generator.generate_value(generator.choose("integer", "double"), table.columns, 3)
        sql = f"""WITH {generator.ctes[0]}, t AS (SELECT {value} AS x FROM {table.name})
            SELECT count(x) AS present, count_if(x IS NOT NULL) AS expected, count(*) AS total,
                   (SELECT sum(n) FROM (SELECT count(*) AS n FROM t GROUP BY sign(x))) AS grouped
            FROM t"""
        domains = {name: item for name, item in PARAMETER_DOMAINS.items() if f"${name}" in sql}
        try:
            plan = remove_bound(compile_sql(sql, parameters=domains))
        except InvalidRequestError as error:
            assert "leave this key no value" in str(error)  # The filters contradict each other.
            continue
        (row,) = run_noiseless(plan, snapshot, generator.generate_parameters()).rows
        assert (row["present"], row["grouped"]) == (row["expected"], row["total"]), sql


def test_generated_statistics_equal_plain_duckdb(first_seed, tmp_path):
    snapshot = write_rows(generate_rows(first_seed), tmp_path)
    with load_plain_database(snapshot) as database:
        for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
            statistic, plan, parameters = generate_case(seed, is_portable=True)
            table = run_noiseless(remove_bound(plan), snapshot, parameters)
            _, expected_rows = run_plain(database, statistic.sql, parameters)
            try:
                assert_same_rows(plan, table, expected_rows, get_rounding_tolerance(plan))
            except AssertionError as error:
                pytest.fail(f"seed {seed}: {error}\n{statistic.sql}\n{parameters}")


def get_rounding_tolerance(plan):
    """Each summed value that is cast is rounded to its component's scale."""
    values = (item.value for item in plan.aggregations[0].contributions)
    if all(getattr(value, "operator", None) != "cast" for value in values):
        return 1e-6
    components = plan.release.tables[0].components
    return 1000 * max(10.0**-item.scale for item in components if "sum" in item.kind)
