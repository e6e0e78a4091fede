"""One patient changes only one bucket of DuckDB's statements, whose time p includes."""

import json
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine.reference.buckets import split_by_seed
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.query.analysis.duckdb_time import MAX_SHARED_WEIGHT, MAX_SPLIT_COUNT
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.harness import make_statistic

SCHEMA, ROW_COUNT = load_default_schema(), 300_000
TEXT_LENGTHS = " + ".join(f"length(upper((y + {index})::VARCHAR))" for index in range(4))
SELECTIVE_SQL = {
    "semi-join": f"""SELECT count(*) FROM (SELECT patient_id, {TEXT_LENGTHS} AS z
        FROM (SELECT patient_id, total_cost + age AS y FROM visits))
        WHERE z > 3 AND patient_id IN (SELECT patient_id FROM visits WHERE age = 99)""",
    "maximum": """SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1
        HAVING count(DISTINCT total_cost::VARCHAR) > 0 AND max(age) >= 99)""",
}


@pytest.fixture(scope="module")
def neighbours(tmp_path_factory):
    """The second snapshot also has the first patient, whose only row has the age 99."""
    directory = tmp_path_factory.mktemp("neighbours")
    table = pa.Table.from_batches(generate_batches(SCHEMA, ROW_COUNT + 1, 0))
    indexes = np.arange(ROW_COUNT + 1)
    for name, values in {"age": np.where(indexes, 50, 99), "patient_id": -(-indexes // 10)}.items():
        column = pa.array(values, table[name].type)
        table = table.set_column(table.column_names.index(name), table.field(name), column)
    names = (write_snapshot(x.to_batches(), SCHEMA, directory) for x in (table.slice(1), table))
    return [open_snapshot(directory / name) for name in names]


def count_operator_rows(operators):
    return sum(
        x["intermediate_rows"] + count_operator_rows(x.get("children", ())) for x in operators
    )


@pytest.mark.parametrize("part_count", [1, 3])
@pytest.mark.parametrize("name", SELECTIVE_SQL)
def test_one_patient_changes_the_operator_rows_of_one_small_bucket(
    name, part_count, neighbours, monkeypatch
):
    def profile_statements(statistic, cursor, parameters, patients):
        cursor.execute("SET enable_profiling = 'no_output'")
        values = execute_statements(statistic, cursor, parameters, patients)
        row_count = count_operator_rows(json.loads(cursor.get_profiling_information())["operator"])
        # Her index shifts those of all other patients by 1.
        shift = statistic.snapshot is neighbours[1]
        buckets[shift][tuple(index - shift for index in patients), row_count] += 1
        return values

    execute_statements, buckets = ReferenceStatistic._execute_statements, (Counter(), Counter())
    monkeypatch.setattr(ReferenceStatistic, "_execute_statements", profile_statements)
    plan = compile_statistic(make_statistic(SELECTIVE_SQL[name]), SCHEMA)
    counts = [
        sum(ReferenceStatistic(plan, x).execute({}, i, part_count)[0] for i in range(part_count))
        for x in neighbours
    ]
    assert counts == [0, 1]
    [(old_patients, _)], [(new_patients, _)] = buckets[0] - buckets[1], buckets[1] - buckets[0]
    assert new_patients == (-1, *old_patients)
    assert len(old_patients) * np.interp(10, *np.transpose(plan.duckdb_weights)) <= 1
    assert len(old_patients) * 10 < ROW_COUNT / 3


def test_one_patient_replaces_at_most_one_bucket_by_a_few():
    random, split_counts = np.random.default_rng(0), Counter()
    for _ in range(1000):
        seeds = random.integers(0, 2**16, 200)
        weights = random.random(200) * MAX_SHARED_WEIGHT * random.choice([0.1, 1, 1.2])
        before = {tuple(x + 1) for x in split_by_seed(seeds[1:], weights[1:])}
        after = set(map(tuple, split_by_seed(seeds, weights)))
        assert sorted(index for bucket in after for index in bucket) == list(range(200))
        assert len(before - after) <= 1
        assert sum(weights[list(x)].sum() for x in after - before) <= 1 + MAX_SHARED_WEIGHT
        split_counts[len(after - before)] += 1
    assert 1 < max(split_counts) <= MAX_SPLIT_COUNT


def test_patients_with_equal_seeds_stay_within_the_capacity():
    buckets = split_by_seed(np.full(20, 7), np.full(20, 1 / 8))
    assert [len(bucket) for bucket in buckets] == [8, 8, 4]


@pytest.mark.parametrize("part_count", [2, 3, 7])
def test_one_patient_moves_no_other_between_parts(neighbours, part_count):
    plan, assignments = compile_statistic(make_statistic(SELECTIVE_SQL["maximum"]), SCHEMA), []
    for shift, snapshot in enumerate(neighbours):
        statistic = ReferenceStatistic(plan, snapshot)
        parts = [statistic.find_patients(index, part_count) for index in range(part_count)]
        assert sorted(x for part in parts for x in part) == list(range(snapshot.patient_count))
        assert min(map(len, parts)) > 0.9 * snapshot.patient_count / part_count
        assignments.append([{index - shift for index in part} - {-1} for part in parts])
    assert assignments[0] == assignments[1]
