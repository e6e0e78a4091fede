"""Generated SQL is refused or equals DuckDB on its original text, in both executors."""

import random
from decimal import Decimal

import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.system.errors import InvalidRequestError
from tests.engine.test_engine_differential import assert_same_values
from tests.query import generated_shapes as shapes
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import (
    NOISELESS_EPSILON,
    assert_same_rows,
    compile_sql,
    load_plain_database,
    run_plain,
)

TEMPLATES = shapes.ACCEPTED_TEMPLATES | shapes.ORDERED_TEMPLATES | shapes.REFUSABLE_TEMPLATES


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    rows = generate_rows(11, 90)
    rows = [row | {"hba1c": Decimal("6.4")} if row["patient_id"] % 2 else row for row in rows]
    return write_rows(rows, tmp_path_factory.mktemp("shapes"))


def assert_equals_duckdb(sql, plan, snapshot, parameters=None, is_ordered=False):
    values = assert_same_values(plan, snapshot, parameters or {}, sql)
    table = combine_partials(plan.release, [values.tolist()], NOISELESS_EPSILON, parameters or {})
    with load_plain_database(snapshot) as database:
        _, expected_rows = run_plain(database, sql, parameters)
    try:
        assert_same_rows(plan, table, expected_rows)
        assert not is_ordered or [tuple(row.values()) for row in table.rows] == expected_rows
    except AssertionError as error:
        raise AssertionError(f"{' '.join(sql.split())}\n{error}") from None


@pytest.mark.parametrize("name", TEMPLATES)
def test_generated_shapes(name, snapshot, request):
    source, accepted_count = random.Random(name), 0
    count = request.config.getoption("--query-seeds") // 4
    for sql in dict.fromkeys(shapes.expand_template(TEMPLATES[name], source) for _ in range(count)):
        try:
            plan = compile_sql(sql, 10_000)
        except InvalidRequestError as error:
            assert name in shapes.REFUSABLE_TEMPLATES, f"{sql}\n{error}"
            continue
        assert_equals_duckdb(sql, plan, snapshot, is_ordered=name in shapes.ORDERED_TEMPLATES)
        accepted_count += 1
    assert accepted_count


@pytest.mark.parametrize("step", ["0.2", "0.1", "0.3", "0.05"])
def test_declared_keys_match_a_double_with_a_rounding_error(step, snapshot):
    sql = f"""SELECT floor(hba1c / {step}) * {step} AS bin, count(*) FROM visits
        WHERE hba1c < 12 GROUP BY bin"""
    keys = {"bin": {"min": 0, "max": 12, "step": Decimal(step)}}
    assert_equals_duckdb(sql, compile_sql(sql, 100, keys=keys), snapshot)


@pytest.mark.parametrize("places", [-1, 0, 1, 3])
def test_rounding_to_a_parameter_keeps_the_type(places, snapshot):
    sql = """SELECT count_if(round(age, $places) // 20 = 2),
        count_if(round(total_cost, $places) > total_cost) FROM visits"""
    plan = compile_sql(sql, 100, parameters={"places": {"type": "int", "min": -2, "max": 3}})
    assert_equals_duckdb(sql, plan, snapshot, {"places": places})


@pytest.mark.parametrize(
    "value",
    [
        "lead(age, 1, age + 0.7) OVER (PARTITION BY patient_id ORDER BY age) % 1 = 0",
        "(age || '.' || length_of_stay % 10 || '05')::DECIMAL(9, 2) * 100 % 10 = 1",
        "(age || '.004999999999')::DECIMAL(9, 2) = age",
        "sum((age || 'e18')::DOUBLE) OVER (PARTITION BY patient_id) > 0",
        "round(age, -400) = 0",
    ],
)
def test_conversions_between_types(value, snapshot):
    sql = f"SELECT count_if(x) FROM (SELECT {value} AS x FROM visits)"
    assert_equals_duckdb(sql, compile_sql(sql, 100), snapshot)


