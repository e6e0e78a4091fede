"""A join in the cost class linear lists no pairs, and equals DuckDB on the original SQL."""

import itertools
import random
from unittest.mock import patch

import pytest

from riverbend.engine import executor
from riverbend.engine.compiled.operators import joins
from riverbend.query.optimizer.pair_rewrites import PairRewriter
from tests.engine.test_engine_differential import prepare_quickly
from tests.query.generator import QueryGenerator, generate_case, generate_rows, write_rows
from tests.query.harness import compile_sql, load_plain_database, remove_bound

EQUALITIES = [
    *("true", "a.sex = b.sex", "b.procedure_code = a.procedure_code", "a.age / 3 = b.age / 3"),
    *("left(a.diagnosis_code, 1) = left(b.diagnosis_code, 1)", "a.admit_date = b.admit_date"),
    "year(a.admit_date) = year(b.admit_date) AND a.visit_type = b.visit_type",
]
RANGES = [
    *("true", "b.admit_date > a.admit_date", "b.admit_date - a.admit_date BETWEEN 0 AND 300"),
    *("abs(a.admit_date - b.admit_date) <= 200", "b.hba1c BETWEEN a.hba1c - 3 AND a.hba1c"),
    "a.admit_date BETWEEN b.admit_date + b.length_of_stay AND b.admit_date + b.length_of_stay + 99",
    "b.admit_date BETWEEN a.admit_date AND a.admit_date + INTERVAL 9 MONTH",
    "date_diff('month', a.admit_date, b.admit_date) BETWEEN 1 AND 12",
    "b.diagnosis_code BETWEEN a.diagnosis_code AND a.sex",
    "b.total_cost::VARCHAR <= a.total_cost::VARCHAR",
]
EXCLUSIONS = ["true", "a.visit_id <> b.visit_id", "b.systolic_bp <> a.systolic_bp"]
ORDERINGS = ["b.total_cost > 2 * a.total_cost", "sqrt(a.systolic_bp) >= b.hba1c"]
SUBQUERY = "FROM visits b WHERE a.patient_id = b.patient_id AND {link}"
JOIN = "visits a {kind} JOIN visits b ON a.patient_id = b.patient_id AND {link}"
BY_VISIT = f"FROM {JOIN} GROUP BY a.patient_id, a.visit_id"
# Each source of rows, and the further tests that its link may have.
SOURCES = {
    f"visits a WHERE EXISTS ({SUBQUERY})": EXCLUSIONS + ORDERINGS,
    f"visits a WHERE age > 90 OR NOT EXISTS ({SUBQUERY})": EXCLUSIONS + ORDERINGS,
    f"visits a WHERE (SELECT avg(b.systolic_bp - 99) {SUBQUERY}) > 9": EXCLUSIONS,
    f"visits a WHERE (SELECT sum(b.age + 9) {SUBQUERY}) % 2 = 1": EXCLUSIONS,
    f"visits a WHERE (SELECT max(b.age) + day(min(b.admit_date)) {SUBQUERY}) % 2 = 1": ["true"],
    f"visits a WHERE (SELECT b.age {SUBQUERY} ORDER BY b.hba1c, b.age LIMIT 1) % 2 = 1": ["true"],
    f"(SELECT count(b.hba1c) AS n {BY_VISIT}) WHERE n % 2 = 0": EXCLUSIONS,
    f"(SELECT min(b.admit_date - a.admit_date) AS n {BY_VISIT}) WHERE n IS NULL OR n % 2 = 0": [
        "true"
    ],
    f"(SELECT DISTINCT a.patient_id, a.age FROM {JOIN})": EXCLUSIONS + ORDERINGS,
    f"(SELECT DISTINCT b.patient_id, b.age FROM {JOIN.replace('{kind}', '')})": None,
}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(5, 40), tmp_path_factory.mktemp("searched"))


@pytest.fixture
def count_without_pairs(snapshot, monkeypatch):
    """Return a function that executes a count, and checks its value and that it lists no pairs."""
    monkeypatch.setattr(joins, "_list_pairs", None)

    def execute_count(sql):
        plan = compile_sql(sql, 1000)
        count = prepare_quickly(plan, snapshot).execute({})[0]
        assert count == database.execute(sql).fetchone()[0], sql
        assert plan.cost_class == "linear" or (plan.cost_class == "duckdb" and "::VARCHAR" in sql)
        return count

    with load_plain_database(snapshot) as database:
        yield execute_count


@pytest.mark.parametrize("source", SOURCES)
def test_generated_links(source, count_without_pairs):
    choose, counts = random.Random(source).choice, set()
    # If only the right side is read, the sides are exchanged.
    options = (RANGES, SOURCES[source]) if SOURCES[source] else (RANGES[:4], EXCLUSIONS)
    for _ in range(40):
        link, kind = " AND ".join(map(choose, (EQUALITIES, *options))), choose(["", "LEFT"])
        counts.add(
            count_without_pairs("SELECT count(*) FROM " + source.format(link=link, kind=kind))
        )
    assert len(counts) > 5


