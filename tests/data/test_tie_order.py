"""An added column does not change the stored order of a patient's rows, which breaks ties."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError
from riverbend.model.schema import Column, load_schema
from riverbend.model.tie_order import keep_tie_order, list_sort_columns
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.test_engine_differential import assert_same_values
from tests.query.generator import build_batch, generate_rows
from tests.query.harness import make_statistic

SQL = """SELECT sum(age) FROM (SELECT age FROM visits
    QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1)"""


@pytest.mark.parametrize("belongs_to_patient", [False, True])
def test_an_identifier_above_visit_id_breaks_no_tie(tmp_path, belongs_to_patient):
    schema, row = load_default_schema(), generate_rows(0)[0]
    batch = build_batch([row | {"visit_id": i, "age": 40 + i} for i in (0, 1)], schema)
    batch = batch.add_column(0, "other_id", pa.array([20, 10]))
    column = Column("other_id", "identifier", belongs_to_patient=belongs_to_patient)
    schema = keep_tie_order(replace(schema, columns=(column, *schema.columns)), schema)
    snapshot = open_snapshot(tmp_path / write_snapshot([batch], schema, tmp_path))
    plan = compile_statistic(make_statistic(SQL), schema)
    assert assert_same_values(plan, snapshot, {}, SQL)[0] == 40


def test_reordered_columns_keep_the_order_of_rows():
    schema = load_schema("omop")
    tables = tuple(replace(table, columns=table.columns[::-1]) for table in schema.tables)
    kept = keep_tie_order(replace(schema, tables=tables), schema)
    assert list(map(list_sort_columns, kept.tables)) == list(map(list_sort_columns, schema.tables))
    assert keep_tie_order(schema, schema) == schema


def test_another_order_column_needs_a_stated_tie_order():
    schema = load_default_schema()
    with pytest.raises(InvalidRequestError, match=r"order_column age .* tie_order"):
        keep_tie_order(replace(schema, order_column="age"), schema)
    stated = replace(schema, order_column="age", tie_order=("sex",))
    assert list_sort_columns(keep_tie_order(stated, schema))[:3] == ["age", "sex", "visit_id"]
