import signal
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from riverbend.model.request_file import load_request_draft
from riverbend.owner.compute.planner import Planner, PlannerError
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError

ROOT = Path(__file__).parents[2]
REQUEST_PATHS = sorted([*ROOT.glob("examples/*/*.toml"), *ROOT.glob("benchmarks/holdout/*/*.toml")])
SCHEMA = load_default_schema()
# Importing DuckDB in pytest's own process may have started threads.
pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")


@pytest.fixture
def planner():
    planner = Planner()
    yield planner
    planner.stop_process()


def build_request(source):
    draft = load_request_draft(source)
    plan = compile_statistic(draft.statistic, SCHEMA)
    request = RequestDocument(
        author="rika", draft=draft, release=plan.release, columns_read=plan.columns_read
    )
    return request, plan


def run_script(script):
    prelude = (
        "import os, sys\nfrom riverbend.owner.compute.planner import Planner\nplanner = Planner()\n"
    )
    return subprocess.run([sys.executable, "-c", prelude + script], capture_output=True, text=True)


def test_plans_are_identical_to_those_compiled_in_process(planner):
    assert len(REQUEST_PATHS) > 40
    for path in REQUEST_PATHS:
        request, expected = build_request(path)
        # repr tells 1 from 1.0 and True, which compare equal.
        assert repr(planner.compile_request(request, SCHEMA)) == repr(expected), path


def test_release_that_does_not_follow_from_the_sql_is_refused(planner):
    request, _ = build_request(REQUEST_PATHS[0])
    other, _ = build_request(REQUEST_PATHS[1])
    for changes in ({"release": other.release}, {"columns_read": ()}):
        with pytest.raises(InvalidRequestError, match="does not follow from its SQL"):
            planner.compile_request(replace(request, **changes), SCHEMA)


def test_refusals_keep_their_message(planner):
    request, _ = build_request(REQUEST_PATHS[0])
    statistic = replace(request.draft.statistic, sql="SELECT age FROM visits")
    request = replace(request, draft=replace(request.draft, statistic=statistic))
    with pytest.raises(InvalidRequestError, match="must be aggregated across patients"):
        planner.compile_request(request, SCHEMA)


def test_unexpected_exception_gives_only_its_type(planner):
    with pytest.raises(PlannerError, match=r"^\w+Error$"):
        planner.execute_query(f"SELECT {2**100}")
    assert planner.execute_query("SELECT 1, 1.5::DOUBLE, 'a', NULL") == [(1, 1.5, "a", None)]


def test_process_starts_again_after_a_stop(planner):
    for length in (1, 3_000_000):
        assert planner.execute_query(f"SELECT repeat('a', {length})") == [("a" * length,)]
        planner.stop_process()


def test_delegated_queries_do_not_load_duckdb():
    result = run_script("""
from riverbend.model.expressions import TEXT, Call, Constant
from riverbend.query.render.evaluation import delegate_queries, evaluate_constants
with delegate_queries(planner.execute_query):
    print(evaluate_constants([Call("upper", (Constant("a", TEXT),), TEXT)], {}))
print("duckdb" in sys.modules)
""")
    assert result.stdout == "['A']\nFalse\n", result.stderr


def test_worker_module_imports_neither_sqlglot_nor_duckdb():
    script = (
        "import riverbend.owner.compute.worker\nprint({'sqlglot', 'duckdb'} & sys.modules.keys())"
    )
    assert run_script(script).stdout == "set()\n"


def test_planner_holds_no_descriptor_of_the_worker():
    result = run_script("""
read_end, write_end = os.pipe2(os.O_NONBLOCK)
planner.execute_query("SELECT 1")
os.close(write_end)
print(os.read(read_end, 1))
""")
    assert result.stdout == "b''\n", result.stderr


def test_killed_planner_ends_the_worker_instead_of_refusing_the_request():
    result = run_script(f"""
planner.execute_query("SELECT 1")
os.kill(planner._process_id, {signal.SIGKILL:d})
planner.execute_query("SELECT 1")
""")
    assert (result.returncode, result.stderr) == (1, "the planner is unavailable\n")
