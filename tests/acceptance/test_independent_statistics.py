"""Statistics that were written from docs/sql.md and docs/requests.md alone."""

import random
from pathlib import Path

import numpy as np
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.engine.executor import prepare_statistic
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import decode_parameters, encode_parameters
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.aggregator.test_examples import DATA_MULTIPLIER, index_rows
from tests.query.harness import (
    NOISELESS_EPSILON,
    assert_same_rows,
    get_bin_width,
    remove_bound,
    run_plain,
)

PATHS = sorted((Path(__file__).parent / "statistics").rglob("*.toml"))
# A window over the cells gives values to empty cells, which plain DuckDB does not have.
FILLED_CELL_NAMES = {"blood_pressure_histogram", "icd_chapters"}
TRIAL_COUNT = 300
with_each_statistic = pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)


def load_statistic(path):
    draft = load_request_draft(path)
    return draft, compile_statistic(draft.statistic, load_default_schema())


def choose_values(domains, is_last=False):
    """Return the first or the last value of each domain. A list has two items or all of them."""
    values = {}
    for name, domain in domains.items():
        candidates = domain.values or (domain.minimum, domain.maximum)
        if domain.is_list:
            values[name] = list(candidates if is_last else candidates[:2])
        else:
            values[name] = candidates[-1 if is_last else 0]
    return values


def choose_parameters(draft, is_last=False):
    domains = draft.statistic.parameters
    return decode_parameters(domains, encode_parameters(domains, choose_values(domains, is_last)))


def compute_partials(plan, snapshots, parameters):
    return np.array([prepare_statistic(plan, item).execute(parameters) for item in snapshots])


def combine_without_noise(plan, partials, parameters):
    return combine_partials(plan.release, partials.tolist(), NOISELESS_EPSILON, parameters)


def list_interval_hits(release, table, exact_table):
    """Return, by noised column, whether each interval of table contains its exact value."""
    key_names = [column.name for column in release.columns if not column.is_noised]
    rows, exact_rows = index_rows(table, key_names), index_rows(exact_table, key_names)
    hits = {column.name: [] for column in release.columns if column.is_noised}
    for key, (_, intervals) in rows.items():
        for name, column_hits in hits.items():
            if key in exact_rows and (exact_value := exact_rows[key][0][name]) is not None:
                low, high = intervals[name]
                column_hits.append(low - 1e-9 <= exact_value <= high + 1e-9)
    return hits


def select_integers(rows):
    return [[value for value in row if isinstance(value, int)] for row in rows]


@with_each_statistic
@pytest.mark.parametrize("is_last", [False, True], ids=["first_values", "last_values"])
def test_statistic_equals_duckdb_on_the_pooled_rows(path, is_last, snapshots, pooled_database):
    draft, plan = load_statistic(path)
    parameters = choose_parameters(draft, is_last)
    partials = compute_partials(remove_bound(plan), snapshots, parameters)
    table = combine_without_noise(plan, partials, parameters)
    column_names, expected_rows = run_plain(pooled_database, draft.statistic.sql, parameters)
    assert partials.any() and expected_rows
    assert table.columns == column_names
    bin_width = get_bin_width(plan, table)
    assert_same_rows(plan, table, expected_rows, bin_width or 1e-5, path.stem in FILLED_CELL_NAMES)
    if bin_width:
        actual_rows = [row.values() for row in table.rows]
        assert select_integers(actual_rows) == select_integers(expected_rows)


@with_each_statistic
def test_statistic_lies_within_its_intervals(path, snapshots):
    draft, plan = load_statistic(path)
    release, parameters = plan.release, choose_parameters(draft)
    partials = compute_partials(plan, snapshots, parameters) * DATA_MULTIPLIER
    exact_table = combine_without_noise(plan, partials, parameters)
    generator, chooser = np.random.default_rng(0), random.Random(0)
    hits = {}
    for _ in range(TRIAL_COUNT):
        noised = simulate_partials(release, partials.sum(axis=0), draft.epsilon, 12, generator)
        table = combine_partials(release, noised, draft.epsilon, parameters)
        for name, cell_hits in list_interval_hits(release, table, exact_table).items():
            hits.setdefault(name, []).append(chooser.choice(cell_hits))
    for name, column_hits in hits.items():
        assert_coverage(column_hits, name, may_overcover=True)


def test_all_statistics_run_on_a_cluster(create_cluster, snapshot_paths, snapshots):
    cluster = create_cluster(snapshot_paths=list(map(str, snapshot_paths)))
    with cluster.connect("rika") as rika:
        request_ids = [rika.submit_request(path).id for path in PATHS]
        for hospital in cluster.hospitals:
            with cluster.connect(f"{hospital}-owner-1") as data_owner:
                for request_id in request_ids:
                    data_owner.approve_request(request_id)
        hits = []
        for path, request_id in zip(PATHS, request_ids, strict=True):
            draft, plan = load_statistic(path)
            run = rika.submit_run(request_id, choose_values(draft.statistic.parameters))
            result = rika.wait_for_result(run.id)
            assert rika.get_run(run.id).state == "complete", (path.stem, result.excluded)
            parameters = choose_parameters(draft)
            partials = compute_partials(plan, snapshots, parameters)
            exact_table = combine_without_noise(plan, partials, parameters)
            column_hits = list_interval_hits(plan.release, result, exact_table).values()
            # The columns of a result share their noise, so only one of them is counted.
            hits += max(column_hits, key=len)
    assert len(PATHS) == 30
    assert_coverage(hits, "all statistics", may_overcover=True)
