"""Doubles round by their exact value, and a NULL keeps its numeric type, as in DuckDB."""

from decimal import Decimal

import duckdb
import numpy as np
import pytest

from riverbend.aggregator.double_functions import apply_double_function
from riverbend.model.expressions import DOUBLE, Column, Constant, Operation
from riverbend.query.render.evaluation import evaluate_expression
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql
from tests.query.test_sql_shapes import assert_equals_duckdb


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    row = generate_rows(0)[0]
    rows = [
        row
        | {"patient_id": i // 2, "visit_id": i, "systolic_bp": i, "hba1c": Decimal(i % 249) / 10}
        for i in range(300)
    ]
    return write_rows(rows, tmp_path_factory.mktemp("number_types"))


@pytest.mark.parametrize(
    ("value", "places"),
    [
        ("systolic_bp / 100", 1),
        ("-systolic_bp / 200", 2),
        ("systolic_bp / 2e5", 5),
        ("systolic_bp / 8", 2),
        ("systolic_bp / 2", -1),
    ],
)
@pytest.mark.parametrize("is_parameter", [False, True])
def test_a_double_rounds_by_its_exact_value(value, places, is_parameter, snapshot):
    text = "$places" if is_parameter else places
    sql = f"SELECT count_if(round({value}, {text}) > {value}) FROM visits"
    domains = {"places": {"type": "int", "min": -1, "max": 5}} if is_parameter else {}
    plan = compile_sql(sql, parameters=domains)
    assert_equals_duckdb(sql, plan, snapshot, dict.fromkeys(domains, places))


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT round(mean, 1), count(*) FROM
            (SELECT avg(hba1c) AS mean FROM visits GROUP BY patient_id) GROUP BY 1""",
        "SELECT round(hba1c / 2, 1), count(*) FROM visits WHERE hba1c >= 13.7 GROUP BY 1",
    ],
    ids=["mean of a patient", "tie at the end of the range"],
)
def test_a_rounded_double_is_a_key(sql, snapshot):
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT count_if(x = 3.5) FROM
            (SELECT coalesce(hba1c, 7) // 2 AS x FROM visits GROUP BY patient_id, ROLLUP(hba1c))""",
        """SELECT count_if(x = '7.0') FROM (SELECT coalesce(hba1c, 7)::VARCHAR AS x
            FROM visits GROUP BY patient_id, CUBE(hba1c))""",
        "SELECT coalesce(hba1c, 27) // 2, count(*) FROM visits GROUP BY ROLLUP(hba1c)",
        "SELECT count_if(coalesce(NULL::DOUBLE, systolic_bp) // 2 = 3.5) FROM visits",
        """SELECT count(*) FROM visits, (VALUES (NULL::DECIMAL(3, 1)), (7)) t(x)
            WHERE x // 2 = hba1c""",
    ],
    ids=["division", "text", "cells", "cast", "constant table"],
)
def test_a_null_keeps_its_type(sql, snapshot):
    assert_equals_duckdb(sql, compile_sql(sql, 1000), snapshot)


@pytest.mark.parametrize("arguments", ["age > 0, 1, 5", "age, 1, true"])
def test_the_default_of_lag_takes_the_type_of_its_value(arguments, snapshot):
    sql = f"""SELECT count_if(x::INT = 1) FROM
        (SELECT lag({arguments}) OVER (PARTITION BY patient_id ORDER BY visit_id) x FROM visits)"""
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT systolic_bp, count(*) * round(systolic_bp / 100, 1) FROM visits GROUP BY 1",
        "SELECT round(age / 20, 1) + 1, count(*) FROM visits GROUP BY round(age / 20, 1)",
        """SELECT sum(n) FROM (SELECT round(systolic_bp / 20, 1) AS k, count(*) AS n FROM visits
            GROUP BY 1) JOIN (VALUES (3), (7)) t(x) ON k = round(x / 20, 1)""",
    ],
    ids=["key", "expression of a key", "constant table"],
)
def test_a_double_without_noise_rounds_alike_over_cells(sql, snapshot):
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize("last_step", ["round(c * 1.7, 1)", "round(systolic_bp / 100 + c * 0, 1)"])
def test_chained_rounds_compile(last_step, snapshot):
    sql = f"""SELECT count_if(d > systolic_bp / 100) FROM (SELECT systolic_bp,
        round(systolic_bp / 130, 3) AS a, round(a * 1.1, 3) AS b, round(b / 1.3, 2) AS c,
        {last_step} AS d FROM visits)"""
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize(
    "value",
    [
        "systolic_bp / 100" + " + 0 * age / 7" * 25,
        "round(systolic_bp / 1) / 100",
        "round(" * 12 + "systolic_bp / 100 + total_cost * 0e0" + ", 2)" * 12,
    ],
    ids=["long", "rounded", "nested"],
)
def test_any_argument_rounds_by_its_exact_value(value, snapshot):
    sql = f"SELECT count_if(round({value}, 1) > systolic_bp / 100) FROM visits"
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize("places", [1, 2, 7, 12, 15, 22])
def test_both_executors_round_apparent_ties_as_duckdb(places):
    generator, factor = np.random.default_rng(places), 10.0**places
    ties = (np.trunc(generator.normal(size=500) * 10.0 ** (np.arange(500) % 14)) + 0.5) / factor
    values = np.concatenate([ties, np.nextafter(ties, 0), np.nextafter(ties, 2 * ties)])
    operation = Operation("round_product", (Column("x", DOUBLE), Constant(factor, DOUBLE)), DOUBLE)
    results = apply_double_function("round_product", values, np.array([factor]))
    assert results.tolist() == evaluate_expression(operation, {"x": values.tolist()}, {})
    with duckdb.connect() as database:
        database.execute(f"SELECT round(unnest(?::DOUBLE[]), {places})", [values.tolist()])
        assert (results / factor).tolist() == [row[0] for row in database.fetchall()]
