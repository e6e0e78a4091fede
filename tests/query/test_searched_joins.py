"""A join in the cost class linear lists no pairs, and equals DuckDB on the original SQL."""

import random

import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
from riverbend.engine.operators import ranges
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, load_plain_database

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


@pytest.mark.parametrize("source", SOURCES)
def test_a_searched_join_lists_no_pairs(source, snapshot, monkeypatch):
    pair_counts, list_ranges = [], ranges.list_ranges

    def record_pairs(lows, lengths, patient_count):
        pair_counts.append(kernels.sum_values(lengths))
        return list_ranges(lows, lengths, patient_count)

    monkeypatch.setattr(ranges, "list_ranges", record_pairs)
    monkeypatch.setattr(ranges, "MAX_TESTED_PAIRS_PER_ROW", 0)
    choose, counts = random.Random(source).choice, set()
    with load_plain_database(snapshot) as database:
        for _ in range(40):
            # If only the right side is read, the sides are exchanged.
            options = (RANGES, SOURCES[source]) if SOURCES[source] else (RANGES[:4], EXCLUSIONS)
            link = " AND ".join(map(choose, (EQUALITIES, *options)))
            sql = "SELECT count(*) FROM " + source.format(link=link, kind=choose(["", "LEFT"]))
            plan = compile_sql(sql, 1000)
            count = executor.prepare_statistic(plan, snapshot).execute({})[0]
            assert (count,) == database.execute(sql).fetchone(), sql
            assert (plan.cost_class, sum(pair_counts)) == ("linear", 0), sql
            counts.add(count)
    assert len(counts) > 5
