"""A column or a table that a request does not read does not change its release."""

import pytest
from msgspec.structs import replace

from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import Column, Schema, load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.release_equality import has_same_release
from tests.examples import EXAMPLE_PATHS, OMOP_EXAMPLE_PATHS
from tests.query.harness import compile_sql, make_statistic

ADDED_COLUMN = Column("added", "integer", maximum=99)


def change_unread_parts(schema):
    """Return schema with one more column and table, and all of them in reverse order."""
    if not schema.tables:
        return replace(schema, columns=(ADDED_COLUMN, *schema.columns[::-1]))
    names = (schema.privacy_unit, "visit_occurrence_id")
    columns = tuple(Column(name, "identifier") for name in names)
    added_table = replace(schema, table="added", columns=columns, tables=())
    return replace(schema, tables=(added_table, *map(change_unread_parts, schema.tables[::-1])))


@pytest.mark.parametrize("path", EXAMPLE_PATHS + OMOP_EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_each_example_keeps_its_release(path):
    statistic = load_request_draft(path).statistic
    schema = load_schema("omop" if path in OMOP_EXAMPLE_PATHS else "visits")
    approved = compile_statistic(statistic, schema)
    plan = compile_statistic(statistic, change_unread_parts(schema))
    assert has_same_release(plan, approved.release, approved.columns_read)
    assert plan.release == approved.release


@pytest.mark.parametrize(
    ("old", "new"),
    [("a - b", "b - a"), ("BY a", "BY b"), ("+ 1", "+ 2"), ("age >", "hba1c >"), ("'F'", "'M'")],
)
def test_any_other_difference_is_another_release(old, new):
    sql = """SELECT a - b + 1 AS result FROM (SELECT count(*) AS a, count(systolic_bp) AS b
        FROM visits WHERE age > 5 AND sex <> 'F' GROUP BY sex) ORDER BY a"""
    approved, plan = compile_sql(sql), compile_sql(sql.replace(old, new))
    assert not has_same_release(plan, approved.release, approved.columns_read)


def list_schemas_with_and_without_a_second_table():
    visits = load_schema("visits")
    added_table = Schema("added", "patient_id", (Column("patient_id", "identifier"),))
    return visits, Schema("clinic", "patient_id", (), tables=(added_table, visits))


@pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_a_second_table_may_be_added_or_removed(path):
    statistic = load_request_draft(path).statistic
    schemas = list_schemas_with_and_without_a_second_table()
    first, second = (compile_statistic(statistic, schema) for schema in schemas)
    assert has_same_release(first, second.release, second.columns_read)
    assert has_same_release(second, first.release, first.columns_read)


@pytest.mark.parametrize(
    "columns_read", [(), ("age",), ("visits.age", "visits.patient_id"), ("visits.age", "added.sex")]
)
def test_a_request_cannot_omit_a_column_that_it_reads(columns_read):
    statistic = make_statistic("SELECT count(*) FROM visits WHERE age > 5 AND sex = 'F'")
    for schema in list_schemas_with_and_without_a_second_table():
        plan = compile_statistic(statistic, schema)
        assert not has_same_release(plan, plan.release, columns_read)
