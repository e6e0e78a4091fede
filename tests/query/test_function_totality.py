"""No function fails on any value, or depends on the other values of its column.

DuckDB chooses among implementations by a column's statistics, and by which arguments are constant.
"""

import itertools

import pytest

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    MAX_DATE,
    MIN_DATE,
    TEXT,
    Call,
    Column,
    Constant,
)
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.pattern_checks import PatternCheck
from riverbend.query.functions import SIGNATURES
from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import connect_duckdb, evaluate_constants
from riverbend.query.render.expression_sql import (
    render_expression,
    render_representation,
    render_value,
)

PLAIN_VALUES = {
    TEXT: ["", "A", "A81.0", "1", "2020-01-01", "a\r\n"],
    INTEGER: [-9, -2, 0, 1, 3, 30],
    DOUBLE: [0.0, -1.0, 2.5],
    DATE: [0, 18_321],
    BOOLEAN: [True],
}
EXTREME_VALUES = {
    TEXT: ["é", "\N{GRINNING FACE}x", "e\u0301İß", str(-(2**63)), "1e400", "infinity", "a\\"],
    INTEGER: [2**31, 2**32 + 1, 2**63 - 1, 1 - 2**63],
    DOUBLE: [1e308],
    DATE: [MIN_DATE, MAX_DATE],
    BOOLEAN: [False],
}
LIKES = list(
    itertools.product(
        ["A81.0\\", "A%\\", "A\\\\", "_\\", "a%", "A", "Aa", "aA", "A81.0İ"],
        ["\\", "", "ab", "é", "%", "_", "a", "A", "i"],
    )
)
REGEXPS = ["A", "(A)|(é)", "\\C", "(\\C)", "", "\\b", ".?", "("]
FORMATS = [(text,) for text in ("%Y-%m-%d", "%a %V %G", "%H:%M%z", "%c", "%j", "%Z", "%", "")]
UNITS = [("week",), ("month",), ("century",)]
PUBLIC_ARGUMENTS = {
    "like_escape": LIKES,
    "ilike_escape": LIKES,
    **dict.fromkeys(
        ["regexp_matches", "regexp_full_match"], tuple(itertools.product(REGEXPS, ["", "i"]))
    ),
    "regexp_extract": list(itertools.product(REGEXPS, [0, 2, 10])),
    "regexp_replace": list(itertools.product(REGEXPS, ["x", "\\1", "\\"], ["", "g"])),
    **dict.fromkeys(["strftime", "strptime"], FORMATS),
    **dict.fromkeys(["lpad", "rpad"], ((0,), (5,), (-1,))),
    **dict.fromkeys(["date_part", "date_trunc", "date_sub"], UNITS),
    "decimal_to_text": [(2,)],
}


def evaluate_on_table(call, columns, rows):
    types = [column.type for column in columns]
    values = ", ".join(f"({', '.join(map(render_value, row, types))})" for row in rows)
    names = ", ".join(column.name for column in columns)
    with connect_duckdb() as database:
        database.execute(f"CREATE TABLE t AS FROM (VALUES {values}) v({names})")
        sql = render_representation(render_expression(call, {}), call.type)
        return [value for (value,) in database.execute(f"SELECT {sql} FROM t").fetchall()]


@pytest.mark.parametrize("function", SIGNATURES)
def test_a_result_depends_only_on_its_arguments(function):
    types, result_type, _, public_indexes = SIGNATURES[function]
    columns = {
        index: Column(f"c{index}", item)
        for index, item in enumerate(types)
        if index not in public_indexes
    }

    def create_call(values):
        arguments = (
            Constant(values[index], item) if index in values else columns[index]
            for index, item in enumerate(types)
        )
        return Call(function, tuple(arguments), result_type)

    rows = list(itertools.product(*(PLAIN_VALUES[item.type] for item in columns.values())))
    extremes = list(
        itertools.product(
            *(PLAIN_VALUES[item.type][:2] + EXTREME_VALUES[item.type] for item in columns.values())
        )
    )
    accepted_count = 0
    for public_values in PUBLIC_ARGUMENTS[function] if public_indexes else [()]:
        constants = dict(zip(public_indexes, public_values, strict=True))
        call = create_call(constants)
        try:
            PatternCheck(DomainInference({})).check_arguments(call)
        except RefusalError:
            continue
        expected = evaluate_constants(
            [create_call(constants | dict(zip(columns, row, strict=True))) for row in rows], {}
        )
        for table in (rows, rows + extremes):
            results = zip(
                rows, evaluate_on_table(call, columns.values(), table), expected, strict=False
            )
            assert [item for item in results if item[1] != item[2]] == [], public_values
        accepted_count += 1
    assert accepted_count
