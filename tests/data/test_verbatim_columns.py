"""A dataset's schema states the texts that its mapping keeps verbatim."""

import pytest

from riverbend import InvalidRequestError
from riverbend.query.analysis.unmatched_conditions import refuse_unmatched_conditions
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from tests.data.exports import create_value_schema, import_export
from tests.query.harness import make_statistic, run_noiseless


def count_code(directory, schema, mapping):
    content = (
        "person,value\n1,8140.0\n2,8140.0\n3,8500.3\n" if mapping else "person,value\n1,8140\n"
    )
    report = import_export(directory, schema, content, mapping)
    snapshot = open_snapshot(directory / report.snapshot_id)
    assert (snapshot.schema.declared_schema or snapshot.schema) == schema
    statistic = make_statistic(f"SELECT count(*) AS n FROM {schema.table} WHERE value = '8140.0'")
    plan = compile_statistic(statistic, snapshot.schema)
    refuse_unmatched_conditions({"a": plan}, {"a": snapshot.schema}, {})
    return run_noiseless(plan, snapshot, {}).rows[0]["n"]


def test_a_code_with_a_zero_fraction_is_counted_only_if_the_mapping_keeps_it(tmp_path):
    schema = create_value_schema(tmp_path, '"text"')
    assert count_code(tmp_path, schema, 'verbatim_columns = ["value"]') == 2
    with pytest.raises(InvalidRequestError, match="Import writes '8140'"):
        count_code(tmp_path, schema, "")
