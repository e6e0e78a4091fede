"""The compiler runs in a child process, once for each IR, and its failures are contained."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from riverbend.engine.compiled import object_files
from riverbend.engine.compiled.executor import compile_plan
from riverbend.engine.compiled.object_files import CompilerError
from riverbend.engine.compiled.program import emit_program
from riverbend.engine.reference import executor as reference
from riverbend.query.compiler import compile_statistic
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, make_statistic

SQL = "SELECT sex, count(*) FROM visits WHERE age > {} GROUP BY 1"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(1), tmp_path_factory.mktemp("objects"))


@pytest.fixture
def compilations(monkeypatch):
    sources, compile_in_child = [], object_files.compile_in_child

    def record_source(source, *arguments):
        sources.append(source)
        return compile_in_child(source, *arguments)

    monkeypatch.setattr(object_files, "compile_in_child", record_source)
    return sources


def assert_compiled_values(age, snapshot, directory):
    plan = compile_sql(SQL.format(age))
    expected = reference.prepare_statistic(plan, snapshot).execute({})
    assert expected.any()
    np.testing.assert_array_equal(compile_plan(plan, {}, snapshot, directory).execute({}), expected)


def test_concurrent_callers_compile_once(snapshot, tmp_path, compilations):
    source = emit_program(compile_sql(SQL.format(40)), {}, snapshot, "portable").source
    with ThreadPoolExecutor(3) as pool:
        arguments = source, "portable", tmp_path, 60
        results = [pool.submit(object_files.load_object_code, *arguments) for _ in range(3)]
    assert len({result.result() for result in results}) == len(compilations) == 1


@pytest.mark.parametrize("damage", ["flipped bit", "truncated", "other plan"])
def test_a_file_that_is_not_the_plans_code_is_compiled_again(
    damage, snapshot, tmp_path, compilations
):
    for name, age in (("own", 40), ("other", 70), ("own", 40)):
        assert_compiled_values(age, snapshot, tmp_path / name)
    assert len(compilations) == 2
    (path,), (other_path,) = (list((tmp_path / name).iterdir()) for name in ("own", "other"))
    content = bytearray(path.read_bytes())
    content[len(content) // 4] ^= 1
    contents = {"truncated": path.read_bytes()[:-1], "other plan": other_path.read_bytes()}
    path.write_bytes(contents.get(damage, content))
    for _ in range(2):
        assert_compiled_values(40, snapshot, tmp_path / "own")
    assert len(compilations) == 3


def test_an_unusable_directory_only_costs_a_compilation(snapshot, tmp_path):
    (tmp_path / "file").touch()
    assert_compiled_values(40, snapshot, tmp_path / "file")


@pytest.mark.parametrize(
    ("code", "timeout_seconds", "message"),
    [
        ("import os; os.kill(os.getpid(), 9)", 60, "status -9"),
        ("print('half of an object'); raise SystemExit('LLVM ERROR')", 60, "status 1: LLVM ERROR"),
        ("import time; time.sleep(600)", 0.2, "took over"),
        ("while True: pass", 0.2, "took over"),
    ],
)
def test_a_failed_compiler_raises_and_stores_nothing(
    code, timeout_seconds, message, snapshot, tmp_path, monkeypatch
):
    with monkeypatch.context() as patch, pytest.raises(CompilerError, match=message):
        patch.setattr(object_files, "COMPILER_COMMAND", (sys.executable, "-c", code))
        plan = compile_sql(SQL.format(40))
        compile_plan(plan, {}, snapshot, tmp_path, timeout_seconds=timeout_seconds)
    assert_compiled_values(40, snapshot, tmp_path)


def test_a_wait_for_a_core_is_no_timeout(monkeypatch):
    """The child shares one core with a busy process that has 68 times its weight."""
    code = """if True:
        import os, time
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        end_time = time.monotonic() + 3
        if not os.fork():
            os.closerange(0, 3)
        else:
            os.nice(19)
            print("object", flush=True)
        while time.monotonic() < end_time:
            pass"""
    monkeypatch.setattr(object_files, "COMPILER_COMMAND", (sys.executable, "-S", "-c", code))
    assert object_files.compile_in_child("", "portable", 2) == b"object\n"


def test_the_ir_has_no_text_and_depends_on_no_row(snapshot, tmp_path):
    statistic = make_statistic(
        """SELECT left(diagnosis_code, 3) AS secret_key, count(*) AS secret_count FROM visits
          WHERE (lower(procedure_code) LIKE '%secret%' OR diagnosis_code IN $secret_codes)
            AND diagnosis_code <> 'secret' AND age > $secret_age GROUP BY 1""",
        parameters={
            "secret_codes": {"type": "text[]", "values": ["E11.9", "secret code"]},
            "secret_age": {"type": "int", "min": 0, "max": 99},
        },
        keys={"secret_key": {"values": ["E11", "sec"]}},
    )
    rows = [row | {"diagnosis_code": f"E{i}"} for i, row in enumerate(generate_rows(2, 100))]
    other = write_rows(rows, tmp_path)
    assert len(other.columns["diagnosis_code"].dictionary) > 2 * 256
    plan = compile_statistic(statistic, snapshot.schema)
    for name in ("avx512", "avx2", "portable"):
        first, second = (
            emit_program(plan, statistic.parameters, x, name) for x in (snapshot, other)
        )
        assert first.source == second.source
        assert not any(text in first.source for text in ("secret", "E11", "diagnosis", "visits"))
