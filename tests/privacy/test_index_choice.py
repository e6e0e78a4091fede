"""Whether a scan uses an index follows from its SQL and the schema, and from no patient's rows."""

import pyarrow as pa
import pytest

from riverbend.engine.compiled.passes import BoundRun
from riverbend.engine.executor import prepare_statistic
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.harness import make_statistic

SCHEMA = """
table = "visits"
privacy_unit = "patient_id"
indexes = [{{ column = "drg"{} }}]

[columns]
patient_id = {{ type = "identifier" }}
drg = {{ type = "integer", min = 10, max = 999, nullable = true }}
"""


@pytest.mark.parametrize(
    ("declaration", "condition", "expected_count", "uses_index"),
    [
        ("", "drg = 999", 0, True),
        ("", "drg IN (11, 999)", 10, False),
        ("", "drg BETWEEN 998 AND 999", 0, False),
        ("", "drg = 999 OR drg IS NULL", 3, False),
        (", values = [999]", "drg = 999", 0, True),
        (", values = [999]", "drg IN (11, 999)", 10, False),
    ],
)
def test_a_code_that_only_one_patient_has_does_not_decide_the_use_of_an_index(
    tmp_path, declaration, condition, expected_count, uses_index
):
    (tmp_path / "schema.toml").write_text(SCHEMA.format(declaration))
    schema = load_schema(str(tmp_path / "schema.toml"))
    plan = compile_statistic(
        make_statistic(f"SELECT count(*) FROM visits WHERE {condition}"), schema
    )
    choices = []
    for added_codes in ([], [999]):
        codes = [10, 11, 12] * 10 + [None] * 3 + added_codes
        batch = pa.record_batch({"patient_id": range(len(codes)), "drg": codes})
        snapshot = open_snapshot(tmp_path / write_snapshot([batch], schema, tmp_path))
        statistic = prepare_statistic(plan, snapshot)
        assert statistic.execute({})[0] == expected_count + len(added_codes)
        choices.append(BoundRun(statistic, {}).partition)
    assert choices[0] == choices[1]
    assert bool(choices[0].layout.index_column) == uses_index
