"""How often intervals cover the value without max_rows_per_patient, and how wide they are.

Usage: python -m benchmarks.cutoffs [--trials COUNT] [--seed SEED] [--examples]

Each cohort has three equal hospitals with 40,000 patients of about 8 visits, and some very large
patients. Every trial draws new noise for the run and for the row histogram. --examples measures the
shipped statistics in place of those, on 12 hospitals of synthetic rows at epsilon 0.01.
"""

import argparse
import math
import random
import statistics
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow
import pyarrow.parquet
from msgspec.structs import replace

from benchmarks.workload import find_request_files
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import open_biased_intervals, widen_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts
from riverbend.aggregator.loss_bounds import list_loss_bounds
from riverbend.aggregator.row_histogram import build_row_histogram
from riverbend.aggregator.totals import add_partials
from riverbend.client import row_limits
from riverbend.client.cutoffs import NO_BOUND
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.importing.importer import import_files
from riverbend.model.epsilon import MAX_EPSILON_UNITS, parse_epsilon
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import (
    Statistic,
    decode_parameters,
    encode_parameters,
    get_first_parameters,
)
from riverbend.privacy.noise import add_noise
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import Snapshot, open_snapshot

_METHODS = ("release 0.5", "no histogram", "histogram")
_HISTOGRAM_EPSILON = parse_epsilon("0.2")
_PATIENT_COUNT = 40_000
_EXAMPLE_ROW_COUNT = 1_000_000
# The examples' exact values are multiplied by this, for hospitals of 30 million rows.
_EXAMPLE_SCALE = 30
# The large patients of one hospital, and the visits of each.
_COHORTS = [(0, 0), (30, 1000), (100, 400), (20, 10_000), (5, 5000), (30, 16_000)]
_INPATIENT = "visit_type = 'inpatient'"
# The SQL, max_rows_per_patient and epsilon, by name.
_CASES = {
    "count, limit 100": ("SELECT count(*) FROM visits", 100, "0.1"),
    "count, limit 100, epsilon 1": ("SELECT count(*) FROM visits", 100, "1"),
    "count, limit 3": ("SELECT count(*) FROM visits", 3, "0.1"),
    "filtered count, limit 10": (f"SELECT count(*) FROM visits WHERE {_INPATIENT}", 10, "0.1"),
    "count by sex, limit 100": (
        "SELECT sex, count(*) FROM visits WHERE sex <> 'U' GROUP BY sex",
        100,
        "0.1",
    ),
    "mean, limit 100": ("SELECT avg(age) FROM visits", 100, "0.1"),
    "quotient, limit 3": (f"SELECT count_if({_INPATIENT}) / count(*) FROM visits", 3, "0.1"),
}


class Outcome(NamedTuple):
    """One interval. relative_width is its half width over the value without a limit."""

    is_covering: bool
    relative_width: float


def write_cohort(
    path: Path, patient_count: int, large_count: int, large_row_count: int, seed: int
) -> None:
    """Write a Parquet file of visits. A tenth are inpatient stays, and large patients are 80."""
    generator = np.random.default_rng(seed)
    row_counts = 1 + generator.geometric(1 / 7, patient_count)
    ages = generator.integers(18, 90, patient_count)
    row_counts[:large_count], ages[:large_count] = large_row_count, 80
    patients = np.repeat(np.arange(patient_count), row_counts)
    days = 16_436 + generator.integers(0, 3650, len(patients))
    columns = {
        "patient_id": patients + 1,
        "visit_id": np.arange(len(patients)) + 1,
        "admit_date": pyarrow.array(days.astype("int32"), pyarrow.date32()),
        "visit_type": np.where(generator.random(len(patients)) < 0.1, "inpatient", "outpatient"),
        "age": ages[patients],
        "sex": generator.choice(["F", "M"], patient_count)[patients],
    }
    texts = {"diagnosis_code": "E11.9", "procedure_code": "DIALYSIS", "discharge_status": "home"}
    numbers = {"length_of_stay": 1, "systolic_bp": 120, "hba1c": 5, "total_cost": 10}
    for name, value in {**texts, **numbers}.items():
        columns[name] = pyarrow.repeat(value, len(patients))
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


def build_statistic(fields: dict[str, object]) -> Statistic:
    """Return the statistic of a request that has fields."""
    defaults = {"title": "Case", "purpose": "Case", "datasets": ["hospital-01/visits"]}
    return load_request_draft({**defaults, "epsilon": 1, "max_runs": 1, **fields}).statistic


