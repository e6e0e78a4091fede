"""SQL that makes one patient costly gets padding that covers her."""

import pytest
from msgspec.structs import replace

from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.owner.compute import tasks
from riverbend.owner.compute.plan_cache import PlanCache
from riverbend.protocol.encoding import encode
from riverbend.query.compiler import compile_statistic
from riverbend.query.functions import SIGNATURES
from riverbend.query.render.evaluation import execute_query
from tests.data.samples import UNLIMITED_SCHEMA
from tests.examples import EXAMPLE_PATHS
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic

PAIRS = "visits a JOIN visits b USING (patient_id)"
ANY_DATE = "(admit_date + total_cost::INT)"
# The CPU time that a patient with at most 1,500 rows was measured to add.
MEASURED_SECONDS = {
    "(SELECT median(age * n % 977) AS m FROM visits, range(2000) t(n) GROUP BY patient_id) "
    "WHERE m > 1": 0.18,
    "visits, range(2000) t(n) WHERE sqrt(total_cost * n) > age": 0.125,
    "visits WHERE EXISTS (FROM range(2000) t(n) WHERE sqrt(total_cost * n) = age)": 0.04,
    f"{PAIRS} WHERE week(a.admit_date + b.total_cost::INT) = 1": 0.24,
    f"{PAIRS} WHERE pow(a.total_cost, b.age / 100) + ln(a.age + b.total_cost) "
    "+ exp(a.age / (b.total_cost + 1)) > 9": 0.19,
    "visits WHERE 1 < " + "+".join(f"pow(total_cost + {i}, age / 100)" for i in range(100)): 0.002,
    "visits WHERE 1 < " + "+".join(f"week({ANY_DATE} + {i})" for i in range(50)): 0.17,
}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(0), tmp_path_factory.mktemp("snapshot"))


def compile_count(source):
    return compile_sql(f"SELECT count(*) FROM {source}")


@pytest.mark.parametrize("source", MEASURED_SECONDS, ids=lambda source: source[:70])
def test_a_costly_plan_gets_longer_padding(source, snapshot, tmp_path):
    statistic, plan = make_statistic(f"SELECT count(*) FROM {source}"), compile_count(source)
    code = encode(tasks.Code(statistic, plan.release, plan.columns_read))
    seconds = PlanCache(snapshot, tmp_path).get_statistic(code).limits.patient_seconds
    assert seconds >= MEASURED_SECONDS[source]


@pytest.mark.parametrize(
    ("function", "row_count", "measured_seconds"),
    [
        ("avg", 1500, 0.06),
        ("median", 1500, 0.27),
    ],
)
def test_padding_covers_the_largest_patient_whom_the_join_limit_admits(
    function, row_count, measured_seconds, snapshot
):
    statistic = make_statistic(f"""SELECT count(*) FROM (
        SELECT {function}(abs(a.age - b.age)) AS m FROM {PAIRS} GROUP BY patient_id) WHERE m > 1""")
    plan = compile_statistic(statistic, snapshot.schema)
    assert plan.aggregations[0].max_unchecked_rows == row_count
    assert plan.duckdb_patient_seconds >= measured_seconds


def test_row_limit_shortens_the_padding_of_the_examples_and_changes_nothing_else():
    for path in EXAMPLE_PATHS:
        plan, unlimited_plan = (
            compile_statistic(load_request_draft(path).statistic, schema)
            for schema in (load_schema("visits"), UNLIMITED_SCHEMA)
        )
        for first, second in zip(plan.aggregations, unlimited_plan.aggregations, strict=True):
            assert replace(first, max_pair_counts=second.max_pair_counts) == second, path
        assert plan.release == unlimited_plan.release, path
        # If a bucket takes longer than the largest patient, only her weight in it is smaller.
        costs = [
            (x.duckdb_patient_seconds, x.duckdb_weights[-1][1]) for x in (plan, unlimited_plan)
        ]
        assert costs[0] < costs[1], path
        assert not any(item.limits_stored_rows for item in plan.aggregations), path


@pytest.mark.parametrize(
    "condition",
    [
        "diagnosis_code = code",
        "diagnosis_code LIKE code",
        "diagnosis_code LIKE code || '%'",
        "diagnosis_code ILIKE code || '%'",
        "starts_with(diagnosis_code, code)",
        "left(diagnosis_code, length(code)) = code",
        "age BETWEEN low AND high",
    ],
)
def test_a_constant_table_is_costly_only_if_its_rows_overlap(condition):
    def estimate_seconds(entries):
        source = f"""(SELECT median(high * age) AS m FROM visits
            JOIN (VALUES {", ".join(map(str, entries))}) t(code, low, high) ON {condition}
            GROUP BY patient_id) WHERE m > 1"""
        # A row limit would shorten the time.
        statistic = make_statistic(f"SELECT count(*) FROM {source}")
        return compile_statistic(
            statistic, UNLIMITED_SCHEMA, limits_time=False
        ).duckdb_patient_seconds

    seconds = estimate_seconds((f"E{100 + i}", i, i) for i in range(40))
    assert estimate_seconds((f"E{i // 39}", 0, i) for i in range(40)) > 2 * seconds


@pytest.mark.parametrize(
    "test", ["regexp_matches(text, '(.*a){1000}b')", "regexp_extract(text, '.{0,999}a$') > 'a'"]
)
def test_a_slow_pattern_on_a_padded_code_gets_longer_padding(test):
    text = "CASE WHEN diagnosis_code = 'A81.0' THEN rpad(diagnosis_code, 1000, 'a') END"
    plan = compile_count(f"(SELECT {text} AS text FROM visits) WHERE {test}")
    assert plan.text_call_seconds > 0.3 / 64


@pytest.mark.parametrize("function", ["left", "right", "substring", "slice", "split_part"])
@pytest.mark.parametrize("position", [10**10, -(10**10)])
def test_no_position_in_a_text_raises_an_exception(function, position):
    signature = SIGNATURES[function]
    arguments = ("'a'" if item.kind == "text" else position for item in signature.argument_types)
    assert not execute_query(f"SELECT {signature.template.format(*arguments)}")[0][0]


def test_duckdb_tests_row_limits_without_a_large_patient(snapshot, monkeypatch):
    plan = compile_count(f"{PAIRS} WHERE (a.total_cost - b.total_cost)::VARCHAR LIKE '%7'")
    statements = []

    def record_statement(*arguments, render=reference.render_row_limit):
        statements.append(render(*arguments))
        return statements[-1]

    monkeypatch.setattr(reference, "render_row_limit", record_statement)
    executor.prepare_statistic(plan, snapshot).execute({})
    assert statements
