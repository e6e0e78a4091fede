"""The examples and the lists in docs/sql.md are true."""

import re
import tomllib
from decimal import Decimal
from pathlib import Path

import pytest

from riverbend.model import release, statistic
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query import limits
from riverbend.query.compiler import compile_statistic
from tests.query.harness import (
    assert_same_rows,
    compile_sql,
    remove_bound,
    run_noiseless,
    run_plain,
)

PAGE = (Path(__file__).parents[2] / "docs" / "sql.md").read_text()


def list_blocks(language):
    return re.findall(rf"```{language}\n(.*?)```", PAGE, re.DOTALL)


@pytest.mark.parametrize("sql", list_blocks("sql"), ids=lambda sql: sql[:30])
def test_sql_block_equals_plain_duckdb(sql, snapshot, plain_database):
    plan = compile_sql(sql)
    table = run_noiseless(remove_bound(plan), snapshot, {})
    _, expected_rows = run_plain(plain_database, sql, {})
    assert_same_rows(plan, table, expected_rows, allows_filled_cells="OVER" in sql)


def test_request_and_declarations_are_valid():
    request, *sections = (tomllib.loads(text, parse_float=Decimal) for text in list_blocks("toml"))
    plan = compile_statistic(load_request_draft(request).statistic, load_default_schema())
    assert plan.release.tables[0].keys[0].values == (0, 20, 40, 60, 80, 100)
    for section in sections:
        assert load_request_draft(request | section) != load_request_draft(request)


def test_each_limit_is_listed():
    listed = {
        int(text.replace(",", "")) for text in re.findall(r"\d[\d,]*", PAGE.split("## Limits")[1])
    }
    internal = ("MAX_PARSER_STEPS", "MAX_INFERENCE_STEPS", "MAX_WORK_FACTORS", "MAX_LISTED_PAIRS")
    values = [
        getattr(limits, name) for name in dir(limits) if name.isupper() and name not in internal
    ]
    values += [statistic.MAX_SQL_LENGTH, statistic.MAX_CELLS, statistic.MAX_ROWS_PER_PATIENT]
    values += [release.MAX_CELL_TABLES, release.MAX_COMPONENTS, release.MAX_PARTIAL_VALUES]
    assert listed >= {*values, *limits.MAX_WORK_FACTORS[1:]}
