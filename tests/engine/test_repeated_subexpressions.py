"""The work does not double with each CTE that reads a value twice."""

import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.query import builders
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, load_plain_database

STEP_COUNT = 16
MAX_CALL_COUNT = 2**13


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(1), tmp_path_factory.mktemp("repeated"))


def count_with_duckdb(sql, snapshot):
    with load_plain_database(snapshot) as database:
        # DuckDB's optimizer would inline the steps, and exhaust the memory.
        return database.execute("PRAGMA disable_optimizer").execute(sql).fetchone()[0]


def create_sql(first, step, last, source="visits a", step_count=STEP_COUNT):
    steps = "".join(
        f", t{index + 1} AS (SELECT patient_id, age, stay, {step.format(index)} FROM t{index})"
        for index in range(step_count)
    )
    return f"""WITH t0 AS (SELECT a.patient_id, a.age, a.length_of_stay AS stay, {first}
        FROM {source}){steps} SELECT {last} FROM t{step_count}"""


@pytest.mark.parametrize(
    "sql",
    [
        create_sql("sex = 'F' AS x", "(x AND age > {0}) OR (x AND stay > {0}) AS x", "count_if(x)"),
        create_sql(
            "hba1c > 5 AS x", "(x OR age < {0}) AND (x OR stay < {0}) AS x", "count_if(NOT x)"
        ),
        create_sql(
            "total_cost::INT AS x, total_cost::INT + age AS y",
            "date_part('dow', make_date(2000 + x % 9, 1 + y % 9, 1 + age % 9)) * 99999 AS x, "
            "date_part('dow', make_date(2000 + y % 8, 1 + x % 8, 1 + age % 9)) * 99999 AS y",
            "count_if(x > y)",
        ),
    ],
    ids=["or", "and", "calls"],
)
def test_kernel_calls(sql, snapshot):
    statistic = prepare_statistic(compile_sql(sql, 100), snapshot)
    call_count = kernels.get_call_count()
    count = statistic.execute({})[0]
    assert kernels.get_call_count() - call_count < MAX_CALL_COUNT
    assert count == count_with_duckdb(sql, snapshot) > 0


@pytest.mark.parametrize("source", ["visits a", "visits a JOIN visits b USING (patient_id)"])
def test_compiler_steps(source, snapshot, monkeypatch):
    replace_arguments, steps = builders.replace_arguments, iter(range(2**18))

    def count_step(*arguments):
        assert next(steps, None) is not None, "the compiler copies too many expressions"
        return replace_arguments(*arguments)

    monkeypatch.setattr(builders, "replace_arguments", count_step)
    step = "CASE WHEN stay = {0} THEN x + 1 ELSE x END AS x"
    last = "count(DISTINCT patient_id) FILTER (x >= 2)"
    sql = create_sql("a.age // 40 AS x", step, last, source, 31)
    count = prepare_statistic(compile_sql(sql), snapshot).execute({})[0]
    assert count == count_with_duckdb(sql, snapshot) > 0