WITHIN_A_WEEK = "b.admit_date <= a.admit_date + 7"
GROUP_TESTS = [
    "max(CASE WHEN b.patient_id IS NOT NULL THEN 1 ELSE 0 END) = 1",
    *("bool_or(b.visit_id IS NOT NULL)", "bool_and(b.hba1c IS NULL)", "count(*) = 1"),
    *(
        "count(b.patient_id) > 1",
        "max(coalesce(b.hba1c, 7)) = 7",
        "arg_min(b.age, b.visit_id) > 50",
    ),
    f"max(CASE WHEN {WITHIN_A_WEEK} THEN 1 ELSE 0 END) = 0",
    f"sum(CASE WHEN {WITHIN_A_WEEK} AND b.age > 9 THEN 3 ELSE 2 END) % 3 = 2",
    f"count(CASE WHEN {WITHIN_A_WEEK} THEN 1 END) = 1",
    f"min(CASE WHEN {WITHIN_A_WEEK} THEN b.age END) > 50",
    f"bool_or({WITHIN_A_WEEK})",
    "NOT bool_and(b.hba1c = a.hba1c)",
    "count(*) FILTER (b.diagnosis_code = a.diagnosis_code) > 0",
    "avg(b.hba1c) > max(a.hba1c)",
    "first(b.hba1c - a.hba1c ORDER BY b.admit_date - a.admit_date DESC, b.visit_id) > 0",
]
NEXT_VISIT = "row_number() OVER (PARTITION BY a.visit_id ORDER BY b.admit_date, b.visit_id)"
SPELLINGS = [
    *(f"SELECT count(*) FROM (SELECT 1 {BY_VISIT} HAVING {test})" for test in GROUP_TESTS),
    *(
        f"SELECT count(DISTINCT {value}) FROM {JOIN}"
        for value in (
            "b.patient_id",
            "CASE WHEN b.hba1c IS NULL THEN a.patient_id END",
            f"CASE WHEN {WITHIN_A_WEEK} THEN a.patient_id END",
            "CASE WHEN b.visit_id IS NOT NULL THEN a.visit_id END",
        )
    ),
    "SELECT count(DISTINCT a.visit_id) FILTER (b.patient_id IS NULL), count(DISTINCT a.visit_id), "
    f"count(DISTINCT b.patient_id) FROM {JOIN}".replace("{kind}", "LEFT"),
    f"SELECT count(DISTINCT a.visit_id) FROM {JOIN} WHERE b.age > 9",
    f"SELECT count(DISTINCT b.visit_id) FROM {JOIN} WHERE b.age > 9",
    f"SELECT count(x) FROM (SELECT b.hba1c - a.hba1c AS x FROM {JOIN} QUALIFY {NEXT_VISIT} = 1)",
    f"SELECT count(x) FROM (SELECT b.hba1c + 1 AS x, {NEXT_VISIT} AS n FROM {JOIN}) WHERE n = 1",
]


@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
@pytest.mark.parametrize("template", SPELLINGS)
def test_common_spellings(template, kind, count_without_pairs):
    link = "b.admit_date > a.admit_date AND b.admit_date <= a.admit_date + INTERVAL 90 DAY"
    assert count_without_pairs(template.format(link=link, kind=kind)) > 0


def test_a_constant_table_stays_the_right_input(snapshot):
    sql = """SELECT n, count(DISTINCT patient_id) FROM visits a JOIN visits b USING (patient_id)
        JOIN (VALUES (90), (150)) t(n) ON a.age + b.age > n GROUP BY n ORDER BY n"""
    with load_plain_database(snapshot) as database:
        expected = [count for _, count in database.execute(sql).fetchall()]
    assert (
        executor.prepare_statistic(compile_sql(sql), snapshot).execute({})[:2].tolist() == expected
    )


class JoinConsumerGenerator(QueryGenerator):
    """Generates a join, and then an operator that may not need its pairs."""

    def draw_step_count(self):
        return 0

    def generate_items(self, columns, count):
        items = self.random.sample(sorted(columns.items()), min(len(columns), count))
        return [*items, (self.generate_condition(columns, 0), "boolean")]

    def generate_sql(self):
        self.add_join()
        self.choose(self.add_group, self.add_group, self.add_window, self.add_projection)()
        return super().generate_sql()


@pytest.mark.parametrize("first_seed", [0, 10_000])
def test_a_rewrite_keeps_the_values(first_seed, snapshot):
    def generate_unbounded_case(seed):
        statistic, plan, parameters = generate_case(seed, True, JoinConsumerGenerator)
        return statistic.sql, remove_bound(plan), parameters

    rewritten_count, seeds = 0, itertools.count(first_seed)
    while rewritten_count < 10:
        sql, plan, parameters = generate_unbounded_case(seed := next(seeds))
        with patch.object(PairRewriter, "rewrite_aggregation", lambda _, aggregation: aggregation):
            _, original, _ = generate_unbounded_case(seed)
        if plan != original:
            length = sum(item.table.value_count for item in plan.aggregations)
            actual, expected = (
                executor.prepare_statistic(item, snapshot).execute(parameters)[:length].tolist()
                for item in (plan, original)
            )
            assert actual == expected, sql
            rewritten_count += 1
