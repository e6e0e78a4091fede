"""A stored plan is used only for the statistic, schema and compiler that produced it."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import Statistic
from riverbend.protocol.schema import load_default_schema
from riverbend.query import plan_files
from riverbend.query.compiler import compile_statistic
from tests.examples import EXAMPLE_PATHS

SCHEMA = load_default_schema()
COUNT = Statistic(sql="SELECT count(*) AS n FROM visits", max_rows_per_patient=1)


def is_compiled(directory, statistic=COUNT, schema=SCHEMA, version=b"1"):
    """Require the right plan, and tell whether load_plan had to compile it."""
    with mock.patch.object(plan_files, "compile_statistic", wraps=compile_statistic) as compiler:
        plan = plan_files.load_plan(statistic, schema, directory, version)
    assert repr(plan) == repr(compile_statistic(statistic, schema))
    return compiler.called


@pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_example_is_compiled_once(path, tmp_path):
    statistic = load_request_draft(path).statistic
    assert [is_compiled(tmp_path, statistic) for _ in range(2)] == [True, False]


@pytest.mark.parametrize(
    "change",
    [
        {"statistic": replace(COUNT, max_rows_per_patient=2)},
        {"schema": replace(SCHEMA, columns=SCHEMA.columns[::-1])},
        {"version": b"2"},
    ],
    ids=lambda change: next(iter(change)),
)
def test_other_inputs_replace_the_plan_in_a_shared_file(change, tmp_path, monkeypatch):
    monkeypatch.setattr(plan_files, "_MAX_FILE_COUNT", 1)
    assert is_compiled(tmp_path)
    assert is_compiled(tmp_path, **change)
    assert len(list(tmp_path.iterdir())) == 1


@pytest.mark.parametrize(
    "damage", [lambda data: data[:-1], lambda data: data.replace(b"max_rows\x01", b"max_rows\x02")]
)
def test_damaged_file_is_rewritten(damage, tmp_path):
    is_compiled(tmp_path)
    [path] = tmp_path.iterdir()
    path.write_bytes(damage(path.read_bytes()))
    assert [is_compiled(tmp_path) for _ in range(2)] == [True, False]


def test_unwritable_directory_only_costs_compilations(tmp_path):
    (tmp_path / "file").touch()
    assert [is_compiled(tmp_path / "file") for _ in range(2)] == [True, True]