def test_an_interpolated_quantile_of_equal_decimals_is_that_decimal(snapshot):
    levels = (f"count_if(q{index} = 6.4)" for index in range(1, 10))
    quantiles = (f"quantile_cont(hba1c, 0.{index}3) AS q{index}" for index in range(1, 10))
    sql = f"""SELECT {", ".join(levels)} FROM
        (SELECT {", ".join(quantiles)} FROM visits WHERE hba1c = 6.4 GROUP BY patient_id)"""
    assert_equals_duckdb(sql, compile_sql(sql), snapshot)


@pytest.mark.parametrize(
    "value",
    [
        "month(if(min(age) > 50, DATE '9999-12-31', DATE '2020-12-01') + count(*))",
        "length(left(min(diagnosis_code), count(*) + 2147483645))",
    ],
)
def test_a_value_that_leaves_its_range_is_known_to_be_null(value, snapshot):
    sql = f"""SELECT count(x), count_if(x IS NOT NULL), count(*)
        FROM (SELECT {value} AS x FROM visits GROUP BY patient_id)"""
    plan = compile_sql(sql)
    values = assert_same_values(plan, snapshot, {})
    (row,) = combine_partials(plan.release, [values.tolist()], NOISELESS_EPSILON, {}).rows
    count, expected, patient_count = row.values()
    assert 0 < count == expected < patient_count


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sex, rank() OVER (ORDER BY {}) FROM visits GROUP BY sex",
        "SELECT sex FROM visits GROUP BY sex QUALIFY row_number() OVER (ORDER BY {}) = 1",
        "SELECT sex FROM (SELECT sex FROM visits GROUP BY sex ORDER BY {} LIMIT 2) ORDER BY sex",
        "SELECT sex, count(*) OVER (PARTITION BY {} > 0.5) FROM visits GROUP BY sex",
    ],
)
def test_the_counts_of_a_ratio_in_a_window_keep_the_same_rows(sql):
    plan = compile_sql(sql.format("count_if(visit_type = 'inpatient') / count(*)"), 3)
    assert [item.component_indexes for item in plan.aggregations[0].samples] == [(0, 1)]


@pytest.mark.parametrize("function", ["avg", "sum"])
def test_a_clamped_aggregate_across_patients_cannot_overflow(function, snapshot):
    sql = f"SELECT {function}({{}}) AS result FROM visits"
    plan = compile_sql(sql.format("total_cost * 1000000000"), 100, bounds={"result": [0, 600]})
    assert_equals_duckdb(sql.format("least(total_cost * 1e9, 600)"), plan, snapshot)


@pytest.mark.parametrize(
    ("condition", "reason"),
    [
        ("strptime(diagnosis_code, '%Y-%m-%d %H') > admit_date", "time of day"),
        ("strftime(admit_date, '%' || 'H') = '00'", "time of day"),
        ("(SELECT sum(a.age) FROM visits b WHERE b.patient_id = a.patient_id) > 9", "outer query"),
        ("(total_cost / (hba1c * 0.00001))::BIGINT * 100000000 > 1", "overflows"),
        ("(age || '0000000000000000')::BIGINT * 9.5 > 0", "overflows"),
        ("(total_cost / ((hba1c + 1) / 1e6))::BIGINT * 1000000.5 > 0", "overflows"),
        ("total_cost < 1e999", "finite"),
        (
            "admit_date < ANY (SELECT x::DATE FROM unnest(['2020-01-01', 'infinity']) t(x))",
            "finite",
        ),
    ],
)
def test_sql_that_would_differ_from_duckdb_is_refused(condition, reason):
    with pytest.raises(InvalidRequestError, match=reason):
        compile_sql(f"SELECT count(*) FROM visits a WHERE {condition}")


def test_declared_values_must_include_that_of_a_constant_key():
    sql = "SELECT 'all' AS cohort, count(*) FROM visits GROUP BY cohort"
    assert compile_sql(sql, keys={"cohort": {"values": ["all"]}}).release.tables[0].cell_count == 1
    with pytest.raises(InvalidRequestError, match="omits one of its values"):
        compile_sql(sql, keys={"cohort": {"values": ["adults"]}})
