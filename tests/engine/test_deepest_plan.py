"""A process that only loads a plan can execute the deepest one that the compiler accepts."""

import subprocess
import sys

import pytest

from riverbend.protocol.encoding import encode
from riverbend.system.errors import InvalidRequestError
from tests.engine.test_error_recovery import create_chain
from tests.engine.test_repeated_subexpressions import count_with_duckdb
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

EXECUTE_PLAN = """
import sys
from riverbend.engine.executor import prepare_statistic
from riverbend.protocol.encoding import decode
from riverbend.query.limits import raise_recursion_limit
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import open_snapshot
raise_recursion_limit()
plan = decode(sys.stdin.buffer.read(), Plan)
print(prepare_statistic(plan, open_snapshot(sys.argv[1])).execute({})[0])
"""


def create_sql(step, step_count):
    """DuckDB breaks ties in any order, so the ordering has none that affect the result."""
    return create_chain(step, step_count).replace("ORDER BY x", "ORDER BY x, age")


def test_the_engine_executes_a_chain_at_the_depth_limit(tmp_path):
    step, snapshot = "x" + " % 991" * 10, write_rows(generate_rows(1), tmp_path)
    with pytest.raises(InvalidRequestError, match="over the limit of 600"):
        compile_sql(create_sql(step, 60))
    plan = compile_sql(create_sql(step, 59))
    command = [sys.executable, "-c", EXECUTE_PLAN, snapshot.directory]
    output = subprocess.check_output(command, input=encode(plan))
    assert int(output) == count_with_duckdb(create_sql("x % 991", 1), snapshot)
