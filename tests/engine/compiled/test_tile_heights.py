"""Sorts and searches at the heights where their passes, levels and groups end."""

import random

import pytest

from riverbend.engine.compiled.toolchain import list_instruction_sets
from tests.engine.compiled.harness import assert_same_sql, write_limited_rows
from tests.engine.compiled.test_operators import FRAMES, LINKS, build_search_sql, build_window_sql
from tests.query.generator import generate_rows

# The levels of a search end at 33 times a power of its fanout, which is 2 to 5.
HEIGHTS = 17, 25, 32, 33, 66, 98, 99, 132, 164, 165, 256, 297, 825
QUERIES = {
    "one word": "SELECT sum(x::INT) FROM (SELECT median(age) AS x FROM visits GROUP BY patient_id)",
    "frame": build_window_sql(FRAMES[-1]),
    "dates": build_search_sql(LINKS[0]),
    "dates and codes": build_search_sql(LINKS[1]),
}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    samples, source = generate_rows(7, 300), random.Random(7)
    rows = [
        source.choice(samples) | {"patient_id": height, "visit_id": source.getrandbits(40)}
        for height in HEIGHTS
        for _ in range(height)
    ]
    return write_limited_rows(rows, tmp_path_factory.mktemp("heights"), max(HEIGHTS))


@pytest.mark.parametrize("instruction_set", list_instruction_sets()[:2])
@pytest.mark.parametrize("name", QUERIES)
def test_each_height_gives_the_values_of_duckdb(name, instruction_set, snapshot):
    assert_same_sql(snapshot, QUERIES[name], 1000, instruction_set=instruction_set)
