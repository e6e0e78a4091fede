"""Measures how often intervals hold DuckDB's result of the same SQL on the same rows."""

import functools
import math
import random

import duckdb
import numpy as np
import pyarrow

from riverbend.aggregator.combine import combine_partials
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import compile_sql

CELLS = """WITH cells AS (
    SELECT age AS k, count(*) AS n, sum(length_of_stay) AS s, avg(length_of_stay) AS m,
           median(length_of_stay) AS q, var_samp(length_of_stay) AS v
    FROM visits GROUP BY age) """
MAX_STAY = 20
CELL_SIZES = {
    "equal": [100] * 40,
    "large": [2_000 + 300 * index for index in range(12)],
    "small": [0, 1, 2, 3, 5, 8] * 5,
    "mixed": [0, 0, 2, 30, 100, 101, 400, 3_000] * 4,
}

_ALL_CELL_SIZES = CELL_SIZES | {
    "gaps": [0, 0, 700, 810, 0, 920, 1030, 1140, 0, 0, 0, 0, 1250, 1360, 1470] + [0] * 15
}


@functools.cache
def create_visits(distribution):
    """Return the ages and lengths of stay of patients who each have one visit."""
    sizes, generator = _ALL_CELL_SIZES[distribution], np.random.default_rng(0)
    ages = np.repeat(np.arange(len(sizes)), sizes)
    stays = generator.choice([0, 3, 9, MAX_STAY], len(ages), p=[0.2, 0.31, 0.29, 0.2])
    return ages, np.where(ages % 5 == 4, 0, stays)


def compute_totals(release, ages, stays):
    """Return the exact partial of a release whose aggregations are those of CELLS."""
    centered, totals = 2 * stays - MAX_STAY, []
    weights = {
        "sum": stays,
        "centered_sum": centered,
        "centered_square": centered**2 - MAX_STAY**2 // 2,
    }
    for table in release.aggregate_tables:
        for item in table.components:
            indexes = ages * item.bin_count + (stays if item.kind == "histogram" else 0)
            sums = np.bincount(indexes, weights.get(item.kind), table.cell_count * item.bin_count)
            totals += sums.astype(int).tolist()
    return totals + [0] * len(release.cutoff_components)


def is_covered(interval, expected):
    tolerance = 1e-6 * max(abs(expected), 1)
    return bool(interval) and interval[0] - tolerance <= expected <= interval[1] + tolerance


def prepare_query(query, distribution):
    """Return the release, its exact partial and DuckDB's rows."""
    ages, stays = create_visits(distribution)
    cell_count = len(_ALL_CELL_SIZES[distribution])
    release = compile_sql(
        CELLS + query,
        1,
        keys={"age": list(range(cell_count))},
        bounds={"length_of_stay": [0, MAX_STAY]},
    ).release
    with duckdb.connect(config={"threads": 1}) as database:
        database.execute("SET ieee_floating_point_ops = true")
        database.register("visits", pyarrow.table({"age": ages, "length_of_stay": stays}))
        database.execute(f"""CREATE TABLE cells AS {CELLS}
            SELECT k, n, s::BIGINT AS s, m, q, v FROM cells ORDER BY k""")
        rows = database.sql(query).to_arrow_table().to_pylist()
    return release, compute_totals(release, ages, stays), rows


def measure_coverage(query, distribution, epsilon, owner_count, trial_count):
    """Return, for one random row of each trial, whether the interval of column x covers.

    Column k, if there is one, identifies a row. A row whose noise-free x is NULL is not chosen.
    """
    release, totals, rows = prepare_query(query, distribution)
    expected = {
        row.get("k"): float(row["x"])
        for row in rows
        if row["x"] is not None and math.isfinite(row["x"])
    }
    generator, hits = np.random.default_rng(1), []
    for _ in range(trial_count):
        partials = simulate_partials(release, totals, epsilon, owner_count, generator)
        table = combine_partials(release, partials, epsilon, {})
        outcomes = [
            is_covered(intervals.get("x", (row["x"], row["x"])), expected[row.get("k")])
            for row, intervals in zip(table.rows, table.intervals, strict=True)
            if row.get("k") in expected
        ]
        hits.append(not outcomes or outcomes[generator.integers(len(outcomes))])
    return hits


