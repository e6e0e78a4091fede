"""Binding takes a time that no patient's texts change."""

import pytest

from riverbend.engine.compiled.ir import derived
from riverbend.engine.compiled.ir.inputs import TABLE_ALIGNMENT
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import MAX_OWN_TEXT_COUNT
from tests.engine.compiled.harness import assert_same_sql, compile_here
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

CODES = ", ".join(f"'X{number}'" for number in range(200))
PATTERNS = "(VALUES ('X1%', 1), ('X2%', 2), ('X21%', 3), ('I%', 4)) AS list(pattern, number)"
QUERIES = [
    f"SELECT count(*) FROM visits WHERE diagnosis_code IN ({CODES}, 'I10')",
    "SELECT count(*) FROM visits WHERE regexp_matches(diagnosis_code, '1.?$')",
    "SELECT count(*) FROM visits WHERE diagnosis_code > coalesce(procedure_code, 'B')",
    """SELECT sum(n) FROM (SELECT least(count(DISTINCT left(diagnosis_code, 2)), 9) AS n
      FROM visits GROUP BY patient_id)""",
    f"SELECT sum(number) FROM visits JOIN {PATTERNS} ON diagnosis_code LIKE pattern",
    "SELECT count(*) FROM visits WHERE diagnosis_code LIKE '%1%7'",
    f"SELECT count(*) FROM visits JOIN {PATTERNS} ON diagnosis_code LIKE '%' || pattern",
    f"SELECT count(*) FROM visits JOIN {PATTERNS} ON left(diagnosis_code, number) < pattern",
]


@pytest.fixture
def unpadded_binding():
    """Replaces the fixture that omits the padding."""


@pytest.fixture(scope="module")
def neighbours(tmp_path_factory):
    """The second snapshot has one more patient, with the most texts of her own."""
    rows = generate_rows(1, 60)
    rows += [row | {"diagnosis_code": f"W{index}"} for index, row in enumerate(rows[:100] * 3)]
    own_rows = [
        rows[0] | {"patient_id": 10**6, "visit_id": 10**9 + index, "diagnosis_code": f"X{index}"}
        for index in range(MAX_OWN_TEXT_COUNT)
    ]
    return [write_rows(x, tmp_path_factory.mktemp("rows")) for x in (rows, rows + own_rows)]


@pytest.mark.parametrize("sql", QUERIES, ids=range(len(QUERIES)))
def test_neighbours_have_equal_padded_times_and_cache_sizes(sql, neighbours, monkeypatch):
    def count_cost(function, *arguments, count=derived.count_cost):
        costs[-1].append((function.__name__, count(function, *arguments)))
        return costs[-1][-1][1]

    def call_padded(*arguments, call=derived.call_padded):
        start_time = clock[0]
        result, length = call(*arguments)
        assert clock[0] - start_time >= costs[-1][-1][1].seconds
        assert not hasattr(result, "__len__") or len(result) <= length + TABLE_ALIGNMENT
        return result, length

    def read_clock():
        clock[0] += 2**-13
        return clock[0]

    costs, clock, statistic = [], [0.0], make_statistic(sql, 3)
    with monkeypatch.context() as patch:
        patch.setattr(derived.time, "thread_time", read_clock)
        patch.setattr(derived, "count_cost", count_cost)
        patch.setattr(derived, "call_padded", call_padded)
        for snapshot in neighbours:
            costs.append([])
            plan = compile_statistic(statistic, snapshot.schema)
            compile_here(plan, {}, snapshot).execute({})
    assert costs[0] == costs[1]
    assert max(cost.length for _, cost in costs[0]) > 2000
    assert_same_sql(neighbours[1], sql, 3)


def test_an_exception_for_each_text_is_counted(neighbours, monkeypatch):
    def call_padded(function, arguments, lengths):
        cost = derived.count_cost(function, arguments, lengths)
        durations.append(cost.seconds / max(cost.length, 1))
        return function(*arguments), cost.length

    date, durations = "make_date(2020, ascii(procedure_code), 1)::VARCHAR", []
    sql = f"SELECT count(*) FROM visits WHERE length({date} || procedure_code) > 5"
    monkeypatch.setattr(derived, "call_padded", call_padded)
    plan = compile_statistic(make_statistic(sql), neighbours[0].schema)
    compile_here(plan, {}, neighbours[0]).execute({})
    # One exception was measured to take 45 microseconds.
    assert max(durations) > 45e-6


@pytest.mark.parametrize(
    "key", ["number", "number // 2", "duplicate"], ids=["distinct", "expression", "duplicates"]
)
def test_no_match_of_a_constant_table_is_lost(key, neighbours):
    branches = " ".join(f"WHEN {key} = {x} THEN diagnosis_code LIKE 'X{x}%'" for x in range(9))
    table = "(VALUES (0, 1), (1, 1), (2, 1), (3, 2)) AS list(number, duplicate)"
    sql = f"SELECT count(*) FROM visits JOIN {table} ON CASE {branches} END"
    assert_same_sql(neighbours[1], sql, 1000)
