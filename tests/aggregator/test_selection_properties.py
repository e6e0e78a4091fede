"""Seeded properties of unions, joins and subqueries whose rows noise selects."""

import random

import numpy as np
import pytest

from riverbend.aggregator.accuracy import PublicMargins
from riverbend.aggregator.combine import combine_partials
from tests.aggregator.coverage import is_covered
from tests.aggregator.generated_selections import CELLS, generate_selection
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import NOISELESS_EPSILON, compile_sql

EPSILON = 10**8


def compile_query(query):
    return compile_sql(f"WITH cells AS ({CELLS}) {query}", 1).release


def combine_rows(release, counts, epsilon):
    """Return n and its interval by the other columns. Every aggregation has counts."""
    partial = [*counts] * len(release.aggregate_tables) + [0] * len(release.cutoff_components)
    table = combine_partials(release, [partial], epsilon, {})
    return {
        tuple(value for name, value in row.items() if name != "n"): (row["n"], item["n"])
        for row, item in zip(table.rows, table.intervals, strict=True)
    }


def generate_counts(generator):
    """Return exact counts within their noise of 1,000, and their noised values."""
    release = compile_query("FROM cells")
    counts = generator.sample(range(980, 1_020), release.tables[0].cell_count)
    totals = counts + [0] * len(release.cutoff_components)
    noise = np.random.default_rng(generator.getrandbits(32))
    [partial] = simulate_partials(release, np.array(totals), EPSILON, 1, noise)
    return counts, list(partial[: len(counts)])


@pytest.mark.parametrize("seed", range(30))
def test_a_union_of_joins_equals_its_branches(seed):
    generator = random.Random(seed)
    _, counts = generate_counts(generator)
    branches = [
        f"SELECT {index} AS branch, * FROM {generate_selection(generator, index + 1)}"
        for index in range(2)
    ]
    expected = {}
    for branch in branches:
        expected |= combine_rows(compile_query(branch), counts, EPSILON)
    actual = combine_rows(compile_query(" UNION ALL ".join(branches)), counts, EPSILON)
    assert actual.keys() == expected.keys()
    for key, (value, interval) in expected.items():
        assert actual[key] == (value, pytest.approx(interval, abs=1)), key


@pytest.mark.parametrize("seed", range(20))
def test_a_union_of_a_selection_and_its_complement_covers_each_key(seed):
    generator = random.Random(seed)
    selection = generate_selection(generator, generator.choice([1, 2]))
    release = compile_query(
        f"""FROM {selection} UNION ALL
        SELECT sex, kind, -n FROM cells ANTI JOIN {selection} USING (sex, kind)"""
    )
    hits = []
    for _ in range(4):
        counts, noised_counts = generate_counts(generator)
        expected = combine_rows(release, counts, NOISELESS_EPSILON)
        actual = combine_rows(release, noised_counts, EPSILON)
        hits += (is_covered(interval, expected[key][0]) for key, (_, interval) in actual.items())
    assert np.mean(hits) >= 0.85


def test_a_quoted_margin_holds_for_any_selection():
    generator, margins = random.Random(0), []
    for _ in range(40):
        columns = generator.choice(["*", "*", "sex, n"])
        selection = generate_selection(generator, generator.choice([1, 2]))
        release = compile_query(f"SELECT {columns} FROM {selection}")
        if (quote := PublicMargins(release, 1)).column_names:
            epsilon = quote.find_least_epsilon({"n": 60})
            rows = combine_rows(release, generate_counts(generator)[1], epsilon).values()
            margins += (max(high - value, value - low) for value, (low, high) in rows)
    assert len(margins) > 50 and max(margins) <= 60
