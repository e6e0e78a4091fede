"""Every example's intervals cover its noise-free result about 95% of the time."""

import random

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.model.epsilon import MAX_EPSILON_UNITS
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import decode_parameters, encode_parameters
from riverbend.query.compiler import compile_statistic
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.examples import EXAMPLE_PATHS

# Scales the test snapshot up to the size of a small consortium.
DATA_MULTIPLIER = 100


def choose_first_parameters(domains):
    values = {
        name: item.values[0] if item.values else item.minimum for name, item in domains.items()
    }
    return decode_parameters(domains, encode_parameters(domains, values))


def index_rows(table, key_names):
    keys = (tuple(row[name] for name in key_names) for row in table.rows)
    return dict(zip(keys, zip(table.rows, table.intervals, strict=True), strict=True))


@pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_example_lies_within_its_intervals(path, visits_snapshot):
    draft = load_request_draft(path)
    plan = compile_statistic(draft.statistic, visits_snapshot.schema)
    release, parameters = plan.release, choose_first_parameters(draft.statistic.parameters)
    exact_values = prepare_statistic(plan, visits_snapshot).execute(parameters) * DATA_MULTIPLIER
    assert exact_values.any(), "the example selects nothing from the synthetic data"
    key_names = [column.name for column in release.columns if not column.is_noised]
    exact_table = combine_partials(release, [exact_values.tolist()], MAX_EPSILON_UNITS, parameters)
    exact_rows = index_rows(exact_table, key_names)
    generator, chooser = np.random.default_rng(0), random.Random(0)
    hits = {column.name: [] for column in release.columns if column.is_noised}
    # The cells of a large example are independent, so it needs fewer runs.
    run_count, cells_per_run = (20, 25) if len(exact_rows) > 1_000 else (500, 1)
    for _ in range(run_count):
        partials = simulate_partials(release, exact_values, draft.epsilon, 12, generator)
        rows = index_rows(combine_partials(release, partials, draft.epsilon, parameters), key_names)
        for name, column_hits in hits.items():
            keys = [k for k in rows if k in exact_rows and exact_rows[k][0][name] is not None]
            for key in chooser.sample(keys, cells_per_run):
                low, high = rows[key][1][name]
                column_hits.append(low - 1e-9 <= exact_rows[key][0][name] <= high + 1e-9)
    for name, column_hits in hits.items():
        assert_coverage(column_hits, name, may_overcover=True)
