"""The work is linear in CTEs that each read a value twice, and in an index's partitions."""

import functools
import time

import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.reference import executor as reference
from riverbend.model.expressions import walk_expression
from riverbend.model.schema import Column, Index, Schema
from riverbend.query import builders
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import MAX_EXPRESSION_NODES
from riverbend.query.rewriting import list_expressions
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.generator import build_batch, generate_rows, write_rows
from tests.query.harness import compile_sql, load_plain_database, make_statistic

STEP_COUNT = 16
MAX_INSTRUCTION_COUNT = 2**15
# At least ten times what linear work takes.
MAX_CPU_SECONDS = 3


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
            "admit_date + total_cost::INT % 999999 AS x",
            "make_date(isodow(x), quarter(x), isodow(x)) AS x",
            "count_if(day(x) > 1)",
        ),
    ],
    ids=["or", "and", "calls"],
)
def test_instruction_count(sql, snapshot):
    statistic = prepare_statistic(compile_sql(sql, 100), snapshot)
    count = statistic.execute({})[0]
    assert statistic.kernels[0].instruction_count < MAX_INSTRUCTION_COUNT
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


def test_a_large_expression_above_a_join_is_not_inlined():
    source = "visits a JOIN visits b ON a.patient_id = b.patient_id AND b.admit_date > a.admit_date"
    step = "CASE WHEN stay = {0} THEN x + 1 ELSE x END AS x"
    last = "count(DISTINCT patient_id) FILTER (x >= 2)"
    plan = compile_sql(create_sql("a.age // 40 AS x", step, last, source, 13))
    roots = list_expressions(plan.aggregations[0])
    assert sum(1 for root in roots for _ in walk_expression(root)) <= MAX_EXPRESSION_NODES


def nest_expression(template, innermost, depth):
    return functools.reduce(lambda sql, _: template.format(sql), range(depth), innermost)


@pytest.mark.parametrize(
    "sql",
    [
        create_sql(
            "a.age AS x",
            "CASE WHEN stay = {0} THEN x + 1 ELSE x END AS x",
            "count(DISTINCT patient_id) FILTER (x > 9)",
            "visits a JOIN visits USING (patient_id)",
            15,
        ),
        create_sql(
            "sex = 'F' AS x",
            "(x AND age > {0}) OR (NOT x AND stay > {0}) AS x",
            "count_if(x)",
            step_count=14,
        ),
        "SELECT count(*) FROM visits WHERE '' = "
        + nest_expression("coalesce(lpad('', 1, {}), '')", "left(sex, age % 2)", 12),
        "SELECT count(*) FROM visits WHERE -1 = "
        + nest_expression("coalesce(sqrt({}), -1)", "age - 50", 12),
    ],
    ids=["aggregate pushdown", "filter pushdown", "nested text errors", "nested numeric errors"],
)
def test_the_work_of_duckdb_does_not_double_with_each_step(sql, snapshot):
    plan = compile_sql(sql)
    start_time = time.process_time()
    values = reference.prepare_statistic(plan, snapshot).execute({})
    assert time.process_time() - start_time < MAX_CPU_SECONDS
    assert values.tolist() == prepare_statistic(plan, snapshot).execute({}).tolist()


def test_an_index_with_many_partitions(tmp_path):
    columns = Column("patient_id", "identifier"), Column("code", "integer", maximum=2**31)
    schema, codes = Schema("visits", "patient_id", columns, indexes=(Index("code"),)), range(60_000)
    batch = build_batch([{"patient_id": code // 5, "code": code} for code in codes], schema)
    indexed = open_snapshot(tmp_path / write_snapshot([batch], schema, tmp_path))
    statistic = make_statistic("SELECT count(DISTINCT patient_id) FROM visits WHERE code > 0")
    prepared = prepare_statistic(compile_statistic(statistic, schema), indexed)
    assert prepared.execute({})[0] == 12_000