_OPERATIONS = [
    *("({a} + {b})", "({a} - {b})", "({a} * {b})", "({a} - {c})", "({a} * ({c} - {a}))"),
    *("({a} / nullif({b}, 0))", "({c} / nullif({a}, 0))", "({a} / greatest({b}, 1))"),
    *("abs({a} - {c})", "power({a} - {c}, 2)", "sqrt(abs({a}))", "ln(greatest({a}, 1))"),
    *("greatest({a}, {c})", "least({a}, {b})", "exp(-abs({a}) / 50)", "coalesce({a}, {c})"),
    *("floor({a} / 50)", "(floor({a}) % 7)", "(1 / (1 + {a} * {a}))"),
    *("CASE WHEN {a} > {c} THEN {b} ELSE 0 END", "CASE WHEN {a} = {c} THEN 1 ELSE 0 END"),
]
_WINDOW_AGGREGATES = [
    "sum({a})",
    "avg({a})",
    "min({a})",
    "max({a})",
    "count({a} + m)",
    "stddev({a})",
]
_AGGREGATES = [
    *_WINDOW_AGGREGATES,
    *("median({a})", "quantile_disc({a}, 0.9)", "corr({a}, k)", "covar_pop({a}, {b})"),
    *("count(DISTINCT floor({a} + 0.001))", "product(1 - {a} / 5000)"),
    "first({a} ORDER BY n DESC, k)",
]
_WINDOWS = [
    *("", "ORDER BY k", "ORDER BY n DESC, k", "PARTITION BY k % 3", "PARTITION BY n > 100"),
    *("ORDER BY k ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING", "ORDER BY s, k ROWS 1 PRECEDING"),
    *("ORDER BY k ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING", "ORDER BY n RANGE 300 PRECEDING"),
]
_FILTERS = ["true", "true", "true", "k % 4 > 0", "n > 100", "n <= 2 OR s >= 900", "n < 2900"]
_SOURCES = [
    *["cells"] * 4,
    """(SELECT k // 3 AS k, sum(n) AS n, max(s) AS s, avg(m) AS m, min(q) AS q, sum(v) AS v
        FROM cells GROUP BY 1)""",
    "(SELECT a.k, a.n, b.s, b.m, a.q, b.v FROM cells a LEFT JOIN cells b ON a.k = b.k + 1)",
    "(SELECT * FROM cells UNION ALL SELECT k + 100, s, n, q, m, 5 FROM cells)",
]


def generate_query(seed):
    """Return a random query over CELLS."""
    generator = random.Random(seed)

    def fill_template(templates, depth):
        a, b = (
            fill_template(_OPERATIONS, depth - 1)
            if depth and generator.random() < 0.6
            else generator.choice("nnnssmmqv") + "::DOUBLE"
            for _ in range(2)
        )
        return generator.choice(templates).format(a=a, b=b, c=generator.choice([0, 1, 8, 100, 200]))

    window, source = generator.choice(_WINDOWS), generator.choice(_SOURCES)
    # An aggregate of a join whose input has a noised filter is refused.
    condition = "true" if "JOIN" in source else generator.choice(_FILTERS)
    order = generator.choice(["k", "n, k"])
    expression = generator.choice(
        [
            fill_template(_AGGREGATES, 2),
            fill_template(_AGGREGATES, 1) + generator.choice("-*/") + fill_template(_AGGREGATES, 1),
            "k, " + fill_template(_OPERATIONS, 2),
            f"k, {fill_template(_WINDOW_AGGREGATES, 1)} OVER ({window})",
            f"k, {fill_template(['lag({a})', 'lead({a}, 2)'], 1)} OVER (ORDER BY {order})",
        ]
    )
    return f"SELECT {expression} AS x FROM {source} WHERE {condition}"
