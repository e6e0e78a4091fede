"""A child process changes no result, and its failure changes none either."""

import json
import subprocess
import sys

import numpy as np
import pytest

from riverbend.aggregator.combine import find_plain_scan
from riverbend.aggregator.combiner import Combination, Combiner
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import encode_parameters
from riverbend.protocol.encoding import encode
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.examples import EXAMPLE_PATHS

# A new process, since a process that has imported NumPy does not fork.
SCRIPT = """
import json, os, signal, sys
from riverbend.aggregator import combiner as module
from riverbend.protocol.encoding import decode

def refuse_fork():
    raise BlockingIOError

module.count_cores = lambda: 2
fault, tables = sys.argv[1], []
if fault == "fork_fails":
    os.fork = refuse_fork
if fault == "sigchld_ignored":
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for combination in decode(sys.stdin.buffer.read(), list[module.Combination]):
    combiner = module.Combiner()
    combiner.fork_child()
    if fault == "child_killed":
        os.kill(combiner._child_pid, signal.SIGKILL)
    tables.append(repr(combiner.combine_partials(combination)))
    combiner.close()
try:
    os.waitpid(-1, os.WNOHANG)
except ChildProcessError:
    print(json.dumps({"tables": tables, "has_numpy": "numpy" in sys.modules}))
"""


def build_combination(source):
    draft = load_request_draft(source)
    release = compile_statistic(draft.statistic, load_default_schema()).release
    domains = draft.statistic.parameters
    values = {
        name: item.values[0] if item.values else item.minimum for name, item in domains.items()
    }
    partials = np.random.default_rng(0).integers(1, 10**5, (3, release.value_count)).tolist()
    parameters = encode_parameters(domains, values)
    return Combination(release, partials, draft.epsilon, domains, parameters)


def build_sql_combination(sql):
    parameters = {"factor": {"type": "decimal", "min": "1.5", "max": 2}} if "$" in sql else {}
    limits = {"epsilon": 1, "max_runs": 1, "max_rows_per_patient": 1, "datasets": ["a/visits"]}
    return build_combination(
        {"title": "x", "purpose": "x", "sql": sql, "parameters": parameters} | limits
    )


def check_script(combinations, fault=""):
    """Compare the script's tables with this process's, and return whether it imported NumPy."""
    command = [sys.executable, "-c", SCRIPT, fault]
    process = subprocess.run(command, input=encode(combinations), capture_output=True)
    assert (process.returncode, process.stderr) == (0, b"")
    output = json.loads(process.stdout)
    assert output["tables"] == [repr(Combiner().combine_partials(item)) for item in combinations]
    return output["has_numpy"]


def test_child_gives_the_same_table_for_every_example():
    combinations = list(map(build_combination, EXAMPLE_PATHS))
    assert {bool(find_plain_scan(item.release)) for item in combinations} == {False, True}
    sql = "SELECT lower(sex), COUNT(*) * $factor, COUNT(*) > 5 FROM visits GROUP BY sex"
    assert not check_script([*combinations, build_sql_combination(sql)])


@pytest.mark.parametrize("fault", ["child_killed", "fork_fails", "sigchld_ignored"])
def test_fault_changes_no_result(fault):
    combination = build_sql_combination("SELECT AVG(age) FROM visits")
    assert check_script([combination], fault) == (fault != "sigchld_ignored")


def test_error_in_the_child_makes_the_parent_compute():
    """MessagePack cannot encode this integer."""
    sql = "SELECT CAST(COUNT(*) * 1e20 AS DECIMAL(38, 0)) FROM visits"
    assert check_script([build_sql_combination(sql)])
