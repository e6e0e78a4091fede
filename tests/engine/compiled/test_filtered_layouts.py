"""A filtered layout has few rows, and among them all that a run with any parameters needs."""

import datetime
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from riverbend.engine.compiled.filters.choice import choose_layout
from riverbend.engine.compiled.filters.row_tests import count_copies, create_set
from riverbend.engine.compiled.indexes import Partition
from riverbend.engine.compiled.morsels import Morsel, list_blocks
from riverbend.model.relations import Scan, walk_relation
from riverbend.query.compiler import compile_statistic
from riverbend.storage.tiles.filtered_layouts import FilteredLayout, RowTest
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    SEEDS_NAME,
    get_offsets_name,
    get_presence_name,
)
from tests.engine.compiled.filter_generator import DOMAINS, compare_statistics
from tests.engine.compiled.harness import assert_same_sql, assert_same_values
from tests.query import generator
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

ROWS = generate_rows(3, 200)
DYING_IDS = {row["patient_id"] for row in ROWS if row["discharge_status"] == "died"}
COUNT_SQL = "SELECT count(*) FROM visits WHERE "


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(ROWS, tmp_path_factory.mktemp("rows"))


def choose_for_sql(sql, schema):
    domains = {name: domain for name, domain in DOMAINS.items() if f"${name} " in f"{sql} "}
    statistic = make_statistic(sql, parameters=domains)
    plan = compile_statistic(statistic, schema)
    return choose_layout(plan, statistic.parameters, schema, {"visits": []})


@pytest.mark.parametrize("first_seed", [0, 25])
def test_generated_filters_give_the_values_of_duckdb(first_seed, tmp_path):
    counts = compare_statistics(range(first_seed, first_seed + 25), tmp_path)
    assert all(counts[name] for name in ("filtered", "partitioned", "required"))


@pytest.mark.parametrize(
    ("sql", "is_kept"),
    [
        (
            COUNT_SQL + "age > $age AND hba1c IS NOT NULL",
            lambda x: x["age"] > 20 and x["hba1c"] is not None,
        ),
        (COUNT_SQL + "NOT (age < 90 OR sex = 'F')", lambda x: x["age"] >= 90 and x["sex"] != "F"),
        (COUNT_SQL + "month(admit_date) = 2", lambda x: x["admit_date"].month == 2),
        (COUNT_SQL + "systolic_bp > age", lambda _: True),
        (
            COUNT_SQL
            + "patient_id IN (SELECT patient_id FROM visits WHERE discharge_status = 'died')",
            lambda x: x["patient_id"] in DYING_IDS,
        ),
        (
            """SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1
            HAVING bool_or(discharge_status = 'died') AND max(age) > 3)""",
            lambda x: x["patient_id"] in DYING_IDS,
        ),
    ],
)
def test_a_layout_has_only_the_rows_that_can_matter(sql, is_kept, snapshot):
    tile_set = snapshot.get_tile_set(0, choose_for_sql(sql, snapshot.schema).layout)
    present = tile_set.arrays[get_presence_name("visits")].view(np.uint8)
    assert np.unpackbits(present).sum() == sum(map(is_kept, ROWS))


def test_partitions_divide_listed_values_and_ranges(snapshot):
    choice = choose_for_sql(COUNT_SQL + "age > $age AND visit_type = $kind", snapshot.schema)
    assert (choice.parameter, len(choice.starts), choice.layout.copy_count) == ("kind", 3, 1)
    choice = choose_for_sql(COUNT_SQL + "admit_date BETWEEN $day AND $day + 60", snapshot.schema)
    assert (choice.parameter, len(choice.starts), choice.layout.copy_count) == ("day", 12, 2)
    days = choice.starts[3] - datetime.timedelta(1), choice.starts[3]
    assert [choice.find_partition({"day": day}).number for day in days] == [2, 3]


def test_the_copies_of_a_row_are_bounded_by_the_most_selective_column():
    def create_tests(*sets):
        return (RowTest("visits", tuple(zip("ab", sets, strict=False))),)

    low, middle, high = (create_set([(x, x + 10)]) for x in (0, 9, 10))
    assert count_copies([create_tests(low), create_tests(high)]) == 1
    assert count_copies([create_tests(x) for x in (low, middle, high)]) == 2
    assert count_copies([create_tests(low, x) for x in (low, high)]) == 1
    assert count_copies([create_tests(low), create_tests(high), create_tests()]) == 3
    assert count_copies([create_tests(replace(x, has_null=True)) for x in (low, high)]) == 2


@pytest.mark.parametrize("condition", ["visit_type = 'emergency'", "age % 2 = 0"])
def test_a_limit_on_stored_rows_counts_those_that_a_filter_drops(condition, snapshot):
    """The first condition also has an index."""
    plan = compile_statistic(make_statistic(COUNT_SQL + condition), snapshot.schema)
    [aggregation] = plan.aggregations
    index = [type(node) for node in walk_relation(aggregation.input)].index(Scan)
    limits = {"row_limits": ((index,),), "max_row_product": 10, "max_unchecked_rows": 10}
    limited_plan = replace(plan, aggregations=(replace(aggregation, **limits),))
    first, second = (assert_same_values(x, {}, snapshot, [{}])[0] for x in (limited_plan, plan))
    assert 0 < first < second


def test_codes_that_a_double_cannot_tell_apart_are_filtered_exactly(tmp_path):
    schema, limit = generator.UNLIMITED_SCHEMA, 10**18 - 1
    columns = tuple(
        replace(item, minimum=-limit, maximum=limit) if item.name == "age" else item
        for item in schema.columns
    )
    with mock.patch.object(generator, "UNLIMITED_SCHEMA", replace(schema, columns=columns)):
        snapshot = write_rows(ROWS, tmp_path)
    for condition in (f"age = {ROWS[0]['age']}", "age BETWEEN 5 AND 90"):
        assert_same_sql(snapshot, COUNT_SQL + condition)


def test_one_row_that_changes_the_largest_table_adds_at_most_one_block():
    def count_blocks(last_step):
        # Only the first table has steps in the first partition.
        offsets = {"a": [*range(0, 1001, 10), 1000], "b": [0] * 101 + [last_step]}
        arrays = {get_offsets_name(name): np.array(x, "<u4") for name, x in offsets.items()}
        tile_set = SimpleNamespace(
            arrays=arrays | {SEEDS_NAME: np.zeros(101 * LANE_COUNT)},
            locate_partition=lambda _: SimpleNamespace(light=range(100)),
        )
        partition = Partition(FilteredLayout((("a", ()), ("b", ())), ()), 0)
        return len(list_blocks(tile_set, partition, Morsel(0, "light"), 50))

    assert count_blocks(1000) == count_blocks(1001) == 10
