"""Each example agrees with plain DuckDB, or its result says for how many patients it does not."""

import datetime
import tomllib

import duckdb
import numpy as np
import pyarrow
import pytest

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_cutoff_notices
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.aggregator.simulation import assert_coverage, simulate_partials
from tests.aggregator.test_examples import choose_first_parameters
from tests.data.samples import UNLIMITED_SCHEMA
from tests.examples import EXAMPLE_PATHS, OMOP_EXAMPLE_PATHS
from tests.query.harness import (
    NOISELESS_EPSILON,
    load_plain_database,
    make_statistic,
    normalize_value,
    run_noiseless,
    run_plain,
)

SCHEMA = UNLIMITED_SCHEMA
OWNER_COUNT = 12
with_each_example = pytest.mark.parametrize(
    "path", EXAMPLE_PATHS + OMOP_EXAMPLE_PATHS, ids=lambda path: path.stem
)


@pytest.fixture(scope="module")
def shipped_data(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shipped")
    snapshot = open_snapshot(directory / create_synthetic_snapshot(SCHEMA, 10**6, 3, directory))
    with load_plain_database(snapshot) as database:
        yield snapshot, database


def open_omop_data(directory, row_count, seed, merged_share):
    """Yield a snapshot and its database. That share of the events goes to a few persons."""
    schema, batches, generator = load_schema("omop"), {}, np.random.default_rng(seed)
    with duckdb.connect(config={"threads": 1}) as database:
        for name in (table.table for table in schema.tables):
            rows = pyarrow.Table.from_batches(generate_batches(schema, row_count, seed, table=name))
            if name == "person":
                persons = np.sort(rows["person_id"])
                ranks = np.minimum(generator.zipf(1.7, len(persons)), 100)
                is_merged = generator.random(len(persons)) < merged_share
                owners = np.where(is_merged, persons[ranks], persons)
            else:
                column = [owners[np.searchsorted(persons, rows["person_id"])]]
                rows = rows.set_column(rows.column_names.index("person_id"), "person_id", column)
            database.from_arrow(rows).create(name)
            batches[name] = rows.to_batches()
        yield open_snapshot(directory / write_snapshot(batches, schema, directory)), database


@pytest.fixture(scope="module")
def shipped_omop_data(tmp_path_factory):
    yield from open_omop_data(tmp_path_factory.mktemp("omop"), 10**6, 3, 0)


@pytest.fixture(scope="module")
def heavy_tailed_omop_data(tmp_path_factory):
    yield from open_omop_data(tmp_path_factory.mktemp("omop"), 400_000, 91, 0.5)


@pytest.fixture(scope="module")
def heavy_tailed_data(tmp_path_factory):
    """Pareto-distributed visit counts, stays and costs, on which no example's bounds were set."""
    generator = np.random.default_rng(20270108)
    table = pyarrow.Table.from_batches(generate_batches(SCHEMA, 300_000, 91, variant=5))
    visit_counts = [20_000, 9000, *np.minimum(1 + 3 * generator.pareto(1.1, len(table)), 6000)]
    patients = np.repeat(np.arange(len(visit_counts)), np.array(visit_counts, int))[: len(table)]
    days = np.datetime64(datetime.date(2015, 1, 1)) + generator.integers(0, 4383, len(table))
    columns = {
        "patient_id": patients,
        "admit_date": days,
        "length_of_stay": np.minimum(3 * generator.pareto(1.2, len(table)), 365).astype(int),
        "total_cost": np.minimum(400 * generator.pareto(0.9, len(table)), 10**7).round(2),
    }
    for name, values in columns.items():
        field = table.schema.field(name)
        column = pyarrow.array(values).cast(field.type)
        table = table.set_column(table.schema.get_field_index(name), field, column)
    directory = tmp_path_factory.mktemp("heavy_tailed")
    snapshot = open_snapshot(directory / write_snapshot(table.to_batches(), SCHEMA, directory))
    with load_plain_database(snapshot) as database:
        yield snapshot, database


class Comparison:
    """An example's exact values, and its columns that differ from plain DuckDB's."""

    def __init__(self, path, snapshot, database):
        self.draft = load_request_draft(path)
        statistic = self.draft.statistic
        plan = compile_statistic(statistic, snapshot.schema)
        self.release = plan.release
        self._parameters = choose_first_parameters(statistic.parameters)
        self.values = prepare_statistic(plan, snapshot).execute(self._parameters).tolist()
        self.counts = combine_cutoff_counts(self.release, [self.values], NOISELESS_EPSILON)
        names, rows = run_plain(database, statistic.sql, self._parameters)
        self._expected_rows = [dict(zip(names, map(normalize_value, r), strict=True)) for r in rows]
        assert rows and any(self.values)

    def find_biased_columns(self, epsilon):
        """Return the columns with a value that is over 2% outside its interval at epsilon."""
        table = combine_partials(self.release, [self.values], epsilon, self._parameters)
        key_names = [column.name for column in self.release.columns if not column.is_noised]
        keys = (tuple(normalize_value(row[name]) for name in key_names) for row in table.rows)
        intervals, columns = dict(zip(keys, table.intervals, strict=True)), set()
        for row in self._expected_rows:
            row_intervals = intervals.get(tuple(row[name] for name in key_names), {})
            for name, expected in row.items():
                if name not in key_names and expected is not None:
                    low, high = row_intervals.get(name) or (np.nan, np.nan)
                    tolerance = 0.02 * abs(expected) + 1e-9
                    if not low - tolerance <= expected <= high + tolerance:
                        columns.add(name)
        return columns


@with_each_example
def test_an_example_needs_no_notice_on_the_shipped_data(path, request):
    fixture_name = "shipped_omop_data" if path in OMOP_EXAMPLE_PATHS else "shipped_data"
    comparison = Comparison(path, *request.getfixturevalue(fixture_name))
    # These intervals are a hundredth of those of one hospital.
    assert not comparison.find_biased_columns(100 * comparison.draft.epsilon)
    partials = [comparison.values] * OWNER_COUNT
    counts = combine_cutoff_counts(comparison.release, partials, comparison.draft.epsilon)
    assert not any(count.is_detected for count in counts)
    assert all(count.patient_count <= 5 for count in comparison.counts)


@with_each_example
def test_every_biased_column_has_a_count_of_the_affected_patients(path, request):
    fixture_name = "heavy_tailed_omop_data" if path in OMOP_EXAMPLE_PATHS else "heavy_tailed_data"
    comparison = Comparison(path, *request.getfixturevalue(fixture_name))
    reported = {name for item in comparison.counts if item.patient_count for name in item.columns}
    assert comparison.find_biased_columns(NOISELESS_EPSILON) <= reported
    release, epsilon = comparison.release, comparison.draft.epsilon
    generator, hits = np.random.default_rng(0), []
    for _ in range(100 if comparison.counts else 0):
        partials = simulate_partials(release, comparison.values, epsilon, OWNER_COUNT, generator)
        counts = combine_cutoff_counts(release, partials, epsilon)
        for count, exact in zip(counts, comparison.counts, strict=True):
            hits.append(count.low <= exact.patient_count <= count.high)
    assert_coverage(hits, path.stem, may_overcover=True)


def test_the_counts_on_heavy_tails_equal_those_of_plain_duckdb(heavy_tailed_data):
    (path,) = (path for path in EXAMPLE_PATHS if path.stem == "cost_by_setting")
    comparison = Comparison(path, *heavy_tailed_data)
    expected = heavy_tailed_data[1].sql(
        """SELECT count_if(visit_count > 120), count_if(cost > 400000) FROM (
        SELECT count(*) AS visit_count, max(total_cost) AS cost
        FROM visits WHERE year(admit_date) = 2015 GROUP BY patient_id)"""
    )
    assert comparison.find_biased_columns(NOISELESS_EPSILON) == {"spending", "cost_per_visit"}
    assert tuple(count.patient_count for count in comparison.counts) == expected.fetchall()[0]


def test_a_readmission_rate_with_three_stays_per_patient_has_a_notice(shipped_data):
    (path,) = (path for path in EXAMPLE_PATHS if path.stem == "readmission_rate")
    source = tomllib.loads(path.read_text()) | {"max_rows_per_patient": 3}
    comparison = Comparison(source, *shipped_data)
    assert comparison.find_biased_columns(NOISELESS_EPSILON) == {"index_stays", "readmission_rate"}
    partials = [comparison.values] * OWNER_COUNT
    release, epsilon = comparison.release, comparison.draft.epsilon
    counts = combine_cutoff_counts(release, partials, epsilon)
    expected_count = OWNER_COUNT * comparison.counts[0].patient_count
    assert 0 < counts[0].low < counts[0].patient_count == expected_count
    notice = list_cutoff_notices(counts)[0]
    assert notice.startswith(
        f"index_stays, readmission_rate: may be biased. About {expected_count:,} patients "
    )
    assert "more than 3 rows" in notice and notice.endswith("raise max_rows_per_patient.")
    # Noise alone reaches this count in over 10 of 10,000 runs, and "biased" allows 1.
    scale = compute_noise_scales(release, epsilon)[-1][0]
    noise = np.random.default_rng(0).laplace(0, scale, (10_000, OWNER_COUNT)).sum(axis=1)
    assert (noise >= expected_count).sum() > 10
    count = combine_cutoff_counts(release, partials, 2 * epsilon)[0]
    assert count.describe_count().startswith("index_stays, readmission_rate: biased. About ")


def test_the_median_omop_stay_is_exact_without_bounds(shipped_omop_data):
    sql = """SELECT median(visit_end_date - visit_start_date) AS days FROM visit_occurrence
        WHERE visit_concept_id = 9201"""
    snapshot, database = shipped_omop_data
    table = run_noiseless(
        compile_statistic(make_statistic(sql, 1000), snapshot.schema), snapshot, {}
    )
    ((expected,),) = database.sql(sql).fetchall()
    assert (table.rows, table.intervals) == ([{"days": expected}], [{"days": (expected, expected)}])
