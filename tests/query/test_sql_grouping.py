"""Group keys and grouping sets that repeat each other."""

import pytest

from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_cutoff_notices
from riverbend.system.errors import InvalidRequestError
from tests.query.harness import NOISELESS_EPSILON, assert_same_rows, compile_sql, run_plain
from tests.query.test_sql_cutoffs import run_statistic

TRANSITIONS = """SELECT a.visit_type, b.visit_type AS next_type, count(*) FROM visits a
    JOIN visits b ON a.patient_id = b.patient_id AND b.admit_date - a.admit_date BETWEEN 1 AND 30
    WHERE a.visit_type = 'inpatient' GROUP BY """


@pytest.mark.parametrize("group", ["1, 2", "CUBE (a.visit_type, b.visit_type)"])
def test_declaration_restricts_only_the_column_that_it_names(group, snapshot, plain_database):
    sql, keys = TRANSITIONS + group, {"visit_type": ["inpatient"]}
    table, _ = run_statistic(snapshot, sql, 2_000, keys=keys)
    expected = run_plain(plain_database, sql, {})[1]
    assert_same_rows(compile_sql(sql, 2_000, keys=keys), table, expected)


def test_declaration_with_every_value_orders_both_keys():
    values = compile_sql(TRANSITIONS + "ALL").release.tables[0].keys[1].values[::-1]
    plan = compile_sql(TRANSITIONS + "ALL", keys={"visit_type": list(values)})
    assert [key.values for key in plan.release.tables[0].keys] == [values, values]


def test_declaration_that_names_a_key_and_another_column_is_refused():
    sql = "SELECT upper(visit_type) AS visit_type, count(*) FROM visits GROUP BY visit_type"
    with pytest.raises(InvalidRequestError, match="names both a key and an output column"):
        compile_sql(sql, keys={"visit_type": ["INPATIENT"]})


def test_equivalent_keys_share_the_declaration_of_either_name():
    sql = """SELECT age + 1 AS a, visits.age + 1 AS b, count(*) FROM visits GROUP BY a, b"""
    (key,) = compile_sql(sql, keys={"b": {"values": [3, 4]}}).release.tables[0].keys
    assert key.values == (3, 4)


def test_grouping_sets_have_one_notice_with_their_largest_count():
    sql = "SELECT sex, visit_type, count(*) AS n FROM visits GROUP BY ROLLUP (sex, visit_type)"
    release = compile_sql(sql).release
    partial = [0] * (release.value_count - 3) + [70, 72, 71]
    (notice,) = list_cutoff_notices(combine_cutoff_counts(release, [partial], NOISELESS_EPSILON))
    assert "About 72 patients" in notice
