"""Group keys and grouping sets that repeat each other."""

from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_cutoff_notices
from tests.query.harness import NOISELESS_EPSILON, compile_sql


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
