"""A running hospital with compiled_scans, whose compiler works, crashes, hangs or is missing."""

import pytest

from tests.owner.test_data_beyond_memory import Hospital

PATCH = """
import sys
from pathlib import Path

if any("compute.worker" in item for item in sys.orig_argv):
    from riverbend.engine import executor as interpreter
    from riverbend.engine.compiled import executor, object_files
    from riverbend.owner.compute import compiled_plans

    def log_calls(owner, name, label):
        function = getattr(owner, name)

        def call_logged(*arguments, **options):
            with Path(__file__).with_name("calls").open("a") as file:
                print(label, file=file)
            return function(*arguments, **options)

        setattr(owner, name, call_logged)

    def replace_compiler(code):
        object_files.COMPILER_COMMAND = sys.executable, "-S", "-c", code

    log_calls(executor.CompiledStatistic, "execute_batch", "compiled")
    log_calls(interpreter.PreparedStatistic, "execute_batch", "interpreted")
    log_calls(object_files, "compile_in_child", "compilation")
    # A saturated test machine may not start the compiler within the usual timeout.
    compiled_plans.COMPILER_TIMEOUT_SECONDS = 25
    {}
"""
FAULTS = {
    "crash": "replace_compiler('import os; os.abort()')",
    "hang": """replace_compiler('import time; time.sleep(600)')
    compiled_plans.COMPILER_TIMEOUT_SECONDS = 0.3""",
    # As if the only replica that could compile the plan had failed after planning it.
    "missing after planning": """find_plan = compiled_plans.CompiledPlans.find_plan
    compiled_plans.CompiledPlans.find_plan = lambda *arguments: (
        None if sys._getframe(2).f_code.co_name == '_compute_partials' else find_plan(*arguments)
    )""",
}


def answer_runs(create_cluster, directory, monkeypatch, fault, **changes):
    """Check the answers of ten runs, and return the workers' calls."""
    patch = PATCH.format(fault)
    hospital = Hospital(
        create_cluster, directory, monkeypatch, 1, patch, compiled_scans=True, **changes
    )
    process_ids = list(map(hospital.cluster.get_pid, hospital.names))
    hospital.check_answers(hospital.approve_request())
    assert list(map(hospital.cluster.get_pid, hospital.names)) == process_ids
    return (directory / "calls").read_text().split()


@pytest.mark.parametrize("scan_rounds", [False, True])
def test_compiled_code_answers_all_runs(scan_rounds, create_cluster, tmp_path, monkeypatch):
    calls = answer_runs(create_cluster, tmp_path, monkeypatch, "", scan_rounds=scan_rounds)
    assert set(calls) == {"compilation", "compiled"}
    # Once on each node at most.
    assert calls.count("compilation") <= 3


@pytest.mark.parametrize("fault", FAULTS)
def test_the_interpreter_answers_without_the_compiler(fault, create_cluster, tmp_path, monkeypatch):
    calls = answer_runs(create_cluster, tmp_path, monkeypatch, FAULTS[fault])
    assert set(calls) == {"compilation", "interpreted"}
