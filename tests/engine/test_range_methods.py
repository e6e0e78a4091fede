"""The shortcuts of frames and searched joins equal DuckDB, also for patients with many rows."""

import datetime
import random

import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.vectors import DOUBLE_OPCODES, count_earlier_bits, create_indexes, to_numpy
from riverbend.query.compiler import compile_statistic
from tests.engine.test_engine_differential import assert_same_values
from tests.engine.test_engine_operators import ORDER, assert_same_columns
from tests.engine.test_skipped_work import SOON, count_visits, record_calls
from tests.privacy.test_large_patients import SCHEMA
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import make_statistic

MATCHES = "FROM visits b WHERE b.patient_id = a.patient_id"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    """Many rows of a patient have equal dates, and their identifiers are in random order."""
    row_counts, generator = [*range(1, 40), *range(1, 40), 300, 2000], random.Random(0)
    days = [
        15 * generator.randrange(count // 2 + 2) % 4001
        for count in row_counts
        for _ in range(count)
    ]
    dates = [datetime.date(2016, 1, 1) + datetime.timedelta(day) for day in days]
    identifiers = generator.sample(range(len(dates)), len(dates))
    directory = tmp_path_factory.mktemp("ranges")
    return write_patients(directory, row_counts, admit_date=dates, visit_id=identifiers)


@pytest.mark.parametrize("max_rows", [1, 20, 1000])
@pytest.mark.parametrize(
    "link", [SOON, "b.admit_date <> a.admit_date", "b.admit_date < a.admit_date"]
)
def test_kept_pairs(link, max_rows, snapshot):
    sql = f"""SELECT a.sex, count(*), sum(a.age), sum(b.age) FROM visits a JOIN visits b
        USING (patient_id) WHERE {link} AND b.visit_type <> 'outpatient' GROUP BY 1"""
    plan = compile_statistic(make_statistic(sql, max_rows_per_patient=max_rows), SCHEMA)
    assert assert_same_values(plan, snapshot, {}).any()


@pytest.mark.parametrize(
    "link",
    [
        SOON,
        "b.admit_date <= a.admit_date",
        f"{SOON} AND b.visit_type = a.visit_type",
        "b.age < a.age",
    ],
)
def test_the_last_row_of_a_range(link, snapshot):
    orders = [
        "b.admit_date DESC",
        "b.admit_date DESC, b.visit_id DESC",
        "b.admit_date DESC, b.visit_id",
        "b.admit_date DESC, b.total_cost",
        "year(b.admit_date) DESC",
    ]
    items = [f"first(b.total_cost ORDER BY {order})" for order in orders]
    items += ["arg_max(b.systolic_bp, b.admit_date)", "max(b.systolic_bp)", "min(b.total_cost)"]
    columns = [f"(SELECT {item} {MATCHES} AND {link})" for item in items]
    assert_same_columns(snapshot, columns, "FROM visits a WHERE age % 4 = 0")


def test_the_latest_value_needs_no_sort_and_searches_only_rows_with_a_value(snapshot, monkeypatch):
    sql = f"""SELECT count(*) FROM visits a
        WHERE (SELECT arg_max(b.systolic_bp, b.admit_date) {MATCHES} AND {SOON}) > 120"""
    monkeypatch.setattr(kernels, "sort_spans", None)
    calls = record_calls(sql, snapshot, "search_ranges", monkeypatch)
    lengths = {keys: keys.length for keys, *_ in calls}.values()
    assert sum(lengths) == count_visits(snapshot, "systolic_bp IS NOT NULL")


@pytest.mark.parametrize("link", ["true", SOON])
def test_aggregates_of_a_join_with_common_and_separate_conditions(link, snapshot):
    for items in (
        "avg(b.systolic_bp)",
        "max(b.hba1c) - min(b.systolic_bp)",
        "count(b.systolic_bp) + count(*)",
        "count(b.systolic_bp) FILTER (b.age > a.age) + sum(b.systolic_bp) FILTER (b.age > 30)",
    ):
        column = f"(SELECT {items} {MATCHES} AND {link})"
        assert_same_columns(snapshot, [column], "FROM visits a WHERE age % 4 = 0")


@pytest.mark.parametrize("length", [0, 1, 63, 64, 65, 128, 1000])
def test_count_earlier_bits(length, instruction_set):
    indexes = sorted(random.Random(length).sample(range(length), length // 2))
    bits = kernels.set_bits(create_indexes(indexes), 0, length)
    [counts] = count_earlier_bits(bits, [create_indexes(range(length + 1))])
    expected = [sum(index < end for index in indexes) for end in range(length + 1)]
    assert to_numpy(counts).tolist() == expected


@pytest.mark.parametrize(
    ("start", "end"), [(0, 0), (1, 0), (2, 0), (6, 2), (12, 0), (12, 12), (13, 0)]
)
@pytest.mark.parametrize("window", [ORDER, "PARTITION BY patient_id, sex ORDER BY age, visit_id"])
def test_extremes_of_trailing_rows(window, start, end, snapshot):
    frame = f"OVER ({window} ROWS BETWEEN {start} PRECEDING AND {end} PRECEDING)"
    items = "min(systolic_bp)", "max(total_cost)", "max(hba1c / 3)", "min(age) FILTER (sex = 'F')"
    assert_same_columns(snapshot, [f"{item} {frame}" for item in items], "FROM visits")


def group_by_window(function, window):
    return f"""FROM (SELECT *, {function} OVER ({window}) AS episode FROM visits)
        WHERE age % 5 > 0 GROUP BY patient_id, episode"""


@pytest.mark.parametrize(
    "window",
    [
        "PARTITION BY patient_id ORDER BY admit_date",
        "PARTITION BY patient_id ORDER BY admit_date DESC",
        "PARTITION BY patient_id, year(admit_date) ORDER BY admit_date",
        f"{ORDER} ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
        f"{ORDER} ROWS BETWEEN 3 PRECEDING AND CURRENT ROW",
    ],
)
def test_groups_by_a_running_value(window, snapshot):
    for function in (
        "sum((visit_type = 'emergency')::INT)",
        "sum(length_of_stay % 3 - 1)",
        "sum(length_of_stay)",
        "count(hba1c)",
        "max(length_of_stay)",
        "max(systolic_bp)",
        "min(length_of_stay)",
        "dense_rank()",
    ):
        clauses = group_by_window(function, window)
        assert_same_columns(snapshot, ["count(*)", "sum(age)"], clauses)


def test_groups_by_a_running_count_are_adjacent(snapshot, monkeypatch):
    for name in ("number_groups", "sort_spans"):
        monkeypatch.setattr(kernels, name, None)
    clauses = group_by_window("sum(CASE WHEN visit_type = 'emergency' THEN 1 ELSE 0 END)", ORDER)
    assert_same_columns(snapshot, ["count(*)", "sum(age)"], clauses)


def test_combinations_of_means(snapshot):
    a, b = "avg(hba1c) FILTER (age % 2 = 0)", "avg(total_cost) FILTER (visit_type = 'emergency')"
    quotient = "sum(age) / sum(length_of_stay)"
    columns = [f"{a} - {b}", f"abs({a} * {quotient}) + 0.5", f"{a} / {b}", f"({a} - {b}) / 0"]
    columns += [f"({b} * 1e300 * 1e300 + {a}) IS NULL", f"round(sum(age) / 7 * 7) + {quotient}"]
    assert_same_columns(snapshot, columns, "FROM visits GROUP BY patient_id, year(admit_date)")


def test_a_difference_of_means_takes_two_divisions(snapshot, monkeypatch):
    sql = """SELECT count(d), avg(least(greatest(d, -5), 5)) FILTER (d IS NOT NULL) FROM (
        SELECT avg(hba1c) FILTER (age % 2 = 0) - avg(hba1c) FILTER (age % 2 = 1) AS d
        FROM visits GROUP BY patient_id)"""
    calls = record_calls(sql, snapshot, "compute_doubles", monkeypatch)
    opcode = DOUBLE_OPCODES.index("divide")
    counts = (length * sum(to_numpy(program)[::4] == opcode) for length, _, program, *_ in calls)
    assert 0 < sum(counts) <= 2 * snapshot.patient_count