def run_trials(
    statistic: Statistic,
    snapshot: Snapshot,
    epsilon: int,
    trial_count: int,
    generator: random.Random,
    hospital_count: int = 3,
    scale: int = 1,
) -> dict[str, list[Outcome]]:
    """Return the outcomes of each of _METHODS, if every hospital has scale copies of snapshot."""
    schema, domains = snapshot.schema, statistic.parameters
    encoded = encode_parameters(domains, get_first_parameters(domains))
    parameters, plan = decode_parameters(domains, encoded), compile_statistic(statistic, schema)
    request = row_limits.build_histogram_request(row_limits.build_histogram_sql(schema))
    histogram_plan = compile_statistic(build_statistic(request), schema)
    unbounded = [replace(item, max_rows=NO_BOUND, max_cells=NO_BOUND) for item in plan.aggregations]
    kept_values, all_values, histogram_values = (
        (scale * prepare_statistic(item, snapshot).execute(parameters)).tolist()
        for item in (plan, replace(plan, aggregations=tuple(unbounded)), histogram_plan)
    )
    release, keys = plan.release, [item.name for item in plan.release.columns if not item.is_noised]
    exact = combine_partials(release, [all_values] * hospital_count, MAX_EPSILON_UNITS, parameters)
    exact_rows = {tuple(row[key] for key in keys): row for row in exact.rows}

    def draw_partials(spec: ReleaseSpec, values: list[int], units: int) -> list[list[int]]:
        noise_keys = (generator.randbytes(32) for _ in range(hospital_count))
        return [add_noise(spec, values, units, key) for key in noise_keys]

    bound_rows = row_limits.build_row_bound(statistic, [schema])
    max_rows = row_limits.get_max_rows([schema])
    outcomes: dict[str, list[Outcome]] = {method: [] for method in _METHODS}
    for _ in range(trial_count):
        partials = draw_partials(histogram_plan.release, histogram_values, _HISTOGRAM_EPSILON)
        totals = add_partials(histogram_plan.release, partials, _HISTOGRAM_EPSILON)
        histogram = build_row_histogram(totals.values, totals.noises[0][0], max_rows)
        histogram = histogram.map_rows(bound_rows)
        partials = draw_partials(release, kept_values, epsilon)
        table = combine_partials(release, partials, epsilon, parameters)
        counts = combine_cutoff_counts(release, partials, epsilon)
        totals = add_partials(release, partials, epsilon)
        intervals = [open_biased_intervals(release, counts, table.intervals)]
        for item in (None, histogram):
            bounds = list_loss_bounds(release, counts, item)
            intervals.append(widen_intervals(totals, parameters, counts, bounds, table.intervals))
        for method, items in zip(_METHODS, intervals, strict=True):
            for row, row_intervals in zip(table.rows, items, strict=True):
                exact_row = exact_rows.get(tuple(row[key] for key in keys), {})
                outcomes[method] += (
                    Outcome(ends[0] <= value <= ends[1], (ends[1] - ends[0]) / 2 / abs(value))
                    for name, ends in row_intervals.items()
                    if ends and type(value := exact_row.get(name)) in (int, float) and value
                )
    return outcomes


def describe_outcomes(outcomes: list[Outcome]) -> str:
    """Return the coverage, the share of finite intervals, and their median half width."""
    coverage = statistics.fmean(item.is_covering for item in outcomes)
    finite_share = statistics.fmean(math.isfinite(item.relative_width) for item in outcomes)
    width = statistics.median(item.relative_width for item in outcomes)
    return f"{coverage:.0%}; {finite_share:.0%}; {width:,.1%}"


def measure_cohorts(directory: Path, trial_count: int, seed: int) -> Iterator[list[str]]:
    """Yield one table row for each cohort and case."""
    for large_count, large_row_count in _COHORTS:
        path = directory / "visits.parquet"
        write_cohort(path, _PATIENT_COUNT, large_count, large_row_count, seed)
        report = import_files([path], load_default_schema(), directory)
        snapshot = open_snapshot(directory / str(report.snapshot_id))
        for name, (sql, row_limit, epsilon) in _CASES.items():
            statistic = build_statistic({"sql": sql, "max_rows_per_patient": row_limit})
            arguments = parse_epsilon(epsilon), trial_count, random.Random(f"{seed}/{name}")
            cells = map(describe_outcomes, run_trials(statistic, snapshot, *arguments).values())
            yield [f"{3 * large_count} of {large_row_count:,} rows", name, *cells]


def measure_examples(directory: Path, trial_count: int, seed: int) -> Iterator[list[str]]:
    """Yield one table row for each example that its row limit can affect."""
    snapshot_id = create_synthetic_snapshot(
        load_default_schema(), _EXAMPLE_ROW_COUNT, seed, directory
    )
    snapshot = open_snapshot(directory / snapshot_id)
    for path in find_request_files(["*"]):
        statistic = load_request_draft(path).statistic
        components = compile_statistic(statistic, snapshot.schema).release.cutoff_components
        if any(item.cutoff_cause in ("rows", "groups") for item in components):
            arguments = parse_epsilon("0.01"), trial_count, random.Random(seed), 12, _EXAMPLE_SCALE
            outcomes = run_trials(statistic, snapshot, *arguments).values()
            if all(outcomes):
                yield ["synthetic", path.stem, *map(describe_outcomes, outcomes)]


def main() -> None:
    """Print a Markdown table of the coverage, the finite share and the median half width."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--examples", action="store_true")
    options = parser.parse_args()
    print(f"| Large patients | Statistic | {' | '.join(_METHODS)} |\n|---|---|---|---|---|")
    with tempfile.TemporaryDirectory(prefix="riverbend-cutoffs-") as directory:
        measure = measure_examples if options.examples else measure_cohorts
        for cells in measure(Path(directory), options.trials, options.seed):
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
