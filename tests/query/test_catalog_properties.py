"""A seeded query of a catalog has the rows of the same SQL as a request, and covers them."""

import datetime
import random
from decimal import Decimal

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.client.catalog_cells import CatalogCells, CatalogResult
from riverbend.client.models import Run
from riverbend.engine.executor import prepare_statistic
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.values import Draw
from riverbend.query.cell_queries import analyze_catalog_keys
from riverbend.query.compiler import compile_statistic
from tests.aggregator.coverage import is_covered
from tests.aggregator.generated_selections import generate_selection
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import NOISELESS_EPSILON

# No cell is empty, since only a catalog has a row for such a cell.
CELLS = """SELECT sex, visit_type AS kind, least(age // 30 * 30, 60) AS band, count(*) AS n
    FROM visits WHERE sex IN ('F', 'M') AND age IS NOT NULL GROUP BY ALL"""
TESTS = [
    *("true", "sex = 'F'", "sex <> 'F'", "band >= 30", "band BETWEEN 0 AND 30", "band IN (0, 60)"),
    *("kind LIKE '%patient'", "kind NOT IN ('emergency')", "(sex = 'M' OR band = 60)"),
]
KEYS = ["sex", "kind", "band", "band >= 30", "left(kind, 1)"]
VALUES = [
    *("sum(n)", "sum(n * band)", "avg(n)", "count(*)", "count(DISTINCT band)", "max(n)"),
    *("sum(n) FILTER ({test})", "sum(n) FILTER ({test}) / sum(n)", "count(*) FILTER ({test})"),
    *("sum(if({test}, n, 0))", "sum(n) / sum(sum(n)) OVER ()", "sum(n) - min(n)"),
    "sum(n) / (SELECT sum(n) FROM cells WHERE {test})",
]
EPSILON = 10**9


def load_draft(sql):
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    return load_request_draft(source | {"max_rows_per_patient": 1, "sql": sql})


def execute_exactly(draft, snapshot):
    plan = compile_statistic(draft.statistic, load_default_schema())
    return plan.release, prepare_statistic(plan, snapshot).execute({})


@pytest.fixture(scope="module")
def query_catalog(snapshot):
    draft = load_draft(CELLS)
    release, values = execute_exactly(draft, snapshot)
    assert values[: release.tables[0].value_count].min() > 0
    values[release.tables[0].value_count :] = 0
    request = RequestDocument(author="rika", draft=draft, release=release, columns_read=())
    keys = analyze_catalog_keys(draft.statistic, release.tables[0], [load_default_schema()])
    fields = {"parameters": {}, "datasets": [], "epsilon": Decimal(1), "deadline_seconds": 1}
    now = datetime.datetime.now(datetime.UTC)
    run = Run(id="r", request_id="q", state="complete", submitted_at=now, **fields)

    def query(sql, epsilon, generator):
        cells = CatalogCells(request, run, None, keys)
        partials = [values]
        if epsilon != NOISELESS_EPSILON:
            partials = simulate_partials(release, values, epsilon, 1, generator)
        cells.add_partial("a", Draw("r", epsilon, list(partials[0]), 0))
        return CatalogResult(cells, sql, {"a": "delivered"}, False)

    return query


def generate_query(generator):
    """Return SQL whose column x is a value, and whose other columns identify its row."""
    tests = generator.sample(TESTS[1:], 2)
    if generator.random() < 0.3:
        totals = f"(SELECT sex, kind, sum(n) AS n FROM cells WHERE {tests[0]} GROUP BY ALL)"
        selection = generate_selection(generator, 1, 100).replace("cells", totals)
        return f"SELECT sex, kind, n AS x FROM {selection}"
    keys = generator.sample(KEYS, generator.randint(0, 2))
    columns = [f"{key} AS k{index}" for index, key in enumerate(keys)]
    columns.append(f"{generator.choice(VALUES).format(test=tests[1])} AS x")
    grouping = generator.choice(["{}", "{}", "ROLLUP ({})"]).format(", ".join(keys))
    if "OVER" in columns[-1]:
        grouping = ", ".join(keys)
    sql = f"SELECT {', '.join(columns)} FROM cells WHERE {generator.choice([TESTS[0], tests[0]])}"
    return sql + f" GROUP BY {grouping}" * bool(keys)


def index_rows(rows, values):
    keys = (tuple(value for name, value in row.items() if name != "x") for row in rows)
    return dict(zip(keys, (item.get("x") for item in values), strict=True))


@pytest.mark.parametrize("first_seed", range(0, 60, 20))
def test_a_query_of_a_catalog_equals_a_request(snapshot, query_catalog, first_seed):
    hits = []
    for seed in range(first_seed, first_seed + 20):
        sql, noise = generate_query(random.Random(seed)), np.random.default_rng(seed)
        release, values = execute_exactly(load_draft(f"WITH cells AS ({CELLS}) {sql}"), snapshot)
        rows = combine_partials(release, [values.tolist()], NOISELESS_EPSILON, {}).rows
        expected, exact = index_rows(rows, rows), query_catalog(sql, NOISELESS_EPSILON, noise)
        assert index_rows(exact.rows, exact.rows) == pytest.approx(expected), sql
        assert not any("only some values" in notice for notice in exact.cutoff_notices), sql
        result = query_catalog(sql, EPSILON, noise)
        estimates = index_rows(result.rows, result.rows)
        for key, interval in index_rows(result.rows, result.noise_intervals).items():
            if expected.get(key) is not None:
                hits.append(is_covered(interval or (estimates[key],) * 2, expected[key]))
    assert len(hits) > 40 and np.mean(hits) >= 0.9
